# Bug 2372: a standby of a tiny, busy cluster completed no backup in 150 s

It is open, and loses nothing. `anabranch-sim restore --seed 840101003` showed it at a55e8217.

## How it showed

The cluster had logs of 512 KB, links of 5 ms, and a stream that was deleted and created again about twice a second. After the storm, two backups were overtaken while they copied, and began again. The third took its cut in 60 ms, and had not ended 110 s later.

## Cause

It is not [bug 315](315-no-backup-on-a-tiny-log.md), in which the cuts failed. One host fetched a steady 300 blocks a second until the end, while hosts stored about 70 tiny objects a second.
So the backup was probably reading a backlog of such objects one block at a time, little faster than it grew. That is inferred from the hosts' counts: the backup's own progress is not logged.
