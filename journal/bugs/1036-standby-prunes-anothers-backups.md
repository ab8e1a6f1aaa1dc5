# Bug 1036: a standby deleted another cluster's backups

**How it showed.** An independent test of recorded requests gave a standby the wrong location while its own cluster was down. It pruned three of the four backups there by its own `--keep-for`, and was refused only later.

**Cause.** The fix of bug 725 prunes before the first backup, and did so before it knew whose location that was.

**Fix.** Each of a standby's prunes requires the newest backup to be of its own cluster.

**Test.** `a_standby_prunes_nothing_until_it_knows_whose_backups_they_are`.

**Cost.** A standby that has never reached its cluster makes no room.
