# Bug 1920: one busy host commits slowly

This bug is **open, and its cause has not been confirmed**. It loses nothing.

A cluster of one host on eight cores verified every event of the pipeline at 100,000 and 150,000 a second. But commits had a p99 of 1.7 and 2.7 s, against a limit of 250 ms, and writes one of 44 and 37 ms, against 20.
`scripts/bench-ceiling --cores 8 --rates 100000` runs that shape.

With [less work under the container's lock](../container-lock.md#one-hosts-ceiling), one run at 150,000 on a busy machine still had a commit p99 of 1.1 s. On two cores at 50,000, commits miss their limit while writes meet theirs.

By the code, the likely cause is that terminals go first. That script's workers commit every 3 s, which is too often for a cut-off, so each commit flushes its last megabytes through the log.
That window narrows when entries are late, and a container that is behind makes the flush wait for an object. Look at `container_fell_behind` in such a run, and repeat it with commits every 10 s.
