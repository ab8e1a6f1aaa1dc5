//! Scales, cuts, commits, groups, retention, forgetting and deletions in any order, with containers that lag.

use std::collections::BTreeSet;

use fastrand::Rng;

use super::*;
use crate::SegmentMemory;

const FORGET_AT_ONCE: SegmentMemory = SegmentMemory { usual: Duration::ZERO, least: Duration::ZERO };

/// A story, with all that its containers have ever been told.
struct Tale {
    story: Story,
    rng: Rng,
    stream: StreamId,
    segments: BTreeMap<SegmentId, Segment>,
    successors: BTreeMap<SegmentId, Vec<Segment>>,
    truncated: BTreeMap<SegmentId, Offset>,
    dropped: BTreeSet<SegmentId>,
    member: Option<Membership>,
    undecided: Vec<Enlisted>,
}

impl Tale {
    fn new(seed: u64) -> Self {
        let mut story = Story::default();
        let stream = story.create("payments", 2);
        let retention = Retention { age: Some(Duration::from_secs(seed % 3)), bytes: None };
        story.apply(Record::ConfigureStream(stream, StreamSettings { retention, autoscale: None }));
        let segments = story.segments(stream).into_iter().map(|it| (it.id, it)).collect();
        let (successors, truncated, dropped, member, undecided) = Default::default();
        let rng = Rng::with_seed(seed);
        Self { story, rng, stream, segments, successors, truncated, dropped, member, undecided }
    }

    fn length(&self, segment: SegmentId) -> Offset {
        self.story.lengths.get(&segment).copied().unwrap_or_default()
    }

    fn obey(&mut self, container: ContainerId) {
        for order in self.story.obey(container) {
            let named = match &order {
                Order::Seal { segment, .. } | Order::Truncate { segment, .. } => vec![*segment],
                Order::Measure { segments } | Order::Forget { segments, .. } => segments.clone(),
                Order::Merge { pieces, .. } => pieces.iter().map(|it| it.segment).collect(),
                _ => Vec::new(),
            };
            assert!(named.iter().all(|it| !self.dropped.contains(it)), "{order:?}");
            match order {
                Order::Create { segment, .. } => _ = self.segments.insert(segment.id, segment),
                Order::Seal { segment, successors } => _ = self.successors.insert(segment, successors),
                Order::Truncate { segment, offset } => _ = self.truncated.insert(segment, offset),
                Order::Merge { pieces, .. } => assert!(pieces.iter().all(|it| {
                    !self.successors.contains_key(&it.segment) && !self.dropped.contains(&it.shadow.origin)
                })),
                Order::Forget { segments, .. } => {
                    for id in segments {
                        assert_eq!(self.truncated.get(&id).copied().unwrap_or_default(), self.length(id));
                        self.dropped.insert(id);
                    }
                }
                _ => {}
            }
        }
    }

    /// Some place that a reader may come to from `place`, in up to so many segments.
    fn read_on(&mut self, place: Place, steps: u8) -> Vec<Place> {
        let id = place.segment.id;
        if steps == 0 {
            return vec![place];
        }
        let next = match self.dropped.contains(&id) {
            true => {
                let streams = &self.story.state.streams;
                streams.successors_of_expired(self.story.stream(self.stream), &place).ok().map(<[_]>::to_vec)
            }
            false if place.offset < self.truncated.get(&id).copied().unwrap_or_default() => None,
            false if steps == 1 || !self.successors.contains_key(&id) => {
                return vec![Place { offset: self.length(id), ..place }];
            }
            false => self.successors.get(&id).cloned(),
        };
        let Some(next) = next else { return vec![place] };
        let places = Vec::from_iter(crate::state::forgetting::starts(&next, place.range));
        places.into_iter().flat_map(|it| self.read_on(it, steps - 1)).collect()
    }

