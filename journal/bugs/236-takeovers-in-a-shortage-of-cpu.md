# 236: Logs can get new owners when the whole cluster is short of CPU

**Open, and not traced.** No event was lost or repeated.

At 29f0ee48, `nothing_moves_when_the_whole_cluster_is_short_of_cpu` saw two takeovers at one of its 120 seeds. It had passed at 616eb37f. To see it, run this at 29f0ee48:

```sh
SEED=93 WORLD_LOG=info cargo test -p anabranch-sim --test sim nothing_moves_when_the_whole_cluster
```

That seed passes at 23f4811b. No change in between was aimed at it, so the draws have probably just shifted.
