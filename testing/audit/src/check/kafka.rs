//! The promises to Kafka's clients, judged by a final read through the same protocol.

use std::collections::{BTreeMap, BTreeSet};

use super::{Promise, Verdict, describe_answer};
use crate::event::EventId;
use crate::kafka::KafkaTopic::{Input, Output};
use crate::kafka::{KafkaFact, PARTITIONS, Partition, partition_of};
use crate::record::{Answer, Fact, Time};

/// The crate's README says what each means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KafkaRule {
    Saved,
    OnceAndInOrder,
    Whole,
    OffsetsStay,
    EndsAreCurrent,
    CopiedExactlyOnce,
}

/// What the final read found.
#[derive(Default)]
struct Topics {
    partitions: BTreeMap<Partition, Vec<EventId>>,
    /// In the input.
    offsets: BTreeMap<EventId, usize>,
}

impl Topics {
    fn records(&self, partition: Partition) -> &[EventId] {
        self.partitions.get(&partition).map_or(&[], Vec::as_slice)
    }
}

fn require(verdict: &mut Verdict, holds: bool, rule: KafkaRule, evidence: impl FnOnce() -> String) {
    verdict.require(holds, Promise::Kafka(rule), evidence);
}

pub fn judge(facts: &[Fact], verdict: &mut Verdict) {
    let facts = Vec::from_iter(facts.iter().filter_map(|fact| match fact {
        Fact::Kafka(fact) => Some(fact),
        _ => None,
    }));
    if facts.is_empty() {
        return;
    }
    let Some(end) = facts.iter().position(|fact| matches!(fact, KafkaFact::ReadWhole)) else {
        return verdict.fail(Promise::Progress, || "the record has no final read of the topics".into());
    };
    let topics = gather(&facts[..end], verdict);
    judge_producers(&facts, &topics, verdict);
    judge_follower(&facts, &topics, verdict);
    judge_ends(&facts, &topics, verdict);
    for partition in 0..PARTITIONS {
        let [input, output] = [Input, Output].map(|topic| topics.records((topic, partition)));
        verdict.count("Kafka's records", "in the input", input.len());
        verdict.count("Kafka's records", "copied", output.len());
        require(verdict, input.starts_with(output), KafkaRule::CopiedExactlyOnce, || {
            let same = input.iter().zip(output).take_while(|(one, other)| one == other).count();
            format!("the copy of partition {partition} has {:?} at offset {same}", output[same])
        });
    }
}

fn gather(facts: &[&KafkaFact], verdict: &mut Verdict) -> Topics {
    let (mut topics, mut latest) = (Topics::default(), BTreeMap::new());
    for &fact in facts {
        let &KafkaFact::Held { partition, offset, id } = fact else { continue };
        let records = topics.partitions.entry(partition).or_default();
        let is_in_place = offset == records.len() && partition.1 == partition_of(id);
        require(verdict, is_in_place, KafkaRule::OffsetsStay, || format!("{fact:?} is out of place"));
        if partition.0 == Input {
            topics.offsets.insert(id, records.len());
            let last = latest.insert((partition, id.author), id.number);
            require(verdict, last < Some(id.number), KafkaRule::OnceAndInOrder, || {
                format!("{fact:?} follows its author's event {last:?}")
            });
        }
        records.push(id);
    }
    topics
}

