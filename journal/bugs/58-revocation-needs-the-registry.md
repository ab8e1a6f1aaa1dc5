# Bug 58: a host that is cut off from the registry honours revoked tokens

This bug is **open**. No fix has been tried yet.

## How it showed

A host's link to the registry was cut, and a token was revoked through another host. A minute later the first host still took its calls, and the controller believed them.
The documented recovery from a stolen folder also leaves the thief's tokens valid. That was found by reading, and has no test yet.

## Cause

A host learns of revocations only from the registry.

## Fix

To try: have the leader send revocations with its assignments and check each forwarded call's token, and have `token revoke` name the hosts that have not heard.

## Tests

Expected to fail: `a_revoked_token_stops_working_at_a_host_that_cannot_reach_the_registry` in `cargo test -p anabranch-sim --test containers`.
