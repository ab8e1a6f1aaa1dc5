# Bug 2642: a restore after a promotion could have lower offsets

Another independent test found [bug 2643](2643-second-restore-has-lower-offsets.md) with two different backups of one cluster. It has the same fix and test.
