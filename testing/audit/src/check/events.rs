//! The promises about single events: saved, once, without gaps, in order, and as their errors said.

use rustc_hash::FxHashMap;

use super::history::{History, Stored};
use super::{Promise, Verdict};
use crate::record::Answer;

pub fn judge(history: &History, verdict: &mut Verdict) {
    judge_given(history, verdict);
    for lane in history.lanes.values() {
        judge_lane(history, lane, verdict);
    }
}

fn judge_given(history: &History, verdict: &mut Verdict) {
    // Ids sort by author and then in the order written. An aborted transaction rightly leaves a gap in a worker's.
    let mut first_missing = FxHashMap::default();
    for (&id, given) in &history.given {
        let run = (id.author, given.txn, given.topic, given.key);
        let Some(stored) = history.stored.get(&id) else {
            first_missing.entry(run).or_insert(id);
            let acknowledged = history.acknowledged_at(id);
            verdict.require(acknowledged.is_none(), Promise::Saved, || {
                format!("{given:?} was acknowledged at {acknowledged:?}, but is not in the store")
            });
            continue;
        };
        let gap = first_missing.get(&run);
        verdict.require(gap.is_none(), Promise::NoGaps, || format!("{stored:?} is there without {gap:?}"));
        if let Some(calls) = history.writes.get(&id) {
            let possible = calls.iter().any(|call| matches!(call.answer, Answer::Done | Answer::Unknown));
            verdict
                .require(possible, Promise::ErrorsAreTrue, || format!("{stored:?} is there after {calls:?}"));
        }
    }
}

fn judge_lane(history: &History, lane: &[Stored], verdict: &mut Verdict) {
    let first_acknowledged = history.first_acknowledged_from(lane);
    let mut latest = FxHashMap::default();
    for stored in lane {
        let id = stored.event.id;
        let written = history
            .given
            .get(&id)
            .is_some_and(|given| (given.topic, given.key) == (stored.topic, stored.event.key));
        verdict.require(written, Promise::Intact, || format!("nobody wrote {stored:?}"));

        let first = &history.stored[&id];
        if (first.topic, first.event.key, first.index) != (stored.topic, stored.event.key, stored.index) {
            verdict.fail(Promise::AtMostOnce, || format!("{stored:?} repeats {first:?}"));
            continue;
        }
        let before = latest.insert(id.author, id);
        verdict.require(before < Some(id), Promise::WriterOrder, || format!("{stored:?} follows {before:?}"));
        if let Some((acknowledged, later)) = first_acknowledged[stored.index + 1] {
            verdict.require(acknowledged >= history.written_at(id), Promise::TimeOrder, || {
                format!("{stored:?} was written after {later:?} was acknowledged, yet comes before it")
            });
        }
    }
}
