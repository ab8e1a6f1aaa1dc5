# Bug 1002: a drain can leave an entry's copies in one zone

A new simulated storm of breaks and drains found it, at one seed in a hundred. It is open, and has not been tried on real processes. That storm is not in `make test` yet.

## How it showed

A log server was drained during a break between zones, and wiped once the drain had passed. A closed ledger's other three servers were all in one zone. When that was lost, no server could give an acknowledged entry.

## Likely cause

Repair could copy only within one zone, and `count_copies` in `ledger/src/replication_check.rs` asks for no spread over zones while a server is leaving.
