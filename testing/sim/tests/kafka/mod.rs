//! Kafka's clients, against a listener in each host.

mod calls;
mod limits;
mod native;
mod offsets;
mod producers;
mod retention;
mod site;
mod storms;
