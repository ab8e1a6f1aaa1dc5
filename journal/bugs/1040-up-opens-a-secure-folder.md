# Bug 1040: `up` served a secure folder of 0.2.0 without security

**How it showed.** An independent test of writers' names killed three nodes under 0.2.0's `up --secure`, which restarted them. The new `up --secure` was refused, and plain `up` served readers that had no token.

**Cause.** The fix of [bug 415](415-up-takes-a-token-for-security.md) took those restarts for a start without security.

**Fix.** `up` no longer reads logs or file times. A folder with no record counts as secure if it has certificates or tokens. If its last start was not secure, the user says so with `--change-security`, as the refusal explains.

**Test.** `up_does_not_take_restarts_of_nodes_for_a_start_without_security`. It was not run without the fix.

**Cost.** A folder of 0.2.0 that was secure only earlier needs that flag once. If it is given `--secure`, that is believed, and a replay is stored again, as it would be in 0.2.0.
