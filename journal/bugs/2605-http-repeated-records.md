# Bug 2605: HTTP repeated a compacted topic's records

Found by an independent test. Its cause, fix and tests are those of [bug 2602](2602-marker-was-taken-for-a-place.md).
