//! Ties what the registry holds to its versions.

use anabranch_fingerprint::{Layout, check};
use anabranch_model::{ContainerId, LogId, Secret, codec, formats};

use crate::Record;
use crate::embedded::Rows;
use crate::kinds::{KindVisitor, visit_kinds};
use crate::records::{Badge, Cluster};

impl KindVisitor for Layout {
    fn add<R: Record>(&mut self) {
        self.sample(R::FOLDER).shape::<R>();
    }
}

#[test]
fn formats_have_not_changed_without_their_versions() {
    let (mut records, mut file) = (Layout::default(), Layout::default());
    visit_kinds(&mut records);
    records.sample([Cluster::KEY, Badge::KEY]).sample(codec::encode(&Secret([1; 32]).hash()));
    records.sample([LogId::Controller, LogId::Container(ContainerId(1))].map(|log| log.to_string()));
    file.shape::<Rows>();
    check(env!("CARGO_MANIFEST_DIR"), &[(formats::REGISTRY, &records), (formats::REGISTRY_FILE, &file)]);
}
