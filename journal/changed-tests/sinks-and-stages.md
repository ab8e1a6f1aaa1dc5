# A sink and a stage in one group

Two tests had both kinds join one group, which is [bug 2679](../bugs/2679-sink-takes-a-stages-input.md).

- `a_sink_does_not_move_a_group_that_has_state` let a sink in before the stage had state, and expected a refusal later. It now expects one at once, and keeps its last check.
- `a_skip_says_that_a_sink_may_have_stored_its_event` let a stage join the sink's group. It now expects a refusal, and keeps both its checks. Its mutant, `skip-takes-a-sink-for-a-stage`, now breaks that refusal.

The cases of the test of every call's rights, and the stories of the controller's state, now join as a current client, so that their skips are not refused for an old member.

They have not been checked by a second reader yet.

An independent check read these. `a_sink_does_not_move_a_group_that_has_state` is stricter about joining, but **a little weaker** elsewhere: it no longer covers a sink that is a member already when state appears, which a group from 0.4.0 can still have. The test of a reader that takes the group of a node's stage now expects a refusal, which is stricter. The rest are as strict.
