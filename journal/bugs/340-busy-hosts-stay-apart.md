# 340: Two busy hosts that could not reach each other stalled for good

**Fixed.** It broke P1 and P7 of [the promises](../../docs/reference/promises.md), and lost nothing that is known. The fix of [bug 100](100-busy-node-found-sick.md) brought it, as it brought [bug 300](300-no-return-to-a-busy-host.md).

If one container must pull from another, and their hosts have no way to each other, the leader moves both to one host. It did not do so while either host was overloaded.
But a host that no probe reaches is late. If it also has a container or a load that it has not proven, it counts as overloaded, and it proves nothing while it is late. So the broken link itself forbade the move that would have ended the stall.

[An independent check](../check-of-0.2.0.md) met it in the audit's scenario `last-hosts-apart`. Reads, cuts, scales and some commits stood still for the whole two minutes, while pulls were retried 3,331 times.

| option | outcome |
| --- | --- |
| Let a host tell a broken link from a full packet queue | With one other host, it has no evidence to go by |
| Ignore the overload | A flood that stops pulls for 5 s would put two containers on one host |
| Wait 30 s in place of 5, as for any other outage that an overload may explain | Chosen at first |

Busy hosts then stalled for 30 s, where release 0.1.0 waited 5 s. But the leader has the evidence that the hosts lack: a flood would stall their reports to it too.
So the wait is now 5 s again if both have reported on time for 10 s, by the rule of [bug 1300](1300-overloaded-host-without-the-registry.md). It stays 30 s only in a flood.

The tests are `an_overload_keeps_two_containers_that_cannot_pull_apart_only_for_a_while` and `busy_hosts_whose_reports_come_steadily_are_not_left_apart`.
