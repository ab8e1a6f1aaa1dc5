# Shards: using a host's cores

A host carried about 50,000 events a second however large it was. One urgent thread took every datagram, wrote every log and sent every answer, at 13 µs an event, and beats overran from 0.7 of a core.

## The options

The plan was shards that share nothing: a thread, a port, connections and a container each, with routes that name the shard. These are the designs that were weighed. Only the last was built, so the others' figures are earlier measurements or estimates.

| design | for | against |
| --- | --- | --- |
| A port and a container for each core | Nothing crosses threads, so it should scale furthest | Four containers cost [12% of the score](logs-per-host.md). Firewalls and NAT need new ports, a worker needs a connection and a call for each shard, and 0.3.0's clients would use one shard. With 21 segments and uneven keys, the hottest of eight shards has far more than its share |
| The same, with segments given to a shard only under load | A light host is cheap | Moving segments takes seconds, and the dense workload grows fivefold in five |
| One port, steered by container in the kernel | No new ports | The container is inside the encrypted part, so clients would have to change. It needs as many containers |
| A fixed thread for each shard | Simple | A sleep and wake costs 24 µs. Sixteen threads that wake three times a beat would add a fifth to the reference workload's CPU |
| **One port, shards by kind of work, and threads by load** | Nothing changes for clients or deployments. A worker has one connection to a host. It reacts in a tenth of a second | Appends cross threads. One container's writes are still one thread's work |

Four fifths of a host's work is not a container's own: it is datagrams, answers, TLS and deliveries. So those are divided by sender, which the kernel does evenly for nothing, and hosts have only two containers.

## Wrong guesses in the first version

It was measured on a virtual machine of 32 AMD EPYC cores, with TLS and etcd, plain builds, files in memory and commits every 3 s. That machine lost up to a tenth of its time to other tenants, and these are single runs. CPU is the hosts' for each event.

| | before | first version |
| --- | --- | --- |
| three hosts, 40,000 a second, beside two other such runs | 51 and 49 µs, on 2 threads | 63 and 65 µs with one container, 68 and 67 with two, on up to 8 threads |
| one host on 8 cores, 100,000 a second | not run | keeps up, with an ack p99 of 79 ms and 3.9 cores |
| the same, 150,000 and 200,000 | not run | collapses, with clients on connections. Four containers were no better |

- **Threads were counted by the time that polls took.** A poll that waits for a core or a lock then looks like demand, and more threads make it wait longer. A host that used 0.85 of a core took seven. The clock now only decides whether urgent work leaves the main thread, and CPU time decides the rest.
- **Every shard took the container's lock.** Its driver held that for a third of the time, so threads whose polls filled 80% of their time were on a CPU for 45%. Small writes now go through an inbox, and the shard does the bookkeeping of its own answers.
- **A call that might follow a datagram read every shard's socket.** Once clients had fallen back to connections, every call did. That is now rationed.

These three changes, and halving the beat above 40,000 appends a second, were made together, and not measured apart.

## The second version

The same machine and method, with 38f9a0f8 against 33d93f14. CPU is that of all servers for each event, while all stages run. They are single runs, and the machine lost time to other tenants during the second pair and at 120,000.

| | before | shards, with two containers |
| --- | --- | --- |
| three hosts, 40,000 a second | 45.8 µs, ack p99 14.0 ms | 47.1 µs, 13.8 ms, on one thread. With one container, 46.9 µs |
| the same again, on a slower machine | 59.4 µs, 18.3 ms | 64.2 µs, 19.2 ms, on two threads |
| whole-run scores of those two | 16,389 and 14,593 | 18,517 and 13,873 |
| three hosts, 120,000 a second | 45.2 µs, **45 ms**, and fails | 47.5 µs, **16 ms**, and passes, on three or four threads |
| one host on 8 cores, 100,000 a second | did not end in 50 s | ack p99 44 ms, commit p99 1.7 s |
| the same, 150,000 | not run | keeps up, at 5.5 cores. Ack p99 37 ms, commit p99 2.7 s |

So three times the reference load now passes, and a light host costs 3 to 8% more. The aim of 200,000 a second within the limits is missed. Four times the load was run only on the first version, and failed. The dense workload [passes at a quarter of its load, and not at half](crowds-of-clients.md).

At 150,000 no urgent shard had over 0.34 of a thread. The heaviest were connections' shards, at up to 0.84: 24 workers fall unevenly on eight shards by chance, and a connection never changes its shard.
At 100,000 a third of the host's samples were the kernel clearing and filling objects' pages, on threads that the packing does not count. Why commits are slow was not traced. Look there first, and then give a heavy connection a shard of its own.

## What was kept

The bulk turns were to go too. But a light host, or one with a single core, has urgent and bulk work on one thread, and nothing else would keep a backlog from its writers. Each thread now has its own turns.

## Too many threads for short commits

The first timing of `instant.toml` in turn with release 0.3.0 [had lost a fifth of the score](speed-of-0.4.0.md#plain-builds-before-the-fix), all of it in the hosts. The suspects were the second container, eight sockets to read in each beat, and further threads.
A profile on a busy machine showed no difference, since a starved host never took a third thread. So each suspect got a switch, for single runs of 14 s with 48 segments on a quiet 32-core machine. Other tenants disturbed the first eight.

| | threads in use | score | ack p99, ms |
| --- | --- | --- | --- |
| 0.3.0, disturbed | 2 | 3,828 | 14.1 |
| as it was, disturbed | 4 | 2,916 | 10.8 |
| one container, disturbed | 3 | 3,227 | 7.1 |
| one socket and one shard of connections, disturbed | 4 | 3,230 | 12.8 |
| only one bulk thread, disturbed | 3 | 3,340 | 10.2 |
| only one urgent thread, disturbed | 3 | 3,220 | 9.3 |
| one of each, disturbed | 2 | 3,694 | 9.6 |
| that with one container, disturbed | 2 | 3,632 | 6.4 |
| one of each, with one socket | 2 | 3,796 | 5.1 |
| that with one container | 2 | 3,835 | 5.1 |
| **threads filled to 0.9 and 0.85,** all else as it was | 2 | 3,716 | 4.8 |
| 0.3.0 | 2 | 3,808 | 4.5 |

It was the threads. A host that feeds a quick stage takes no naps, so each thread woke about 1,700 times a second, and the work that this added then justified the thread. The limits of 0.55 and 0.7 were chosen for the long bursts of a 10 ms beat.
A host without naps now fills a thread to 0.9. The load is scaled before it is averaged, so a stage that gets an event now and then does not make threads come and go.

**Still worse:** in each second with a snapshot, the ack p99 is 9 to 17 ms, where 0.3.0 had 6 to 11. It was 6 to 10 with one container, probably since two containers each keep a mark for most writers, and write their snapshots on one thread.
