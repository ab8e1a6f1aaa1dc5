//! Ties what listeners store to its versions.

use anabranch_fingerprint::{Layout, check};
use anabranch_model::formats;

#[test]
fn formats_have_not_changed_without_their_versions() {
    let (rows, mut checkpoints) = (crate::coordinators::layout(), Layout::default());
    checkpoints.shape::<crate::partition::Saved>();
    let formats = [(formats::COORDINATORS_LOG, &rows), (formats::CHECKPOINTS, &checkpoints)];
    check(env!("CARGO_MANIFEST_DIR"), &formats);
}
