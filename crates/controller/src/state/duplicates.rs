//! Commits that copy nothing: a shadow whose segment has been replaced is merged into a *duplicate* of that segment.
//!
//! One record takes a batch of such late commits. It adds epochs of duplicates, on the containers that hold the
//! shadows, merges into each, and seals it by the next. The last duplicates the segments that were current. A shadow
//! of one of those is not late: it goes into the duplicate. The commits are answered once that epoch is published.
//!
//! Each segment has its transactions whole, and in commit order. But two transactions of one batch that both wrote a
//! key before and after a scale have their events for that key alternate, from one segment to the next.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{CommitNumber, KeyRange, Offset, Segment, SegmentId, ShadowId, StreamId, TxnId};
use anabranch_wire::calls::orders::{Carry, Order, Piece};
use rangemap::RangeSet;

use super::commit::shadows_in;
use super::position::{key_range, span};
use super::{Record, Site, State, Step};
use crate::Limits;

/// Shadows, by the original of the segment that each was written for.
type Shadows = BTreeMap<SegmentId, Vec<(CommitNumber, ShadowId, Offset)>>;

/// How many merges and publications each transaction must wait for.
type Waits = BTreeMap<TxnId, usize>;

impl State {
    /// The decision, if every shadow that would be carried has a duplicate of its segment in the latest epoch.
    pub fn commit_to_duplicates(&self, txn: TxnId, carries: &[Carry]) -> Option<Record> {
        let mut carried = Vec::new();
        for Carry { shadows, targets, .. } in carries {
            let current = self.by_original(targets);
            for &(shadow, length) in shadows {
                carried.push(Piece {
                    segment: current.get(&self.original(shadow.origin))?.id,
                    shadow,
                    length,
                });
            }
        }
        Some(Record::Commit { txn, carried })
    }

    /// A stream that cannot take duplicate epochs yet.
    pub fn scaling(&self, carries: &[Carry]) -> Option<StreamId> {
        let lives = carries.iter().filter_map(|carry| self.streams.segment(carry.targets[0].id));
        lives.map(|life| life.stream).find(|&id| self.streams.get(id).is_ok_and(|it| !it.may_scale()))
    }

    /// Those of `late` that can be committed together. No two of them move the same position.
    pub fn late_batch(&self, late: impl Iterator<Item = TxnId>, limits: &Limits) -> Vec<TxnId> {
        let mut moved = BTreeMap::<_, RangeSet<u64>>::new();
        let fits = |&txn: &TxnId| {
            let receipts = self.transactions.get(txn).expect("it is undecided").receipts.values();
            let keys: Vec<_> = (receipts.flat_map(|receipt| &receipt.advances))
                .flat_map(|it| it.from.places.iter().map(|place| (&it.member.group, span(place.range))))
                .collect();
            let fits = matches!(self.next_step(txn, &[], limits), Step::Carry(it) if self.scaling(&it).is_none())
                && !keys.iter().any(|(group, keys)| moved.get(group).is_some_and(|it| it.overlaps(keys)));
            if fits {
                keys.into_iter().for_each(|(group, keys)| moved.entry(group).or_default().insert(keys));
            }
            fits
        };
        late.filter(fits).collect()
    }

    pub(super) fn commit_late(&mut self, txns: &[TxnId]) {
        let (mut streams, mut commits) = (BTreeMap::<_, Shadows>::new(), Vec::new());
        for &txn in txns {
            let commit = self.transactions.last_commit.next();
            self.transactions.last_commit = commit;
            commits.push((txn, commit));
            for receipt in std::mem::take(&mut self.transactions.open_mut(txn).receipts).values() {
                for (shadow, length) in shadows_in(txn, receipt) {
                    let life = self.streams.segment(shadow.origin).expect("it was admitted");
                    let shadows = streams.entry(life.stream).or_default().entry(life.original).or_default();
                    shadows.push((commit, shadow, length));
                }
                receipt.advances.iter().for_each(|advance| self.groups.advance(advance));
            }
        }
        let mut waits = Waits::new();
        streams.into_iter().for_each(|(stream, shadows)| self.merge_late(stream, &shadows, &mut waits));
        commits.into_iter().for_each(|(txn, commit)| self.await_merges(txn, commit, waits[&txn]));
    }

