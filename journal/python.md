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

## What binds on a quiet machine

There the target was missed: 330,000 a second, against 433,000 to 505,000 for Kafka without fsync. The figures below are from
the shared machine in its calmer minutes, without Kafka, and built without LTO. Runs were alternated, and are still noisy.

The first guess, the write buffer, was wrong. 128 MiB did little more than 32 with the data in memory, and 64 did no better on the disk.
No server's thread was over 55% busy. What binds is the writing thread, which ran for about 2 µs an event and also slept 12,000 times
in a million events. Stacks taken at its context switches put 88% of those at the pump's lock, and the rest at `malloc`'s.
A loaded machine hides this, since the two threads seldom run at once: there it slept about 1,000 times.

| Change | What it did | Kept |
| --- | --- | --- |
| Acknowledging, freeing and giving back room outside the pump's lock | No fewer sleeps by itself: even a short hold outlasts the lock's own spin | Yes, as it shortens the spin below |
| Spinning for that lock for some tens of microseconds | 12,800 sleeps became 3,000 | Yes |
| mimalloc, this time | 3,000 became 800, and the rate rose by 1 to 11% in four pairs | Yes |
| Filling each block before encoding in it | The thread's time fell by 1% and by 20% in two pairs | Yes |
| No `__init__` for `Ack` | Not measured alone | Yes |

With the benchmark's own loop, on the disk, four runs each gave 296,000 to 358,000 before, and 353,000 to 436,000 after.
Minutes later, with the machine calmer, they gave 393,000 to 437,000 before, 431,000 to 624,000 after, and 499,000 to 624,000 after with LTO.
What is left is spread thin. The interpreter is a fifth of it. Much of the rest seems to be waiting for memory that the other
thread touched last, as the same thread took 1.3 to 1.5 µs on the loaded machine. Making an event's channel only when its `Ack` is awaited
would save some, and was not built: an event that could not be found would then count as saved, which is the wrong way to fail.

The benchmark now syncs the disk before each run, as ours came straight after those of Kafka without fsync. Whether that mattered was not measured.
