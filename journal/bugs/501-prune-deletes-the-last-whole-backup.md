# 501: A prune deleted the last whole backup

**Fixed.** An independent test of backups found it.

## How it showed

The newest of three backups had lost an object. `prune --keep-last 1` deleted the other two, which were whole, and exited with 0.

## Cause

The prune deleted indexes before it looked for missing objects, and the command dropped what it then found.

## Fix

`Needed::by` is the one list of a backup's files. A prune first requires a listing to show all of the newest backup's. It then finds a backup that stays, later than all that go, and reads each of its files that one of those could do without.
Damage to any other file spoils them all alike, so no whole backup is exchanged for a damaged one.

A listing alone would miss a flipped bit. Reading everything at each prune would have a standby read its whole history every hour.

## Tests

`no_command_passes_a_backup_with_a_spoilt_file_or_deletes_the_whole_one_before_it` loses or damages each kind of file in turn, and runs each command.

## Cost

Each object is read back about once, when the last backup from before it is pruned.
