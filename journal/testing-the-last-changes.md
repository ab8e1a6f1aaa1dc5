# Testing the last changes of 0.4.0

A model that had written none of them read the changes since 1e2d5d67, and tried them on real processes. It used release builds of a55e8217 and of 0.3.0, with three hosts on one crowded 32-core machine. Its scripts were not kept.

| bug | what happened | state |
| --- | --- | --- |
| [2530](bugs/2530-csv-rows-pass-for-the-header.md) | A CSV file whose lines end in CR was taken for its header, and nothing was stored | fixed |
| [2531](bugs/2531-csv-header-in-another-order.md) | After a second header in another order, rows got the wrong keys | fixed |
| [2532](bugs/2532-old-sink-passes-for-a-stage.md) | A skip's `may_be_stored` is false if a sink of 0.3.0 has shared its group with a stage | open |

The two fixes were read, but not run here.

## Rights to one stream

Three tokens had `read`, `write` or `admin` to `payments`, and 0.3.0 had made two more with prefixes before an upgrade. Each tried `payments`, `payment`, `payments-pii` and `payments.x`: through the command of both releases, transactions, small writes, stages, HTTP and librdkafka.
All of it was repeated after `payments` had been deleted and made again, and the cluster restored. All 734 answers were as the rights say, and no refused write was stored. Whether the small writes went by datagram was not observed.

The `read` and `admin` tokens could not describe, reset or delete another stream's group, read or load its state, or join that stream to their own. A right follows the name, so it covers a stream that is made again. Neither release's command accepts a `$` in a right.

## CSV and lines of JSON

- 200 random files came back exactly. They varied in delimiter, quoting, line ends and encoding, and had line breaks in cells and in columns' names.
- Six imports of 40,000 rows were each killed eight times and resumed. Every row was stored once, in its key's order.
- Of 32 awkward inputs, two showed the bugs above. The rest were stored or got an error that names the line.

Three oddities remain. Lines that end in CR CR LF keep a CR in their last field. A row that equals the header is left out, as `--help` says, even in a file of one column. A column without a name can get the same name as one that is called `column 2`.

## A throttled link

A Python client ran a plain writer, a named writer, transactions over two streams and a stage with state, all at once for 110 s. Its link was limited by `tc tbf`. Hosts were killed or frozen for 4 s.

| path | runs | Mbit/s | queue, s | faults |
| --- | --- | --- | --- | --- |
| direct | 5 | 1 to 10 | 0.2 or 2 | 37 |
| packets over 1,000 bytes are dropped | 2 | 2 and 4 | 0.2 and 2 | 21 |
| a load balancer, which in two runs was all that the client could reach | 3 | 2 and 4 | 0.2 or 2 | 33 |

All 139,781 of the writers' events, and all 471 commits, were stored once and in their keys' order. Nothing of 151 aborted transactions was stored. The stage's state was always right, and its output had no gap or repeat.
In every run the client had at least three connections to some host, as it does when two are set aside. Its count of those was not read.

The run at 1 Mbit/s with a queue of 2 s was slow. Connections were [given up as silent](odd-networks.md#what-is-left), writes once waited for 86 s, and opening the named writer failed as not applied after 15 s. That run therefore had no named writer, and its stage got through 3,271 of 4,000 events.

## Times in the wrong unit

Release 0.3.0 stored events with times up to 2^64 - 1 microseconds. After the upgrade they passed through a stage with state, a load of state, dead letters, a copy by `read --json`, compaction, a backup, a restore and Kafka's fetch.

A stage stops with a clear error if it gives such a time to `write` or to `set_timer`. The changelog says so. A dead-letter block for `ValueError` makes a letter of that event instead.

## The controller's second thread

This was only read.

- **Order.** One task reads a connection and puts its calls into one queue, whichever thread it is on. So they stay in order.
- **A main thread that hangs.** That thread accepts connections, writes the registry's heartbeat, and takes over every connection on which a probe or a standby's call has come. So standbys and witnesses find silence. The second thread may go on sending heartbeats for calls that hosts have passed on, but a host closes that connection when it learns of a new leader.
