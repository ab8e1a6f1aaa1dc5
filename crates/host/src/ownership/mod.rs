//! Which containers this host owns, and how it takes one over.

mod lost_leader;
pub mod slots;
pub mod successor;
pub mod takeover_buffer;
