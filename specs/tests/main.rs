//! Checks each model, and that it catches the bugs that are planted in it.

mod commit;
mod early_reads;
mod group;
mod keepers;
mod ledger;
mod overlap;
mod requests;
