# Bug 2630: a dropped thread of Streams committed a punctuation

An independent test found it. An instance was paused between two transactions for longer than its session. It woke, punctuated from its old state, and committed.

**Cause.** Only a transaction that was open at the drop was doomed.

**Fix.** A lost thread's transactional id is fenced. Streams takes the id over afresh whenever it has lost its tasks, and only after its next assignment, which comes after the fence.

**Test.** `a_lost_thread_of_streams_cannot_commit_a_transaction_that_it_begins_later`
