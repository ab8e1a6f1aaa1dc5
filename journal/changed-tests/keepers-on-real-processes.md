# Two tests of real processes that the keepers outdated

`the_command_makes_one_write_which_the_release_cannot_read` required `anabranch upgrade` to write one key. It now names the first keepers before that, in a folder that no earlier release reads, and a second try writes them again.
The test, now `the_command_takes_effect_by_one_write_which_the_release_cannot_read`, requires exactly those two writes, in that order.

`no_token_reaches_a_nodes_own_calls_or_any_node_but_a_host` waited for an answer to every call that a node makes. `WatchKeeper` has none by design, so the test hung.
For that one call, two seconds without a denial count as being let in. Its denial to a token is checked as before.
