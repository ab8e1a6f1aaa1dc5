# Bug 2945: a worker that reaches only its own machine's host believes that machine's clock

It is **open**, and its script is expected to fail. An independent test found it. Of two machines, one was down and the other's clock was a week ahead. A worker that started on the latter deleted every value with a `ttl`.

The routes list only the hosts that are up, so the worker cannot tell this from a cluster on one machine that has been stopped for a week. A fix needs the hosts to say how many machines the cluster has, or the leader to say how long it has been away. [The journal](../expiry-clocks.md) has the options that were weighed.
