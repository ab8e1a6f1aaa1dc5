//! Gives each stream's load to its [`Autoscaler`], and begins the scale that it asks for: at once, or at the stream's
//! next commit if those are rare. A new leader starts afresh.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{Autoscale, KeyRange, StreamId, TxnId};
use anabranch_wire::calls::control::Receipt;

use super::Leader;
use super::backlog::Job;
use crate::policy::{Autoscaler, Sample};
use crate::state::{State, Upkeep};

#[derive(Default)]
pub struct Autoscaling {
    autoscalers: BTreeMap<StreamId, Autoscaler>,
    /// The ranges that streams are to have after their next commits, with the settings under which they were chosen.
    put_off: BTreeMap<StreamId, (Autoscale, Vec<KeyRange>)>,
}

impl Leader {
    /// What a throttled store takes says nothing of the load, so such times are left out.
    pub(super) fn schedule_autoscaling(&mut self) {
        if self.hosts.meter.was_throttled() {
            return;
        }
        let (streams, Autoscaling { autoscalers, put_off }) =
            (&self.journal.state().streams, &mut self.autoscaling);
        autoscalers.retain(|&id, _| streams.get(id).is_ok_and(|stream| stream.settings.autoscale.is_some()));
        put_off.retain(|id, _| autoscalers.contains_key(id));
        for stream in streams.needing(Upkeep::Autoscaling) {
            self.backlog.add_job(stream.owner(), Job::Autoscale(stream.id()));
        }
    }

    pub(super) fn autoscale(&mut self, id: StreamId) {
        let Ok(stream) = self.journal.state().streams.get(id) else { return };
        let Some(goal) = stream.settings.autoscale else { return };
        let autoscaler = self.autoscaling.autoscalers.entry(id).or_default();
        let (mut appended, mut readable, mut samples) = (0, 0, Vec::new());
        for segment in &stream.latest.segments {
            let reading = self.hosts.meter.reading(segment.id);
            (appended, readable) = (appended + reading.sampled_bytes.0, readable + reading.sampled_bytes.1);
            let (events_per_s, hottest_key_share) = (reading.sampled_events_per_s, reading.hottest_key_share);
            samples.push(Sample { range: segment.range, events_per_s, hottest_key_share });
        }
        autoscaler.note_bytes(appended, readable);
        if let Some(ranges) = autoscaler.step(&samples, goal, self.context.settings.sample_interval) {
            self.autoscaling.put_off.insert(id, (goal, ranges));
        }
        if !autoscaler.awaits_commit() {
            self.scale_with_load(id);
        }
    }

    /// The streams whose scales wait for a commit, of those that an undecided transaction has written to.
    pub(super) fn scales_awaiting(&self, txn: TxnId) -> BTreeSet<StreamId> {
        let (State { transactions, streams, .. }, put_off) = (self.state(), &self.autoscaling.put_off);
        let transaction = transactions.get(txn).ok().filter(|_| !put_off.is_empty());
        let shadows = transaction.into_iter().flat_map(|it| it.receipts.values()).flat_map(Receipt::origins);
        let written = shadows.filter_map(|it| streams.segment(it)).map(|life| life.stream);
        written.filter(|stream| put_off.contains_key(stream)).collect()
    }

    pub(super) fn scale_with_load(&mut self, id: StreamId) {
        let Some((goal, ranges)) = self.autoscaling.put_off.remove(&id) else { return };
        let Some(stream) = self.state().streams.get(id).ok().filter(|it| it.may_scale()) else { return };
        if stream.settings.autoscale != Some(goal) {
            return;
        }
        if ranges.len() < stream.latest.segments.len()
            && self.state().is_history_too_long(stream, &self.bounds())
        {
            return self.context.env.count("shrinking_held_back");
        }
        tracing::info!(stream = %stream.name, segments = ranges.len(), "scaling with the load");
        let successors = stream.lacking(ranges);
        if let Ok(Some(plan)) = self.admit_scale(id, None, &successors) {
            self.propose(plan);
            self.context.env.count("stream_autoscaled");
            self.autoscaling.autoscalers.entry(id).and_modify(Autoscaler::note_scale);
        }
    }
}
