//! Says whose journal this is, and which files it is made of.
//!
//! ```text
//! checksum u32 | version u32 | body bytes u32 | body
//! ```
//!
//! The version is that of the whole folder, and every version keeps this header.

use anabranch_model::formats::JOURNAL;
use anabranch_model::{BootId, Checksum, ClusterId, Error, Lineage, NodeName, Result, codec};
use anabranch_platform::AlignedBuffer;
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use super::{Geometry, Position, Slot, Turn};

/// A boot that dies before it has written its mark is remembered too, so this allows for a loop of crashes.
const REMEMBERED_BOOTS: usize = 32;
/// The longest encodings of a listed file, and of everything else.
const LISTED_BYTES: u64 = 48;
const FIXED_BYTES: u64 = 640;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest {
    /// Tells the newer of the two copies.
    pub edition: u64,
    pub cluster: ClusterId,
    pub server: NodeName,
    pub geometry: Geometry,
    pub lineage: Lineage,
    /// Where the journal ended when the lineage began. The ledgers that are bound to it have nothing before this.
    pub lineage_from: Position,
    /// The latest boots that ran on this disk, newest first.
    pub boots: Vec<BootId>,
    /// The newest of them found damage, of which the disk may bear no other trace.
    pub damaged: bool,
    pub next_turn: Turn,
    /// Oldest first.
    pub files: Vec<Listed>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Listed {
    pub turn: Turn,
    pub slot: Slot,
    pub salt: u64,
    /// `None` for the file that is being filled.
    pub summary: Option<Summary>,
}

/// Where a full file repeats all its records, after its last batch, so that a start need read nothing else.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub offset: u64,
    pub bytes: u32,
    pub checksum: Checksum,
}

impl Manifest {
    /// In place of the cluster, until the server has one. No cluster has this id.
    pub const NO_CLUSTER: ClusterId = ClusterId(0);

    pub fn empty(cluster: ClusterId, server: NodeName, geometry: Geometry) -> Self {
        let (lineage, lineage_from, boots, files) = Default::default();
        Self {
            edition: 0,
            cluster,
            server,
            geometry,
            lineage,
            lineage_from,
            boots,
            damaged: false,
            next_turn: Turn(1),
            files,
        }
    }

    /// The room that one copy needs.
    pub fn capacity_bytes(geometry: Geometry, files: u64) -> u64 {
        geometry.round_up(FIXED_BYTES + files * LISTED_BYTES)
    }

    pub fn note_boot(&mut self, boot: BootId) {
        self.boots.insert(0, boot);
        self.boots.truncate(REMEMBERED_BOOTS);
    }

    pub fn next_edition(&mut self) -> AlignedBuffer {
        self.edition += 1;
        self.encode()
    }

    pub fn encode(&self) -> AlignedBuffer {
        let body = codec::encode(self);
        let mut covered = Vec::new();
        covered.put_u32_le(JOURNAL.version.into());
        covered.put_u32_le(body.len() as u32);
        covered.put_slice(&body);
        let bytes = [&Checksum::of(&covered).0.to_le_bytes()[..], &covered].concat();
        AlignedBuffer::padded(&bytes, self.geometry.block_bytes as usize)
    }

    /// Gives `None` for a copy that is blank, torn or damaged.
    pub fn decode(bytes: &[u8]) -> Result<Option<Self>> {
        match open_envelope(bytes) {
            None => Ok(None),
            Some((found, body)) => JOURNAL.require(found).and_then(|()| codec::decode(body).map(Some)),
        }
    }

    /// Fails if the folder is another cluster's.
    pub fn assign_to(&mut self, cluster: ClusterId) -> Result<()> {
        if ![cluster, Self::NO_CLUSTER].contains(&self.cluster) {
            return Err(Error::WrongCluster {
                what: "the data folder".into(),
                found: self.cluster,
                expected: cluster,
            });
        }
        self.cluster = cluster;
        Ok(())
    }

    pub fn require_server(&self, server: &NodeName) -> Result<()> {
        if self.server != *server {
            let found = &self.server;
            return Err(Error::Invalid(format!(
                "the data folder belongs to log server {found}, not to {server}; check its path or the name"
            )));
        }
        Ok(())
    }
}

fn open_envelope(mut bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (checksum, covered) = (Checksum(bytes.try_get_u32_le().ok()?), bytes);
    let (version, body_bytes) = (bytes.try_get_u32_le().ok()?, bytes.try_get_u32_le().ok()?);
    let body = bytes.get(..body_bytes as usize)?;
    let header_bytes = covered.len() - bytes.len();
    (Checksum::of(&covered[..header_bytes + body.len()]) == checksum).then_some((version, body))
}
