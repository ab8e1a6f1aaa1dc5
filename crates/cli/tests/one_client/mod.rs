//! One client of a secure cluster, within its rights and its quotas, must not bring a host down.

mod chosen_writers;
mod lingering;
