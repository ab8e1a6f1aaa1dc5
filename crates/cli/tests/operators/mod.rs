//! What the runbook tells an operator to do, and the slips that are easily made on the way. Real processes.

mod commands;
mod documents;
mod empty_folders;
mod init;
mod lost_machine;
mod lost_objects;
mod other_machines;
mod restored_copy;
mod rig;
mod stale_registry;
mod storage;
mod whole;
