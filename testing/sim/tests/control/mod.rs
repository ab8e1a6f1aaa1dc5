//! The controller's judgements, where one of them could stop the store although all that progress needs is there.
//!
//! Each test runs its scenario without the fault that it is about, which must pass, and then with it.

mod accounts;
mod administration;
mod elections;
mod full_logs;
mod headroom;
mod large_clusters;
mod lasting_faults;
mod log_space;
mod lookout;
mod moves;
mod old_segments;
mod old_segments_in_storms;
mod raised_quotas;
mod registry;
mod reserve;
mod survival;
mod trial;
mod truthful_status;
mod verdicts;
mod waits;
