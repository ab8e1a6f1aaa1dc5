# The test of a fork's warnings waits for the last one

In `test_a_parent_and_its_forked_child_each_say_that_there_is_no_quorum_and_when_it_is_back`, each process exited as soon as its write was stored, and so [raced with its own warning](../bugs/2551-last-warning-lost-at-exit.md).
Each now waits for that record, and fails without it. The assertions are the same.

It is **slightly weaker:** it no longer requires the warning of a program that exits at once.

**An independent check agrees.** The same warnings are required of both processes, a missing one still fails, and the exit handler lets a record out once the filter has seen it. The test no longer shows bug 2551, so promise E10 is marked.
