# Bug 2604: HTTP refused its own position beside a backlog

Found by an independent test. Its cause, fix and tests are those of [bug 2602](2602-marker-was-taken-for-a-place.md).
