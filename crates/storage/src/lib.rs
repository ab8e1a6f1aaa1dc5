//! Long-term storage: where hosts move data, so that their logs can be truncated.
//!
//! A [`Location`] names one of three kinds of [`LongTerm`]: a directory, S3, or the [`file_store`].

mod check_budget;
mod directory;
pub mod file_store;
mod location;
mod long_term;
mod open_folder;
mod partial_files;
mod pin;
mod s3;

pub use anabranch_wire::calls::file_store::VolumeId;
pub use check_budget::CheckBudget;
pub use location::Location;
pub use long_term::{Listing, LongTerm, UNKNOWN_SIZE, get_whole};
pub use pin::Pin;
