//! The whole store in the simulator: the failures that it was built for, one by one.

mod bypass;
mod collection;
mod crash_points;
mod crowded_container;
mod distance;
mod frozen_owner;
mod full_queues;
mod halting;
mod health;
mod late_datagrams;
mod little_room;
mod long_pulls;
mod lost_pieces;
mod lull;
mod moving_bytes;
mod opening;
mod pulling;
mod raw;
mod refusals;
mod rig;
mod slow_hosts;
mod slow_storage;
mod true_answers;
mod unruly_participant;
mod vouchers;
mod wrong_clocks;
