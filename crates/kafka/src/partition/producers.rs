//! What a partition's batches say of its idempotent producers, and so whether a producer's next batch is to be stored.
//!
//! | the batch | the verdict |
//! | --- | --- |
//! | follows the producer's last, or begins at 0 in a new epoch or for an unknown producer | store it |
//! | is one of the producer's last five | it is stored already, at this offset |
//! | lies further back among those that are known to be stored | it is stored already, at an offset that is no longer known |
//! | begins elsewhere, and the producer is unknown or its later batches may be gone | ask for it again, and then store it |
//! | has an older epoch, or leaves a gap | refuse it |
//!
//! No producer is told that it is unknown. It would stop for good, or begin a new epoch in all its partitions, and send
//! under that what may be stored already.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::Timestamp;
use anabranch_records::{Producer, Sender};
use kafka_protocol::ResponseError as Code;
use serde::{Deserialize, Serialize};

use crate::failure::Failure;
use crate::tuning::PRODUCER_WINDOW;

/// Sequence numbers go round, so one that is further back than this is taken to be ahead.
const HALF_A_ROUND: u32 = 1 << 30;

#[derive(Debug)]
pub enum Verdict {
    Store,
    /// Store it as the producer's first, if there is room for another.
    Begin,
    /// The same, once it is sure that the producer has no earlier batch to send. See [`super::resuming`].
    Resume,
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
    /// `sent` is the producer's last batch that is on its way to the store, if any. Batches before `whole_from` may be gone.
    pub fn judge(&self, batch: Producer, sender: Sender, sent: Option<Producer>, whole_from: i64) -> Verdict {
        let history = self.history(batch, sender);
        let refuse = |code, why: &str| Verdict::Refuse(Failure::new(code, why));
        let last = sent.map(|it| (it.epoch, it.last)).or(history.map(|it| (it.epoch, it.latest.last)));
        let is_last_known = sent.is_some() || history.is_some_and(|it| it.latest.offset >= whole_from);
        match last {
            Some((epoch, _)) if batch.epoch < epoch => {
                refuse(Code::InvalidProducerEpoch, "the producer has since begun a later epoch")
            }
            Some((epoch, last)) if batch.epoch == epoch && steps(last, batch.first) == 1 => Verdict::Store,
            Some((epoch, _)) if batch.first == 0 && epoch < batch.epoch => Verdict::Store,
            None if batch.first == 0 => Verdict::Begin,
            _ => history.and_then(|history| history.find(batch)).unwrap_or_else(|| match is_last_known {
                true => {
                    refuse(Code::OutOfOrderSequenceNumber, "the batch does not follow the producer's last")
                }
                false => Verdict::Resume,
            }),
        }
    }

    /// A batch that was stored without a scoped id may be any client's.
    fn history(&self, batch: Producer, sender: Sender) -> Option<&History> {
        let ids = sender.scoped_id.into_iter().chain([batch.id]);
        ids.filter_map(|id| self.histories.get(&id)).max_by_key(|it| it.latest.offset)
    }

    /// For a batch that has been counted.
    pub fn note(&mut self, batch: Producer, sender: Sender, offset: i64, now: Timestamp) {
        let id = sender.scoped_id.unwrap_or(batch.id);
        let latest = Stored { first: batch.first, last: batch.last, offset };
        let (records, earlier) = (steps(batch.first, batch.last) + 1, Vec::new());
        // Unless it says otherwise it follows the one before, even if compaction or retention has taken that.
        let known = if sender.resumes { records } else { records.max(batch.last as u32 + 1) };
        let mut history = History { epoch: batch.epoch, latest, earlier, records: known, counted_at: now };
        if let Some(before) = self.history(batch, sender)
            && before.epoch == batch.epoch
            && steps(before.latest.last, batch.first) == 1
        {
            history.records = records.saturating_add(before.records);
            let kept = &before.earlier[before.earlier.len().saturating_sub(PRODUCER_WINDOW - 2)..];
            history.earlier = [kept, &[before.latest]].concat();
        }
        if let Some(before) = self.histories.insert(id, history) {
            self.by_age.remove(&(before.latest.offset, id));
        }
        self.by_age.insert((offset, id));
    }

    /// Takes those of an earlier count that it does not know, and whose last batches begin before this offset.
    pub fn add_missing(&mut self, earlier: Self, before: i64) {
        for (id, history) in earlier.histories {
            if history.latest.offset < before && !self.histories.contains_key(&id) {
                self.by_age.insert((history.latest.offset, id));
                self.histories.insert(id, history);
            }
        }
    }

    pub fn len(&self) -> usize {
        self.histories.len()
    }

