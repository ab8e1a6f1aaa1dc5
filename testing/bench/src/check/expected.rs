//! What each stream must hold, and what it may.
//!
//! Stream 0 holds what terminals sent. Each later stream holds one event for each input of each committed
//! transaction of its stage, and the audit stream one record for each such input that was to be audited.

use rayon::prelude::*;

use super::transactions::Transactions;
use super::{Breach, Findings};
use crate::history::{Answer, AttemptId, Cut, EventId, History, Moment, Reader, Seen, Sent};
use crate::workload::Workload;

/// Numbers the events of one stream. It is the event's id, except in the audit stream, which has one for each stage.
pub type Item = usize;

#[derive(Clone, Copy)]
pub struct Due {
    pub origin: AttemptId,
    /// Otherwise its writer never heard, and it may or may not be there.
    pub required: bool,
}

pub struct Expected<'a> {
    pub workload: &'a Workload,
    pub transactions: &'a Transactions,
    sent: Vec<Option<&'a Sent>>,
    /// For each stage and event, the committed attempt that took it in.
    consumers: Vec<Vec<AttemptId>>,
    /// For each stream and item, when any reader first got it. Only a run with retention needs it.
    first_read: Vec<Vec<Moment>>,
    cuts: &'a [Cut],
}

impl<'a> Expected<'a> {
    pub fn new(
        workload: &'a Workload,
        history: &'a History,
        transactions: &'a Transactions,
        findings: &Findings,
    ) -> Self {
        let mut sent =
            vec![None; history.sent.iter().map(|sent| sent.event.0 as usize + 1).max().unwrap_or(0)];
        history.sent.iter().for_each(|event| sent[event.event.0 as usize] = Some(event));
        let mut expected = Self {
            workload,
            transactions,
            sent,
            consumers: Vec::new(),
            first_read: Vec::new(),
            cuts: &history.notes.cuts,
        };
        let stages = (1..=workload.last_stream()).into_par_iter();
        expected.consumers = stages.map(|stage| expected.consumers_in(stage, history, findings)).collect();
        if workload.retention.is_some() {
            let streams = (0..=workload.audit_stream()).into_par_iter();
            expected.first_read = streams.map(|stream| expected.first_read_in(stream, history)).collect();
        }
        expected
    }

    fn first_read_in(&self, stream: u32, history: &History) -> Vec<Moment> {
        let mut first = vec![Moment::NEVER; self.items(stream)];
        let readings = history.readings.iter().filter(|reading| reading.stream == stream);
        for seen in readings.flat_map(|reading| reading.events()) {
            if let Some(item) = self.item(stream, seen) {
                first[item] = first[item].min(seen.at);
            }
        }
        first
    }

    fn consumers_in(&self, stage: u32, history: &History, findings: &Findings) -> Vec<AttemptId> {
        let mut consumers = vec![AttemptId::NONE; self.sent.len()];
        let readings = history.readings.iter().filter(|reading| reading.reader == Reader::Stage(stage));
        for input in readings.flat_map(|reading| reading.events()) {
            let Some(txn) = self.transactions.of(input.consumer).filter(|txn| txn.committed) else {
                continue;
            };
            match consumers.get_mut(input.event.0 as usize) {
                Some(consumer @ &mut AttemptId::NONE) => *consumer = input.consumer,
                Some(_) => findings.add(Breach::Doubled, || {
                    format!("{} took in event {}, which its stage had already", txn.name(), input.event.0)
                }),
                None => {}
            }
        }
        consumers
    }

    pub fn items(&self, stream: u32) -> usize {
        self.sent.len() * if self.is_audit(stream) { self.consumers.len() } else { 1 }
    }

    pub fn is_audit(&self, stream: u32) -> bool {
        stream == self.workload.audit_stream()
    }

    /// `None` for something that cannot be an event of this run.
    pub fn item(&self, stream: u32, seen: &Seen) -> Option<Item> {
        let event = self.sent.get(seen.event.0 as usize).map(|_| seen.event.0 as usize)?;
        if !self.is_audit(stream) {
            return Some(event);
        }
        let stage = self.transactions.of(seen.origin)?.attempts[0].stage as usize;
        (1..=self.consumers.len()).contains(&stage).then(|| (stage - 1) * self.sent.len() + event)
    }

    pub fn sent(&self, item: Item) -> Option<&'a Sent> {
        self.sent[if item < self.sent.len() { item } else { item % self.sent.len() }]
    }

    /// The stream that a terminal sent it to.
    pub fn entrance(&self, sent: &Sent) -> u32 {
        if sent.direct { self.workload.last_stream() } else { 0 }
    }

    /// `None` if it must not be there.
    pub fn due(&self, stream: u32, item: Item) -> Option<Due> {
        let sent = self.sent(item)?;
        if stream == self.entrance(sent) {
            let due = Due { origin: AttemptId::NONE, required: sent.answer == Answer::Ok };
            return (sent.answer != Answer::Refused).then_some(due);
        }
        let stage = if self.is_audit(stream) { (item / self.sent.len()) as u32 + 1 } else { stream };
        let origin = self.consumers.get(stage.checked_sub(1)? as usize)?[sent.event.0 as usize];
        let written =
            origin != AttemptId::NONE && (!self.is_audit(stream) || self.workload.audits(stage, sent.event));
        written.then_some(Due { origin, required: true })
    }

    /// The earliest and the latest time at which it can have become readable, in a run with retention. The answer to a
    /// commit may come before its merges. It promises only that the commit is in every later cut.
    pub fn readable(&self, stream: u32, item: Item, due: Due) -> (Moment, Moment) {
        let Some(txn) = self.transactions.of(due.origin) else {
            let sent = self.sent(item).expect("what is due was sent");
            return (sent.intended, sent.answered);
        };
        let last_tick = txn.attempts.iter().map(|attempt| attempt.tick).fold(Moment(0), Moment::max);
        let told = txn.attempts.iter().map(|attempt| attempt.answered).fold(Moment::NEVER, Moment::min);
        let later_cuts = self.cuts.iter().filter(|cut| cut.at > told).map(|cut| cut.answered);
        (last_tick, later_cuts.fold(self.first_read[stream as usize][item], Moment::min))
    }

    pub fn name(&self, stream: u32, item: Item) -> String {
        let EventId(event) = self.sent(item).map_or(EventId(item as u32), |sent| sent.event);
        match self.is_audit(stream) {
            true => format!("stage {}'s audit record of event {event}", item / self.sent.len() + 1),
            false => format!("event {event} in stream {stream}"),
        }
    }
}
