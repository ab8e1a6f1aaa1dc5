# Bug 125: a secure client never went round a host that turned it away as full

## How it showed

An independent review held a client at its quota of connections on two hosts of three, with real processes. A new client of the same name did not get through three rounds of a write, a commit and a read in any of seven runs, of 15 to 40 s. Some stuck at the commit, and some earlier. Nothing was lost.
An earlier review had suspected this of connecting, and it had been taken as fixed with [bug 37](37-other-seeds-never-tried.md).

## Cause

A secure host that is full, or at which the client has its quota, says "unavailable". The client took that for the answer of a host that it had reached. So it sent a transaction's appends and a reader's subscriptions straight to the same owner for ever, and was slow to leave such a gateway.

## Fix

That denial counts as "unreachable", as a closed port does. The client then relays through another host, and tries this one again now and then.

## Tests

`a_client_that_most_hosts_turn_away_as_full_works_through_the_other`, in `cargo test -p anabranch-cli --test cli security::`, hangs without the fix.

## Cost

The other hosts relay what a full one turns away. The protocol is unchanged.

## What failed on the way

Nothing.

## Attempt to break it

[An independent review](../review-connections.md) made 84 simulated runs, with a quota of one connection, with some or all hosts full, with a host that crashed or froze, and with hosts that could not look the token up. All got through.
