# The Python package

## Who polls a request

A Python call must wait without the GIL, end on Ctrl-C, be cancellable under asyncio, and cost a microsecond or two when
it need not wait. Only the second option here was built; the first lost on reasoning.

- **Spawn each request on tokio, and complete a Python future from there.** Every event crosses threads twice. The
  runtime's thread needs the GIL, also while the interpreter exits. A cancellation can arrive after a read has taken its
  events, which are then lost.
- **Poll the Rust future on the calling thread.** The waker unparks that thread, or writes a byte to a socket that the
  event loop watches. Cancelling drops the future, so the Rust client's cancel safety carries over as it is.

The blocking client is made from the asyncio one by nine regular expressions, and a test fails if it is stale. Two
written by hand would drift, and a blocking layer over an event loop would make every event pay for the loop.

The crate is in the workspace but not among its default members. It shares the lock file, `make lint` notices when a change
to the client breaks it, and `make build` needs no Python.

## When a stage commits

Only when the loop asks for the next batch. A generator cannot tell `break` from an exception, so both give up what is
uncommitted, and `stop()` is the way to end with a commit. That left one hole: a `try` around the inner loop swallows an
exception, the rest of the batch is skipped, and the next commit covers it. So a batch notes whether it was read to its
end, and going on from one that was not is an error.

## Fork

A child shares its parent's sockets, its epoll instance and its writers' identities, and has none of its threads. Inherited
objects refuse to work, and are leaked rather than dropped, since dropping them could disturb the parent. This matters in
ordinary code: a child that exits from inside a stage's loop runs the loop's clean-up, which would abort the parent's work.

## Speed

All figures are from a 32-core machine with a load average of 95 to 150, so they are noisy. The writing thread spent more
time waiting for a core than running, and so rates followed its CPU time per event. Pairs were run alternately.

| Change | Writing thread, µs an event: before | After | Kept |
| --- | --- | --- | --- |
| mimalloc, as `malloc` and `free` were a fifth of the profile | 1.7 to 2.2, then 1.6 to 2.0 | 1.6 to 1.8, then 1.7 to 2.0 | No |
| No boxed future when the buffer has room, and an ack made shareable only if awaited | 1.7 to 2.0 | 1.4 to 1.7 | Yes |
| Events encoded in 16 KiB blocks | 1.8 to 2.3 | 1.5 to 2.0 | Yes |

mimalloc was the wrong guess: its gain in one comparison was gone in the next. Blocks have a price. An unsaved event keeps
its whole block, so while one segment is stuck the write buffer can hold about 16 times what it counts.

`make bench-python BENCH="--events 300000"`, in events a second, with three brokers or hosts and three copies. Kafka has
acks=all, idempotence, 1 MB batches, and no reports of successful deliveries. Anabranch has its defaults, and syncs.

| | Median of 5 | Range | Client CPU, µs an event |
| --- | --- | --- | --- |
| Anabranch | 243,000 | 184,000 to 292,000 | 2.6 |
| Kafka with fsync, linger 5 ms | 76,000 | 67,000 to 125,000 | 14.6 |
| Kafka with fsync, linger 100 ms | 87,000 | 72,000 to 94,000 | 15.5 |
| Kafka without fsync, linger 5 ms | 169,000 | 111,000 to 231,000 | 6.2 |
| Kafka without fsync, linger 100 ms | 222,000 | 163,000 to 268,000 | 4.1 |

The lead over Kafka with fsync is clear. The 1.09 over its best without fsync is within the noise: the same ratio was 0.81
before these changes and 0.85 after the first, and in that run Kafka once reached 497,000.
A later run of three rounds gave 1.12.
