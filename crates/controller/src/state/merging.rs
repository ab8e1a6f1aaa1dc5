//! From a commit's decision to its last merge, and when it may be answered.
//!
//! Nothing can undo a decision, and cuts, seals and later commits all queue behind its merges. Only a writer's append
//! could overtake them. So a stream is *closed* to writers until the first one comes, and its opening queues behind the
//! merges too. A commit is answered at its decision, unless it wrote to a stream that was open by then. There it waits
//! for its merges, and for the publication of their epoch, until which a writer could still append to a predecessor.

use std::collections::BTreeSet;
use std::time::Duration;

use anabranch_model::{CommitNumber, ContainerId, StreamId, Timestamp, TxnId};
use anabranch_wire::calls::control::Attempt;
use anabranch_wire::calls::orders::{Order, Piece};
use serde::{Deserialize, Serialize};

use super::commit::PIECE_BYTES;
use super::{Change, Record, State, Uptime};

#[derive(Serialize, Deserialize)]
pub(super) struct Merging {
    pub commit: CommitNumber,
    pub began: Timestamp,
    pub attempts: Vec<Attempt>,
    pub decided: Uptime,
    /// Its merges, and the publications of their epochs. Until those, no reader can reach all of it.
    pub steps_left: usize,
    /// Those of its streams that were open at the decision.
    pub open_streams: BTreeSet<StreamId>,
    /// The steps in those streams, which the answer waits for.
    pub awaited: usize,
    pub is_chained: bool,
}

impl State {
    pub fn admit_open(&self, stream: StreamId) -> Option<Record> {
        self.streams
            .get(stream)
            .ok()
            .filter(|it| !it.is_open && it.base_of.is_none() && it.name.as_changelog().is_none())
            .map(|_| Record::OpenStream(stream))
    }

    pub(super) fn open_stream(&mut self, id: StreamId) {
        let stream = self.streams.stream_mut(id);
        stream.is_open = true;
        let planned = stream.plan.iter().flat_map(|plan| &plan.successors);
        let segments = stream.latest.segments.iter().chain(planned);
        for container in BTreeSet::from_iter(segments.map(|segment| segment.container)) {
            self.queues.push(container, Order::Open { stream: id });
        }
    }

    /// Counts the merge orders that are about to be queued for one of a commit's streams.
    pub(super) fn expect_merges(&mut self, txn: TxnId, id: StreamId, orders: &[Vec<Piece>]) {
        self.add_unmerged(id, orders);
        let stream = self.streams.get(id).expect("a commit's streams exist");
        let is_new = |piece: &Piece| {
            self.streams.segment(piece.segment).is_some_and(|it| it.created == stream.latest.epoch)
        };
        let awaits_publication = !stream.is_published() && orders.iter().flatten().any(is_new);

        let (stream, merging) = (self.streams.stream_mut(id), self.transactions.merging_mut(txn));
        stream.pulling += orders.iter().filter(|pieces| has_pulls(pieces)).count();
        let steps = orders.len() + usize::from(awaits_publication && stream.awaiting_publication.insert(txn));
        merging.steps_left += steps;
        if stream.is_open {
            merging.open_streams.insert(id);
            merging.awaited += steps;
        }
    }

    pub(super) fn note_merged(&mut self, id: StreamId, pieces: &[Piece]) {
        // The pieces have long left the processor's cache, so they are read only if need be.
        if self.streams.get(id).is_ok_and(|it| it.pulling > 0)
            && has_pulls(pieces)
            && let Some(stream) = self.streams.find_mut(id)
        {
            stream.pulling -= 1;
            if stream.pulling == 0 && stream.plan.is_some() {
                self.changes.push(Change::Stream(id));
            }
        }
        let txn = pieces[0].shadow.txn;
        self.remove_unmerged(id, pieces);
        self.refund_transaction(txn, PIECE_BYTES * pieces.len() as u64);
        self.note_step(id, txn);
    }

    /// For the commits that were waiting for an epoch that has been published, or whose stream is gone everywhere.
    pub(super) fn note_published(&mut self, id: StreamId, waiting: BTreeSet<TxnId>) {
        waiting.into_iter().for_each(|txn| self.note_step(id, txn));
    }

    fn note_step(&mut self, id: StreamId, txn: TxnId) {
        let merging = self.transactions.merging_mut(txn);
        let was_awaited = merging.open_streams.contains(&id);
        merging.steps_left -= 1;
        merging.awaited -= usize::from(was_awaited);
        if was_awaited || merging.steps_left == 0 {
            self.follow_merging(txn);
        }
    }

    pub(super) fn follow_merging(&mut self, txn: TxnId) {
        let &mut Merging { steps_left, awaited, decided, .. } = self.transactions.merging_mut(txn);
        if awaited > 0 {
            return;
        }
        self.changes.push(Change::Outcome(txn));
        if steps_left == 0 {
            self.end_merging(txn);
            self.changes.push(Change::Merged(self.clock.uptime.since(decided)));
        }
    }

    /// How long ago a transaction with a queued merge began, and whether its answer is waiting for any merge.
    pub fn age_of_merging(&self, txn: TxnId) -> (Duration, bool) {
        let Merging { began, awaited, .. } = self.transactions.merging[&txn];
        (self.clock.wall.since(began), awaited > 0)
    }

    /// For each container that has anything to merge, how long ago the oldest of that was decided.
    pub fn merge_delays(&self, now: Uptime) -> impl Iterator<Item = (ContainerId, Duration)> {
        self.queues.iter().filter_map(move |(container, queue)| {
            Some((container, now.since(self.transactions.merging[&queue.oldest_unmerged()?].decided)))
        })
    }
}

fn has_pulls(pieces: &[Piece]) -> bool {
    !pieces.iter().all(Piece::is_in_place)
}
