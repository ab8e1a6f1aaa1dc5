# A test that changed with bug 543

`a_salvage_finds_the_segments_that_came_after_forgotten_ones` needs a controller whose log has gone back, and asserts that it has one. It got that from a restored registry, which was [bug 543](../bugs/543-salvage-goes-back.md).
It now lets a leader with `believe_after` go on from a stale record, which can still happen. Its assertions are the same.
