# Tests that changed with the rule for waiting

| test | change |
| --- | --- |
| The two of `writers_share.rs`, and the mutant `writers-lose-their-usual-rate` | Deleted with that file. The simulated tests of a flooded pipeline and of writers' usual rate are unchanged, and `stage_lag.rs` has two of its own. Writers no longer keep their earlier rate beside a stage that lags for over 10 s on a host that is behind. |
| `only_a_small_shadow_makes_a_detour_around_a_container_that_is_behind`, `a_container_that_is_behind_gets_a_whole_flush_at_once_for_one_object`, one case of `none_is_late_while_most_are_silent_failing_or_throttled`, and the mutant `detour-adds-to-an-overload` | Deleted with the flag `behind`, which no host ever set in 0.3.0. `held_appends.rs` tests the signal on a whole cluster. |
| `a_wave_of_commits_adds_little_to_a_writers_wait_at_the_seed_that_is_nearest_the_limit` | No longer expected to fail. Its seed and limits are the same. |
