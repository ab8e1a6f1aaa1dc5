# Bug 433: the cluster is called whole while new events get two copies

An independent test of the ledger's durability found it, on real processes.

## How it showed

The log servers of one zone of three were drained. Four sound servers remained, but new events got two copies, and `anabranch node wait` said that the cluster was whole.
`anabranch status` did warn of the zones. With the drained servers removed, there were three copies.

## Cause

Since the fix of bug 540, `FailureDomains::new` counts the zones of drained servers, and the census lowered its target to match.

## Fix

`node wait` waits for the drained servers to be undrained or removed, and says so, if the zones of the rest allow fewer copies than their machines would.
Leaving a drained zone out of the count was rejected unbuilt: one of the other two would then hold a quorum, and could take acknowledged events with it.

## Test

`logs_are_not_whole_while_a_drained_zone_costs_them_a_copy`, and the mutant `whole-without-a-drained-zone`.

## Cost

`node wait` does not end while such a zone is drained. It still ends with one log server of three drained, since each remaining machine then has a copy.
