# Bug 144: a few late messages get a sound host's containers moved

**Fixed,** by [confirmation](#the-last-fix). It lost nothing. The sections before that tell of the first fix.

## How it showed

Seed 3 of `run_without_faults_has_no_takeover_even_on_a_slow_network` failed, after other fixes had shifted the simulator's draws. It has no fault, but 1% of messages are up to half a second late. A container moved away and back.

## Cause

Three of one host's connections stalled together: two probes of it, and its own reports. A node from which nothing is heard is found silent after 300 ms, and others after 600 ms.
But this one had answered a probe that was sent 53 ms after the first of those, so it had not stopped as a whole.

## Fix

A link that was already waiting while the node answered a call that was sent over 40 ms later keeps the longer limit (`Evidence::is_silent`).

## What that left open

These are from 3,000 seeds of 10 s each, on that network.

| | before | after |
| --- | --- | --- |
| hosts wrongly found silent | 7 | 3 |
| runs with the leader wrongly found silent | 26 | 7 |
| hosts wrongly found slow | 24 | 24 |
| runs in which a container moved | 31 | 27 |

So most such moves remain, and come from verdicts of slowness. A later shift of the draws made seed 3 of the older test fail again, with a move away and back. That test passed at 52adcb5, and is now expected to fail, with its seeds and limits unchanged.

## What failed on the way

A container moved in 12 of the first 1,000 seeds, always within 3 s of the network's turning bad. Ten were verdicts of slowness, and two of silence.
Four or five late messages had struck one host's links before the few other links of a cluster of three had shown that the trouble is common.
In seed 677 every complaint was on a link of one host, just as when that host loses packets. Only a wait for more evidence can tell the two apart, and a host that does lose packets then keeps its load for longer.

Three changes to `Evidence` were built and measured. Each leaves a log server's links in the background unless most of its observers complain.

| what else changed | runs in which a container moved | why it was not kept |
| --- | --- | --- |
| Silence has the longer limit while the background has any complaint. | 7 of 1,000 | Most moves remain, and one stray complaint delays a failover by 300 ms. |
| That, and slowness needs 11 complaints where it needed 7. | 1 of 1,000 | Moves remain. By reading, it also forgives a third hiccup, which `two_small_hiccups_or_one_large_are_forgiven_and_the_next_is_not` forbids. |
| Silence has the longer limit while two other links with no end in common have stalled. Slowness needs repeated complaints from most observers, or 13 complaints, or one that is 2 s old. | 2 of 3,000 | Moves remain, and a host that loses packets is found too late. |

The last has no move in the 1,000 seeds of the test, but only by luck: seeds 2666 and 2821 have one. Its price was measured on 200 seeds in which one host of three loses 5% of the packets that it sends.

| time until a host is found sick | as it is | with the last change |
| --- | --- | --- |
| median | 1.8 s | 2.5 s |
| 90th percentile | 2.8 s | 3.2 s |
| longest | 4.7 s | 4.7 s |
| runs over the 2.5 s of P16 in [the promises](../../docs/reference/promises.md) | 29 | 79 |

That would spare one needless move in a hundred such spells of a bad network, and miss P16 for another quarter of the hosts that lose packets. So it was undone.
The first column also shows that, in a cluster of three, such a host already takes longer than 2.5 s in one run of seven ([bug 147](147-lossy-host-found-late.md)).
More probes would give the same evidence sooner, at a cost in CPU time on every host. That was not tried.

## Tests

All are in the controller's crate.

- The older test failed without the fix and passed with it, until the draws shifted again. It is now expected to fail.
- `link_that_stalled_while_a_host_still_answered_does_not_hasten_its_verdict` is a unit test of the rule. It was not run without the fix.
- `no_container_moves_in_a_thousand_runs_on_a_slow_network` is expected to fail.

## Cost

By reasoning, a node that freezes just after one of its links has stalled is found up to 300 ms later.

## Attempt to break it

An independent review froze a host on that network in 200 whole clusters of three to six hosts, in half of them just after one of its links was cut. In 192 a container moved within 2.5 s, and the median was 1.1 s.
In the other eight, that host had lost its containers to a wrong verdict in the five or six seconds before. So with real hosts, what is open of this bug is more frequent than the table says. That was not run without the fix, and the test is not kept.

## The last fix

A verdict of slowness needs a clear difference from the other links, and a node that its observers miss says by datagram that it is alive ([overloaded-is-not-dead](../overloaded-is-not-dead.md)).
No container moves in the 1,000 seeds, where 12 did. Neither test is expected to fail any more, and their seeds and limits are unchanged.
