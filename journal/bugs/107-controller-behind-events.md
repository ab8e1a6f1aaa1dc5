# Bug 107: on slow disks, calls to the controller waited behind all queued events

## How it showed

`many_eager_clients_all_get_on_while_storage_is_slow_and_memory_stays_within_budget` failed once on a very loaded machine, with "the server gave up on the request; try again".
A query gives its last error when its 15 s are over, and a leader gives that one when it loses its quorum for a moment.

**That failure was not reproduced,** and its nodes' logs are gone. The test passed 14 times, and three more with all its processes on one busy core. So this is its likely cause, and no more.
In the simulator, with writers that keep the log throttled, pauses of nodes and stalls of disks of up to 5 s delayed a query by little more than they lasted. Slow disks delayed it far more:

| the log servers' disks, in MB/s | 8 | 4 | 2 | 1 |
| --- | --- | --- | --- | --- |
| the longest `describe` before, in s | 2.0 | 6.9 | 11.9 | 23.9 |
| and after | 1.0 | 4.0 | 4.0 | 8.2 |

## Cause

Every answer of the controller waits for an entry in its log. A log server took writes in the order of their arrival, so that entry waited behind all the events that containers had in flight,
and behind the copies that their rolls had sent again. By reading, a server with 128 MiB waiting also refused the controller's entries, which costs the leader its quorum.

## Fix

The controller's writes go to the front of the [queue](../../crates/log-server/src/queue.rs), in their own order, and may pass its limit by 32 MiB. They still wait for the two or three batches that are already made.

## Tests

`a_query_is_answered_within_the_usual_deadline_while_events_queue_for_slow_disks`, in `containers`, fails without the fix. No test reaches the limit of the queue.

## Cost

On a disk that is behind, events wait for the whole of a snapshot of the controller, where they took turns with its parts. The queue may hold 32 MiB more.

## Attempt to break it

An independent review found no fault. In `the_controllers_entries_overtake_events_and_each_log_keeps_its_order`, two logs send in turns to a slow disk, and neither has a gap.
By reading, nothing relies on the order between logs, and events wait only while the controller has writes waiting. It did not reach the queue's limit either.
