//! Shows that long-term storage is this cluster's own, and up to date, before a host changes anything there.

pub mod badge;
pub mod checks;
pub mod claim;
mod outside_check;
pub mod probe_schedule;
pub mod sizes;
pub mod tuning;