    fn hand_in(&mut self) {
        let member = self.member.clone().filter(|_| self.rng.bool());
        let who = self.story.begin_as(member.as_ref(), None).unwrap();
        let origin = *self.rng.choice(self.segments.values().rev().take(12)).unwrap();
        let advances = Vec::from_iter(member.map(|member| {
            let from = self.story.share(&member).position;
            let steps = self.rng.u8(..6);
            let places = from.places.iter().flat_map(|&it| self.read_on(it, steps)).collect();
            Advance { member, to: Position { places, ..from }, from }
        }));
        let shadows = Vec::from_iter((self.rng.u8(..3) == 0).then_some((origin, 1 << 20)));
        self.story.hand_in(who, &shadows, &advances).unwrap();
        self.story.close(who.txn);
        self.undecided.push(who);
    }

    fn step(&mut self) {
        let (id, state) = (self.stream, &self.story.state);
        let (stream, now) = (self.story.stream(id), state.clock.uptime);
        let record = match self.rng.u8(..14) {
            0 if stream.may_scale() => {
                let count = self.rng.u32(1..6);
                if count as usize != stream.latest.segments.len() {
                    self.story.plan_scale(id, &ScalePlan::To(count)).unwrap();
                }
                None
            }
            1 => stream.admit_seals(),
            2 => state.admit_retention_cut(stream, &self.story.bounds()),
            3 => state.admit_cut(&[id], &self.story.bounds()).ok().filter(|_| stream.is_published()),
            4 | 5 => state.admit_retain(stream, now, Duration::from_secs(10)),
            6 => state.admit_forget(stream, now, FORGET_AT_ONCE, &self.story.bounds()),
            7 => return self.story.pass(Duration::from_secs(1)),
            8 => return self.obey(CONTAINERS[0]),
            9 => return self.obey(CONTAINERS[1]),
            10 if self.undecided.len() < 2 => return self.hand_in(),
            11 | 12 => {
                self.undecided.retain(|who| state.transactions.get(who.txn).is_ok());
                self.undecided.first().and_then(|who| state.decide(who.txn, &self.story.bounds()).ok())
            }
            13 if self.rng.u8(..8) == 0 => match self.member.take() {
                Some(member) => Some(Record::DeleteGroup(member.group)),
                None => return self.member = Some(self.story.member(id, "ann")),
            },
            _ => None,
        };
        self.story.enact(Ok(record)).unwrap();
    }

    /// A reader is sent on from a forgotten segment exactly if no segment in between had events for its keys.
    fn check_forgotten(&self) {
        let (streams, stream) = (&self.story.state.streams, self.story.stream(self.stream));
        for segment in self.dropped.iter().map(|id| self.segments[id]) {
            for offset in [Offset(0), self.length(segment.id)] {
                let misses = self.segments.values().any(|it| {
                    it.range.intersection(segment.range).is_some()
                        && streams.has_expired(stream, it.id)
                        && self.length(it.id) > Offset(0)
                        && (it.id, self.length(it.id)) > (segment.id, offset)
                });
                let found =
                    streams.successors_of_expired(stream, &Place { range: segment.range, segment, offset });
                assert_eq!(matches!(found, Err(Error::Truncated { .. })), misses, "{found:?}");
            }
        }
        self.story.state.describe_groups(|_| true, |id| self.length(id));
    }
}

#[test]
fn nothing_is_forgotten_that_is_needed_and_no_reader_is_sent_past_an_event() {
    let mut dropped = 0;
    for seed in 0..20 {
        let mut tale = Tale::new(seed);
        for step in 0..800 {
            tale.step();
            if step % 20 == 0 {
                tale.check_forgotten();
            }
        }
        let story = &mut tale.story;
        story.apply(Record::DeleteStream(tale.stream));
        for who in tale.undecided {
            if story.state.transactions.get(who.txn).is_ok() {
                story.decide(who.txn);
            }
        }
        story.obey_all();
        story.apply(Record::Sweep { forget_before: story.state.clock.uptime + TIMEOUT });
        for resource in [Resource::MetadataBytes, Resource::TransactionBytes, Resource::Segments] {
            assert_eq!(story.state.accounts.total(resource), 0);
        }
        dropped += tale.dropped.len();
    }
    assert!(dropped > 100, "only {dropped} segments were forgotten");
}
