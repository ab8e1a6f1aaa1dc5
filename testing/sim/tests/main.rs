//! Whole clusters in the simulator.

mod backups;
mod compaction;
mod containers;
mod control;
mod kafka;
mod log_hazards;
mod log_upkeep;
mod passing_damage;
mod pipeline;
mod preloading;
mod raw;
mod restores;
mod rig;
mod seeds;
mod select_is_biased;
mod stranded_containers;
mod waiting_takeovers;
