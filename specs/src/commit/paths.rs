//! What a search must be seen to reach, so that a model which has stopped doing something fails.

use stateright::Property;

use super::container::Work;
use super::controller::{Order, Status};
use super::{CUT, Commits, Event, State};
use crate::Set;

pub const PULLED_ACROSS_A_SCALE: &str = "an event is merged into a successor of its origin";
pub const PULLED_ACROSS_TWO_SCALES: &str = "an event is merged two epochs after its origin's";
pub const DETOUR_MERGED: &str = "a transaction with a detour is readable";
pub const SECOND_DETOUR_MERGED: &str = "a transaction with a detour from a detour is readable";
pub const LATE_COPY: &str = "the first copy of detoured events is stored while the merge is still to come";
pub const ANSWERED_EARLY: &str = "a commit is answered while a piece is yet to be pulled";
pub const MERGED_BEFORE_PUBLISHING: &str = "a transaction is merged into an epoch that is not yet published";
pub const HALF_MERGED_AT_FAILOVER: &str = "after a failover, only part of a transaction is merged";
pub const COMPLETED_OUT_OF_ORDER: &str = "an order's completion is logged while an earlier order waits";
pub const MERGE_WAITS: &str = "a merge that has all its pieces waits behind another";
pub const MEASURE_WAITS: &str = "a measure waits for a pull";
pub const SEAL_WAITS: &str = "a closed stream's seal waits for a pull";
pub const OPEN_WAITS: &str = "a segment's opening waits for a pull";
pub const OPENED_WHILE_PLANNED: &str = "a segment that is only planned is opened";
pub const SCALE_WAITS: &str = "an open stream's scale waits for pulls";
pub const COMMIT_HELD: &str = "a waiting scale holds a commit";
pub const CUT_BETWEEN: &str = "a cut has one author's events and not another's";
pub const CUT_AFTER_EARLY_ANSWER: &str = "a cut is asked for between a commit's answer and its first merge";
pub const WRITE_AFTER_COMMIT: &str = "a write follows a commit that was decided in an open stream";
pub const WRITE_AFTER_EARLY_ANSWER: &str = "a write follows a commit that was answered at its decision";
pub const WRITE_PASSES_A_MERGE: &str = "a write is stored in a segment whose merge waits for a pull";
pub const SWEPT_AFTER_COMMIT: &str = "a committed transaction is swept everywhere";
pub const SWEPT_AFTER_ABORT: &str = "an aborted transaction is swept everywhere";
pub const SOURCE_DELETED: &str = "a piece waits for a shadow that has gone with its stream";
pub const MERGE_CANCELLED: &str = "a deletion completes a commit of which only part was merged";
pub const DAMAGE_MERGED: &str = "a lost shadow is merged as a marker";

type Path = Property<Commits>;

pub(super) fn all() -> impl Iterator<Item = Path> {
    pieces().into_iter().chain(queues()).chain(races()).chain(endings())
}

fn pieces() -> [Path; 8] {
    [
        Path::sometimes(PULLED_ACROSS_A_SCALE, |model, state| epochs_crossed(model, state) >= 1),
        Path::sometimes(PULLED_ACROSS_TWO_SCALES, |model, state| epochs_crossed(model, state) >= 2),
        Path::sometimes(DETOUR_MERGED, |model, state| merged_with_part(model, state, 1)),
        Path::sometimes(SECOND_DETOUR_MERGED, |model, state| merged_with_part(model, state, 2)),
        Path::sometimes(LATE_COPY, |_, state| {
            let mut shadows = state.containers.iter().flat_map(|log| &log.durable().shadows);
            shadows.any(|(&shadow, &stored)| {
                (1..stored).contains(&state.txns[shadow.txn].length(shadow))
                    && state.controller.durable().is_merging(shadow.txn)
                    && state.events().next().is_none()
            })
        }),
        Path::sometimes(ANSWERED_EARLY, |_, state| {
            let mut unpulled = state.containers.iter().flat_map(|log| log.durable().unpulled());
            unpulled.any(|it| state.heard.committed.contains(it.piece.shadow.txn as u8))
        }),
        Path::sometimes(MERGED_BEFORE_PUBLISHING, |model, state| {
            state.events().any(|(segment, _)| !model.published(state, model.epochs.created(segment)))
        }),
        Path::sometimes(HALF_MERGED_AT_FAILOVER, |_, state| state.failovers > 0 && half_merged(state)),
    ]
}