    fn merge_late(&mut self, id: StreamId, shadows: &Shadows, waits: &mut Waits) {
        let before = self.streams.stream_mut(id).latest.clone();
        let current = self.by_original(&before.segments);
        let late = shadows.keys().filter(|original| !current.contains_key(original));
        let late: Vec<_> =
            late.map(|&id| self.streams.segment(id).expect("it was admitted").segment).collect();
        if !late.is_empty() {
            assert!(self.streams.stream_mut(id).may_scale(), "a late commit waits for the last scale");
            for layer in layers(&late) {
                let duplicates = self.add_duplicates(id, &layer);
                self.merge_into(&duplicates, shadows, waits);
            }
            let is_sealed =
                |it: &Segment| self.streams.segment(it.id).is_some_and(|life| life.seal.is_some());
            let replaced: Vec<_> = before.segments.iter().copied().filter(is_sealed).collect();
            self.add_duplicates(id, &replaced);
            let txns: BTreeSet<_> = shadows.values().flatten().map(|(_, shadow, _)| shadow.txn).collect();
            txns.iter().for_each(|&txn| *waits.entry(txn).or_default() += 1);
            self.streams.stream_mut(id).late_commits.extend(txns);
        }
        let latest = self.streams.stream_mut(id).latest.clone();
        self.merge_into(&latest.segments, shadows, waits);
    }

    /// Adds an epoch with a duplicate of each of `segments`, and empty segments for the rest of what those replace.
    fn add_duplicates(&mut self, id: StreamId, segments: &[Segment]) -> Vec<Segment> {
        let old = self.streams.stream_mut(id).latest.clone();
        let covered: RangeSet<u64> = segments.iter().map(|segment| span(segment.range)).collect();
        let mut sites: Vec<Site> =
            segments.iter().map(|segment| (segment.range, segment.container)).collect();
        for replaced in old.segments.iter().filter(|it| covered.overlaps(&span(it.range))) {
            sites
                .extend(covered.gaps(&span(replaced.range)).map(|gap| (key_range(&gap), replaced.container)));
        }
        sites.sort_unstable();
        self.add_epoch(id, &sites);
        let new = self.streams.stream_mut(id).latest.clone();
        let duplicate = |segment: &Segment| {
            let (duplicate, original) = (new.overlapping(segment.range)[0], self.original(segment.id));
            self.streams.segment_mut(duplicate.id).expect("it was just made").original = original;
            duplicate
        };
        segments.iter().map(duplicate).collect()
    }

    fn merge_into(&mut self, targets: &[Segment], shadows: &Shadows, waits: &mut Waits) {
        let mut merges = BTreeMap::<_, Vec<_>>::new();
        for target in targets {
            for &(commit, shadow, length) in shadows.get(&self.original(target.id)).into_iter().flatten() {
                let piece = Piece { segment: target.id, shadow, length };
                merges.entry((commit, target.container)).or_default().push(piece);
            }
        }
        for ((commit, container), mut pieces) in merges {
            pieces.sort_unstable_by_key(|piece| (piece.segment, piece.shadow));
            *waits.entry(pieces[0].shadow.txn).or_default() += 1;
            self.queues.push(container, Order::Merge { commit, pieces });
        }
    }

    fn original(&self, segment: SegmentId) -> SegmentId {
        self.streams.segment(segment).expect("a stream's segments exist").original
    }

    fn by_original(&self, segments: &[Segment]) -> BTreeMap<SegmentId, Segment> {
        segments.iter().map(|&segment| (self.original(segment.id), segment)).collect()
    }
}

/// Divides segments, oldest first, into sets that do not overlap. Each key meets them in the same order.
fn layers(segments: &[Segment]) -> Vec<Vec<Segment>> {
    let mut layers: Vec<Vec<Segment>> = Vec::new();
    for &segment in segments {
        let overlaps = |keys: KeyRange, layer: &[Segment]| layer.iter().any(|it| it.range.overlaps(keys));
        let first_free = layers.iter().rposition(|it| overlaps(segment.range, it)).map_or(0, |at| at + 1);
        layers.resize_with(layers.len().max(first_free + 1), Vec::new);
        layers[first_free].push(segment);
    }
    layers
}
