# Bug 177: a wave of commits can delay writers by more than 15 ms

It **no longer shows, and its cause was never traced**. It loses nothing.

`a_wave_of_commits_and_the_pulls_after_a_scale_fill_the_disks_and_add_little_to_a_writers_wait` allows writers' p99 to rise by 15 ms. At its one seed it now rises from 11.6 to 28.2 ms. It passed at 2d65b9da and failed at b1664d54. The rules for a container that is behind never engage in it, and seeds 1 to 12 give 18 to 21 ms. So it may be a rare case that a shift of the draws has exposed. How often older commits fail at other seeds was not measured.

The test keeps its seed and limits, and has passed since long transactions got a cut-off and other changes shifted its draws. Six other seeds must pass the same limits.

Since log servers and hosts gained tasks that read their data back, seed 2 of those six rises from 11.37 to 26.52 ms, which is 0.15 ms over the limit. Whether that is their cost or only a shift of the draws was not measured. That seed keeps its limits, in a test of its own that is expected to fail.

That seed has passed again since the keepers shifted the draws, and is no longer marked. In one later run the seven seeds rose by 7 to 10 ms.
