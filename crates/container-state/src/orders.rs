//! Accepts the controller's orders, each once and in turn. What may have to wait for a pull is left to `merges`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_model::{OrderNumber, SegmentId, StreamId, Timestamp};
use anabranch_wire::calls::orders::{OpenTransactions, Order, OrdersApplied};
use rustc_hash::FxHashSet;

use super::number_pages::hidden_stream;
use super::{SegmentState, ShadowKey, State, Step};

impl State {
    pub fn obeyed(&self) -> OrderNumber {
        self.obeyed
    }

    /// Whether any result of these orders, which are sorted, is still kept.
    pub fn keeps_results_of(&self, orders: &[OrderNumber]) -> bool {
        self.lengths.iter().any(|(order, ..)| orders.binary_search(order).is_ok())
    }

    pub fn results(&self) -> OrdersApplied {
        let waiting = BTreeSet::from_iter(self.steps.keys().map(|&(_, order)| order));
        OrdersApplied {
            through: self.obeyed,
            waiting: Vec::from_iter(waiting),
            lengths: self.lengths.iter().copied().collect(),
            latest_times: self.latest_times_measured(),
        }
    }

    fn latest_times_measured(&self) -> BTreeMap<StreamId, Timestamp> {
        let mut times = BTreeMap::new();
        for (_, id, length) in self.lengths.iter().filter(|(.., length)| length.0 > 0) {
            if let Some(segment) = self.segments.get(id) {
                let latest = times.entry(segment.stream).or_default();
                *latest = segment.times.latest_known_in(0..length.0).max(*latest);
            }
        }
        times
    }

    pub fn open_transactions(&self) -> &OpenTransactions {
        &self.open_transactions
    }

    pub(super) fn obey(&mut self, order: Order) {
        self.obeyed = self.obeyed.next();
        match order {
            Order::Create { stream, name, segment, is_open } => {
                assert!(Some(segment.id) > self.newest_segment, "segments are created in order");
                self.newest_segment = Some(segment.id);
                self.segments.insert(segment.id, SegmentState::new(stream, segment));
                self.segments_by_stream.entry(stream).or_default().push(segment.id);
                self.shelves.add(stream);
                self.stream_names.extend(name.map(|name| (stream, name)));
                if !is_open {
                    self.closed.entry(stream).or_default().insert(segment.id);
                }
            }
            Order::Open { stream } => {
                let closed = self.closed.get(&stream).cloned().unwrap_or_default();
                closed.into_iter().for_each(|segment| self.enqueue(segment, Step::Open));
            }
            Order::Seal { segment, successors } => self.enqueue(segment, Step::Seal(successors)),
            Order::Merge { commit, pieces, .. } => self.accept_merge(commit, &pieces),
            Order::Measure { segments } => {
                segments.into_iter().for_each(|it| self.enqueue(it, Step::Measure))
            }
            Order::Truncate { segment, offset } => {
                self.segments.get_mut(&segment).expect(ORDERED).truncate(offset, &mut self.runs);
            }
            Order::Delete { stream } => self.delete(stream),
            Order::Forget { stream, segments } => self.forget(stream, &segments),
            Order::Rename { stream, name } => _ = self.stream_names.entry(stream).and_modify(|it| *it = name),
            Order::Sweep(open) => self.sweep(open),
            Order::GiveUp(pieces) => self.give_up(&pieces),
            Order::FreeClient(client) => {
                self.marks.drop_client(client);
                self.feeds.end_all();
                self.truncate_all_number_pages();
            }
        }
    }

    fn sweep(&mut self, open: Arc<OpenTransactions>) {
        // A search of the list for each shadow would take several times as long.
        let unended = FxHashSet::from_iter(open.open.iter().copied());
        let ended = self
            .shadows
            .extract_if(.., |shadow, _| !unended.contains(&shadow.txn) && open.has_ended(shadow.txn));
        ended.for_each(|(_, shadow)| shadow.discard(&mut self.runs, &mut self.shadows_held));
        self.detour_keys.retain(|detour, _| !open.has_ended(detour.txn));
        self.shadow_chains.retain(|(txn, _), _| !open.has_ended(*txn));
        self.open_transactions = open;
    }

    /// It looks at nothing of another stream's, since one client's deletions must not hold up everyone's commits.
    fn delete(&mut self, stream: StreamId) {
        self.cancel_steps(stream);
        self.closed.remove(&stream);
        self.stream_names.remove(&stream);
        for stream in [stream, hidden_stream(stream)] {
            for id in self.segments_by_stream.remove(&stream).unwrap_or_default() {
                self.drop_segment(id);
            }
            if self.shelves.contains_key(&stream) {
                self.shelves.remove(stream);
                self.runs.note_references_changed(stream);
            }
        }
        self.marks.drop_stream(stream);
    }

    /// Drops its shadows too.
    pub(super) fn drop_segment(&mut self, id: SegmentId) {
        let first_of = |origin| ShadowKey { origin, ..ShadowKey::default() };
        let shadows = self.shadows.extract_if(first_of(id)..first_of(id.next()), |_, _| true);
        shadows.for_each(|(_, shadow)| shadow.discard(&mut self.runs, &mut self.shadows_held));
        self.segments.remove(&id).expect(ORDERED).delete(&mut self.runs);
    }
}

pub(super) const ORDERED: &str = "orders for a segment come between its creation and its deletion";
