//! What became of events is what administrators' calls allow.

use anabranch_model::{Retention, StreamId, StreamSettings};

use super::super::administration::Administration;
use super::super::history::{Fact, Moment};
use super::super::workload::TRIMMED;
use super::{Case, is_before};

impl Case<'_> {
    pub(super) fn deleted_streams_save_nothing(&self, administration: &Administration) {
        let deletions = administration.deletions.lock();
        for (_, fact) in self.facts().filter(|(_, fact)| self.saved(fact).is_some()) {
            let is_late = deletions.get(&fact.stream).is_some_and(|&deleted| deleted < fact.made);
            assert!(!is_late, "acknowledged, though begun after its stream's deletion: {fact:?}");
        }
    }

    /// An event is gone only if its stream may have had a limit at some time since it was made.
    pub(super) fn lifted_limits_take_nothing(&self, administration: &Administration) {
        let Some((stream, ..)) = self.truth.trimmed else { return };
        let settings = administration.settings.of(TRIMMED);
        let require_limit = |fact: &Fact, gone_by: Moment| {
            let is_limited = |it: &StreamSettings| it.retention != Retention::default();
            assert!(
                settings.may_have_been(&(fact.made..gone_by), is_limited),
                "lost to a lifted limit: {fact:?}"
            );
        };
        for (event, fact) in self.facts().filter(|(_, fact)| fact.stream == stream) {
            let mut heads = self.notes.cuts.iter().filter(|cut| cut.asked.is_none());
            if let Some(head) = heads.find(|head| is_before(fact, &head.positions[0]) == Some(true)) {
                require_limit(fact, head.answered);
            } else if self.saved(fact).is_some_and(|at| Some(at) < self.truth.cut.asked)
                && !self.stored.contains(&event)
            {
                require_limit(fact, Moment::LAST);
            }
        }
    }

    /// For each key, a life's outputs name the source's first events, each once and in order.
    pub(super) fn each_group_life_is_exactly_once(&self, administration: &Administration, source: StreamId) {
        let inputs = self.by_key(self.truth_of(source).expect("the source was read").events.iter().copied());
        for (life, outputs) in administration.group_lives.lock().iter() {
            let stored = outputs.iter().filter(|output| self.stored.contains(output));
            for (key, processed) in self.by_key(stored.filter_map(|&output| self.fact(output).input)) {
                let inputs = &inputs[&key];
                assert!(
                    inputs.starts_with(&processed),
                    "group life {life:?} processed {processed:?} of {inputs:?}"
                );
            }
        }
    }
}
