//! Gives each stream's load to its [`Autoscaler`], and begins the scale that it asks for: at once, or at the stream's
//! next commit if those are rare. A new leader starts afresh.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{Autoscale, KeyRange, StreamId, TxnId};

use super::Leader;
use crate::policy::{Autoscaler, Sample};
use crate::state::State;

#[derive(Default)]
pub struct Autoscaling {
    autoscalers: BTreeMap<StreamId, Autoscaler>,
    /// The ranges that streams are to have after their next commits.
    put_off: BTreeMap<StreamId, Vec<KeyRange>>,
}

impl Leader {
    /// What a throttled store takes says nothing of the load, so such times are left out.
    pub(super) fn autoscale(&mut self) {
        if self.hosts.meter.was_throttled() {
            return;
        }
        let mut autoscalers = std::mem::take(&mut self.autoscaling.autoscalers);
        let goals =
            self.state().streams.iter().filter_map(|stream| Some((stream.id(), stream.settings.autoscale?)));
        for (id, goal) in goals.collect::<Vec<(StreamId, Autoscale)>>() {
            let mut autoscaler = autoscalers.remove(&id).unwrap_or_default();
            let stream = self.state().streams.get(id).expect("it was just listed");
            let bytes = stream.latest.segments.iter().map(|it| self.hosts.meter.reading(it.id).sampled_bytes);
            let (appended, readable) = bytes.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            autoscaler.note_bytes(appended, readable);
            let sample = stream.latest.segments.iter().map(|segment| {
                let reading = self.hosts.meter.reading(segment.id);
                let (events_per_s, hottest_key_share) =
                    (reading.sampled_events_per_s, reading.hottest_key_share);
                Sample { range: segment.range, events_per_s, hottest_key_share }
            });
            if let Some(ranges) =
                autoscaler.step(&sample.collect::<Vec<_>>(), goal, self.around.settings.sample_interval)
            {
                self.autoscaling.put_off.insert(id, ranges);
            }
            if !autoscaler.awaits_commit() {
                self.scale_with_load(id);
            }
            self.autoscaling.autoscalers.insert(id, autoscaler);
        }
        self.autoscaling.put_off.retain(|id, _| self.autoscaling.autoscalers.contains_key(id));
    }

    /// The streams whose scales wait for a commit, of those that an undecided transaction has written to.
    pub(super) fn scales_awaiting(&self, txn: TxnId) -> BTreeSet<StreamId> {
        let (State { transactions, streams, .. }, put_off) = (self.state(), &self.autoscaling.put_off);
        let transaction = transactions.get(txn).ok().filter(|_| !put_off.is_empty());
        let shadows = transaction.into_iter().flat_map(|it| it.receipts.values()).flat_map(|it| &it.shadows);
        let written = shadows.filter_map(|it| streams.segment(it.0)).map(|life| life.stream);
        written.filter(|stream| put_off.contains_key(stream)).collect()
    }

    pub(super) fn scale_with_load(&mut self, id: StreamId) {
        let Some(ranges) = self.autoscaling.put_off.remove(&id) else { return };
        let Some(stream) = self.state().streams.get(id).ok().filter(|it| it.may_scale()) else { return };
        tracing::info!(stream = %stream.name, segments = ranges.len(), "scaling with the load");
        let successors = stream.lacking(ranges);
        if let Ok(Some(plan)) = self.admit_scale(id, None, &successors) {
            self.propose(plan);
            self.around.env.count("stream_autoscaled");
            self.autoscaling.autoscalers.entry(id).and_modify(Autoscaler::note_scale);
        }
    }
}
