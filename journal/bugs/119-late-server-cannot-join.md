# Bug 119: a log server that first starts late cannot join while another is lost

**Open.** It loses nothing. A fix of [bug 73](73-no-witness.md) causes it, and lists the wait as a cost. But it makes a fault test fail.

## How it showed

An independent review ran 7,500 new seeds of the simulator's `ledger` scenario. Seeds 7310073, 7310931 and 7310983 made no progress after the storm, at df09d72e and with that commit undone. `make soak` is likely to meet such seeds.
In each, a log server that had not finished its first start was waiting to join, for a server that stayed down.

## Cause

A new server joins only once a quorum of the others has made a mark, unless it began to start before any log did. A restart during its first start can lose that exception.
With three servers, one of them lost, two run and still no ledger can be opened. By reading, declaring the lost one lost ends the wait.

## Fix

None was tried, for lack of time. The rule stays, since without it a restored registry can lose acknowledged entries.
A server could note in the registry, early in its first start, that it has come, so that takeovers count it and a restart keeps the exception. That would not cover one that is first started after the logs began.

## Tests

Expected to fail: `a_log_goes_on_with_two_of_three_servers_though_one_of_them_first_starts_late`, in `cargo test -p anabranch-sim --test log_hazards`.
