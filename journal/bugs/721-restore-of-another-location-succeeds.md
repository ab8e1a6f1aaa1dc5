# 721: A restore of another location reported success

**Fixed.** An independent test of backups found it.

## How it showed

A registry held a cluster that had been restored from one location, as after a rehearsal. A restore or promotion of any other location exited with 0, though it had restored nothing.

## Cause

A restore that found a restored cluster took it for its own earlier work, without reading the location.

## Fix

It now requires evidence. A promotion needs the location's claim to be this registry's. A restore by copying needs the cluster's backup to be there, or the location to give this registry that cluster's id.

## Tests

`a_restored_registry_reports_success_only_for_the_restore_that_made_its_cluster`

## Cost

A restore by copying can no longer be repeated once its location has been emptied or promoted.
