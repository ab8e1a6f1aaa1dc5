//! Kafka's clients, against a listener in each host.

mod calls;
mod commits;
mod compaction;
mod groups;
mod limits;
mod native;
mod offsets;
mod producers;
mod retention;
mod security;
mod site;
mod storms;
