# Slow and odd networks

An independent test put a client behind a router, in network namespaces, and gave it the networks that real clients have. No event was lost, but in five cases the client stopped or stalled.
The fixes had three limits. Failover must be no slower, a terminal's write must cost no more, and there must be no new probe that 80,000 clients would multiply.

## Results

Three hosts ran as real processes with TLS (the balancer's without), and `tc tbf` limited the link, with a queue of 200 ms. Each figure is one run on a busy 32-core machine. "Before" was a release build, and "after" a debug build with all five changes, each of which acts only on its own case.

| case | before | after |
| --- | --- | --- |
| IPv6 is dropped, and a host dies | no connection in 30 s, and no failover | a write takes 0.1 s |
| One name has three hosts, and the first is silent | no connection in 30 s | 0.3 s |
| The same, and the first is frozen | no connection in 30 s | 1.1 s |
| A command reaches only a load balancer | 7.0 s | 0.10 s, or 0.06 s if it reaches the hosts too |
| One event of 4 MB is written at 1 Mbit/s, which needs 34 s | gave up after 60 s and 7.5 MB | 33.9 s and 4.2 MB |
| 4,000 events of 1 KB, likewise | gave up after 60 s and 7.5 MB | 35.0 s and 4.4 MB |
| A stage with a backlog at 1 Mbit/s, for 90 s | 1 event committed, for 11.3 MB received | 9,600, for 11.5 MB |
| The same at 3 Mbit/s | 222, for 34.0 MB | all 20,000 in about 60 s, for 21.7 MB |
| Packets over 1,280 bytes are dropped, and half of 1,500 writes are larger | 26 writes took over 90 ms | 4 |

Reading the 4 MB back took 34 s as one event and 38 s as many. With 3% of packets lost, no transfer took over 38 s. The worst was the read of many events behind a queue of 2 s, at 50 s and 6.2 MB.
A second run, of a release build on a busier machine, was worse: 46 s and 5.6 MB for the read of many events, 1.0 s for the write with IPv6 dropped, and 0.16 s behind the balancer.
A stage that writes as much as it reads committed 5,903 events in 90 s, for 11.0 MB received.

## A name's addresses

Addresses were dialled one after another with no limit for each, and every retry began at the first. Happy Eyeballs starts the next after 250 ms, but that alone is not enough here. Some calls between nodes give up within 300 ms, and a frozen process still accepts connections.
So the [dialer](../crates/platform/src/dialer.rs) also remembers each address's last attempt. Addresses take turns at being first, and silent ones come last. IPv4 leads, against the RFC, since that is where a node listens when its name has both.

The command's own check that some host answers had no limit for a try, so it waited out a frozen host's handshake. It now tries again after a second.

## A load balancer

A client left its seed at once for a host drawn at random, so that a crowd would not stay on one. Each host that it could not reach then cost a timeout, and the timeouts doubled. With 80 hosts that would be ten minutes, at its start and again whenever its connection broke.

| option | why not |
| --- | --- |
| A setting that says "only use the seeds" | The default would still be wrong. |
| Stay at the seed | A name for all hosts looks just like a balancer, and its clients should spread. |
| Open each host's own breaker | A host that rejoins starts afresh, so a rolling restart would undo it. Readers would also probe every host. |
| **One breaker for all listed addresses, until any answers** | Chosen. It is the rule that datagrams already had. |

The rule applies only if the routes list none of the seeds. The client then asks up to three hosts in the background, and waits 50 ms for the first. Afterwards only heavy traffic, or the loss of the seed, causes a probe, and these thin out to one in 64 s.
In the simulator a client behind a balancer goes on 18 ms after its host has crashed, and 1.2 s after that has frozen or been cut off. It has no other host to watch, so it needs its own timeout.

## A link on which bytes flow

A late ping was [raced against a fresh connection](following-moves.md#a-connection-that-crawls), which always wins, since its queue is empty. The race showed that the old connection had a queue, and not that it was slow.
The [judgement](../crates/client/src/transport/slow_connection.rs) now counts bytes. TCP moves at least a packet in each round trip unless it has backed off, and the fresh connection measures the round trip. So no fixed minimum rate is needed.

What a socket has taken says nothing of an upload, since it takes megabytes at once. A server's frames therefore carry the count of bytes that it has read, in a field that was always 0. Clients of 0.3.0 ignore it.

That kept the connection, but a worker's calls still waited behind megabytes of read-ahead, until its group expelled it.

| option | why not |
| --- | --- |
| Read windows that start small and grow | Every reader on a fast link would pay round trips. It would help neither with many segments or large events, which overshoot any window, nor with a worker's output. |
| Shrink the windows on a late ping | The bytes that are already queued must be thrown away, and growing again needs another rule. |
| Always use separate connections | It doubles or triples the sockets of every worker at every host. |
| **Leave the connection to what fills it, and move the rest to the fresh one** | Chosen. It acts only where the connection was broken before, and the fresh one has been dialled already. |

The first three were not built. A connection is [set aside](../crates/client/src/transport/bulk.rs) for reads or for writes, so a host has at most three from a client.

## Large datagrams

Any small datagram's answer closed a host's breaker again. Worse, only losses that the host had reported within 50 ms counted at all, so over a long path a large write was sent as a datagram for ever. The simulator's test has both paths.
A [size limit](../crates/client/src/transport/size_limit.rs) now follows three such losses in a row, or six on a slow path, and only an answer to a datagram that large lifts it. Padded probes would spare the one write that is risked after each pause, but they would be new traffic from every terminal.
The check takes no lock of its own, and datagrams of up to 400 bytes never set a limit.

## What is left

- A connection that is wholly silent for a timeout is still given up, and a full link causes such gaps. In most runs with several connections one was lost so. A large event then starts again, with a longer timeout.
- A connection that has been set aside is not pinged while it delivers, so it is not replaced if it later crawls. It stays apart for as long as it is used.
- A client that is given one listed host, and can reach no other, still finds that out host by host.
- A large answer to a small datagram is not covered by the size limit. That host's breaker opens instead.
- A write that needs longer than its deadline on the link still fails, which for the command is `--wait`.
- The command's second try at a frozen host was tested only on real processes, since the simulator's names have one address.
