# 503: Promoting a damaged backup destroyed the whole ones

**Fixed.** An independent test of backups found it.

## How it showed

One bit flipped in the newest copy of a compacted table. The promotion succeeded, the table gave none of its 1,000 keys, and the older backup that had them was gone within 25 s.

## Cause

A promotion only listed the objects. It then deleted the older indexes, and the new cluster collected their objects.

## Fix

Before it claims the location, a promotion reads every file that some older backup could do without, which is [a prune's rule](501-prune-deletes-the-last-whole-backup.md). It checks the rest for up to 5 s. Damage stops it, with nothing deleted. `--unverified` leaves the checks out.

The cluster could instead serve at once, and keep the older backups until it had read its objects. That was not tried: it needs a hold on each container's deletions, and backups that can be restored from storage which a cluster is changing.

## Tests

`no_command_passes_a_backup_with_a_spoilt_file_or_deletes_the_whole_one_before_it`

## Cost

A promotion is no longer a matter of seconds for a busy cluster. It reads what was written since the oldest backup at the location, which is a day by default.
