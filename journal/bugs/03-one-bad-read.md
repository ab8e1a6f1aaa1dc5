# Bug 3: one bad read gives committed events up for good

## How it showed

A commit crossed a scale, so its events had to be copied from an object. One read of that object was wrong or short, as when an operator is still copying it back. A marker of loss took the events' place for good, and the intact object was then deleted.

## Cause

The holder took any block that failed its checksum as proof that the piece was lost, and the container that pulled it acted on that at once.

## Fix

Nothing follows from a read but waiting. A piece that is damaged or missing is asked for again and again. Its transaction stays unmerged, which keeps its object. `status` names the transaction, the segments and the object, and `AnabranchPieceUnreadable` fires.

Only `anabranch txn give-up ID` leads to a marker. It needs the right to administer the cluster, and has a request id. The controller logs it, for exactly the pieces and offsets that containers report as unreadable. The marker is written only if a further read fails at the same offset. It also works for an object that is gone for good, which used to hold its segments up for ever.

The other readers of storage were read for the same fault. The cache keeps only blocks that passed their checksum, and no errors. Collection keeps all that an unreadable index page may refer to. Tiering reads no objects. A listing can only name candidates for deletion, which the log then judges.

## Tests

- `cargo test -p anabranch-sim --test sim mended_objects`, and `--test sim passing_damage::`: the three reproductions.
- `cargo test -p anabranch-sim --test sim lost_pieces`: the status, the kept object, the command, a piece that is mended after the command, and a late copy of it.
  The two older tests of markers there now require that the merge waits, and then take the operator's step.
- The storms of `pipeline` and `redelivery` now flip bits in reads from storage, cut them short, and delay them.

## Cost

Availability: a segment whose piece is really lost waits for an operator, where it used to go on to a marker.
The protocol among nodes and the clients' protocol changed (`Pulled`, `ContainerReport`, `Order::GiveUp`, `GiveUpPieces`), and so did the containers' and the controller's logs.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read every way to a marker, and found none that does not need the operator's order for that piece and offset. It ran the tests, and no new attack.
`txn give-up` was refused in a cluster that is being salvaged, which [bug 68](68-accepted-stale-registry.md) has since mended.

It checked the older tests that changed. The two in `lost_pieces.rs` and the one in `edges/damage.rs` only gained the operator's step, and the first two also require the wait.
The storms' actors accept "not intact" only in a run in which a read has been spoiled, never accept a marker, and the final audit accepts neither. The four planted bugs that were aimed anew, here and for bug 24, were read and still plant the same kind of fault.

A later review committed across a scale while every object was empty, cut in half or overwritten, on 10 seeds. Hosts restarted and were cut from each other, one was lost for good, and the objects were then put back. Every commit was merged whole.
