# Bug 2160: a process with many late writes never catches up

It was a stall, and lost nothing. After one hiccup at half the load of `fenwick-dense.toml`, the terminals' threads stayed full for as long as the load lasted.

Each datagram write that was over a second late ran timers of its own, so a client's work grew with its backlog. All of a client's writes now share one timer. [The journal](../late-writes.md) has the measurements.

`a_backlog_of_late_writes_wakes_a_client_no_more_than_a_few_do` counts the timers. Earlier tests counted only messages, which the budget had bounded already.
