# Bug 2603: a page of a topic refused its own position

Found by an independent test. Its cause, fix and tests are those of [bug 2602](2602-marker-was-taken-for-a-place.md).
