# The tests of a host's threads

[Shards](../shards.md) replaced the urgent and helper threads, and so their tests. No one else has checked this yet.

| test | required | now |
| --- | --- | --- |
| `an_urgent_task_leaves_a_busy_main_thread_…` | that it leaves when the hooks say that the main thread is busy, answers while that is blocked, and comes back | the same of a shard under real load, with an accepted socket and lazy timers too |
| `busy_tasks_spread_over_no_more_threads_…` | that at most three polls run at once with two helpers, and no wake-up is lost | that shards use at most the four threads, and no wake-up is lost |
| `a_task_that_is_always_ready_has_to_yield_on_a_helper_too`, and three mutants | things of helpers and the urgent thread | deleted, since every thread is now an ordinary runtime. Three mutants of shards replace them |
| every simulated test | one datagram socket for each host | two, and a second copy of a datagram comes to the other |
| tests that start real nodes by `Plan::new` | the default of one container for each host | `--containers=1`, so they are as they were. The default of two is run by the benchmark's tests, and by those that use a `Launcher` directly |
| `upgrade::*` | the default of one container, and that every stream is described as the release described it | `--containers=1`, and the same. **No test upgrades a release's folder with the default of two**, which moves segments. In one trial with two, and without that comparison, five of these nine tests passed, among them those of `deployed` and `old_clients`. The other four count two containers, or expect every log to have a ledger. A simulated cluster gains containers in `hosts_that_restart_with_more_containers_…` |
| `test_a_restarted_host_reads_back_what_it_tiered_to_s3` | that the host's one container has tiered everything | that both have |
