//! Backups, restores and standbys, on real processes. The simulator's `restore` scenario has the storms.

mod accepted_losses;
mod ids;
mod locks;
mod lost_registry;
mod refusals;
mod rewinds;
mod rig;
mod runbook;
mod standby;
