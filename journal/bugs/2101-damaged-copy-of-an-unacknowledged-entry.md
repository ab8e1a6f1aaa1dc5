# Bug 2101: a damaged entry that was never acknowledged made a gap in an offline backup

This bug is **fixed**. Seed 70 of `offline-pipeline` showed it.

## Cause

Of a ledger's three servers, one was down and one was wiped. So an entry had one copy, and a flipped bit took that. The entries after it were not acknowledged either.
Damage to its header would have ended the log there. Damage to its body counted as a gap in the log, so the backup was refused, and with `--accept-loss` it had a loss marked that never happened.

## Fix

A sole copy that is damaged, and not known to be acknowledged, now counts as missing. The command says that a loss cannot be ruled out, as it does for two missing folders, and `--accept-loss` ends the log there.
