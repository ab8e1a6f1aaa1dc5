# Simulated sockets in a lull

| test | change | reason |
| --- | --- | --- |
| the simulated socket (`world/src/socket.rs`) | After a read that filled its buffer, the next read does not wait for a look at the lull. | A real socket (`platform/src/accepted.rs`) has that rule, and the simulated one lacked it. No older test's limits, workload or seed changed. |

The difference was hidden while a connection's read buffer grew to 256 KiB. Since 22293076 a read takes 40 KiB, or the rest of one
frame. A simulated host then took only a few frames from a connection in each beat, and
`little_room::a_small_log_is_truncated_as_fast_as_it_fills` took 18.5 s against its limit of 15 s.

Two tests whose names begin with `one_look_lets_in_all_that_has_arrived` hold the real and the simulated socket to the rule.