fn judge_producers(facts: &[&KafkaFact], topics: &Topics, verdict: &mut Verdict) {
    let (mut times, mut lacking) = (BTreeMap::new(), BTreeSet::new());
    for &fact in facts {
        let KafkaFact::Produced { records, is_transaction, asked, answered, answer, offsets } = fact else {
            continue;
        };
        let what = if *is_transaction { "Kafka's transactions" } else { "Kafka's flushes" };
        verdict.count(what, describe_answer(*answer), 1);
        let found = Vec::from_iter(records.iter().filter_map(|id| topics.offsets.get(id).copied()));
        let (has_all, evidence) = (found.len() == records.len(), || format!("{fact:?} is at {found:?}"));
        require(verdict, has_all || *answer != Answer::Done, KafkaRule::Saved, evidence);
        let is_whole = found.is_empty() || has_all && *answer != Answer::Aborted;
        require(verdict, is_whole || !is_transaction, KafkaRule::Whole, evidence);
        let is_as_told = offsets.is_empty() || !has_all || *offsets == found;
        require(verdict, is_as_told, KafkaRule::OffsetsStay, evidence);
        for &id in records {
            times.insert(id, (*asked, if *answer == Answer::Done { *answered } else { Time::NEVER }));
            let lane = (id.author, partition_of(id));
            match topics.offsets.contains_key(&id) {
                true => require(verdict, !lacking.contains(&lane), KafkaRule::OnceAndInOrder, || {
                    format!("{id:?} is there without an earlier one of its partition")
                }),
                false => drop(lacking.insert(lane)),
            }
        }
    }
    for partition in 0..PARTITIONS {
        let mut last_asked = Time::default();
        for id in topics.records((Input, partition)) {
            let Some(&(asked, saved)) = times.get(id) else {
                verdict.fail(Promise::Intact, || format!("no producer sent {id:?}"));
                continue;
            };
            require(verdict, last_asked <= saved, KafkaRule::OnceAndInOrder, || {
                format!("{id:?} follows a record that was sent after it had been acknowledged")
            });
            last_asked = last_asked.max(asked);
        }
    }
}

fn judge_follower(facts: &[&KafkaFact], topics: &Topics, verdict: &mut Verdict) {
    let mut next = BTreeMap::new();
    for &fact in facts {
        let &KafkaFact::Followed { partition, offset, id } = fact else { continue };
        verdict.count("Kafka's records", "followed", 1);
        let (due, held) =
            (next.insert(partition, offset + 1).unwrap_or(0), topics.records(partition).get(offset));
        require(verdict, offset == due && held == Some(&id), KafkaRule::OffsetsStay, || {
            format!("{fact:?} came when offset {due} was due, and the final read has {held:?} there")
        });
    }
}

/// An end is at least as far as all that had been acknowledged, or given as an end, before it was asked for.
fn judge_ends(facts: &[&KafkaFact], topics: &Topics, verdict: &mut Verdict) {
    let mut reached = BTreeMap::<u8, Vec<(Time, usize)>>::new();
    for &fact in facts {
        match fact {
            KafkaFact::Produced { records, answered, answer: Answer::Done, .. } => {
                for (&id, offset) in records.iter().filter_map(|id| topics.offsets.get_key_value(id)) {
                    reached.entry(partition_of(id)).or_default().push((*answered, offset + 1));
                }
            }
            &KafkaFact::ListedEnd { partition, end, answered, .. } => {
                reached.entry(partition).or_default().push((answered, end));
            }
            _ => {}
        }
    }
    for &fact in facts {
        let &KafkaFact::ListedEnd { partition, end, asked, .. } = fact else { continue };
        verdict.count("Kafka's records", "ends listed", 1);
        let earlier = reached[&partition].iter().filter(|(at, _)| *at < asked);
        let possible = earlier.map(|it| it.1).max().unwrap_or(0)..=topics.records((Input, partition)).len();
        require(verdict, possible.contains(&end), KafkaRule::EndsAreCurrent, || {
            format!("{fact:?} is outside {possible:?}")
        });
    }
}

#[cfg(test)]
mod tests {
    use super::KafkaRule::*;
    use super::*;
    use crate::event::Author;
    use crate::kafka::KafkaTopic;

    /// Events of one author that all belong in partition 0.
    fn ids<const N: usize>(author: u32) -> [EventId; N] {
        let mut ids = EventId::first_of(Author(author)).onwards().filter(|&id| partition_of(id) == 0);
        [(); N].map(|()| ids.next().expect("there is no end to them"))
    }

