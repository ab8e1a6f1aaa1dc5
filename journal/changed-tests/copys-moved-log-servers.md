# A copy's host whose log servers move while it is stopped

The `copies` storm failed at 8 of 33 seeds once a log server waited 1 s for its namesake to answer (bug 1450). Only seed 13 was traced.
There a host of the copy started before its log servers, and recorded the original's addresses. It then refused the storage, and restarted just as the copy's servers took their own addresses. So it refused to start, as [documented](../bugs/424-host-starts-on-a-copys-registry.md), and the storm took that for a failure.

The storm now does what that message says: it starts the host again with `--accept-moved-log-servers`. A second such refusal still fails, as does any other. The checks of the original are the same.
It is **weaker** in one way: it no longer shows that a copy's host needs no such flag. A host that recorded only servers which it had reached would need none.

An independent reader accepted it, and noted that it does not check that the servers really had moved.
