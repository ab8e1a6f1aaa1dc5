//! Ties the layout of entries to its version.

use anabranch_fingerprint::{Layout, check};
use anabranch_model::formats;

use crate::batch::{self, Contents, Label};

#[test]
fn formats_have_not_changed_without_their_versions() {
    let mut entries = Layout::default();
    entries.shape::<Label>().sample(Vec::from_iter(batch::heads(1, Contents::Snapshot, b"three parts", 4)));
    entries.shape::<batch::Framed<()>>();
    check(env!("CARGO_MANIFEST_DIR"), &[(formats::LOG_ENTRIES, &entries)]);
}
