//! The share of `transaction-bytes` that commits may hold while they wait to be merged.
//!
//! A merge can be stuck for any length of time, and its stream's later commits then keep their room. So one client's
//! backlog in one stream grows only while it leaves as much free for new transactions as it takes. One stuck stream
//! so leaves half of that room, and any number leave some.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use anabranch_model::Resource::TransactionBytes;
use anabranch_model::{ContainerId, StreamId, TxnId};
use anabranch_wire::calls::orders::Piece;

use super::accounts::Purpose;
use super::commit::PIECE_BYTES;
use super::transactions::merging_bytes;
use super::{Bounds, Owner, State};

type Backlog = (StreamId, Owner);

/// What each backlog takes. It is in no snapshot, and is made from the queues when it is first needed.
#[derive(Default)]
pub struct Unmerged(OnceLock<BTreeMap<Backlog, u64>>);

impl State {
    /// Gives a test of whether a container takes more of this stream's merges from a transaction.
    pub fn takes_merges(
        &self,
        txn: TxnId,
        stream: StreamId,
        bounds: &Bounds,
    ) -> impl Fn(ContainerId) -> bool {
        let owner = self.transactions.owner(txn).unwrap_or(&None);
        let held = self.unmerged_bytes().get(&(stream, owner.clone())).copied().unwrap_or(0);
        let leaves_room =
            self.accounts.require(owner, (TransactionBytes, held), Purpose::Start, bounds).is_ok();
        move |container| {
            self.queues.takes_merges(container, stream, &bounds.limits)
                && (leaves_room || !self.queues.has_merges(container, stream))
        }
    }

    /// The orders are all of one transaction.
    pub(super) fn add_unmerged(&mut self, stream: StreamId, orders: &[Vec<Piece>]) {
        let pieces = orders.iter().map(Vec::len).sum();
        let (backlog, bytes) = self.room_of_merges(stream, orders[0][0].shadow.txn, orders.len(), pieces);
        if let Some(all) = self.unmerged.0.get_mut() {
            *all.entry(backlog).or_default() += bytes;
        }
    }

    pub(super) fn remove_unmerged(&mut self, stream: StreamId, pieces: &[Piece]) {
        let (backlog, bytes) = self.room_of_merge(stream, pieces);
        if let Some(all) = self.unmerged.0.get_mut() {
            let left = all.get_mut(&backlog).expect("a queued merge is counted");
            *left -= bytes;
            if *left == 0 {
                all.remove(&backlog);
            }
        }
    }

    fn unmerged_bytes(&self) -> &BTreeMap<Backlog, u64> {
        self.unmerged.0.get_or_init(|| {
            let mut all = BTreeMap::new();
            for (backlog, bytes) in self.queues.merges().map(|(id, pieces)| self.room_of_merge(id, pieces)) {
                *all.entry(backlog).or_default() += bytes;
            }
            all
        })
    }

    fn room_of_merge(&self, stream: StreamId, pieces: &[Piece]) -> (Backlog, u64) {
        self.room_of_merges(stream, pieces[0].shadow.txn, 1, pieces.len())
    }

    /// Any one merge may turn out to be all that keeps its transaction from ending.
    fn room_of_merges(&self, stream: StreamId, txn: TxnId, merges: usize, pieces: usize) -> (Backlog, u64) {
        let (owner, participants) =
            (&self.transactions.bill(txn).owner, self.transactions.merging[&txn].attempts.len());
        (
            (stream, owner.clone()),
            merging_bytes(owner, participants) * merges as u64 + PIECE_BYTES * pieces as u64,
        )
    }
}
