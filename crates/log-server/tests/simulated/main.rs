//! One log server in a simulated world, seen through its calls and its disk.

mod appends;
mod budget;
mod compaction;
mod crashes;
mod damage;
mod fences;
mod lineage;
mod reads;
mod rig;
mod scrub;
