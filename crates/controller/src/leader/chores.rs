//! What a leader does unasked: timeouts, sweeps, retention, autoscaling and evening out load.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::{Autoscale, KeyRange, StreamId, TxnId};

use super::Leader;
use crate::policy::{Autoscaler, Sample, Spread};
use crate::state::{PlacementChange, Record, State, Stream, Uptime};

pub struct Chores {
    next_tick: Instant,
    swept: Uptime,
    sampled: Uptime,
    retained: Uptime,
    autoscalers: BTreeMap<StreamId, Autoscaler>,
    /// The ranges that streams are to have after their next commits.
    put_off: BTreeMap<StreamId, Vec<KeyRange>>,
}

impl Chores {
    pub fn new(state: &State, now: Instant) -> Self {
        let uptime = state.clock.uptime;
        Self {
            next_tick: now,
            swept: uptime,
            sampled: uptime,
            retained: uptime,
            autoscalers: BTreeMap::new(),
            put_off: BTreeMap::new(),
        }
    }
}

/// Gives the time since `last` and starts it again, if that is at least `interval`.
fn lap(last: &mut Uptime, interval: Duration, now: Uptime) -> Option<Duration> {
    (now.since(*last) >= interval && now > *last).then(|| now.since(std::mem::replace(last, now)))
}

impl Leader {
    /// Gives the time of the next tick.
    pub(super) fn do_chores(&mut self) -> Instant {
        if self.now >= self.chores.next_tick {
            self.chores.next_tick = self.now + self.around.settings.tick;
            self.journal.hurry();
            self.waits.expire_map_waits(self.now);
            if self.require_log().is_ok() {
                self.tick();
                self.follow_changes();
            }
        }
        self.chores.next_tick
    }

    fn tick(&mut self) {
        self.place_containers();
        while let Some(abort) = self.state().transactions.next_timeout(self.uptime) {
            self.around.env.count("transaction_timed_out");
            self.propose(abort);
        }
        self.tend_groups();
        self.tend_scales();
        let (settings, now) = (self.around.settings.clone(), self.uptime);
        if lap(&mut self.chores.swept, settings.sweep_interval, now).is_some() {
            self.propose_any(self.state().admit_sweep(now - settings.outcome_memory));
        }
        if let Some(span) = lap(&mut self.chores.sampled, settings.sample_interval, now) {
            let streams = &self.journal.state().streams;
            self.hosts.meter.sample(span, streams);
            self.hosts.spread = Spread::measure(streams, &self.hosts.meter);
            self.autoscale();
            self.even_out_load();
        }
        if lap(&mut self.chores.retained, settings.retention_interval, now).is_some() {
            self.enforce_retention();
            if self.state().transactions.unfinished() > 0 {
                // Or else each new leader would start their timeouts again from the last record.
                self.log_clock();
            }
        }
    }

    pub(super) fn streams_where(&self, wanted: impl Fn(&Stream) -> bool) -> Vec<StreamId> {
        self.state().streams.iter().filter(|stream| wanted(stream)).map(Stream::id).collect()
    }

    /// The cuts are admitted together, or the first streams' orders could fill the queues in every round.
    fn enforce_retention(&mut self) {
        let due = self.streams_where(|stream| {
            stream.has_retention() && stream.is_published() && stream.cuts_under_way == 0
        });
        let admit = |&stream| self.state().admit_cut(&[stream], &self.around.settings.limits).ok();
        let cuts: Vec<_> = due.iter().filter_map(admit).collect();
        let retain =
            |stream| self.state().admit_retain(stream, self.uptime, self.around.settings.retention_patience);
        for record in self.state().streams.iter().filter_map(retain).collect::<Vec<_>>() {
            self.around.env.count("retention_enforced");
            self.propose(record);
        }
        cuts.into_iter().for_each(|cut| self.propose(cut));
    }

    /// What a throttled store takes says nothing of the load, so such times are left out.
    fn autoscale(&mut self) {
        if self.hosts.meter.was_throttled() {
            return;
        }
        let mut autoscalers = std::mem::take(&mut self.chores.autoscalers);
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
                self.chores.put_off.insert(id, ranges);
            }
            if !autoscaler.awaits_commit() {
                self.scale_with_load(id);
            }
            self.chores.autoscalers.insert(id, autoscaler);
        }
        self.chores.put_off.retain(|id, _| self.chores.autoscalers.contains_key(id));
    }

    /// The streams whose scales wait for a commit, of those that an undecided transaction has written to.
    pub(super) fn scales_awaiting(&self, txn: TxnId) -> Vec<StreamId> {
        let State { transactions, streams, .. } = self.state();
        let is_written = |id: &StreamId| {
            let receipts = transactions.get(txn).into_iter().flat_map(|it| it.receipts.values());
            let mut lives = receipts.flat_map(|it| &it.shadows).filter_map(|it| streams.segment(it.0));
            lives.any(|life| life.stream == *id)
        };
        self.chores.put_off.keys().copied().filter(is_written).collect()
    }

    pub(super) fn scale_with_load(&mut self, id: StreamId) {
        let Some(ranges) = self.chores.put_off.remove(&id) else { return };
        let Some(stream) = self.state().streams.get(id).ok().filter(|it| it.may_scale()) else { return };
        tracing::info!(stream = %stream.name, segments = ranges.len(), "scaling with the load");
        let successors = stream.lacking(ranges);
        if !successors.is_empty() && self.begin_scale(id, None, &successors).is_ok() {
            self.around.env.count("stream_autoscaled");
            self.chores.autoscalers.entry(id).and_modify(Autoscaler::note_scale);
        }
    }

    /// Moves segments when a container comes into use or is retired, and at no other time.
    pub(super) fn even_out_load(&mut self) {
        let (in_use, state) = (self.containers_in_use(), self.state());
        let is_due =
            state.streams.iter().next().is_none() || self.hosts.roster.is_settled(&state.placement, self.now);
        if in_use == state.placement.spread_over || !is_due {
            return;
        }
        let busy = self.streams_where(|stream| !stream.may_scale());
        for id in self.streams_where(Stream::may_scale) {
            let stream = self.journal.state().streams.get(id).expect("it was just listed");
            let successors = self.hosts.spread.even_out(stream, &in_use, &self.hosts.meter);
            if !successors.is_empty() {
                tracing::info!(stream = %stream.name, segments = successors.len(), "moving segments");
                self.around.env.count("segments_moved");
                self.propose(Record::PlanScale { stream: id, attempt: None, successors });
            }
        }
        if busy.is_empty() {
            self.propose(Record::Placement(PlacementChange::SpreadOver(in_use)));
        }
    }
}
