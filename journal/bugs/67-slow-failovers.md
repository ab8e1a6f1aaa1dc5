# Bug 67: failover misses its time limits at some seeds

This bug is **open**. Nothing is lost or repeated in any of these runs.

## How it showed

- With up to a quarter of all links among the nodes broken at random, some writes, reads and stages still wait after the first 3 s, where the test allows 100 ms for a write.
- A host that loses one packet in twenty was found slow after 3.75 s, where 3 s is allowed, at one seed in 24: `SEED=21 cargo test -p anabranch-sim --test pipeline one_packet_in_twenty`. Any change to the servers can move that to another seed.
- With three hosts of nine frozen at once, a client stalled for 3.06 s, where 3 s is allowed, at one seed in 100: `SEEDS=100 cargo test -p anabranch-client --test cluster when_several_hosts_freeze`.

## Cause

The first two have not been traced. A likely cause of the first is that a gateway needs a second to find that it cannot reach a container's new owner.
In the third, all of the client's watches on the routes were at frozen hosts.

## Fix

None yet. A trial fix of the third only moved the failure to another seed, and was dropped.

## Tests

Expected to fail: `load_finds_the_nodes_that_still_work_when_random_links_break` in `cargo test -p anabranch-sim --test pipeline`. It used to be ignored. Its limits and seeds are unchanged.
The other two cases have no test that is expected to fail yet.
