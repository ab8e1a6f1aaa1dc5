//! Long-term storage: where hosts move data, so that their logs can be truncated.

mod long_term;

pub use long_term::LongTerm;