    fn produced(at: u64, records: &[EventId], is_transaction: bool, answer: Answer) -> KafkaFact {
        let (records, asked, answered) = (records.into(), Time(at), Time(at + 1));
        KafkaFact::Produced { records, is_transaction, asked, answered, answer, offsets: Vec::new() }
    }

    fn held(topic: KafkaTopic, records: &[EventId]) -> impl Iterator<Item = KafkaFact> {
        records.iter().enumerate().map(move |(offset, &id)| KafkaFact::Held {
            partition: (topic, 0),
            offset,
            id,
        })
    }

    #[track_caller]
    fn breaks(story: &[KafkaFact], input: &[EventId], output: &[EventId], rules: &[KafkaRule]) {
        let facts = story.iter().cloned().chain(held(Input, input)).chain(held(Output, output));
        let mut verdict = Verdict::default();
        judge(&Vec::from_iter(facts.chain([KafkaFact::ReadWhole]).map(Fact::Kafka)), &mut verdict);
        let expected = Vec::from_iter(rules.iter().copied().map(Promise::Kafka));
        assert_eq!(Vec::from_iter(verdict.broken()), expected, "{verdict}");
    }

    #[test]
    fn a_producers_records_are_there_once_and_in_order() {
        let ([a, b], [c]) = (ids(1), ids(2));
        let saved = [produced(0, &[a, b], false, Answer::Done), produced(5, &[c], false, Answer::Done)];
        breaks(&saved, &[a, b, c], &[], &[]);
        breaks(&saved, &[a, c], &[], &[Saved]);
        breaks(&saved, &[a, b, b, c], &[], &[OnceAndInOrder]);
        breaks(&saved, &[b, a, c], &[], &[OnceAndInOrder]);
        breaks(&saved, &[a, c, b], &[], &[OnceAndInOrder]);
        let unknown = [produced(0, &[a, b], false, Answer::Unknown)];
        breaks(&unknown, &[a], &[], &[]);
        breaks(&unknown, &[b], &[], &[OnceAndInOrder]);
    }

    #[test]
    fn a_transaction_is_whole_and_an_aborted_one_is_absent() {
        let [a, b] = ids(1);
        let ended = |answer| [produced(0, &[a, b], true, answer)];
        breaks(&ended(Answer::Unknown), &[], &[], &[]);
        breaks(&ended(Answer::Unknown), &[a], &[], &[Whole]);
        breaks(&ended(Answer::Aborted), &[a, b], &[], &[Whole]);
        breaks(&ended(Answer::Done), &[], &[], &[Saved]);
    }

    #[test]
    fn offsets_and_ends_agree_with_the_final_read() {
        let [a, b] = ids(1);
        let with =
            |fact, rules| breaks(&[produced(0, &[a, b], false, Answer::Done), fact], &[a, b], &[], rules);
        let followed = |offset, id| KafkaFact::Followed { partition: (Input, 0), offset, id };
        let listed =
            |at, end| KafkaFact::ListedEnd { partition: 0, end, asked: Time(at), answered: Time(at) };
        with(followed(0, a), &[]);
        with(followed(0, b), &[OffsetsStay]);
        with(followed(1, b), &[OffsetsStay]);
        with(listed(0, 1), &[]);
        with(listed(5, 1), &[EndsAreCurrent]);
        with(listed(5, 3), &[EndsAreCurrent]);
        let mut told = produced(0, &[a], false, Answer::Done);
        if let KafkaFact::Produced { offsets, .. } = &mut told {
            offsets.push(1);
        }
        breaks(&[told], &[a], &[], &[OffsetsStay]);
    }

    #[test]
    fn the_copy_skips_and_repeats_nothing() {
        let [a, b] = ids(1);
        let story = [produced(0, &[a, b], false, Answer::Done)];
        breaks(&story, &[a, b], &[a, b], &[]);
        breaks(&story, &[a, b], &[b], &[CopiedExactlyOnce]);
        breaks(&story, &[a, b], &[a, b, b], &[CopiedExactlyOnce]);
    }
}
