//! The registry's clients and the embedded registry.

mod embedded;
mod levels;
mod tokens;
