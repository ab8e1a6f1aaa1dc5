# Bug 109: log servers that lack the registry stop a takeover, though others could vouch for the new owner

**Open.** It breaks P1 of [the promises](../../docs/promises.md), and loses nothing. The fix of [bug 74](74-copy-of-a-running-cluster.md) brought it, and lists it as a cost.

## How it showed

An independent check ran `anabranch-audit scenarios stale-takeover --security on --seed 33113` at 8387e64. The cluster had nine log servers, and was not short of CPU.
The controller's log began on three of them, and rolled to three others at once. The scenario cut the six idle servers off from etcd, and from nothing else, and restarted the controllers and the host.

No controller led in the next two minutes, so `Progress` failed. Each took the log over, and then logged "none of [...] can give entry 0 of log controller".
The registry, the whole quorum of the open ledger, a host and three controllers could all reach each other.

The scenario meets this only if a log has rolled away from servers that still hold its start. It passed at d0c8b12 and 32c48fe, when such servers admitted any caller.

## Cause

A log server admits only callers whose boots it has itself seen in the registry. A host or a controller that lacks the registry asks the log servers to vouch for a caller, but a log server asks no one.
So the only three servers with entry 0 refused each new controller.

## Fix

None was tried. A log server could follow the list of log servers, and call `Vouch` on them as `ledger/membership.rs` does.
That leaves the case in which it reaches no node that has seen the caller listed, which [cannot be fixed](74-copy-of-a-running-cluster.md#cost).

## Tests

Expected to fail: `a_new_process_takes_over_while_one_log_server_that_can_vouch_for_it_has_the_registry`, in `cargo test -p anabranch-sim --test log_hazards restored_copy::`.
