# Bug 127: appends that wait at many owners make a relay turn away other streams'

**Fixed,** in three steps. Nothing was lost.

## How it showed

An independent review attacked the repair of [bug 41](41-relay-couples-streams.md) in the simulator, with five hosts of 100 MB and no controller. Appends of 750 KB to a new stream's 40 segments went through one relay, and rightly waited.
An append to an open stream, through the same relay, was then turned away.

## Cause

Each owner holds at most about a 32nd of its memory for a waiting stream, but the relay counts what all of them hold. Once one client has a sixteenth of the relay's memory there, its full lanes take nothing more from that client.
Without security all callers are one client.

## Fix

Appends of under 16 KB also have an allowance that large ones cannot use up (`relay/backlog.rs`).

A relay sends nothing twice, so it keeps no events that it has sent. A call of 16 KB or more that is all for other hosts is therefore refused for its client's total only if appends are backing up on its own way: more than a lane's share is gathered or unsent.
The server's and the connection's limits on unanswered calls count such a call's body only while that is held (`count_while_held`).

## What failed on the way

The first form lacked that last part. With twelve owners the waiting appends then reached the server's limit, which turns away calls of any kind.
The second form left the connection's limit as it was, and caused a stall: see [below](#attempt-to-break-it).

## The last step

A small append was still turned away once the client's small ones that waited took a 64th of the memory. So was a large one whose call also had an append for one of the relay's own containers.

The relay does not know a segment's stream, so it cannot tell an append that will be served from one more that will wait. The owner can. So such an append is now passed on in a new call, `WriteAtOnce`, and the owner refuses it if its stream is closed or has appends waiting.
These calls have a reserve of their own at the relay, which a stuck stream therefore cannot fill. A refusal still has the stream opened.

## Tests

In `containers shared_relay`:

- `small_relayed_appends_go_on_while_another_streams_large_ones_wait_at_many_owners` failed without the allowance, and `large_relayed_appends_go_on_while_another_streams_large_ones_wait_at_many_owners` without the rule for large calls.
- `large_relayed_appends_go_on_while_another_streams_wait_at_a_dozen_owners` failed with the first form of that rule.
- `a_connection_is_still_read_while_its_large_appends_wait_at_a_dozen_owners` failed with the second form.
- `a_relay_holds_only_so_much_for_a_frozen_owner_however_many_segments_it_is_for` holds the bound on memory.
- `small_relayed_appends_go_on_while_another_streams_small_ones_wait_at_many_owners` and `a_large_call_of_local_and_relayed_appends_goes_on_while_another_streams_wait_at_many_owners` failed without the last step.

## Cost

A relay may hold a further 16th of `--memory`, half of it for the reserve. More of a waiting stream's large appends reach their owners, up to each owner's own limit. Each takes a few kilobytes of the relay's limit on calls.
One connection can now have more than 64 MB of them waiting. Its small calls, and those with an append for the relay itself, still count in full: with 64 MB of those unanswered it is not read.

## Attempt to break it

An independent review only read the allowance for small appends. Each append is taken off the count with the size that it was added with. It found nothing beyond what the last step mended.

Another review ran the rule for large calls in the simulator, and found a stall. With 13 hosts of 512 MB and no controller, 150 appends of 750 KB to a new stream came on one connection. The relay now took over 64 MB of them, and so stopped reading that connection.
A small append to an open stream then had no answer in a minute. Without the rule it was stored, so the rule had caused this. The review made the connection's limit count a body only while it is held.

By reading, it found no unbounded use of memory: a body counts for as long as any part of it is held, and a lobby copies what it keeps.

A third review only read that repair, and found nothing. A held body still counts for the connection and the server, and a waiting call's head and overhead count until it is answered.
No call's bytes are taken off twice, since only a call that is already relayed stops counting, and such a call is never passed on.
