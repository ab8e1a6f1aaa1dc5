# What a review of the controller concluded only from reading

An independent review of the controller made three statements that it had not run. None needed a further change.

| statement | what became of it |
| --- | --- |
| A new leader that loses the registry while it waits for its first list of hosts is never replaced. | True then, and fixed with [bug 27](bugs/27-stuck-claimant.md). While it waits without the registry, it tells its standbys that it reaches nothing (`lead`, in `leader/mod.rs`), so any that reaches the registry claims the log. That bug's tests cut the registry off during a takeover. None is aimed at this one wait. |
| In a secure cluster, cuts and calls that were given up stop only the client that made them. | [Bug 42](bugs/42-given-up-calls.md) keeps them from stopping even that client. The statement was not quite true: one reader's cuts could use up a stream's limit for everyone, which is [bug 90](bugs/90-one-client-uses-up-anothers-room.md). `one_readers_cuts_keep_no_other_client_from_cutting_the_stream` and `a_flood_of_openings_is_held_to_its_quota_while_another_client_goes_on` test the two limits. |
| Nothing appears of a transaction that has been called timed out. | It holds. A transaction stops being open by one record, which commits or aborts it, and the controller answers only once that is durable. A client says "timed out" of its own accord in one case: the controller has forgotten the transaction, and this participant has handed in no receipt, without which it cannot have committed. `commit_racing_timeout_or_abort_has_one_outcome` tests the race. |
