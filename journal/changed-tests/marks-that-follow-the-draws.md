# Marks that followed a shift of the draws

Any new task shifts a simulated run's draws, and tests that are near a limit then change sides. No limit, workload or seed was changed. Nobody but their author has checked these changes.

| test | change | verdict (model-labelled) |
| --- | --- | --- |
| `a_zone_that_loses_power_stalls_clients_no_longer_than_one_machine_would`, `no_write_is_late_after_a_zone_is_cut_off` | They are no longer expected to fail, though [bug 1540](../bugs/1540-watches-in-a-lost-zone.md) is not fixed | stricter |
| `a_wave_of_commits_and_its_pulls_add_little_to_a_writers_wait_at_other_seeds` | Seed 2 misses its limit by 0.15 ms, and has moved to a test that is expected to fail, for [bug 177](../bugs/177-a-wave-of-commits-delays-writers.md). It must go back with the fix | **weaker** |
| `a_server_without_security_does_its_other_work_between_a_clients_slow_calls` | It uses the real clock, so it runs with the tests that have cores of their own. It had failed once at idle priority, under a load of 130, with three calls in a row where two are allowed | as strict |

Three more tests failed at 29e88a5b, and pass since with no fix aimed at them. None was traced, and each is a stall:

| test | at seed | probably |
| --- | --- | --- |
| `the_reserve_is_reused_though_events_lie_all_through_a_snapshot_of_nearly_a_quarter_of_the_budget` | 0, with no write in ten minutes | [bug 23](../bugs/23-reserve.md) |
| `load_soon_settles_on_one_of_two_controllers_that_have_no_host_in_common` | 0, with a write of 1,131 ms after 3 s | [bug 67](../bugs/67-slow-failovers.md) |
| `no_client_lingers_in_a_zone_that_is_cut_off` | 3, with a write of 977 ms | bug 1540 |
