# Bug 69: two copies stayed on one machine after a disk was moved

## How it showed

A log server was restarted with the `--machine` of another. Closed ledgers kept two of their three copies on that machine, though a fourth server was free, and `node wait` said that the cluster was whole.

## Cause

Repair and the census counted servers.

## Fix

Both count machines, and so does the choice of stand-ins ([bug 60](60-repair-with-spares.md)).

## Tests

`cargo test -p anabranch-sim --test sim log_hazards::racks::a_disk_that_is_moved`

## Cost

None in speed, format or protocol.

## What failed on the way

Nothing.

## Attempt to break it

An independent review repeated the first case on real processes three times, writing and reading with the command. Each time the ledgers on the shared machine got a copy on the fourth server,
and all 200 events were read after both of that machine's disks had been wiped.
