# Bug 420: a log server that has lost its disk vouches for a stale registry

This bug is **fixed**. It lost acknowledged events. An independent test of the ledger's copies found it, on real processes.

## How it showed

Three machines went down in turn, and one returned with an empty or old disk, for etcd and its log server alike. etcd went back to the time of the machine that had been down.
The cluster served within seconds, without 40 events that had been acknowledged and read. The machine that had them was still off.

## Cause

A takeover that has no witness of the registry went on if only one log server was silent, since every entry is on two, and the other would refuse a stale registry.
That took for granted that the other remembers. With four or more servers, or a registry that is restored from a snapshot, the same happened.

## Fix

One server may be silent only if no other has restarted since the ledger was last known to be open (`all_remember` in `ledger/witnesses.rs`). Otherwise all must answer, or be declared lost.
An owner's word that its ledger is still open carries a digest of all log servers' boots. So a restarted server counts again with the next such word, within seconds, and no message is added.

Two other rules were rejected. Doubting only empty disks loses entries in the model, because an old disk from the registry's own time looks like the right one.
Always waiting for every server would need an operator whenever one machine is lost during a restart of the registry.

## Tests

`specs/src/stale_registry.rs` is the model. `forgetful_nodes` in the simulator's `log_hazards` has both disks, a control, and storms with three to six servers. The cases and the storms failed before the fix.

## Cost

Some faults now need the missing server back, or `anabranch node declare-lost`, though nothing was lost, since no running node can tell them from the case above:

- one machine of three is down, and another restarts together with its member of etcd;
- a log server is down, and all of a ledger's members restart at once, as in a power cut.

The first of these includes a machine that returns just as another goes down. That can wait with no election too, as when a process was using the member of etcd that went down.
The machine that kept running sees the same as if it had been cut off,
the other two had taken writes, and one of them had been put back to a snapshot. Only a clock could tell the two apart.
The test that found this bug takes that very step while it sets its scene. So it now gives no verdict in the runs in which the cluster waits there.

The protocol has one more field, which release 0.2.0 goes without.

## What is left

A declaration is believed even if the registry has lost the server's later return. If that server then made a quorum with the one whose disk is lost, and is away again, the takeover goes on. That is [bug 431](431-lapsed-declaration-comes-back.md).
