# Bug 8: on a stale registry a log rolled to idle servers, and the runbook's cure lost those events

## How it showed

The registry went back by four seconds under a cluster with spare log servers. The busy servers noticed and exited. The owner rolled to the
idle ones, and acknowledged 101 more events. Putting the newest registry back, as the runbook says, lost them, and the formerly idle
servers then refused that registry as stale.

## Cause

Only a takeover checked the registry. An idle server wrote no mark, so it had nothing by which to notice, and once it had written one to
the stale registry it took the right one for older.

## Fix

- An owner checks the registry before and after every write to its log's record: a roll, a truncation or a repair. It uses all that it
  has heard from log servers, since those that notice exit. A roll counts only after the second check.
- Every log server reads all servers' marks once a second, and keeps their sum on its disk beside its own number. So an idle server
  notices as soon as a busy one, also at its start, and still writes nothing to the registry. This read replaces the watch by which an idle
  server guarded its name.
- A mark counts as confirmed only after that check, so a stale registry leaves no trace on the disk.
- A server checks the registry before it truncates a log by what it has read there.

A server that was down, or out of touch with the registry, for all the time that was lost cannot notice. If it then runs on the stale
registry it may refuse the right one. The runbook says to treat its disk as lost.

## Tests

- `cargo test -p anabranch-cli --test cli operators::stale_registry::`, on real processes.
- `cargo test -p anabranch-sim --test sim log_hazards::restore_storms::`. Each of its 150 seeds restores the registry beside idle servers,
  draws rolls, truncations, takeovers, restarts and cut links, puts the newest registry back, and checks every entry and every server.

## Cost

Each log server lists the marks once a second, and an idle one syncs one block a second while others work. A roll takes three round trips to
the registry in place of one. Appends go on meanwhile, unless the old ledger has lost its quorum. The journal's `mark` file and the protocol changed.

## What failed on the way

Having idle servers write a mark every second is simpler, but an idle cluster would then write to the registry for ever. It was not built.

## Attempt to break it

An independent review made the attacks of [bug 7](07-takeover-on-a-stale-registry.md), and found [bug 73](73-no-witness.md). It read the roll's two checks, and how the storage's
badge is renewed on a stale registry, and found nothing there that spoils the return of the right one.

It checked the change to the simulator, which now lets a log server exit over a stale registry. That is allowed only for this one error, and only in a run that has
said that it restored the registry. In every other run such an exit still fails the test.
