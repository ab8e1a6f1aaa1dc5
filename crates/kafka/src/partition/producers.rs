//! What a partition's batches say of its idempotent producers, and so whether a producer's next batch is to be stored.
//!
//! | the batch | the verdict |
//! | --- | --- |
//! | follows the producer's last, or begins at 0 in a new epoch or for a new producer | store it |
//! | is one of the producer's last five | it is stored already, at this offset |
//! | lies further back in the same epoch | it is stored already, at an offset that is no longer known |
//! | has an older epoch, or leaves a gap | refuse it |

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::Timestamp;
use anabranch_records::Producer;
use kafka_protocol::ResponseError as Code;
use serde::{Deserialize, Serialize};

use crate::failure::Failure;
use crate::tuning::{PRODUCER_WINDOW, PRODUCERS_KEPT_FOR};

/// Sequence numbers go round, so one that is further back than this is taken to be ahead.
const HALF_A_ROUND: u32 = 1 << 30;

#[derive(Debug)]
pub enum Verdict {
    Store,
    StoredAt(i64),
    StoredLongAgo,
    /// It holds only if nothing has been stored that is yet to be counted.
    Refuse(Failure),
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<(i64, History)>", into = "Vec<(i64, History)>")]
pub struct Producers {
    /// Clients choose the ids, and no choice makes a tree slow.
    histories: BTreeMap<i64, History>,
    /// Each one's latest offset, with its id.
    by_age: BTreeSet<(i64, i64)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct History {
    epoch: i16,
    latest: Stored,
    /// Oldest first.
    earlier: Vec<Stored>,
    /// How many records of this epoch are known to be stored, without a gap, up to the latest.
    records: u32,
    counted_at: Timestamp,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Stored {
    first: i32,
    last: i32,
    offset: i64,
}

impl Producers {
    /// `sent` is the producer's last batch that is on its way to the store, if any.
    pub fn judge(&self, batch: Producer, sent: Option<Producer>) -> Verdict {
        let history = self.histories.get(&batch.id);
        let refuse = |code, why: &str| Verdict::Refuse(Failure::new(code, why));
        let last = sent.map(|it| (it.epoch, it.last)).or(history.map(|it| (it.epoch, it.latest.last)));
        match last {
            Some((epoch, _)) if batch.epoch < epoch => {
                refuse(Code::InvalidProducerEpoch, "the producer has since begun a later epoch")
            }
            Some((epoch, last)) if batch.epoch == epoch && steps(last, batch.first) == 1 => Verdict::Store,
            _ if batch.first == 0 && last.is_none_or(|(epoch, _)| epoch < batch.epoch) => Verdict::Store,
            None => refuse(Code::UnknownProducerId, "the partition knows no earlier batch of this producer"),
            Some(_) => history.and_then(|history| history.find(batch)).unwrap_or_else(|| {
                refuse(Code::OutOfOrderSequenceNumber, "the batch does not follow the producer's last")
            }),
        }
    }

    /// For a batch that has been counted.
    pub fn note(&mut self, batch: Producer, offset: i64, now: Timestamp) {
        let latest = Stored { first: batch.first, last: batch.last, offset };
        let (records, earlier) = (steps(batch.first, batch.last) + 1, Vec::new());
        // It began at 0, even if compaction or retention has taken its earlier batches.
        let known = records.max(batch.last as u32 + 1);
        let mut history = History { epoch: batch.epoch, latest, earlier, records: known, counted_at: now };
        if let Some(before) = self.histories.remove(&batch.id) {
            self.by_age.remove(&(before.latest.offset, batch.id));
            if before.epoch == batch.epoch && steps(before.latest.last, batch.first) == 1 {
                history.records = records.saturating_add(before.records);
                history.earlier = before.earlier;
                history.earlier.drain(..history.earlier.len().saturating_sub(PRODUCER_WINDOW - 2));
                history.earlier.push(before.latest);
            }
        }
        self.histories.insert(batch.id, history);
        self.by_age.insert((offset, batch.id));
    }

    /// Forgets those that have been silent for longest. Gives how many went before their time.
    pub fn trim(&mut self, most: usize, now: Timestamp) -> usize {
        let surplus = self.histories.len().saturating_sub(most);
        while let Some(&(_, id)) = self.by_age.first()
            && (self.histories.len() > most || now.since(self.histories[&id].counted_at) > PRODUCERS_KEPT_FOR)
        {
            self.by_age.pop_first();
            self.histories.remove(&id);
        }
        surplus
    }
}

impl History {
    fn find(&self, batch: Producer) -> Option<Verdict> {
        let mut kept = self.earlier.iter().chain([&self.latest]);
        let exact = kept.find(|it| (it.first, it.last) == (batch.first, batch.last));
        let behind = steps(batch.first, self.latest.last);
        let is_stored = behind < self.records.min(HALF_A_ROUND) && steps(batch.first, batch.last) <= behind;
        let verdict =
            exact.map(|it| Verdict::StoredAt(it.offset)).or(is_stored.then_some(Verdict::StoredLongAgo));
        verdict.filter(|_| batch.epoch == self.epoch)
    }
}

/// How many records lie from one sequence number up to another. `None` if that is the earlier.
pub fn records_between(from: i32, to: i32) -> Option<u32> {
    Some(steps(from, to)).filter(|steps| *steps < HALF_A_ROUND)
}

/// From one sequence number forward to another.
fn steps(from: i32, to: i32) -> u32 {
    (to.wrapping_sub(from) & i32::MAX) as u32
}

impl From<Vec<(i64, History)>> for Producers {
    fn from(saved: Vec<(i64, History)>) -> Self {
        let histories = BTreeMap::from_iter(saved);
        Self { by_age: histories.iter().map(|(id, it)| (it.latest.offset, *id)).collect(), histories }
    }
}

impl From<Producers> for Vec<(i64, History)> {
    fn from(producers: Producers) -> Self {
        producers.histories.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn batch(epoch: i16, first: i32, last: i32) -> Producer {
        Producer { id: 7, epoch, first, last }
    }

    fn verdict(producers: &Producers, batch: Producer) -> String {
        match producers.judge(batch, None) {
            Verdict::Refuse(failure) => format!("{:?}", failure.code),
            other => format!("{other:?}"),
        }
    }

    #[test]
    fn a_batch_is_judged_by_its_producers_last_ones() {
        let mut producers = Producers::default();
        assert_eq!(verdict(&producers, batch(1, 0, 9)), "Store");
        assert_eq!(verdict(&producers, batch(1, 10, 19)), "UnknownProducerId");
        (0..7).for_each(|it| producers.note(batch(1, 10 * it, 10 * it + 9), (100 * it).into(), Timestamp(0)));
        for (batch, expected) in [
            (batch(1, 70, 70), "Store"),
            (batch(2, 0, 0), "Store"),
            (batch(1, 60, 69), "StoredAt(600)"),
            (batch(1, 20, 29), "StoredAt(200)"),
            (batch(1, 0, 9), "StoredLongAgo"),
            (batch(1, 60, 70), "OutOfOrderSequenceNumber"),
            (batch(1, 71, 71), "OutOfOrderSequenceNumber"),
            (batch(1, i32::MAX, i32::MAX), "OutOfOrderSequenceNumber"),
            (batch(2, 60, 69), "OutOfOrderSequenceNumber"),
            (batch(0, 70, 70), "InvalidProducerEpoch"),
        ] {
            assert_eq!(verdict(&producers, batch), expected, "{batch:?}");
        }
    }

    #[test]
    fn sequence_numbers_go_round() {
        let mut producers = Producers::default();
        producers.note(batch(0, i32::MAX - 1, i32::MAX), 5, Timestamp(0));
        assert_eq!(verdict(&producers, batch(0, 0, 3)), "Store");
        producers.note(batch(0, 0, 3), 7, Timestamp(0));
        assert_eq!(verdict(&producers, batch(0, i32::MAX - 1, i32::MAX)), "StoredAt(5)");
    }

    #[test]
    fn the_producers_that_have_been_silent_for_longest_are_forgotten() {
        let mut producers = Producers::default();
        for (offset, (id, first)) in (0..).zip([(1, 0), (2, 0), (3, 0), (1, 1)]) {
            producers.note(Producer { id, epoch: 0, first, last: first }, offset, Timestamp(offset as u64));
        }
        assert_eq!(producers.trim(2, Timestamp(0)), 1);
        assert!(producers.histories.keys().eq(&[1, 3]));
        assert_eq!(producers.trim(2, Timestamp(3) + PRODUCERS_KEPT_FOR), 0);
        assert!(producers.histories.keys().eq(&[1]));
    }
}
