# 176: A machine near its limit of packets recovers slowly

**Open in part.** No event is lost or repeated, and the trouble does not outlast the load.

`make squeeze` fails. The leader's machine needs 5,200 to 7,100 of its 8,000 packets a second, in plus out, where the mean is 4,000. It needed 7,100 to 7,800 in [earlier runs](../client-budget.md).
These are all the runs since clients have been [told of late hosts](../slow-hosts.md) and merges have been batched, each on eight cores.

| choke | outcome |
| --- | --- |
| none, two runs | Nothing moved. One failed with an ack p99 of 154 ms, and one passed with 46 ms. Other programs left the cores no idle time for all of the first, and a third of the second |
| machine 5 | Normal 1 s after the choke. But when its container went home 17 s later, one second had an ack p99 of 158 ms and a commit p99 of 584 |
| the leader's, two runs | Normal 14 s and 11 s after the choke, where 5 s is allowed |

In the second of the last two, etcd had no leader until the choke had ended, probably because its own was on that machine. The lead and the container then moved 3 and 5 s after the choke, when that was no longer of use.
Watches were the largest part of the clients' extra traffic, at up to 4,000 a second.

A call that waits for a leader costs 3.4 messages a second, where the aim is under 3. Two are its renewals, and most of the rest are dials to other gateways.

Only answers to datagrams tell of delays. So a writer of one segment that has turned to its connection before it heard stays there while the host is late. In the simulator 6 of 100 did.

These cases are mended in the simulator:

| case | aim | before | now | rule |
| --- | --- | --- | --- | --- |
| p99 from 5 s after the choke of an owner's machine among 80 | under 50 ms | over | 21 ms | expected delays |
| datagrams to a silent owner among 80, over 40 s, against its usual | under 1 | 2.4 | 0.38 | the same |
| terminals that none of 80 hosts can serve, against their usual traffic | under 0.33 | 0.35 | 0.31 | a client that waits for the floor saves no tokens as if it were idle |
| catching up after 50 s without any host, at 80 hosts | under 12 s | 13 to 16 s | 11.4 s | a prompt answer after several timeouts ends all pauses |
| the same at 10 hosts, which took 2.5 s before clients had a budget | | 7 to 10 s | 5.1 s | the same |
| a quiet reader notices that its own link is lost | | 8 s | under 5 s | a missed heartbeat draws a ping |
