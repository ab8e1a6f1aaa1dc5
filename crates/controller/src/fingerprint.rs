//! Ties the controller's records and snapshots to their version.

use anabranch_fingerprint::{Layout, check};
use anabranch_model::formats;

use crate::state::{Record, State};

#[test]
fn formats_have_not_changed_without_their_versions() {
    let mut log = Layout::default();
    log.shape::<Record>().shape::<State>().shape::<crate::state::catalog::OwnedSavedState>();
    check(env!("CARGO_MANIFEST_DIR"), &[(formats::CONTROLLER_LOG, &log)]);
}
