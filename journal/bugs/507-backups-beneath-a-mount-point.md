# 507: A restarted standby backed up to the disk beneath its mount point

**Fixed.** An independent test of deployments found it.

## How it showed

A standby stopped when its folder was unmounted. Its unit restarted it, and it began a new location on the local disk, and reported a lag of 1 s. The other site had 100 of 200 events.

## Cause

An empty folder was taken for a new location.

## Fix

The controller remembers a checksum of the path of each folder that has had backups. A run at such a folder is refused if no run has announced itself there, unless it is a single backup with `--afresh`. That also covers a reboot, and a timer.

A flag for every first backup would break each documented command, and would stay in the unit's file. A note on the standby's own disk would be lost with a container.

## Tests

`no_backup_goes_to_the_empty_folder_beneath_a_location_until_the_operator_says_so`

## Cost

A new record and call. Whoever empties a folder on purpose needs `--afresh` once. A cluster remembers no folder until its upgrade from 0.2.0 is finalised.
