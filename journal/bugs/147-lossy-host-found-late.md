# Bug 147: one host of three that loses packets is found sick too late

**Fixed.** It lost nothing.

## How it showed

It was measured in the simulator, as the price of a fix for [bug 144](144-late-messages-move-containers.md) was weighed.
One host of three loses 5% of the packets that it sends. P16 of [the promises](../../docs/reference/promises.md) says that load leaves a slow host within 2.5 s.
In 29 of 200 seeds no host had been found sick by then. The median was 1.8 s, and the longest 4.7 s.

## Cause

This is from reading. A verdict of slowness needs more complaints than a hiccup or two would explain (`policy/evidence.rs`).
Lost packets strike by chance, and a cluster of three has few links to strike, so that many complaints can take seconds to gather.

## Fix

A verdict on fewer complaints would move more sound hosts' containers, which is bug 144. So after one late answer, the hosts of a small cluster probe ten times as often for 2 s ([overloaded-is-not-dead](../overloaded-is-not-dead.md)).
At first only a late probe started that, and one seed failed after the simulator's draws had shifted. A late append now starts it too, so the first sign comes sooner.
They do so at most once in 10 s, so a host that begins to lose packets just after some other hiccup can still be found late.

## Test

`one_host_of_three_that_loses_packets_is_always_found_sick_in_time`, in the controller's crate, passes at all 200 seeds.
