//! Ties a backup's files to their version.

use anabranch_fingerprint::{Layout, check};
use anabranch_host::backup::{Uploader, seal_file};
use anabranch_model::{Timestamp, formats};
use anabranch_wire::calls::backup::{AccessRecords, WriterEvent};

use crate::contents::{Attachment, IndexName, Kind, containers_file, promotion_file, run_file};
use crate::index::Index;

#[test]
fn formats_have_not_changed_without_their_versions() {
    let (mut layout, run) = (Layout::default(), Uploader { number: 1, nonce: 2 });
    let index = |kind| IndexName { run, number: 3, kind, time: Timestamp(4) }.to_string();
    layout
        .shape::<Index>()
        .shape::<AccessRecords>()
        .shape::<Vec<WriterEvent>>()
        .sample(seal_file("name", vec![5]));
    layout.sample([Kind::Progress, Kind::Standby, Kind::Single].map(index));
    layout.sample([
        run_file(run),
        containers_file(6),
        promotion_file(7),
        Attachment { run, number: 8 }.to_string(),
    ]);
    check(env!("CARGO_MANIFEST_DIR"), &[(formats::BACKUP, &layout)]);
}
