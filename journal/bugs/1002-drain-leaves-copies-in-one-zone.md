# Bug 1002: a drain can leave an entry's copies in one zone

A new simulated storm of breaks and drains found it, at one seed in a hundred. It lost an acknowledged entry. It is fixed, and has not been tried on real processes.

## How it showed

A log server was drained during a break between zones, and wiped once the drain had passed. A closed ledger's other three servers were all in one zone. When that was lost, no server could give an acknowledged entry.

## Cause

Repair could copy only within one zone. While a server was leaving, `count_copies` in `ledger/src/replication_check.rs` counted only machines, so that a dead zone's servers could be drained.

## Fix

A copy is let go only once those that stay make a quorum under `FailureDomains`. `quorum_stays` decides that for repair and for the census, which drains, removals and `node wait` all use.

- The census asks it of every ledger. An open one can be in one zone too, if it is older than the third zone.
- The census reads the servers from the registry. With a watch that was behind, one drain could count on the copies of another's server.
- Repair goes on until the rule holds, and takes a sick server in another zone if it must. Otherwise a drain could wait for as long as the verdict lasted.

## Tests

These are in `sim/tests/log_upkeep/placement.rs`, and each failed before the fix. The mutants are in `drains.toml`.

- `a_drain_waits_while_the_other_copies_of_a_closed_ledger_are_in_one_zone`
- `a_drain_waits_while_an_open_ledger_is_in_one_zone`
- `two_drains_do_not_count_on_each_others_copies_when_news_of_them_is_late`
- `repair_takes_an_avoided_server_rather_than_leave_all_copies_in_one_zone`, which showed the loss itself

The storm, `every_acknowledged_entry_is_in_two_zones_through_storms_of_breaks_and_drains`, passes seeds 0 to 1,199, and `make test` runs 30. That is no evidence for the fix: those seeds pass without it too, even 99, which had found the bug on an earlier commit.

## Cost

A drain or removal can wait for a break between zones to end, even that of a server which does not answer. After a change from five copies to three, a drain that leaves two machines waits until the older ledgers are truncated.
Each census lists the log servers once. An owner whose closed ledger has had no quorum for ten seconds asks every server in each round of repair, as it does when a copy is missing.
In a cluster of two zones, `FailureDomains` counts only machines, so a drain can still leave all copies in one. So can any acknowledgement there, since a log cannot both go on with one zone of two and have each entry in both.
`status` then says that the zone cannot be spared.
