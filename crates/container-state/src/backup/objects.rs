//! A backup's objects. They have the names and the layout of a container's own, so a cluster can use them where they lie.

use std::fmt;

use anabranch_model::{Checksum, ClusterId, ContainerId, Error, Result, StreamId};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::object::CLUSTER_FOLDER_PREFIX;
use crate::object::{HEADER_BYTES, Header, ObjectName, is_cut_short, verify};
use crate::{Maker, MakerNumber, ObjectNumber};

/// One run of `anabranch backup`. It stands where a container's objects name their maker, so no two runs share a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Uploader {
    /// A later run has a higher one.
    pub number: u64,
    pub nonce: u64,
}

impl Uploader {
    pub fn parse(text: &str) -> Option<Self> {
        Self::of(Maker::parse(text)?)
    }

    fn of(maker: Maker) -> Option<Self> {
        Some(Self { number: maker.number.0, nonce: maker.nonce.filter(|_| maker.place.is_none())? })
    }

    fn maker(self) -> Maker {
        Maker { number: MakerNumber(self.number), nonce: Some(self.nonce), place: None }
    }
}

impl fmt::Display for Uploader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.maker().fmt(f)
    }
}

pub fn cluster_folder(cluster: ClusterId) -> String {
    format!("{CLUSTER_FOLDER_PREFIX}{cluster}/")
}

/// It prints as its name within a [cluster's folder](cluster_folder).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BackupObject {
    pub container: ContainerId,
    pub stream: StreamId,
    pub number: u64,
    pub uploader: Uploader,
}

impl BackupObject {
    pub fn parse(name: &str) -> Option<Self> {
        let container = name.split_once('/')?.0.rsplit_once('-')?.1.parse().ok()?;
        let ObjectName { container, stream, number, maker } =
            ObjectName::parse(ContainerId(container), name)?;
        Some(Self { container, stream, number: number.0, uploader: Uploader::of(maker)? })
    }

    pub(super) fn name(self) -> ObjectName {
        let Self { container, stream, number, uploader } = self;
        ObjectName { container, stream, number: ObjectNumber(number), maker: uploader.maker() }
    }

    /// Whether an object can have this size. A copy that was interrupted usually leaves another.
    pub fn may_be_whole(bytes: u64) -> bool {
        bytes > HEADER_BYTES && !is_cut_short(bytes)
    }

    /// Fails unless these are all its bytes, and every block is intact.
    pub fn verify(self, bytes: &Bytes) -> Result<()> {
        let name = self.name();
        if Header::decode(&name, bytes).is_none_or(|it| it.object_bytes != bytes.len() as u64) {
            return Err(Error::Damaged(format!("{name} is cut short, or its header is not intact")));
        }
        let damaged = |index: usize, error| match error {
            Error::Damaged(_) => Error::Damaged(format!("block {index} of {name} is not intact")),
            error => error,
        };
        let blocks = verify(name, bytes).map_err(|error| damaged(0, error))?;
        blocks.enumerate().try_for_each(|(index, it)| it.map(drop).map_err(|error| damaged(index, error)))
    }
}

impl fmt::Display for BackupObject {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.name().fmt(f)
    }
}

/// Adds a checksum to one of a backup's other files. It covers the name too, so a file in the wrong place is damaged.
pub fn seal_file(name: &str, mut contents: Vec<u8>) -> Bytes {
    contents.extend(Checksum::of_parts([name.as_bytes(), &contents]).0.to_le_bytes());
    contents.into()
}

pub fn open_file(name: &str, file: &Bytes) -> Result<Bytes> {
    let is_intact = |(contents, checksum): &(&[u8], &[u8; 4])| {
        Checksum::of_parts([name.as_bytes(), contents]).0.to_le_bytes() == **checksum
    };
    let intact = file.split_last_chunk().filter(is_intact).map(|(contents, _)| file.slice_ref(contents));
    intact.ok_or_else(|| Error::Damaged(format!("{name} is not intact")))
}