fn queues() -> [Path; 8] {
    [
        Path::sometimes(COMPLETED_OUT_OF_ORDER, |_, state| {
            state.controller.durable().queues.iter().zip(&state.containers).any(|(queue, log)| {
                let passed = |order: u8| queue.iter().skip(order.into()).any(|it| it.complete);
                log.durable().steps.iter().any(|step| passed(step.order))
            })
        }),
        Path::sometimes(MERGE_WAITS, |_, state| {
            state.waiting().any(|work| matches!(work, Work::Merge(pieces) if pieces.iter().all(|it| it.done)))
        }),
        Path::sometimes(MEASURE_WAITS, |_, state| state.waiting().any(|work| *work == Work::Measure)),
        Path::sometimes(SEAL_WAITS, |_, state| state.waiting().any(|work| matches!(work, Work::Seal { .. }))),
        Path::sometimes(OPEN_WAITS, |_, state| state.waiting().any(|work| *work == Work::Open)),
        Path::sometimes(OPENED_WHILE_PLANNED, |model, state| {
            let controller = state.controller.durable();
            let opened = controller.queues.iter().flatten().filter_map(|it| match it.order {
                Order::Open { segments } if it.complete => Some(segments),
                _ => None,
            });
            opened.flat_map(Set::iter).any(|segment| model.epochs.created(segment) > controller.epoch)
        }),
        Path::sometimes(SCALE_WAITS, |_, state| state.leader.scale_waits_for.len() > 0),
        Path::sometimes(COMMIT_HELD, |_, state| state.leader.held_by.iter().any(|it| it.len() > 0)),
    ]
}

fn races() -> [Path; 5] {
    [
        Path::sometimes(CUT_BETWEEN, |model, state| {
            let Some(cut) = model.cut_answer(state) else { return false };
            let inside = |(_, event): (_, Event)| model.in_cut(state, cut, event.author) > 0;
            state.events().any(inside) && !state.events().all(inside)
        }),
        Path::sometimes(CUT_AFTER_EARLY_ANSWER, |_, state| {
            state.after[CUT as usize].contains(0) && state.events().next().is_none()
        }),
        Path::sometimes(WRITE_AFTER_COMMIT, |model, state| write_follows_commit(model, state, true)),
        Path::sometimes(WRITE_AFTER_EARLY_ANSWER, |model, state| write_follows_commit(model, state, false)),
        Path::sometimes(WRITE_PASSES_A_MERGE, |model, state| {
            let mut writes =
                state.events().filter(|(_, event)| usize::from(event.author) >= model.txns.len());
            writes.any(|(segment, _)| {
                state.containers[state.home(segment)]
                    .durable()
                    .unpulled()
                    .any(|it| it.piece.target == segment)
            })
        }),
    ]
}

fn endings() -> [Path; 5] {
    [
        Path::sometimes(SWEPT_AFTER_COMMIT, |_, state| state.heard.committed.contains(0) && swept(state)),
        Path::sometimes(SWEPT_AFTER_ABORT, |_, state| state.heard.aborted.contains(0) && swept(state)),
        Path::sometimes(SOURCE_DELETED, |_, state| {
            let unpulled = state.containers.iter().flat_map(|log| log.durable().unpulled());
            let mut shadows = unpulled.map(|it| it.piece.shadow);
            shadows.any(|shadow| shadow.part == 0 && state.containers[state.holder(shadow)].durable().deleted)
        }),
        Path::sometimes(MERGE_CANCELLED, |_, state| {
            let controller = state.controller.durable();
            controller.deleted && !controller.is_merging(0) && half_merged(state)
        }),
        Path::sometimes(DAMAGE_MERGED, |_, state| {
            state.containers.iter().any(|it| it.durable().marked.len() > 0)
        }),
    ]
}

/// How far the first transaction's latest target is from its latest origin.
fn epochs_crossed(model: &Commits, state: &State) -> u8 {
    let targets = state.events().filter(|(_, event)| event.author == 0);
    let Some(merged) = targets.map(|(segment, _)| model.epochs.created(segment)).max() else { return 0 };
    let written = state.txns[0].shadows(0).into_iter().map(|it| model.epochs.created(it.origin)).max();
    merged.saturating_sub(written.unwrap_or(0))
}

fn merged_with_part(model: &Commits, state: &State, part: u8) -> bool {
    model.says_readable(state, 0) && state.txns[0].shadows(0).iter().any(|shadow| shadow.part == part)
}

fn half_merged(state: &State) -> bool {
    let merged = state.events().filter(|(_, event)| event.author == 0).count();
    (1..state.txns[0].named.into()).contains(&merged)
}

fn write_follows_commit(model: &Commits, state: &State, open: bool) -> bool {
    let status = state.controller.durable().statuses[0];
    state.after[model.txns.len()].contains(0)
        && matches!(status, Status::Committed { in_open_stream, .. } if in_open_stream == open)
}

fn swept(state: &State) -> bool {
    state.containers.iter().all(|log| log.durable().swept.contains(0))
}
