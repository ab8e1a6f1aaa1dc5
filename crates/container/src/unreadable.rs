//! The pieces that a container's merges wait for, and whose last read found them damaged or missing.
//!
//! They are only for the status, so none of this is in the log. A new owner finds them again by reading.

use std::collections::BTreeMap;

use anabranch_wire::calls::events::PieceId;
use anabranch_wire::calls::orders::UnreadablePiece;

use super::Container;
use crate::tuning::MOST_UNREADABLE_REPORTED;

pub(super) type Unreadable = BTreeMap<PieceId, UnreadablePiece>;

impl Container {
    pub fn note_unreadable(&self, found: UnreadablePiece) {
        self.env.count("piece_unreadable");
        let mut all = self.unreadable.lock();
        if all.contains_key(&found.piece) {
            all.insert(found.piece, found);
        } else if all.len() < MOST_UNREADABLE_REPORTED {
            let UnreadablePiece { txn, segment, reason, .. } = &found;
            tracing::error!(%txn, %segment, reason, "committed events cannot be read; see the runbook");
            all.insert(found.piece, found);
            self.report_due.notify_waiters();
        }
    }

    /// Forgets those that have got further since, or whose merges have been cancelled.
    pub(super) fn unreadable_pieces(&self) -> Vec<UnreadablePiece> {
        let mut all = self.unreadable.lock();
        self.inspect(|state| all.retain(|&piece, it| state.is_pulled_to(piece, it.from)));
        all.values().cloned().collect()
    }
}
