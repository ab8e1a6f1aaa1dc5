# 300: A busy cluster never became whole

**Fixed.** It broke P2 of [the promises](../../docs/reference/promises.md), and lost nothing. The fix of [bug 100](100-busy-node-found-sick.md) brought it.

A container did not return to its preferred host while that was overloaded. A late host counts as overloaded whenever most hosts are about as late, even if it has no container at all.
So on a cluster that was short of CPU, one drain or restart left a stand-in with two containers and their home with none, for as long as the load lasted.
`node wait` said only "waiting for container 0 to return to host-0", so a rolling restart would have hung without a reason.

[An independent check](../independent-check.md) met it at the audit's seeds 2, 9003 and 9109, among others. Each time the container stayed away for over two minutes, and returned within seconds of the load's end.

| option | outcome |
| --- | --- |
| Only say why the wait lasts | The cluster would still not become whole |
| Return if the stand-in is overloaded too | At seed 9109 the stand-in was not, so the wait would have gone on |
| Ignore the overload | A short burst would get a takeover on top of it |
| Let the overload delay the return for 30 s at most, and say so | Chosen |

The cost is that a host which is flooded for longer gets its container back, as if that had never left.
`an_overloaded_home_delays_a_return_only_for_a_while_and_the_wait_says_so` is the test.

## Attempt to break it

An independent check only read the fix. It decides when a fenced move happens, so it cannot change an answer, and it keeps one entry for each container. Two things can cost time, and were left:

- Only the leader's memory has the 30 s, so each new leader waits afresh.
- They run from the first overload in the stand-in's epoch. A home that then falls sick or stops for longer, and is overloaded when it is back, gets its container with no further delay.
