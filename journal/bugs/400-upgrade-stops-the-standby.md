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

## A real upgrade

One run, which is not part of `make test`, took eleven nodes on etcd, without security, from the real 0.2.0 to this build, back, and forward again, and finalised. A named writer, a stateful stage and a standby ran throughout, and both releases' commands were used at six points. All 60,606 events were stored once and in order. This build restored the standby's location from each point, and 0.2.0 did from the four before the finalising.

An earlier run found that 0.2.0's standby stopped after the finalising, at the first new stream. `Stream::last_shared_commit` is now dispensable.
