//! The promise to stages: key by key, the output is made from the input, each event once and in order.

use std::collections::BTreeSet;

use super::history::{History, Stored};
use super::{Promise, Verdict};
use crate::event::Topic;

pub fn judge(history: &History, verdict: &mut Verdict) {
    let keys: BTreeSet<_> = history.lanes.keys().map(|&(_, key)| key).collect();
    for (input, output) in Topic::STAGES {
        for &key in &keys {
            let lane = |topic| history.lanes.get(&(topic, key)).map_or(&[][..], Vec::as_slice);
            judge_key(history, lane(input), lane(output), verdict);
        }
    }
}

fn judge_key(history: &History, inputs: &[Stored], outputs: &[Stored], verdict: &mut Verdict) {
    for output in outputs {
        let source = history.given.get(&output.event.id).and_then(|given| given.source);
        let due = inputs.get(output.index).map(|input| input.event.id);
        if source != due {
            verdict.fail(Promise::StagesExactlyOnce, || {
                format!("{output:?} was made from {source:?}, not {due:?}")
            });
            return verdict.count("stages' lanes", "wrong", 1);
        }
    }
    // A write whose outcome was unknown may land after the stages have caught up and stopped.
    let left = inputs[outputs.len().min(inputs.len())..]
        .iter()
        .find(|input| history.acknowledged_at(input.event.id).is_some());
    // Only a few cases are printed, and a stage that is merely behind must not hide one that is wrong.
    verdict.count("stages' lanes", if left.is_some() { "right but unfinished" } else { "right" }, 1);
    verdict.require(left.is_none(), Promise::StagesExactlyOnce, || format!("nothing was made from {left:?}"));
}
