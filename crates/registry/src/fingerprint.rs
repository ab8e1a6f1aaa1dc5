//! Ties what the registry holds to its versions.

use anabranch_fingerprint::{Layout, check};
use anabranch_model::{ContainerId, LogId, Secret, codec, formats};

use crate::Record;
use crate::embedded::Rows;
use crate::first_start::{HostAnswer, LogServerAnswer, RollCall, Waiting};
use crate::records::*;
use crate::tokens::TokenRecord;

fn add<R: Record>(layout: &mut Layout) {
    layout.sample(R::FOLDER).shape::<R>();
}

#[test]
fn formats_have_not_changed_without_their_versions() {
    let (mut records, mut file) = (Layout::default(), Layout::default());
    add::<Cluster>(&mut records);
    add::<Badge>(&mut records);
    add::<StorageClaim>(&mut records);
    add::<StorageVerdict>(&mut records);
    add::<ObjectManifest>(&mut records);
    add::<LogServerRecord>(&mut records);
    add::<JournalMark>(&mut records);
    add::<crate::MarkTotal>(&mut records);
    add::<crate::continuity::ContinuityNonce>(&mut records);
    add::<crate::continuity::DeletionClaim>(&mut records);
    add::<LostDisk>(&mut records);
    add::<WriteProbe>(&mut records);
    add::<Heartbeat>(&mut records);
    add::<Salvage>(&mut records);
    add::<Boots>(&mut records);
    add::<HostRecord>(&mut records);
    add::<ControllerRecord>(&mut records);
    add::<LogRecord>(&mut records);
    add::<TokenRecord>(&mut records);
    add::<ContinuityNonce>(&mut records);
    add::<DeletionClaim>(&mut records);
    add::<crate::fork_guard::SessionNonce>(&mut records);
    add::<crate::levels::BuildRecord>(&mut records);
    add::<RollCall>(&mut records);
    add::<crate::Restoration>(&mut records);
    add::<crate::RestoreNonce>(&mut records);
    add::<Waiting<LogServerAnswer>>(&mut records);
    add::<Waiting<HostAnswer>>(&mut records);
    add::<crate::quotas::QuotaRecord>(&mut records);
    records.sample([Cluster::KEY, Badge::KEY]).sample(codec::encode(&Secret([1; 32]).hash()));
    records.sample([LogId::Controller, LogId::Container(ContainerId(1))].map(|log| log.to_string()));
    file.shape::<Rows>();
    check(env!("CARGO_MANIFEST_DIR"), &[(formats::REGISTRY, &records), (formats::REGISTRY_FILE, &file)]);
}
