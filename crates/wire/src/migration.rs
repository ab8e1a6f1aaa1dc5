//! How messages differ from those of the last release. See `formats/README.md`.

use std::sync::LazyLock;

use crate::protocol::Translator;

/// Release 0.1.0 cannot run beside a later one.
pub static RELEASED: Option<&LazyLock<Translator>> = None;
