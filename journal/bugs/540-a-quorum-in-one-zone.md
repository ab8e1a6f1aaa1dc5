# Bug 540: one zone acknowledges entries alone

An independent test of zones found it, on real processes, in two ways.

## How it showed

After a break of two seconds between zones, logs rolled to three servers of their owner's zone. With zones 10 ms apart, so did some takeovers after a host's crash.
If that zone failed within seconds, acknowledged events went with it.

## Cause

The choice of members took the servers that had answered for all that exist. Zones were a preference, and nothing required them. Repair saw three whole copies, and so waited five seconds.

## Fix

`FailureDomains` says which copies count: one on a machine, and less than a quorum in a zone, if the registry's log servers name three. Rolls, takeovers, the copying of a ledger's last entries, the census and the check before a drain all use it.
A survey does not end early until a quorum by that rule has answered. A closed ledger whose copies make no such quorum is repaired at once.

## What failed on the way

- Requiring two zones for an acknowledgement, while letting one zone have two of three members, was considered. It loses nothing, but if that zone fails no takeover can fence the ledger without an operator.
- A takeover first waited 50 ms for a third zone, and not 10. With a zone down, `no_client_lingers_in_a_zone_that_is_cut_off` then had a write of 1,035 ms at seed 3, against 800. Why the 40 ms cost a client so much more was not traced.

## Tests

`cargo test -p anabranch-sim --test sim log_upkeep::placement::`, and the mutant `a-zone-holds-a-quorum`.

## Cost

While a zone is down, an open ledger has two members and needs both, so trouble at either stalls its log until a roll. Writes wait while only one zone answers.
Such a log asks only its nine nearest servers, so that 80 hosts do not each ask 80 servers every second. If a zone's three nearest are all down, it keeps two members until one returns or is drained.
