//! Ways in which a log loses what it has acknowledged, or stops although all that progress needs is there.
//!
//! Each test has a control beside it, which is the same without the trigger.

mod belief;
mod continuity;
mod diverged_registry;
mod election;
mod empty_folders;
mod finalising;
mod first_starts;
mod forgetful_nodes;
mod forgotten_since_backup;
mod gone_back;
mod hidden_restores;
mod holes;
mod init;
mod keeper_fitness;
mod keepers;
mod lost_disks;
mod lost_takeovers;
mod old_damage;
mod other_histories;
mod out_of_step;
mod quiet_registry;
mod racks;
mod registry_links;
mod reserve;
mod restore_storms;
mod restored_copy;
mod running_copy;
mod scene;
mod scrub;
mod stale_registry;
mod stuck_disk;
mod truncated_since_backup;
mod unmerged_commits;
mod unwitnessed;
mod witnesses;
mod write_back;
