# 237: A client can linger in a zone that is cut off

**Open.** No event is lost or repeated.

When a zone is cut off from the other servers but not from the clients, a write by a connection should wait under 3 s.
The test of that failed at seed 2 at 29f0ee48. At 23f4811b its three seeds pass, but five of seeds 0 to 30 fail.

| seed | longest wait |
| --- | --- |
| 3 and 14 | 3.1 and 3.0 s for a write |
| 13 | 4.4 s for a write and a read |
| 6 | 7.9 s for a write and a read, of the 8 s that are measured |
| 21 | 7.5 s for a stage's output |

At seed 6 the same gateway answers `CutOff` four times in two seconds, though the first should make a client leave. The next errors come from another gateway of that zone, a second apart.
The likely cause, which is not proved, is that `leave_gateway` does nothing when the budget has no token for a dial, and retries have spent them.
It also picks the next gateway at random, and a cut-off gateway still answers `NotOwner` for some containers.

The next things to try are to pay for that dial before any retry, and to answer `CutOff` in place of `NotOwner`. A free dial would need a test in which every host is cut off.
