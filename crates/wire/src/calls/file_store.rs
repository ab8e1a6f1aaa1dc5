//! What hosts and operators ask of the file store.
//!
//! The store *pulls* an object: it asks for each block when it has the memory and the bandwidth for it. So a
//! stalled put occupies no socket, and goes on the moment that it may. A caller on the same machine may write the
//! bytes into the store's file itself, and then only says that it has.

use std::ops::Range;
use std::time::Duration;

use anabranch_model::Checksum;
use serde::{Deserialize, Serialize};

crate::service! {
    FileStoreCall = 3 {
        1: Put -> Wanted,
        2: Piece -> (),
        3: Get -> (),
        4: List -> Vec<(String, u64)>,
        5: Delete -> (),
        6: SetConditions -> (),
        7: GetVolume -> VolumeId,
        8: WrittenInPlace -> (),
    }
}

/// The most that one [`Get`] spans, or one [`Wanted`] unless the last was [`WrittenInPlace`].
pub const BLOCK_BYTES: usize = 2 << 20;

/// Asked for as a stream, which ends without an error once the object is durable.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Put {
    pub name: String,
    pub bytes: u64,
    /// It is refused with `Error::NotFound` unless the instance has this witness.
    pub beside: Option<Witness>,
}

/// An object by which the right storage is known.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Witness {
    pub name: String,
    /// If this is given, a copy of the object on any other volume will not do.
    pub volume: Option<VolumeId>,
}

impl Witness {
    /// `found` is the volume that has an object of its name.
    pub fn is(&self, found: Option<VolumeId>) -> bool {
        found.is_some_and(|found| self.volume.is_none_or(|wanted| wanted == found))
    }
}

/// Tells a folder from any other into which its files have been copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeId(pub u64);

/// Asks which volume has an object. It is `Error::NotFound` if the instance lacks that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetVolume {
    pub name: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UploadId(pub u64);

/// Asks the caller of a [`Put`] for the object's next bytes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Wanted {
    pub upload: UploadId,
    pub bytes: usize,
    /// Only with the first, and only if the object will be a file.
    pub draft: Option<SharedDraft>,
}

/// The file that becomes an object. No other ever has its name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedDraft {
    /// The boot of the store's kernel. A sync covers the writes of all its processes, and of no others.
    pub kernel: String,
    pub path: String,
    pub device: u64,
    pub inode: u64,
}

/// All that was [`Wanted`] is in the [`SharedDraft`], and has yet to be synced. The reply is as for a [`Piece`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrittenInPlace {
    pub upload: UploadId,
    pub range: Range<u64>,
}

/// The most that one [`Piece`] holds. Only the last of a block holds less.
pub const PIECE_BYTES: usize = 256 << 10;

/// The body is some of what was [`Wanted`]. The reply says nothing: a failure is told to the [`Put`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub upload: UploadId,
    pub offset: u64,
    pub checksum: Checksum,
}

/// The reply's body is the bytes, cut short where the object ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Get {
    pub name: String,
    pub range: Range<u64>,
}

/// Gives objects' names, and their sizes in bytes. Asked for as a stream, since they may not fit in one reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct List {
    pub prefix: String,
    /// As [`Put::beside`].
    pub beside: Option<Witness>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delete {
    pub name: String,
}

/// Lasts until the next, or until the instance restarts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetConditions(pub Conditions);

/// How badly the store behaves. By default it does its best.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conditions {
    /// Zero holds every put until the cap is raised. Reads are never capped.
    pub write_bytes_per_s: Option<u64>,
    /// Added to each call. A put or a delete takes effect after it, even if its caller has gone.
    pub latency: Duration,
    /// Every call fails.
    pub outage: bool,
}
