# Bug 640: a restore revived a revoked token

**How it showed.** An independent review of release 0.2.0 listed it. A token that was revoked after a backup worked again in a cluster that was restored from that backup.

**Cause.** A restore took the tokens of only that backup.

**Fix.** It also reads the location's newest readable backup, and revokes whatever that has as revoked or deleted.

**The rest.** No restore can know of a revocation that came after the location's last backup. Its files are the same with and without that, so it must honour the token in both cases or in neither. It now [suspends them all](../locked-after-a-restore.md), unless the operator has said to keep them. Making `token revoke` wait for a backup was rejected, since it is urgent, and many clusters take one a day.

**Test.** `a_restore_of_an_earlier_backup_revives_no_token_that_a_later_one_has_as_revoked`, `a_restore_revives_no_token_that_was_revoked_after_the_last_backup`.

**Cost.** One more listing, index and attachment are read. Clients wait until their tokens are resumed.
