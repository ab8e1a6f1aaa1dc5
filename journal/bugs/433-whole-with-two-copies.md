# Bug 433: the cluster is called whole while new events get two copies

This bug is **open**, and has no test in `make test`. It gives a wrong report. An independent test of the ledger's durability found it, on real processes.

## How it showed

The log servers of one zone of three were drained. Four sound servers remained, but new events got two copies, and `anabranch node wait` said that the cluster was whole.
`anabranch status` did warn of the zones. With the drained servers removed, there were three copies.

## Cause

From reading: since the fix of bug 540, `FailureDomains::new` counts the zones of drained servers, and `ledger/replication_check.rs` lowers its target to match.
