# Bug 400: a rolling upgrade stopped the standby

## How it showed

Independent tests of the operator's tools and of recorded requests each found it. The standby exited as soon as a controller of the next release led, and neither release's program could back up to its location.

## Cause

Catalogs and indexes had versioning of their own. They were written in the build's version, whatever the cluster's level, and read only in that version.

## Fix

Catalogs, indexes, attachments and seeds go through the same migrations as the logs. A backup is written at the level of its catalog, and the last release's call for a cut always gets the last release's catalog.

A first try still wrote the new version: a catalog is encoded from borrowed fields, and that type passed for one which the release never reads. The test below caught it. `Versions::encode_as` has no such fallback.

## Tests

`python/tests/test_released.py` restores a backup and a standby's location that the real 0.2.0 wrote. It also adds to them before and after finalising, and restores those.

## Cost

Until an upgrade is finalised, each catalog and index is converted as it is written and read. That was not measured.
