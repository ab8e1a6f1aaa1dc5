//! Works out what a record would take from reader groups: workers, state, positions and unread events.
//!
//! Every administrative request that is not forced is judged here, by its record. Unread events are found by comparing
//! positions with a cut that was taken for the request, and an event of unknown age counts as too old.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anabranch_model::{Error, GroupName, KeyRange, Position, Retention, StreamId};
use anabranch_records::COORDINATORS_STREAM;
use anabranch_wire::calls::control::KafkaUse;

use super::compaction::CompactionStep;
use super::lag::Unread;
use super::position::{MAX_STEPS, spots_within};
use super::removal::{Removal, Removed};
use super::{Clock, Record, State, Stream};
use crate::tuning::STOPPED_GROUP_GRACE;

/// A refusal is remembered with its request, so it names no more groups than this.
const MAX_NAMED_GROUPS: usize = 8;

/// Why a record cannot be applied without force.
#[derive(Debug, PartialEq)]
pub enum Objection {
    /// It cannot be judged without a fresh cut of this stream.
    NeedsTail(StreamId),
    /// The refusal, unless running groups go on to commit past that cut.
    Lagging(Error),
    Refusal(Error),
}

/// How a record would make a stream keep less than it does.
#[derive(Clone, Copy)]
enum Tightening {
    /// Only the limits that are lower than before.
    Retention(Retention),
    Compaction,
}

#[derive(Default)]
struct Losses {
    descriptions: Vec<String>,
    is_certain: bool,
}

impl Losses {
    fn add(&mut self, group: &GroupName, loss: &str, is_certain: bool) {
        self.descriptions.push(format!("group {group} {loss}"));
        self.is_certain |= is_certain;
    }

    fn require_none(mut self, refusal: impl FnOnce(String) -> Error) -> Result<(), Objection> {
        let count = self.descriptions.len();
        if count == 0 {
            return Ok(());
        }
        if count > MAX_NAMED_GROUPS {
            self.descriptions.truncate(MAX_NAMED_GROUPS);
            self.descriptions.push(format!("{count} groups are affected in all"));
        }
        let error = refusal(self.descriptions.join("; "));
        Err(if self.is_certain { Objection::Refusal(error) } else { Objection::Lagging(error) })
    }
}

fn require_unused_by_kafka(stream: &Stream) -> Result<(), Objection> {
    if stream.name.as_str() == COORDINATORS_STREAM {
        let loss =
            format!("{} has the offsets of all Kafka's groups, and their transactional ids", stream.name);
        return Err(Objection::Refusal(Error::InUse(loss)));
    }
    require_no_kafka_commits(stream)
}

/// Only listeners know how far Kafka's groups have read, so any of them counts as behind.
fn require_no_kafka_commits(stream: &Stream) -> Result<(), Objection> {
    if stream.kafka_use() == KafkaUse::Committed {
        let loss =
            format!("Kafka's groups have committed offsets in {}, and may have records to read", stream.name);
        return Err(Objection::Refusal(Error::InUse(loss)));
    }
    Ok(())
}

impl State {
    /// For a record that has been admitted. A group may lose what a request asks for by that group's name, or by its
    /// owner's. `tail` is the cut that an earlier [`Objection::NeedsTail`] asked for.
    pub fn require_no_loss(
        &self,
        record: &Record,
        tail: Option<&Position>,
        now: Clock,
    ) -> Result<(), Objection> {
        let stream = |id| self.streams.get(id).map_err(Objection::Refusal);
        match *record {
            Record::ConfigureStream(id, settings) => {
                let (present, wanted) = (stream(id)?.settings.retention, settings.retention);
                let lowered = Retention {
                    age: wanted.age.filter(|&age| present.age.is_none_or(|present| age < present)),
                    bytes: wanted.bytes.filter(|&bytes| present.bytes.is_none_or(|present| bytes < present)),
                };
                if lowered == Retention::default() {
                    return Ok(());
                }
                require_unused_by_kafka(stream(id)?)?;
                self.losses_of_events(stream(id)?, Tightening::Retention(lowered), tail, now)?
                    .require_none(Error::InUse)
            }
            Record::Compaction(id, CompactionStep::Set(Some(_)))
                if stream(id)?.compacted.setting.is_none() =>
            {
                require_no_kafka_commits(stream(id)?)?;
                self.losses_of_events(stream(id)?, Tightening::Compaction, tail, now)?
                    .require_none(Error::InUse)
            }
            Record::DeleteStream(id) => {
                require_unused_by_kafka(stream(id)?)?;
                self.losses_by(self.removal(record), tail)?.require_none(Error::InUse)
            }
            // These requests cannot be forced.
            _ => self.losses_by(self.removal(record), tail)?.require_none(|losses| {
                Error::Invalid(format!(
                    "this would take more than was asked for: {losses}. Stop and delete those groups first"
                ))
            }),
        }
    }

