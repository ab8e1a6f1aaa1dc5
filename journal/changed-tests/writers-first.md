# A test that was expected to fail for a while

- `a_wave_of_commits_and_the_pulls_after_a_scale_fill_the_disks_and_add_little_to_a_writers_wait` passed in release 0.1.0, and is now marked as [bug 177](../bugs/177-a-wave-of-commits-delays-writers.md). That is less strict at its own seed. No one else has checked this change.

It lost that mark again in c1a037c3. An independent check found its seed and limits to be those of the release.
