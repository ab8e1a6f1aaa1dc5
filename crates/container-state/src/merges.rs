//! Keeps each segment's merges in the order of their commits, though some must wait for their pieces.
//!
//! A piece that does not lie beside its segment is *pulled*: its events are copied here after the decision, from a
//! detour or from the shadow of a segment that has been replaced. All waiting pieces are pulled at once. Whatever the
//! controller ordered later for the same segment waits behind them, and no other segment waits at all.

use std::collections::BTreeSet;
use std::ops::Range;

use anabranch_ledger::BodyPlace;
use anabranch_model::{
    CommitNumber, ContainerId, Offset, OrderNumber, Segment, SegmentId, ShadowId, StreamId, Timestamp,
};
use anabranch_wire::calls::events::{PieceId, ShadowRange};
use anabranch_wire::calls::orders::{MergeProgress, Piece};
use serde::{Deserialize, Serialize};

use super::State;
use super::orders::ORDERED;
use super::run::{Run, RunId};
use super::store::Data;

/// One segment's part in an order.
#[derive(Serialize, Deserialize)]
pub(super) enum Step {
    Merge { commit: CommitNumber, runs: Vec<RunId>, unpulled: usize },
    Measure,
    Seal(Vec<Segment>),
    Open,
}

/// A piece that has been copied as far as `done` of its shadow.
#[derive(Serialize, Deserialize)]
pub(super) struct Pull {
    segment: SegmentId,
    shadow: ShadowId,
    length: Offset,
    done: Offset,
    run: RunId,
    /// An operator has said that it is lost from `done` on.
    is_given_up: bool,
}

impl Step {
    fn is_ready(&self) -> bool {
        !matches!(self, Self::Merge { unpulled: 1.., .. })
    }
}

impl State {
    pub fn is_closed(&self, stream: StreamId) -> bool {
        self.closed.contains_key(&stream)
    }

    /// Whether no writer has ever been able to append to it, and it is not sealed.
    pub fn is_closed_to_writers(&self, id: SegmentId) -> bool {
        let closed = self.segments.get(&id).and_then(|segment| self.closed.get(&segment.stream));
        closed.is_some_and(|closed| closed.contains(&id))
    }

    /// Whether the order has been accepted, and nothing of it waits in the segment.
    pub fn has_done_in(&self, segment: SegmentId, order: OrderNumber) -> bool {
        order <= self.obeyed && !self.steps.contains_key(&(segment, order))
    }

    pub fn streams_waiting_in(&self, order: OrderNumber) -> impl Iterator<Item = StreamId> {
        let waiting = self.steps.keys().filter(move |(_, waiting)| *waiting == order);
        waiting.filter_map(|(segment, _)| Some(self.segments.get(segment)?.stream))
    }

    pub fn has_done(&self, order: OrderNumber) -> bool {
        order <= self.obeyed && self.steps.keys().all(|&(_, waiting)| waiting != order)
    }

    /// Any step that waits is a merge, or is behind one.
    pub fn merge_progress(&self) -> MergeProgress {
        let streams = self.steps.keys().filter_map(|(segment, _)| Some(self.segments.get(segment)?.stream));
        MergeProgress { accepted: self.obeyed, waiting: Vec::from_iter(BTreeSet::from_iter(streams)) }
    }

    /// The containers that have anything to pull.
    pub fn holders(&self) -> Vec<ContainerId> {
        let first_from = |holder| Some(self.pulls.range(first_piece_of(holder)..).next()?.0.holder);
        std::iter::successors(first_from(ContainerId(0)), |holder| first_from(holder.next())).collect()
    }

    /// What is left to pull from one container, and for which segments. It goes round the streams from `first` on, and
    /// gives each one's pieces oldest first.
    pub fn pulls_from(
        &self,
        holder: ContainerId,
        first: StreamId,
    ) -> impl Iterator<Item = (PieceId, SegmentId, ShadowRange)> {
        self.pulls_starting_at(PieceId { stream: first, ..first_piece_of(holder) })
    }

    /// As [`State::pulls_from`], but it may begin among a stream's pieces. Those before `start` then come last.
    pub fn pulls_starting_at(
        &self,
        start: PieceId,
    ) -> impl Iterator<Item = (PieceId, SegmentId, ShadowRange)> {
        let holder = start.holder;
        let pulls = self.pulls.range(start..first_piece_of(holder.next()));
        let pulls = pulls.chain(self.pulls.range(first_piece_of(holder)..start));
        pulls.map(|(&piece, &Pull { segment, shadow, length, done, .. })| {
            (
                piece,
                segment,
                ShadowRange { shadow, keys: self.segments[&segment].range, from: done, to: length },
            )
        })
    }

    pub fn is_given_up(&self, piece: PieceId, offset: Offset) -> bool {
        self.pulls.get(&piece).is_some_and(|pull| pull.done == offset && pull.is_given_up)
    }

    pub(super) fn give_up(&mut self, pieces: &[(PieceId, Offset)]) {
        for (piece, offset) in pieces {
            if let Some(pull) = self.pulls.get_mut(piece) {
                pull.is_given_up |= pull.done == *offset;
            }
        }
    }

    pub fn is_pulled_to(&self, piece: PieceId, offset: Offset) -> bool {
        self.run_pulled_to(piece, offset).is_some()
    }

