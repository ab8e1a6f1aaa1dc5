//! What a backup asks of the controller, and what a restored cluster knows of where it came from.

use std::ops::Range;
use std::time::Duration;

use anabranch_model::{Checksum, ClusterId, Cut, Offset, Place, Segment, StreamId, StreamName};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Takes one cut of every stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginBackupCut;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BegunBackupCut {
    /// With as much of the catalog as fits a reply.
    pub first_part: BackupCut,
    pub catalog_bytes: u64,
    pub id: u64,
}

/// Only the leader that took the cut has its catalog, until the last part is fetched. Otherwise it is `Error::NotFound`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCatalogPart {
    pub id: u64,
    pub offset: u64,
}

/// Asks whether the cluster has had backups in a folder. If that is now empty, it is probably only a mount point.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteBackupFolder {
    /// Of its absolute path.
    pub folder: Checksum,
    /// It has backups now, which the cluster is to remember.
    pub is_used: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupCut {
    pub cut: Cut,
    /// The streams and groups as they were at the cut's record, in the format of the controller's log.
    pub catalog: Bytes,
}

/// For [`HoldForBackup::LEASE`], the leader truncates nothing and begins no pass of compaction. Nothing is logged, so the
/// hold also ends with the leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HoldForBackup;

impl HoldForBackup {
    pub const LEASE: Duration = Duration::from_secs(10);
}

/// While it is on, for at most [`DelayDeletions::LONGEST`], deletions of streams wait, so that a backup can copy them. Each
/// call lets through those that were waiting.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DelayDeletions {
    pub is_on: bool,
}

impl DelayDeletions {
    pub const LONGEST: Duration = Duration::from_secs(5);
}

/// Asks from which clusters a stream has been restored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetAncestors {
    pub stream: StreamId,
}

/// A cluster that had the same events in a stream, up to a cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    pub cluster: ClusterId,
    pub cut: Vec<Place>,
    /// How many passes of compaction there had been.
    pub passes: u32,
}

impl Ancestor {
    /// Whether a reader that came to this place in that cluster has seen nothing that the backup lacks.
    pub fn shares(&self, place: &Place) -> bool {
        let ends = Place::overlapping(&self.cut, place.range);
        place.began_after_pass() <= self.passes && ends.iter().all(|end| place.next_id() <= end.next_id())
    }
}

/// A segment as a catalog describes it.
#[derive(Clone, Debug)]
pub struct CatalogSegment {
    pub stream: StreamId,
    pub name: StreamName,
    pub segment: Segment,
    /// From where it is truncated to the cut.
    pub kept: Range<Offset>,
    /// `Some` if it is sealed.
    pub successors: Option<Vec<Segment>>,
    /// Writers may append to its stream outside transactions.
    pub is_open: bool,
}