    /// Of the one that has been silent for longest: its last batch's offset, and when that was counted.
    pub fn oldest(&self) -> Option<(i64, Timestamp)> {
        self.by_age.first().map(|(offset, id)| (*offset, self.histories[id].counted_at))
    }

    pub fn forget_oldest(&mut self) {
        self.by_age.pop_first().and_then(|(_, id)| self.histories.remove(&id));
    }
}

impl History {
    fn find(&self, batch: Producer) -> Option<Verdict> {
        let mut kept = self.earlier.iter().chain([&self.latest]);
        let exact = kept.find(|it| (it.first, it.last) == (batch.first, batch.last));
        let behind = steps(batch.first, self.latest.last);
        // One that overlaps those that are kept, and is none of them, has other records.
        let before_kept = records_between(batch.first, self.earlier.first().unwrap_or(&self.latest).first);
        let is_stored =
            behind < self.records.min(HALF_A_ROUND) && Some(steps(batch.first, batch.last)) < before_kept;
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
        match producers.judge(batch, Sender::default(), None, 0) {
            Verdict::Refuse(failure) => format!("{:?}", failure.code),
            other => format!("{other:?}"),
        }
    }

    #[test]
    fn a_batch_is_judged_by_its_producers_last_ones() {
        let mut producers = Producers::default();
        assert_eq!(verdict(&producers, batch(1, 0, 9)), "Begin");
        assert_eq!(verdict(&producers, batch(1, 10, 19)), "Resume");
        (0..7).for_each(|it| {
            producers.note(batch(1, 10 * it, 10 * it + 9), Sender::default(), (100 * it).into(), Timestamp(0))
        });
        for (batch, expected) in [
            (batch(1, 70, 70), "Store"),
            (batch(2, 0, 0), "Store"),
            (batch(1, 60, 69), "StoredAt(600)"),
            (batch(1, 20, 29), "StoredAt(200)"),
            (batch(1, 0, 9), "StoredLongAgo"),
            (batch(1, 60, 64), "OutOfOrderSequenceNumber"),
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
        producers.note(batch(0, i32::MAX - 1, i32::MAX), Sender::default(), 5, Timestamp(0));
        assert_eq!(verdict(&producers, batch(0, 0, 3)), "Store");
        producers.note(batch(0, 0, 3), Sender::default(), 7, Timestamp(0));
        assert_eq!(verdict(&producers, batch(0, i32::MAX - 1, i32::MAX)), "StoredAt(5)");
    }

    #[test]
    fn the_producers_that_have_been_silent_for_longest_are_forgotten() {
        let mut producers = Producers::default();
        for (offset, (id, first)) in (0..).zip([(1, 0), (2, 0), (3, 0), (1, 1)]) {
            let batch = Producer { id, epoch: 0, first, last: first };
            producers.note(batch, Sender::default(), offset, Timestamp(offset as u64));
        }
        producers.forget_oldest();
        assert!(producers.histories.keys().eq(&[1, 3]));
        producers.forget_oldest();
        assert_eq!((producers.len(), producers.oldest()), (1, Some((3, Timestamp(3)))));
    }

    #[test]
    fn nothing_before_a_resumed_producers_first_batch_is_called_stored() {
        let mut producers = Producers::default();
        producers.note(batch(0, 10, 19), Sender { resumes: true, ..Sender::default() }, 0, Timestamp(0));
        producers.note(batch(0, 20, 29), Sender::default(), 10, Timestamp(0));
        assert_eq!(verdict(&producers, batch(0, 10, 19)), "StoredAt(0)");
        assert_eq!(verdict(&producers, batch(0, 0, 9)), "OutOfOrderSequenceNumber");
    }

    #[test]
    fn a_producer_whose_later_batches_may_be_gone_resumes() {
        let mut producers = Producers::default();
        producers.note(batch(0, 0, 9), Sender::default(), 5, Timestamp(0));
        let judge = |batch| producers.judge(batch, Sender::default(), None, 15);
        assert!(matches!(judge(batch(0, 0, 9)), Verdict::StoredAt(5)));
        assert!(matches!(judge(batch(0, 20, 29)), Verdict::Resume));
    }

    #[test]
    fn a_client_goes_on_from_an_unscoped_batch_and_no_other_client_moves_it() {
        let mut producers = Producers::default();
        let [own, other] = [1, 2].map(|id| Sender { scoped_id: Some(id), resumes: false });
        producers.note(batch(0, 0, 9), Sender::default(), 0, Timestamp(0));
        producers.note(batch(0, 10, 99), other, 10, Timestamp(0));
        assert!(matches!(producers.judge(batch(0, 0, 9), own, None, 0), Verdict::StoredAt(0)));
        assert!(matches!(producers.judge(batch(0, 10, 19), own, None, 0), Verdict::Store));
    }
}