    /// The only group that goes unasked is one with nothing to lose: it has stopped, keeps no state, and has read all of
    /// its one source, which the caller has named.
    fn losses_by(
        &self,
        Removal { named, all }: Removal,
        tail: Option<&Position>,
    ) -> Result<Losses, Objection> {
        let (named, mut losses) = (BTreeSet::from_iter(named), Losses::default());
        let (mut unmeasured, mut steps_left) = (None, MAX_STEPS);
        for removed in &all {
            let Removed::Group(name) = removed else { continue };
            let (group, mut lost) = (&self.groups.groups[name], Vec::new());
            if named.contains(removed) {
                if group.has_guests() {
                    losses.add(name, "would be deleted under another client's running workers", true);
                }
                continue;
            }
            lost.extend((group.member_count() > 0).then(|| "its running workers".to_owned()));
            lost.extend(group.changelog.map(|_| "its keyed state".to_owned()));
            for (id, committed) in group.sources() {
                let source = &self.streams.get(id).expect("a stream outlives its groups").name;
                match tail {
                    _ if !named.contains(&Removed::Stream(id)) => {
                        // The caller may have no right to see that one.
                        lost.push("its position in another stream".into())
                    }
                    None => unmeasured = Some(id),
                    Some(tail) if self.streams.is_behind(committed, tail, &mut steps_left) => {
                        lost.push(format!("its unread events in {source}"))
                    }
                    Some(_) => {}
                }
            }
            if !lost.is_empty() {
                losses.add(name, &format!("would be deleted, with {}", lost.join(" and ")), true);
            }
        }
        match unmeasured {
            Some(id) if !losses.is_certain => Err(Objection::NeedsTail(id)),
            _ => Ok(losses),
        }
    }

    /// A group without workers is not catching up, so what it has left must stay for [`STOPPED_GROUP_GRACE`] at least.
    fn losses_of_events(
        &self,
        stream: &Stream,
        tightening: Tightening,
        tail: Option<&Position>,
        now: Clock,
    ) -> Result<Losses, Objection> {
        let (id, streams, mut losses) = (stream.id(), &self.streams, Losses::default());
        if self.groups.readers_of(id).next().is_none() {
            return Ok(losses);
        }
        let tail = tail.ok_or(Objection::NeedsTail(id))?;
        let lengths = BTreeMap::from_iter(tail.places.iter().map(|place| (place.segment.id, place.offset)));
        let length = |segment| {
            let sealed = streams.segment(segment).and_then(|life| life.final_length());
            // Any other segment is newer than the cut.
            sealed.or(lengths.get(&segment).copied()).unwrap_or_default()
        };
        // All before `new_head` would go at once. Only what follows `safe_from` is known to stay for now.
        let (new_head, safe_from, kept_bytes, cause) = match tightening {
            Tightening::Retention(limits) => (
                streams.head_under(stream, limits, streams.written_bytes(stream, length), now.uptime),
                limits.age.map(|age| self.younger_from(stream, age, tail, now)),
                limits.bytes,
                "this limit",
            ),
            Tightening::Compaction => (None, Some(tail.clone()), None, "compaction"),
        };
        let spare_age = match tightening {
            Tightening::Retention(limits) => limits.age.and_then(|age| age.checked_sub(STOPPED_GROUP_GRACE)),
            Tightening::Compaction => None,
        };
        let lasting_from =
            spare_age.map_or_else(|| tail.clone(), |age| self.younger_from(stream, age, tail, now));
        let (mut unread, mut steps_left) = (Unread::new(streams, stream), MAX_STEPS);
        for (group, committed, has_workers) in self.groups.readers_of(id) {
            let mut is_behind = |cut: &Position| streams.is_behind(committed, cut, &mut steps_left);
            // Such a group would keep its events only because retention has no cut there yet.
            let exceeds = |kept_bytes| {
                unread.bytes_after(&streams.position(id, spots_within(committed, KeyRange::ALL)), length)
                    > kept_bytes
            };
            let is_outside = new_head.as_ref().is_some_and(&mut is_behind) || kept_bytes.is_some_and(exceeds);
            if is_outside
                || safe_from
                    .as_ref()
                    .is_some_and(|cut| is_behind(if has_workers { cut } else { &lasting_from }))
            {
                let loss = format!("has yet to read events of {} that {cause} could delete", stream.name);
                losses.add(group, &loss, is_outside || !has_workers);
            }
        }
        Ok(losses)
    }

    /// The earliest cut after which every event is known to be younger than `age`.
    fn younger_from(&self, stream: &Stream, age: Duration, tail: &Position, now: Clock) -> Position {
        // A clock that shows a time before the stream's last change has been set back.
        let is_clock_sound = stream.epochs.last().is_some_and(|changed| *changed <= now.wall);
        match is_clock_sound && now.wall.since(stream.epochs[0]) < age {
            true => self.streams.head(stream),
            false => self.streams.first_cut_within(stream, age, now.uptime).unwrap_or_else(|| tail.clone()),
        }
    }
}
