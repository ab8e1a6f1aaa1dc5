//! Kafka's clients, against a listener in each host.

mod calls;
mod commits;
mod compaction;
mod expiry;
mod groups;
mod handovers;
mod late_requests;
mod limits;
mod losses;
mod made_again;
mod native;
mod native_reads;
mod offsets;
mod producers;
mod retention;
mod security;
mod settings;
mod site;
mod storms;
mod terms;
mod transaction_storms;
mod transactions;
mod ways;
