//! Checks each model, and that it catches the bugs that are planted in it.

mod absent_servers;
mod commit;
mod early_reads;
mod group;
mod ledger;
mod overlap;
mod requests;
mod stale_registry;
