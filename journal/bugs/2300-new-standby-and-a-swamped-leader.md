# Bug 2300: a standby that has just started deposes a swamped leader

This bug is **open**. It costs a change of leader, and loses nothing.

To see it, run two controllers in the simulator, `swamp` the leader, and start a third. That one finds the leader silent after 350 ms, and takes over.

Its witnesses open new connections for their probes, and the leader accepts a connection only in turn with its other tasks. The leader has no key for that standby yet, so it sends no beacon either.
A real leader is affected when a handshake's few rounds of its ready tasks take over 300 ms in all. [Running it as a plain task](../busy-leader.md) has made those rounds shorter.

The fix is for a controller to accept a connection and read its first call ahead of its backlog.
