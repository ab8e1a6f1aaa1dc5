# Security

Figures are from a 32-core machine that was busy with other builds, with a load average of 100 to 180. They are rough.

## Where rights are checked

Calls about events name segments and transactions, not streams, and a relay gathers many clients' appends into one call.

| option | for | against |
| --- | --- | --- |
| The principal travels with each append, and the container checks | no look-ups | changes the append path for everyone; containers would have to learn names and owners |
| The controller signs a capability for each segment and transaction | no look-ups | every position and handle grows a signature, and revoking still needs a list |
| **The host that takes the connection checks, before anything else sees the call** | the relay, containers and log are untouched | a host must ask the controller once for each epoch of a stream, and once for each transaction |

None but the third was built. Its look-ups are of facts that never change, so the cache needs no invalidation. A miss holds up that
connection's later calls, which keeps them in order, and fails while no controller leads. Not measured: with 80 hosts and
5,000 transactions a minute, it could be 5,000 look-ups a second, though none needs a log write. [Bug 36](bugs/36-secure-appends-need-the-controller.md) has since taken the controller out of these look-ups.

The plan was to check the controller's calls at the host too. Groups ruled that out: a name can be deleted and taken again, and two
clients can race to create one. So the host puts the principal in the call's body, which those calls did not use, and the
controller checks in the turn in which it acts.

**Writer names** could have been claimed, first come first served. But a writer's marks are spread over containers, so two clients
could each have won a name in different ones. Hashing the client's name into the writer's id needs no state, and covers
anonymous writers too. The price is that a writer which changes its client name becomes another writer.

**Stamps.** Dropping a writer stamped at the end of time would make every anonymous append stale for good. Clamping the stamp
would let that writer's retry be stored twice, so the write is turned away instead. The error can be retried, since a skewed clock causes it too.

**Tokens** are in the registry, not the controller's log, so that a client can connect during a failover. A host that cannot reach the
registry keeps its last list. Failing closed would have put the registry on the path of every reconnection.

## Bounds across connections

Making a frame wait for room would let a few stalled connections starve the rest, so nothing waits: the longest stalled are closed.
The first version passed its tests, and then failed two of them on a busier machine. Both were real:

- A host given 200 MB took 860 MB. An evicted connection frees its buffer only when its task next runs, and a backlog of others ran first and
  each took its room. Freezing the host while 2,000 frames began made it repeatable: 3,973 MB. Now a connection yields before it takes
  scarce room, and every such test stays under 300 MB.
- The limit on handshakes closed honest connections in a burst, because the accept loop outran tasks that had not even started.
  Now each has 250 ms before it can be cut short.

A relayed subscription used to keep up to two deliveries for a reader that had no room. It now leaves the owner, and subscribes again later.

## Do the tests bite?

Five faults were planted together, by hand: shared writer ids, a host that lets unlisted calls through, anyone's transaction
allowed, a far larger lead for stamps, and a relay that stays subscribed. The test meant for each failed. The last failed only
narrowly, at 471 MB against a bound of 456.

## What TLS costs

`anabranch-bench run workloads/pipeline.toml --load-factor 0.25`, cut to 30 s, with and without `--tls`, each pair run side by side.
Every event was verified in all six. Latencies meant nothing, as the generator was late for most events.

| pair | score, plain | score, TLS | servers' user CPU s | system CPU s | longest stall s |
| --- | --- | --- | --- | --- | --- |
| 1 | 14,582 | 9,547 | 8.4, 18.7 | 12.2, 12.8 | 3.7, 18.2 |
| 2 | 11,723 | 8,990 | 10.7, 17.9 | 15.0, 15.5 | 0.5, 0.8 |
| 3 | 11,696 | 9,392 | 9.6, 17.9 | 16.1, 14.1 | 4.8, 12.3 |

So it cost 20% to 35% of the score, all in user time. In the long stalls the load generator itself sent nothing for seconds. [The cause](tls.md)
was found later.
