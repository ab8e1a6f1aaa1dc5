# 176: A machine near its limit of packets recovers slowly

**Open in part.** No event is lost or repeated, and the trouble does not outlast the load.

`make squeeze` passes with no choke, and with a choke of an ordinary machine. With a choke of the leader's it passed one run of six. Latency was normal 2 to 14 s afterwards, where 5 s is allowed.
That machine needs 6,200 to 6,900 of its 8,000 packets a second when the choke begins, in plus out. [The counts](../headroom.md) show that it must need about 5,000.

At fc0771c2 the leader's choke passed two runs of four, on ten cores. The other two were normal after 7 s, and in both the lead had moved within 2 s of the choke's start. One run with no choke passed, and so did one with an ordinary machine's.

The earlier slow runs are those in which the leader keeps the lead through the choke. It is then deposed 4 to 9 s after the choke, when that is no longer of use, and the change adds to the backlog.
Why no standby takes over sooner in those runs is not traced. etcd's leader may be on the same machine, or the leader may count as overloaded.

These have not been tried. The savings are estimates, in packets a second.

| change | saves |
| --- | --- |
| Confirm the lead with a quorum and not with every log server, and let a read wait for the next entry while the log is busy | 350 |
| Let the merges and the beginnings of a worker's young transactions linger by its interval, and not by their age | 400 |
| Probe by datagram, which needs no bare acknowledgement | 230 |
| Do not depose a leader, or act on an old verdict, while the machine's delay is falling | the late change of leader |
| Let a choked leader give no verdict on log servers. In one run it found two sound ones silent | a dozen rolls |

These cases are mended in the simulator:

| case | aim | before | now | rule |
| --- | --- | --- | --- | --- |
| p99 from 5 s after the choke of an owner's machine among 80 | under 50 ms | over | 21 ms | expected delays |
| datagrams to a silent owner among 80, over 40 s, against its usual | under 1 | 2.4 | 0.38 | the same |
| terminals that none of 80 hosts can serve, against their usual traffic | under 0.33 | 0.35 | 0.31 | a client that waits for the floor saves no tokens as if it were idle |
| catching up after 50 s without any host, at 80 hosts | under 12 s | 13 to 16 s | 11.4 s | a prompt answer after several timeouts ends all pauses |
| the same at 10 hosts, which took 2.5 s before clients had a budget | | 7 to 10 s | 5.1 s | the same |
| a quiet reader notices that its own link is lost | | 8 s | under 5 s | a missed heartbeat draws a ping |
| messages a second of a call that waits for a leader | under 3 | 3.4 | 2.3 | hedges and renewals grow rarer with the outage's age |
| writers to a late host that stay on connections | none | 6 of 100 | under 100 of 2,100 writes | a relayed write that is late counts as news of a delay |
