//! The types that every part shares.

mod decoding;
mod events;
mod flags;
mod keys;
