//! Ties what listeners store and send to its versions.

use anabranch_fingerprint::{Layout, check};
use anabranch_model::formats;

use crate::transactions::remote;

#[test]
fn formats_have_not_changed_without_their_versions() {
    let (rows, mut checkpoints) = (crate::coordinators::layout(), Layout::default());
    checkpoints.shape::<crate::partition::Saved>();
    let calls = remote::layout();
    let formats =
        [(remote::FORMAT, &calls), (formats::COORDINATORS_LOG, &rows), (formats::CHECKPOINTS, &checkpoints)];
    check(env!("CARGO_MANIFEST_DIR"), &formats);
}
