# Bug 2551: a program that exits at once can miss the warning that its wait has ended

It is open, and costs one line of the log. `test_a_parent_and_its_forked_child_each_say_that_there_is_no_quorum_and_when_it_is_back` failed once for it, on a crowded machine: the child's write was stored, but it never said "no longer waiting".

By reading, a writer's task wakes the program first, and logs the end of the wait as it finishes. A program can exit in between. Logging first would need a look at the wait for every acknowledgement.

[The test](../changed-tests/end-of-a-wait.md) now waits for the line.
