# Bug 80: on a throttled log, stages that are behind hold up other transactions, cuts and scales

## How it showed

An independent check ran `anabranch-audit run --seed 910021 --faults 14` with Python's clients, on a busy machine. The log servers have a budget of 24 MB there, and the cluster was throttled almost throughout.
After about three minutes the stages fell behind, and they did not catch up while the load lasted, though every fault was healed:

| | the first three minutes | the fifth to the ninth |
| --- | --- | --- |
| of the events that stages wrote, those whose transactions never committed | 21 to 25% | 71 to 92% |
| small transactions that committed in a minute | 144 to 199 | 16 to 42 |
| the median time that those took | 0.1 to 0.2 s | 0.7 to 1.2 s |

Plain writes went on as before. Two cuts waited 123 and 125 s, and a scale 93 s. A client that is killed every few seconds committed nothing in 120 s, which broke the audit's rule `Progress`.
Nothing was lost, repeated or reordered, and the stages caught up once the load had stopped.

The same seed passed when it was run again, with one healing of 66 s. Two other runs then broke `Progress` with the same signs: `run --seed 920011 --faults 12`, and `scenarios slow-registry --security on --seed 9306`.
In both, transactions with short deadlines committed nothing in 120 s, and over 80% of what the stages wrote meanwhile was never committed. They were not diagnosed further, and the second does not record whether the log was throttled.

## Cause

The simulator showed that stages with a backlog are enough: beside three, a transaction of 100 bytes took 2 to 5.5 s. There were four causes.

- An append of any size could overdraw the throttle's credit, and every other transaction and pull then waited until the debt was paid. At a low rate, one append of 256 KB stopped them all for seconds.
- Turns went to the lane that had been given least, whatever the size of its next append.
- All the transactions of a stream stood in one line, so a small one waited behind each worker's whole window.
- One call of a pull brought up to a megabyte, and the other streams' pieces from that holder waited until all of it was stored. Cuts and scales wait for pulls.

Workers with short deadlines or short lives then failed before they committed, and wrote the same events again.

## Fix

An append now waits until its size has been saved up, so there is no debt (`container/throttle.rs`). Each participant of a transaction and each holder has a lane of its own.
Turns go by weighted fair queueing (`container/fair_queue.rs`): evenly among streams, and evenly among a stream's lanes. A small append's turn comes before a large one's, and it is paid for out of what was being saved for that.
An append that will not be stored, such as a repeat, needs no savings. When the queue's memory is short, a lane that holds little is still let in. On a throttled log, a pull asks for a quarter of a second's worth at a time.

Writers keep three quarters of the rate, and their bytes still do not count against the window of transactions and pulls ([bug 40](40-writer-starves-transactions.md)).

## Tests

`cargo test --workspace --test sim workers_behind`. These are the longest of six waits each, in simulated time:

| on a throttled log | before | after |
| --- | --- | --- |
| a small transaction, in a stream of its own | 5.5 s | 12 ms |
| the same, in the stream that the stages write to | 8.6 s | 12 ms |
| a cut that needs small pulls | 3.3 s | 7 ms |
| a scale that needs small pulls | 1.8 s | 23 ms |
| a cut or a scale of the stages' own output, which waits for their pulls | 5.4 s | 2.4 s |

The first four fail without the fix. Another test has a small write beside a writer of large events in another stream. `cargo test -p anabranch-host --lib fair_queue` tests the shares, and that a large append is not starved in its turn.

The audit's `run --seed 920011 --faults 12` and `scenarios slow-registry --security on --seed 9306` were run once each with the fix, on a busy machine and without Python's clients. Both passed, with the log throttled.
The longest that any client took to make progress was 31 s and 44 s.

## Cost

On a throttled log, a large append waits before it is stored, where it used to make others wait afterwards. A large transaction shares its stream's part with those that came later, so it may take longer than when it had the line to itself.
Each waiting append costs a few more operations on ordered maps. That was not measured. No format or protocol changed.

## What failed on the way

`throttling_causes_no_detour` failed while limiting began with nothing saved: the first append waited before any answer had said that the log was throttled. It now begins with full savings.

Each writer had a lane of its own at first. `a_writer_that_gives_up_on_a_full_log_does_not_say_try_again_of_events_that_are_stored_later` then failed, since a later writer overtook what an earlier one had left waiting.
So the writers of one stream still go in the order in which they came, and there a small write can wait behind large ones.

## Attempt to break it

An independent review ran events of 1 and 4 MB, and commits of 7 MB, beside floods of writes and transactions, on one and three hosts, with storage at 0.2 and 1 MB/s. No server passed its budget.

- A pull got no more than any one stream's transactions: 7 MB took 52 s, and 96 s on three hosts. That accounts for the commit that took 63 s in the audit. See [bug 94](94-cuts-behind-pulls.md).
- An event that is larger than the room which a throttled log has left waits for as long as others keep the log that full. For a client's append, that is what the guarantees say: it is stored once the log is no more than half full.
  But a committed event that had to be pulled waited too, and so did its segment. That is [fixed](43-large-event-never-pulled.md#attempt-to-break-it).
- Crowds of lanes that come and go in a large append's stream did not starve it, in a test of the queue alone.
