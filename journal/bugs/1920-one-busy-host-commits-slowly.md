# Bug 1920: one busy host commits slowly

This bug is **open, and its cause has not been traced**. It loses nothing.

A cluster of one host on eight cores verified every event of the pipeline at 100,000 and 150,000 a second. But commits had a p99 of 1.7 and 2.7 s, against a limit of 250 ms, and writes one of 44 and 37 ms, against 20.
Three hosts meet both limits at 40,000 a second each. `scripts/bench-ceiling --cores 8 --rates 100000` runs that shape, and [the measurements](../shards.md#the-second-version) name two suspects.
