//! How messages differ from those of the last release. See `formats/README.md`.

use std::sync::LazyLock;

use crate::protocol::Translator;

/// Release 0.1.0 cannot run beside a later one.
pub static RELEASED: Option<&LazyLock<Translator>> = None;

#[test]
fn formats_of_the_last_release_are_spoken_if_this_build_can_run_beside_it() {
    use anabranch_model::formats;

    assert_eq!(RELEASED.map(LazyLock::force).is_some(), formats::OLDEST_LEVEL < formats::LEVEL);
}
