# Taking load off a sick node

## The problem

A terminal's write has one owner, so one sick host in 80 sets the cluster's p99. The store [noticed only hosts that were silent toward the controller](failure-detection.md), and only after a second.
A host that stopped for 150 ms in every 250 kept its container for good. An independent check also found partial failures that never healed, such as a host that dropped only large packets.

| before this change, three runs each | ack p99 | longest wait of a write |
| --- | --- | --- |
| `slow-host.toml`, without its controller fault | 67 to 97 ms | 0.18 to 0.44 s |
| `fast-failover.toml` | 14 to 30 ms | 2.9 to 3.8 s |

Today's figures are in [performance](past-performance.md#sick-hosts-and-planned-moves). The client's share of the cure is in its own entry.

## Who observes

None of the other options was built. They were ruled out on paper, for these reasons.

| option | |
| --- | --- |
| Less patience at the controller | [Tried earlier](failure-detection.md#could-a-freeze-cost-less-than-a-second). It sees neither slowness nor a cut that spares the controller, and one observer's word needs a long timeout |
| Log servers time their owners' entries, which come every 10 ms | It is free, but an idle or throttled owner looks the same as a frozen one, and a host without containers could never prove itself |
| Clients report slow hosts | They are not trusted, and each hears from a host once in ten seconds |
| The leader probes every host | It costs the leader 1,600 calls a second at 80 hosts, and is still one observer |
| **Each host probes the next three, and times its real appends** | Kept. It costs each host about 60 calls a second, whatever the cluster's size |

Probes are answered ahead of a host's backlog, and each answer says how much CPU the thread has used. So a busy host is not taken for a sick one, and moving its load cannot start a cascade.
The price is that a host which is starved in slices of a few milliseconds, and builds a backlog, is not found slow.

## What went wrong on the way

The tests in `testing/sim/tests/pipeline/health` were written from the requirements by someone who did not write the cure, and then the rules had a hostile review. Every first version below seemed right when it was written.

| first version | what happened | the rule now |
| --- | --- | --- |
| Two observers without an answer for 300 ms are enough | With 1% of packets held for up to 0.5 s, there were 4 changes of leader and 7 moves in a minute without a fault (with the next row's mistake) | It takes 600 ms unless the node's own reports have stopped too |
| A node is slow if its links complain more than a fixed number of times | The same run; and 5 to 9 takeovers when all six hosts stuttered | The number grows with the complaints of the other links |
| The other links' complaints are averaged without the worst quarter | Two machines that stuttered at once hid each other for good | The worst *nodes* are left out, as many as may be slow at once |
| A host is cut off if the log servers answer others | After an outage of all log servers, the last host to reconnect was blamed | A link that has just been stalled itself is no witness |
| Probes go every 50 ms exactly | They fell into step with a periodic stutter, and equal hosts looked unequal | The pause is random, and each host also reports how late its own timers are |
| A verdict is lifted when it no longer holds | A host that stalled every 2 s got its container back every 10 s | Most observers must find it no worse than the others |
| A verdict is lifted when no link complains | In a cluster with ordinary noise it still stood after 180 s | The same |
| Small calls show that a cut-off host is well again | One that lost only large packets got its container back, and stalled it for 0.7 s, every 36 s | Every probe fills a packet |
| A standby replaces any slow leader | With all controllers 8 ms away there were 52 leaders in a minute | Hosts must find the standby quicker, and each further change waits twice as long |
| A slow host always loses its containers | A container whose own load slowed its host moved 50 times in 3 minutes | The third slow host in a row keeps it |
| A log server that answers anything is a witness against a host that waits for it | When every disk stalled, hosts were blamed | Only a stored append counts |
| 3 s without storage is enough | On separate machines, three hosts of six were blamed when one file store was slow for all | 6 s |
| The background is worked out for each accused node | 13 ms of the leader's time for each look at 80 hosts, and 91 ms at 200 | It is worked out once for each look |

## Moves

Most of a planned move's stall was not the takeover. Clients backed off, and found the new owner one by one. What was left was the replay, which grows with the container's state. So a *successor* replays the log first.

The proposal was to name a successor for every container beforehand, and put it in the routes, so that a late write could go there too. That was not built. A successor that is named on suspicion, 100 ms into a silence,
is chosen with the load and the health of that moment, and hosts push the new routes to the clients that are waiting, which costs one round trip more than knowing them beforehand.

A successor applies only entries that a log server has been told are acknowledged, and it asks that of the open ledger alone. The log's highest acknowledged entry would not do: with an old copy of the
registry's record, it could lie in a later ledger, and the successor would then read entries from the old one that a takeover has discarded.

Replaying also shows that the successor can reach the registry and a quorum. That replaced a guess. A takeover that was stuck used to move blindly after 5 s, and its first host was shunned for 80 s, which is why
`node wait` blocked for over a minute after a cut had been mended. With random links broken, that was not enough. Twelve seeds once all healed within 3 s, but that was luck: after a
rebase and with more seeds, one in five still stalled, some until the links were mended. Each of these rules cured one such seed:

- A standby that has lost only its own link to the leader asks through the hosts before it claims the log.
- A standby takes over if it reaches more hosts than the leader, or if none of the leader's hosts can reach some container's log.
- The leader names itself to the hosts, since one that is cut off from the registry went on forwarding commits to the last leader.
- A client goes straight to an owner that its gateway cannot reach.

[Bug 67](bugs/67-slow-failovers.md) has the later rules, and what still misses the limit.

## What is left

- Probes and reports cost about 5% of the score on three hosts, where one was expected. A guess is that waking a sleeping thread is what costs, so probes that rode on the log's 10 ms interval might be nearly free.
- A host more than about 6 ms further away than its peers counts as slow for good.
- The simulator gives work no CPU time, so only runs on real processes exercise the excuse for busy nodes. A burst of work under 100 ms is not excused, so a client that can cause many might have a host found slow.
- A successor's copy of the state is not counted toward `--memory`.
- Standbys ask the first seven hosts by name. If four of those are down, a frozen leader is found only by the standby's own timeout, after a second.
