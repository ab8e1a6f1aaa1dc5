# A second review of the clients

An independent review of the Rust client, the Python package, the HTTP API and the command, after this round's fixes. It found bugs [121](bugs/121-idle-http-writers.md),
[122](bugs/122-signal-handler-and-another-writer.md), [123](bugs/123-spans-that-mean-never.md) and [125](bugs/125-full-host-never-avoided.md), and fixed them. It found no lost, repeated or reordered event, and no wrong count.

## Run

The first three rigs were not kept, since they take minutes or do not repeat exactly.

| what | runs | outcome |
| --- | --- | --- |
| One secure client on many real threads, against real processes. It had 16 writers, 4 names with up to three openings at once, 4 sources of transactions, 3 workers and 2 readers, whose calls were cancelled at random. Hosts, a controller and the registry restarted, hosts froze, streams scaled and keys rotated. | 10, of 30 or 40 faults, with 4.4 million events | exact contents, order and counts |
| The storm of `edges/storms.rs` in a secure simulated cluster, with a token that may only read and write. Keys also rotated, and hosts lost the registry. | seeds 0 to 199, on 3 hosts and on 5 | exact, and none stuck |
| Python in a secure cluster: threads shared a writer, a transaction and a stage's batch, and a signal handler wrote too. Hosts were killed and frozen, and streams scaled. | 3, of 30 s, after the fix of bug 122 | exact |
| The same storm without security, with `LASTING=2`, under which the first review's was stuck | seeds 60 to 179, on 3 hosts and on 5 | exact, and none stuck |
| `SEEDS=250` of `appends_resume_within_three_seconds_when_several_hosts_freeze_at_once`, which the first review saw fail at one seed | 1 | passed. That stall was never diagnosed, and the seeds no longer give the same runs |
| Python with zero, tiny and huge spans of time, the highest sequence numbers, a fork in a signal handler, and busy threads at exit | 1 each | bugs 122 and 123 |
| What the gateway holds after batches under many names | in the simulator | bug 121 |
| A client at its quota of connections on two hosts of three | on real processes | bug 125 |

A Python reader with `share=(2**32 - 2, 2**32 - 1)` did not open within 20 s, since it steps through the shares before its own. That was left.

## Only read

- The command's exit codes, `read --count`, `salvage`, and the kinds of HTTP's errors.
- The fix of bug 91. The storms above lose and delay datagrams, but no case aimed at it.
- How a gateway's reader takes the smaller deliveries of bug 86's fix. The fixes of bugs 81, 85, 88 and 106 lie outside the clients, and were not attacked.
- Every suspicion that the first reviews had from reading alone is in [suspected-client](suspected-client.md) or [suspected-interfaces](suspected-interfaces.md), or is part of bug 38. One had wrongly been taken as fixed, and is bug 125.

## Not reached

Revocation and deadlines for writers on real threads, asyncio with several loops, and the HTTP API of a secure cluster under faults.
