# Bug 1398: an unacknowledged snapshot after a hole failed an offline backup

**It is fixed for offline backups, which [have replaced the salvage](../looking-for-damage.md).** Seed 9 of `offline-pipeline` found it, once other changes had given that seed a new course.

**How it showed.** "entry 91 of log container-0 is missing". That entry had never been acknowledged, and no folder had it. One had entry 92, which was a snapshot.

**Cause.** Any detached run with a whole snapshot was taken for what a truncation had left. So the log began at 92, though its state needed the events of earlier entries.

**Fix.** The run is replayed first. No truncation takes an entry whose events are needed, so a run that needs one from before it is dropped, and the log ends at the hole.

**Test.** That seed, which is in `make test`, failed before. `an_offline_backup_ends_at_a_hole_though_an_unacknowledged_snapshot_follows` was written afterwards. Its twin for a salvage was expected to fail, and passes with `--accept-loss`.

**Cost.** By reading, an offline backup replays each such run once more. Running nodes do no more work.
