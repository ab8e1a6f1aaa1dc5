# Older tests changed with the work on headroom

| test | change | reason |
| --- | --- | --- |
| `no_client_lingers_in_a_zone_that_is_cut_off` | no longer expected to fail | bug 237 is fixed |
| `a_call_that_waits_for_a_leader_costs_under_three_messages_a_second`, `every_writer_to_a_late_host_returns_to_datagrams` | the same | those parts of bug 176 are fixed |
| `periodic_sleeps_end_at_the_nearest_point_of_the_grid_and_others_are_exact` | its loop is in a helper, and its cases are the same | a new test shares the loop |
| the mutant `cut-off-gateway-blames-owners` | refitted | the condition has another name |
