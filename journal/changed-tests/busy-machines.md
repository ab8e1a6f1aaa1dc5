# Tests that could have failed on a busy machine

Both were found by reading, and neither has been seen to fail.

| test | change | why |
| --- | --- | --- |
| `a_node_that_needs_a_new_boot_restarts_within_its_own_process` | It waits for the host's line `this node must restart`, and then runs the same load and checks. Before, it looked for the line once, at the end. | The load can go on without that host, so it could end before the host had noticed. The check that the process lives now always follows the line. |
| `a_flood_of_denials_takes_few_lines_is_counted_exactly_and_hides_no_other_callers` | It counts the log's periods from before the tokens are made, and not from the start of the flood. The limit for each period is the same. | A token's creation is logged, which begins the first period. So a flood of just under 10 s could rightly span two periods, where the test counted one. |
