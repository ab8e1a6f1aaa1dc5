# Stuck without a word

Two independent checks found four ways in which work stopped with no error and no line in any log. The bugs are listed in
[bugs](bugs.md#stuck-without-a-word). These were the decisions.

## A slow stage

A worker commits only between batches, and a batch was up to 256 KiB whatever the stage did with it. Small events at 20 ms each made that
minutes of work, in a transaction that times out after one.

| option | why not, or what it is used for |
| --- | --- |
| A fixed number of events | 500 suits 20 ms an event, and fails again at 200 ms. It is kept as the setting `max_batch_events`, because it bounds the harm when events suddenly get slower. |
| Renew the transaction in the background | A stage that has hung would keep its transaction for ever, and where workers share one it would stop them all. |
| End a batch early, when time runs out | Rust hands over a `Vec`, and a Python stage may call `list(batch)`. |
| Size each batch by the pace of the last | Chosen. A batch gets half the time that is left to the commit, starts at one event, and may double. |

That rule alone was not enough, in four ways.

- **A cost for each batch.** A stage that makes one slow call for a whole batch would be cut down to one event, and be hundreds of times slower.
  So a batch may always take twice as long as the quickest recent one.
- **A sudden change.** A batch that was sized for quick events may be full of slow ones. A write shows that the stage is alive, so once the
  commit is overdue a write renews the transaction. With events that go from nothing to 300 ms, no work is lost.
- **One event that outlasts the timeout.** The transaction is lost, and the worker logs an error. It then commits what came before that batch, and
  takes the rest one event at a time. After two lost transactions the slow event has one to itself, which begins only at its first write. If it writes
  first and is slow afterwards, nothing helps but a longer timeout, and each try says so.
- **The member's timeout.** With a backlog, nothing in a worker's loop need wait, so a Rust stage that blocks the runtime's only thread stopped its own heartbeats.
  A batch now takes a tenth of that timeout at most, and the worker sleeps for 1 ms after each half second of work. One event that blocks
  that thread for the whole timeout still ends the worker, with `Replaced`. Python's heartbeats have a thread of their own.

The reported case is a Python stage at 20 ms an event, with 200,000 waiting and default settings. It had no output for 270 s. On real processes, with a development build and a busy machine:

| | first output | later commits | events worked on in 65 s | events committed | largest batch |
| --- | --- | --- | --- | --- | --- |
| blocking | 7 s | every 10 s | 3,198 | 3,198 | 49 |
| asyncio | 4 s | every 10 s | 3,184 | 3,184 | not recorded |

A Python stage that only copies small events did 308,000, 323,000 and 346,000 a second with the default of 500, and 302,000, 321,000 and 369,000
with no limit on events, which gives the old batches of 256 KiB. The code before the change was not measured.

The [trial](audit.md) stays. It measures how fast the store takes a new worker's output, which a batch's time does not show while the output fits in the buffers.

## A large event on a small log

Data could take a quarter of the free room at a time, and servers ask for truncation only when less than half is free. With `--budget 64MB`, six
events of 8 MiB left an idle log with 29.4 MB free of 48 MB. A quarter of that is too little for the seventh, and nothing would ever free more.

| option | why not |
| --- | --- |
| Refuse an event that is over a quarter of the free room | It would be refused or not by luck, and "refused" would be untrue. |
| Refuse what is over an eighth of the room | That is 6 MB here, though the log can hold the event. |
| Have the owner ask the servers for more room | It needs a new message, and every other log would have to answer it. |
| Always allow half of the free room | Several logs count on the same room, and near the end they would push data into the reserve. |

So one piece may take half of the free room, but only while at least half is free. It can then still be stored twice, as a roll needs. Since servers
always get back to half, a quarter of the whole room is the largest event that is sure to be stored, and a host refuses a larger one at once. The limit follows the budget
and not a full disk, which is a fault that may pass. While storage lags and the log stays over half full, smaller events still get in and a large one waits. Its client says so.

## Saying that a client waits

The client names the cause from the errors that it has lately had, or from their absence: a host that answers heartbeats and holds an append is throttling it.
Asking a host for the cause would be more exact, but needs a new call, and fails when no host answers. The price is an "or" in some messages, since
a container without a quorum gives the same error as one that is being taken over.

A reader of a quiet stream hears nothing, so it cannot tell that an outage is over. The first try took it to be over once no try had failed for a while,
and went on warning for 15 s after the hosts were back. A reader that has had a failure now asks for an empty stretch, which is answered at once.

| how Python gets the records | why not |
| --- | --- |
| The runtime's thread calls `logging` | It would need the GIL, so a busy stage would stop its own heartbeats, and it would crash at the interpreter's exit. |
| Each waiting call passes them on | An asyncio call is polled only when it is woken, and a program that has only queued its writes makes no call. |
| A queue behind a lock | A fork can leave the lock held. |
| A pipe, and a Python thread that reads it | Chosen. If the pipe is full a record is dropped, so the client never waits for Python. |

## Idle sockets on the HTTP port

The server stopped accepting at 2,048 connections, and each could be silent for 30 s. Shorter timeouts or a higher limit would only raise the rate that a stranger needs.
A port of its own for health checks would be just as open to strangers. Limits by address fail behind a load balancer.

So a newcomer always gets in, and the connection that has been idle longest is closed. Only a request with an accepted token makes a connection busy, or
makes it young again, so that sending bytes or asking for `/healthz` protects no one. A new connection has 250 ms to get that far, which lets in 8,000 a second at worst.
A flood that is faster than that fills the kernel's queue, and is a matter for a firewall.

The API's requests, readers and bodies now each have a total, and a quota for each client of a quarter of it. The test of the quota on bodies found that a body
without room was cut off in the middle, so that its sender saw a reset and not "not applied". It is now read to its end and dropped.
