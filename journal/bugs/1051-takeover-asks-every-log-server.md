# Bug 1051: a takeover asks every log server

The test of a choked owner among 80 hosts found it, when other changes shifted its draws. It is **fixed**: with [keepers](../keepers.md), a takeover surveys the log's own servers and the nearest nine.

## How it showed

Six seconds after the choke, the container went home, and the p99 of writes was 197 ms for a second. The limit is 50 ms. [The same failure](../headroom.md) was seen before release 0.2.0, and went away untraced.

## Cause

That takeover took 219 ms, where an idle one takes 8. It asks all 80 log servers twice at once, for its survey and for a witness, on a machine that carries 3,000 packets a second. The fence probably waits behind those.

## Test

`latency_is_soon_normal_after_a_choke_of_an_owner_among_80_hosts` is the older test under a shorter name, with the same seed and limits. It passes again.
