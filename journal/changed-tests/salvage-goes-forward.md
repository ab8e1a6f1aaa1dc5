# A test that changed with bug 543

`a_salvage_finds_the_segments_that_came_after_forgotten_ones` needs a controller whose log has gone back, and asserts that it has one. It got that from a restored registry, which was [bug 543](../bugs/543-salvage-goes-back.md).
It now lets a leader with `believe_after` go on from a stale record, which can still happen. Its assertions are the same.

An independent check, by reading, judged it as strict. It still requires that the controller's segments lead to no event, and the containers' to all of them. It now also requires that the cluster finds its logs out of step by itself.
`a_salvage_finds_the_events_of_a_container_that_was_added_since_the_backup` still covers forgotten segments with a restored registry, though only without security.
