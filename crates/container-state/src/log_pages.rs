//! Pages of the index that lie in the log itself. Release 0.1.0 wrote them while it lacked the registry, and they are only read.
//!
//! A page replaces some of a run's extents by one, and lists them in an entry's body. It may list other pages.
//! Tiering takes an extent whole, and the log is then truncated past the entries that were tiered. So a page covers only
//! entries that the stream's backlog has joined into one item, which is planned all at once and released all at once.
//! That item also keeps the page's own entry, which is later, in the log.

use anabranch_ledger::BodyPlace;
use anabranch_model::{Lsn, Result, codec};
use serde::{Deserialize, Serialize};

use super::run::{Located, locate_logged};

/// Which entry has an extent of the log, or the page that lists its parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InLog {
    Events(Lsn),
    /// `first` is the entry of its first events, and `bytes` is the size of the page.
    Page {
        first: Lsn,
        lsn: Lsn,
        bytes: u32,
        level: u8,
    },
}

impl InLog {
    /// A run's extents are in this order.
    pub fn first(self) -> Lsn {
        match self {
            Self::Events(first) | Self::Page { first, .. } => first,
        }
    }

    pub(super) fn level(self) -> u8 {
        match self {
            Self::Events(_) => 0,
            Self::Page { level, .. } => level,
        }
    }

    /// For a page that is logged at `body`, and lists these.
    pub(super) fn page_of(self, body: BodyPlace) -> Self {
        Self::Page { first: self.first(), lsn: body.lsn, bytes: body.bytes, level: self.level() + 1 }
    }
}

/// Where a page is, and the offset in its run of the first byte that is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogPage {
    pub lsn: Lsn,
    pub(super) at: u32,
    pub(super) bytes: u32,
    pub(super) start: u64,
}

impl LogPage {
    /// Says where the parts of `whole` are, given the body of the page's entry.
    pub fn open(self, body: &[u8], whole: &Located) -> Result<Vec<Located>> {
        let extents: Vec<_> = codec::decode(&body[self.at as usize..][..self.bytes as usize])?;
        let offset_of = |start| whole.offset + (start - self.start);
        Ok(locate_logged(&extents, &(self.start..self.start + whole.bytes), offset_of, whole.commit)
            .collect())
    }
}
