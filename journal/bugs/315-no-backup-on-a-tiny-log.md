# 315: On a tiny, busy log a standby took no backup

**Open, and it has no test yet.** It loses nothing, and the standby warned that it was falling behind. Seed 71011423 of the `restore` storm found it.

Four log servers had 512 KB each. For 150 s after the storm, no backup was completed: `TakeBackupCut` kept ending with "the server gave up on the request". Commits went on, at about 13 a second, and clients were often told that the controller's log was far behind.
The controller's log rolled 642 times in the last 136 s, between sets of two and three servers. One server ended with under a third of the others' free room.

Why the log kept rolling, and why the cuts were given up, has not been traced.
