//! Carries out the controller's orders, each once and in turn.

use std::sync::Arc;

use anabranch_model::{CommitNumber, OrderNumber, SegmentId, StreamId};
use anabranch_wire::calls::orders::{Obeyed, OpenTransactions, Order, Piece};

use super::{SegmentState, State};

impl State {
    pub fn obeyed(&self) -> OrderNumber {
        self.obeyed
    }

    /// Whether any result up to `logged` is still kept.
    pub fn keeps_results_up_to(&self, logged: OrderNumber) -> bool {
        self.lengths.front().is_some_and(|(order, ..)| *order <= logged)
    }

    pub fn results(&self) -> Obeyed {
        Obeyed { through: self.obeyed, lengths: self.lengths.iter().copied().collect() }
    }

    pub fn open_transactions(&self) -> &OpenTransactions {
        &self.open_transactions
    }

    pub(super) fn obey(&mut self, order: Order) {
        self.obeyed = self.obeyed.next();
        match order {
            Order::Create { stream, segment } => {
                assert!(Some(segment.id) > self.newest_segment, "segments are created in order");
                self.newest_segment = Some(segment.id);
                self.segments.insert(segment.id, SegmentState::new(stream, segment));
                self.shelves.entry(stream).or_default();
            }
            Order::Seal { segment, successors } => {
                self.segments.get_mut(&segment).expect(ORDERED).successors = Some(successors);
                self.measure(segment);
            }
            Order::Merge { commit, pieces } => pieces.iter().for_each(|piece| self.merge(piece, commit)),
            Order::Measure { segments } => segments.into_iter().for_each(|segment| self.measure(segment)),
            Order::Truncate { segment, offset } => {
                self.segments.get_mut(&segment).expect(ORDERED).truncate(offset, &mut self.runs);
            }
            Order::Delete { stream } => self.delete(stream),
            Order::Sweep(open) => self.sweep(open),
            Order::FreeClient(client) => self.marks.drop_client(client),
        }
    }

    fn measure(&mut self, segment: SegmentId) {
        self.lengths.push_back((self.obeyed, segment, self.segments.get(&segment).expect(ORDERED).length));
    }

    fn merge(&mut self, piece: &Piece, commit: CommitNumber) {
        if piece.length.0 > 0 {
            let Piece { shadow: id, segment, .. } = piece;
            let Some(shadow) = self.shadows.remove(&(*id, *segment)) else {
                panic!(
                    "commit {commit} needs a shadow of transaction {} for segment {segment}, which is missing",
                    id.txn
                );
            };
            self.shadows_held.change(shadow.client, shadow.weight, 0);
            self.runs.cut_to(shadow.run, piece.length.0);
            self.segments.get_mut(&piece.segment).expect(ORDERED).merge(shadow.run, commit, &mut self.runs);
        }
    }

    fn sweep(&mut self, open: Arc<OpenTransactions>) {
        let ended = self.shadows.extract_if(.., |(shadow, _), _| open.has_ended(shadow.txn));
        ended.for_each(|(_, shadow)| shadow.discard(&mut self.runs, &mut self.shadows_held));
        self.open_transactions = open;
    }

    fn delete(&mut self, stream: StreamId) {
        let shadows = self.shadows.extract_if(.., |(_, beside), _| self.segments[beside].stream == stream);
        shadows.for_each(|(_, shadow)| shadow.discard(&mut self.runs, &mut self.shadows_held));
        let segments = self.segments.extract_if(.., |_, segment| segment.stream == stream);
        segments.for_each(|(_, segment)| segment.delete(&mut self.runs));
        self.shelves.remove(&stream);
        self.marks.drop_stream(stream);
    }
}

const ORDERED: &str = "orders for a segment come between its creation and its deletion";
