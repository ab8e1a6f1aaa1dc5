# Bug 2631: an assignment was given while the last owner's transaction could commit

An independent test found it. A follower's SyncGroup came after the leader's, and the next rebalance began before it was answered.

**Cause.** A round of storing waited only if the group's phase was `Stable`, and that reply was in a later round.

**Fix.** A rebalance refuses the assignments that are still queued. Making that round wait too was tried first, and still gave its assignment to a member that had been dropped meanwhile.

**Test.** `an_assignment_waits_for_the_last_owners_transaction_although_the_next_rebalance_has_begun`
