//! A whole cluster of real processes, while hosts and long-term storage fail under load.

mod handover;
mod objects;
mod outbox;
mod partial_failures;
mod restart;
mod shared_folder;
mod stale_registry;
mod throttling;
mod unmerged;
