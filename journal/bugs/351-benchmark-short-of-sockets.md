# 351: The benchmark's load came near its limit on open files when the cluster was slow

**Fixed.** It was in the benchmark, and not in the store.

`anabranch-bench run` spreads its clients over processes, and allowed each terminal 2.25 sockets. A terminal whose relayed write is late also dials the owner, so on a starved machine each had three, and at worst four with three hosts.

With ten copies at once on four busy cores, `a_load_is_spread_over_enough_processes_that_no_client_goes_without_a_socket` failed in 6 of 21 runs. Five had 917 to 960 files open, where it allows 899, and in one the run itself failed.
`run` now allows three sockets for each terminal, and keeps a fifth of the limit spare as before. The unchanged test then passed in 36 of 36 runs, with at most 827 files open.

With a limit of 20,000 files, a workload of 5,000 clients and 375 workers now runs its load in two processes, and not one. `anabranch-bench load` accepts the same `--parts` as before.