    /// What has been copied of a piece, if it has come exactly as far as `offset`.
    pub(super) fn run_pulled_to(&self, piece: PieceId, offset: Offset) -> Option<&Run> {
        self.pulls.get(&piece).filter(|pull| pull.done == offset).map(|pull| self.runs.get(pull.run))
    }

    pub(super) fn accept_merge(&mut self, commit: CommitNumber, pieces: &[Piece]) {
        let mut indexes = 0..;
        for pieces in pieces.chunk_by(|a, b| a.segment == b.segment) {
            let before = self.pulls.len();
            let runs = pieces.iter().zip(&mut indexes).map(|(piece, index)| self.take_piece(piece, index));
            let (runs, unpulled) = (runs.collect(), self.pulls.len() - before);
            self.enqueue(pieces[0].segment, Step::Merge { commit, runs, unpulled });
        }
    }

    /// Returns the run that has, or will have, exactly the piece's events. No late append or sweep can reach it.
    ///
    /// A shadow that should be here and is not is pulled like any other, and so found to be missing.
    fn take_piece(&mut self, piece: &Piece, index: u32) -> RunId {
        let &Piece { segment, shadow, holder, length } = piece;
        if piece.is_in_place() && self.shadow(shadow).is_some_and(|run| run.length >= length.0) {
            let shadow = self.shadows.remove(&shadow.into()).expect("it was just found");
            self.shadows_held.change(shadow.client, shadow.weight, 0);
            self.runs.cut_to(shadow.run, length.0);
            return shadow.run;
        }
        let stream = self.segments.get(&segment).expect(ORDERED).stream;
        let run = self.runs.create(stream, segment);
        let pull = Pull { segment, shadow, length, done: Offset(0), run, is_given_up: false };
        self.pulls.insert(PieceId { holder, stream, order: self.obeyed, index }, pull);
        run
    }

    pub(super) fn store_pulled(
        &mut self,
        piece: PieceId,
        through: Offset,
        data: Data,
        body: BodyPlace,
        latest: Timestamp,
    ) {
        self.store_in_run(self.pulls[&piece].run, data, body, latest);
        let pull = self.pulls.get_mut(&piece).expect("a pulled append was validated");
        (pull.done, pull.is_given_up) = (through, false);
        let &mut Pull { segment, length, .. } = pull;
        if through == length {
            self.pulls.remove(&piece);
            let Some(Step::Merge { unpulled, .. }) = self.steps.get_mut(&(segment, piece.order)) else {
                unreachable!("a piece is pulled for a merge")
            };
            *unpulled -= 1;
            self.take_ready_steps(segment);
        }
    }

    /// Adds a step of the order that is being accepted.
    pub(super) fn enqueue(&mut self, segment: SegmentId, step: Step) {
        if step.is_ready() && self.first_step(segment).is_none() {
            return self.take_step(segment, self.obeyed, step);
        }
        self.steps.insert((segment, self.obeyed), step);
    }

    fn first_step(&self, segment: SegmentId) -> Option<(OrderNumber, &Step)> {
        let mut steps = self.steps.range(steps_of(segment));
        steps.next().map(|(&(_, order), step)| (order, step))
    }

    fn take_ready_steps(&mut self, segment: SegmentId) {
        while let Some((order, _)) = self.first_step(segment).filter(|(_, step)| step.is_ready()) {
            let step = self.steps.remove(&(segment, order)).expect("it was just found");
            self.take_step(segment, order, step);
        }
    }

    fn take_step(&mut self, id: SegmentId, order: OrderNumber, step: Step) {
        let segment = self.segments.get_mut(&id).expect(ORDERED);
        let stream = segment.stream;
        match step {
            Step::Merge { commit, runs, .. } => {
                for run in runs {
                    match self.runs.get(run).length {
                        0 => self.runs.remove(run),
                        _ => segment.merge(run, commit, &mut self.runs),
                    }
                }
            }
            Step::Measure => self.lengths.push_back((order, id, segment.length)),
            Step::Seal(successors) => {
                segment.successors = Some(successors);
                segment.links.clear();
                segment.times.seal(segment.kept());
                self.lengths.push_back((order, id, segment.length));
                self.stop_holding_writers(stream, id);
            }
            Step::Open => self.stop_holding_writers(stream, id),
        }
    }

    fn stop_holding_writers(&mut self, stream: StreamId, segment: SegmentId) {
        if self.closed.get_mut(&stream).is_some_and(|closed| closed.remove(&segment) && closed.is_empty()) {
            self.closed.remove(&stream);
        }
    }

    /// Drops the waiting steps of a stream that is being deleted, since their holders may have deleted it already.
    pub(super) fn cancel_steps(&mut self, stream: StreamId) {
        for &segment in self.segments_by_stream.get(&stream).into_iter().flatten() {
            for (_, step) in self.steps.extract_if(steps_of(segment), |_, _| true) {
                if let Step::Merge { runs, .. } = step {
                    runs.into_iter().for_each(|run| self.runs.remove(run));
                }
            }
        }
        for holder in self.holders() {
            let first_of = |stream| PieceId { stream, ..first_piece_of(holder) };
            self.pulls.extract_if(first_of(stream)..first_of(stream.next()), |_, _| true).for_each(drop);
        }
    }
}

fn steps_of(segment: SegmentId) -> Range<(SegmentId, OrderNumber)> {
    (segment, OrderNumber(0))..(segment.next(), OrderNumber(0))
}

fn first_piece_of(holder: ContainerId) -> PieceId {
    PieceId { holder, stream: StreamId(0), order: OrderNumber(0), index: 0 }
}
