# Bug 2653: keepers from before a cluster was put back to a snapshot ruined it

An independent test found it. Two servers that had been added after the snapshot kept their disks, joined once the cluster had made enough marks, and replaced every record. It is **fixed**, with the cause, fix and tests of [bug 2651](2651-keeper-brings-a-copys-records-home.md).
