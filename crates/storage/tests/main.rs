//! Each kind of long-term storage.

mod conformance;
mod file_store;
mod in_place;
mod mounts;
mod slow_s3;
