# Bug 1031: expired tokens stopped backups and hosts

**How it showed.** An independent test of rights made 360,000 tokens, or 70 very large ones. Backups failed, and a restarted host did not come back.

**Cause.** No token was ever deleted, and all are read in one reply of at most 32 MiB.

**Fix.** Tokens may take 24 MiB (`registry/tokens/room.rs`). A new one that would not fit deletes the oldest that have expired or been revoked, if they are a day old. Otherwise it is refused. A cluster that is past 32 MiB already is not mended.

**Test.** `tokens_always_fit_in_one_reply_and_those_that_have_ended_make_room`.

**Cost.** A cluster has at most about 200,000 ordinary tokens. A running client whose first token has been deleted must be restarted. Under etcd, each batch of deletions makes the nodes read all tokens again.
