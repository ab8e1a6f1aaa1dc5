# Bug 109: log servers that lack the registry stop a takeover, though others could vouch for the new owner

It broke P1 of [the promises](../../docs/reference/promises.md), and lost nothing. The fix of [bug 74](74-copy-of-a-running-cluster.md) brought it.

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

A log server follows the list of log servers, and asks the others to vouch for a caller, as hosts and controllers do (`log-server/membership.rs`).
That leaves the case in which it reaches no log server that has seen the caller listed, which is [a cost of bug 74](74-copy-of-a-running-cluster.md#cost).

## Tests

`a_new_process_takes_over_while_one_log_server_that_can_vouch_for_it_has_the_registry`, in `cargo test -p anabranch-sim --test sim log_hazards::restored_copy::`.
It failed before the fix. So does `log_servers_that_lack_the_registry_admit_a_new_process_and_no_copy_on_the_word_of_one_that_has_it`, in which a copy calls them too.

## Cost

Each log server keeps one more watch on the registry. One that lacks the registry calls every other log server whenever an unknown node connects.

## What failed on the way

The new watch shifts the simulator's draws. Before the later fixes of [bug 67](67-slow-failovers.md), `load_soon_leaves_a_host_that_has_lost_the_registry_and_a_quorum_while_a_log_server_is_down` then missed its 3 s by a quarter of a second at seed 2, and passed at 42 others.
No log server lacked the registry in that run. The host noticed its own loss after 2.4 s, and its container moved after 2.9 s. That miss was not mended.

## Attempt to break it

An independent review ran 150 seeds with three or five log servers, which restarted and lost the registry at random. Twelve copies of the registry were made in each, and their owners kept trying to take the log over.
Servers vouched for new processes in every run. No copy got in, and the original was never fenced. It was not run with security, with a copy's own log servers, or on real processes.
