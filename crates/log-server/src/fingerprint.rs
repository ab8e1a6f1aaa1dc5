//! Ties the files in a log server's folder to their version.

use anabranch_fingerprint::{Layout, check};
use anabranch_model::{Checksum, ClusterId, codec, formats};
use anabranch_platform::AlignedBuffer;
use anabranch_wire::calls::log_server::{ConfirmedMarks, MarkNumber};

use crate::folder::{MANIFEST_NAMES, file_name};
use crate::journal::{Batch, Geometry, Manifest, Position, Record, Slot};
use crate::keeper;
use crate::mark::{FILE_NAME, StoredMark};

#[test]
fn formats_have_not_changed_without_their_versions() {
    let mut journal = Layout::default();
    journal.shape::<Manifest>().shape::<Vec<Record>>();
    journal.sample((MANIFEST_NAMES, file_name(Slot(1)), FILE_NAME)).sample(
        StoredMark { confirmed: ConfirmedMarks { own: MarkNumber(1), total: 2 }, boot: None }.encode(),
    );

    let geometry = Geometry { block_bytes: 64, file_bytes: 1024 };
    let mut batch = Batch::begin(Position(1), AlignedBuffer::with_capacity(1024));
    batch.buffer.extend_from_slice(b"payload");
    batch.records.push(codec::decode_next(&mut &[0; 64][..]).unwrap());
    batch.seal(geometry, 2);
    journal.sample(&batch.buffer[..]);

    let manifest = Manifest::empty(ClusterId(1), "name".parse().unwrap(), geometry).next_edition();
    let (checksum, covered) = manifest.split_first_chunk().unwrap();
    let (version, rest) = covered.split_first_chunk().unwrap();
    assert_eq!(
        u32::from_le_bytes(*version),
        formats::JOURNAL.version.into(),
        "every build looks for it there"
    );
    let covered = &covered[..8 + usize::from(rest[0])];
    journal.sample((Checksum::of(covered).0.to_le_bytes() == *checksum, rest));

    let mut keeper = Layout::default();
    keeper.shape::<keeper::Frame>().sample(keeper::FILE_NAMES);
    check(env!("CARGO_MANIFEST_DIR"), &[(formats::JOURNAL, &journal), (formats::KEEPER_FILE, &keeper)]);
}
