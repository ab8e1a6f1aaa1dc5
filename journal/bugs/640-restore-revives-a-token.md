# Bug 640: a restore revives a revoked token

It is open. An independent review of release 0.2.0 listed it.

## How it showed

A token that was revoked after a backup works again in a cluster that is restored from that backup. [The manual](../../docs/backups.md) warns of it.

## Cause, by reading

A restore takes the tokens of the one backup that it restores.

## Test

`a_restore_of_an_earlier_backup_revives_no_token_that_a_later_one_has_as_revoked`, in `sim/tests/restores.rs`, is expected to fail.
A later backup in the same location has the revocation there. A restore cannot know of one that no backup has.
