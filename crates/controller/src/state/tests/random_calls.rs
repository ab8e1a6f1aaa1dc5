//! Calls of every kind in any order, by several clients, with arguments from all that exists or has existed.
//!
//! Every record is replayed from a snapshot, as in any story. After each call, references and accounts must be sound,
//! and a request that was not forced must have cost no group anything that it did not name.

use std::collections::BTreeSet;

use anabranch_wire::calls::control::{FinishLoad, NamePart, SkipEvent, StateOrigin};
use fastrand::Rng;

use super::*;
use crate::state::position::{Spot, Spots, spots_within};
use crate::state::{Objection, PlacementChange};
use crate::{CompactionPace, SegmentMemory};

const STREAMS: [&str; 3] = ["payments", "limits", "orders"];
const GROUPS: [&str; 4] = ["alerts", "balances", "export", "review"];
const CLIENTS: [&str; 2] = ["ann", "bob"];
const SECOND: Duration = Duration::from_secs(1);

/// A new kind of record does not compile until it is listed, and then fails the test until it is drawn.
macro_rules! kinds {
    ($($kind:ident)*) => {
        const KINDS: &[&str] = &[$(stringify!($kind)),*];

        pub fn kind_of(record: &Record) -> &'static str {
            match record { $(Record::$kind { .. } => stringify!($kind)),* }
        }
    };
}

kinds! {
    Clock Placement Progress RequestIdsIssued Request CreateStream ConfigureStream DeleteStream OpenStream PlanScale Scale
    RetainAhead ExpireTopic ChangeTopic
    CreateTrackedStream AcceptLosses Backlogs
    Cut Retain Begin JoinTxn Renew HandIn Close Commit Abort Sweep GiveUpPieces JoinGroup ShareOut Release LeaveGroup
    DeleteGroup FreeClient AdoptStream WithholdOrders ReleaseOrders Forget Compaction CreateChangelog BeginChained
    SkipEvent FinishLoad ResetGroup InheritGroup JoinAsGuest NamePart CountParts BackupFolder
}

struct Caller {
    story: Story,
    rng: Rng,
    undecided: Vec<Enlisted>,
    refusals: usize,
}

fn copy(state: &State) -> State {
    codec::decode(&codec::encode(state)).unwrap()
}

/// Whether some segment has bytes after the position and before the offset that `end` gives.
fn precedes(state: &State, stream: StreamId, spots: &Spots, end: impl Fn(SegmentId) -> Offset) -> bool {
    state.streams.history(state.streams.get(stream).unwrap()).any(|life| {
        let end = Spot { segment: life.segment.id, offset: end(life.segment.id) };
        end.offset > Offset(0) && spots_within(spots, life.segment.range).any(|(_, spot)| spot < end)
    })
}

/// The groups that would be truncated if retention did all that it may now.
fn truncated_groups(mut state: State, id: StreamId) -> BTreeSet<GroupName> {
    (0..2).for_each(|_| state.apply(Record::Retain(id)));
    let start = |segment| state.streams.segment(segment).unwrap().start;
    let truncated = state.groups.readers_of(id).filter(|(_, spots, _)| precedes(&state, id, spots, start));
    truncated.map(|(name, ..)| name.clone()).collect()
}

impl Caller {
    fn any<T>(&mut self, all: impl IntoIterator<Item = T>) -> Option<T> {
        self.rng.choice(Vec::from_iter(all))
    }

    fn name<T: std::str::FromStr>(&mut self, names: &[&str]) -> Option<T> {
        self.any(names)?.parse().ok()
    }

    fn stream(&mut self) -> Option<StreamId> {
        self.any(Vec::from_iter(self.story.state.streams.iter().map(Stream::id)))
    }

    fn member(&mut self) -> Option<Membership> {
        self.any(Vec::from_iter(self.story.state.groups.memberships()))
    }

    fn cuts_of(&self, id: StreamId) -> Vec<Position> {
        let cuts = self.story.changes.iter().filter_map(|change| match change {
            Change::Cut(_, Ok(cut)) => cut.positions.iter().find(|it| it.stream == id).cloned(),
            _ => None,
        });
        cuts.collect()
    }

    /// A recent cut, or one of any age.
    fn position(&mut self, id: StreamId) -> Option<Position> {
        if self.rng.bool() { self.tail(id) } else { self.any(self.cuts_of(id)) }
    }

    fn tail(&mut self, id: StreamId) -> Option<Position> {
        self.story.obey_all();
        self.story.apply(self.story.state.admit_cut(&[id], &self.story.bounds()).ok()?);
        self.story.obey_all();
        self.cuts_of(id).pop()
    }

    /// As the leader handles an administrative request.
    fn request(&mut self, record: Record) -> Option<()> {
        let is_forced = self.rng.u8(..6) == 0;
        let judge = |story: &Story, tail| story.state.require_no_loss(&record, tail, story.state.clock);
        let tail = match judge(&self.story, None) {
            Err(Objection::NeedsTail(id)) => Some(self.tail(id)?),
            _ => None,
        };
        if !is_forced && judge(&self.story, tail.as_ref()).is_err() {
            self.refusals += 1;
            return None;
        }
        let (id, before) = (self.story.request_id(), copy(&self.story.state));
        self.story.kinds.insert(kind_of(&record));
        self.story.once(id, Subject::VoucherKey, Ok(Some(record.clone()))).unwrap();
        (!is_forced).then(|| self.assert_nothing_is_lost(before, &record))
    }

    fn assert_nothing_is_lost(&self, before: State, record: &Record) {
        let after = &self.story.state;
        for (name, group) in &before.groups.groups {
            let length = |segment| self.story.lengths.get(&segment).copied().unwrap_or_default();
            let has_unread = |id| group.committed_in(id).is_some_and(|it| precedes(&before, id, it, length));
            let is_stopped = group.member_count() == 0;
            let may_change = match record {
                Record::DeleteGroup(named) | Record::ResetGroup { group: named, .. } => named == name,
                Record::FreeClient { client, deletes_groups, .. } => {
                    *deletes_groups && group.bill.owner.as_ref() == Some(client) && !group.has_guests()
                }
                &Record::DeleteStream(id) => {
                    is_stopped
                        && group.changelog.is_none()
                        && group.sources().all(|it| it.0 == id)
                        && !has_unread(id)
                }
                &Record::Compaction(id, _) => {
                    let is_on = |state: &State| state.streams.get(id).unwrap().compacted.setting.is_some();
                    assert!(
                        is_on(&before) || !(is_on(after) && is_stopped && has_unread(id)),
                        "{name}: {record:?}"
                    );
                    false
                }
                _ => false,
            };
            let kept = after.groups.groups.get(name);
            // A load begins at its stream's head, in a group that has no state, and its end drops that source.
            let loaded = match record {
                Record::FinishLoad(member) if member.group == *name => group.loading_from(),
                _ if is_stopped && group.changelog.is_none() && group.loading_from().is_none() => {
                    kept.and_then(|it| it.loading_from())
                }
                _ => None,
            };
            let is_other = |source: &(StreamId, &Spots)| Some(source.0) != loaded;
            let is_whole = kept.is_some_and(|it| {
                it.changelog == group.changelog
                    && it.sources().filter(is_other).eq(group.sources().filter(is_other))
            });
            assert!(is_whole || may_change, "{name}: {record:?}");
        }
        if let Record::ConfigureStream(id, _) = *record {
            assert!(truncated_groups(copy(after), id).is_subset(&truncated_groups(before, id)), "{record:?}");
        }
    }

    fn assert_sound(&self) {
        let state = &self.story.state;
        let described = state.describe_groups(|_| true, |_| Offset(0));
        let changelogs = state.streams.iter().filter(|it| it.name.as_changelog().is_some());
        let in_use = state.groups.groups.values().filter_map(|group| {
            let name = state.streams.get(group.changelog?).unwrap().name.as_changelog().unwrap();
            assert_eq!(name.owner, group.bill.owner.as_ref().map(ClientName::as_str));
            group.changelog
        });
        assert_eq!(BTreeSet::from_iter(changelogs.map(Stream::id)), in_use.collect());
        let members = described.iter().map(|group| group.members.len() as u64).sum();
        let charged = [Resource::Groups, Resource::Members].map(|it| state.accounts.total(it));
        assert_eq!(charged, [described.len() as u64, members]);
        for (client, usage) in state.usage() {
            assert_eq!(usage.get(Resource::Groups), state.groups.owned_by(&client).len() as u64);
        }
    }

    fn administer(&mut self) -> Option<()> {
        let (id, group): (_, GroupName) = (self.stream()?, self.name(&GROUPS)?);
        let record = match self.rng.u8(..9) {
            0..3 => {
                let age = self.any([None, Some(Duration::ZERO), Some(3 * SECOND), Some(20 * SECOND)])?;
                let retention = Retention { age, bytes: self.any([None, None, Some(100), Some(1000)])? };
                let settings = StreamSettings { retention, autoscale: None };
                self.story.state.streams.admit_configure(id, settings, &self.story.limits).ok()??
            }
            3 => {
                let setting = self.any([None, Some(Compaction { keep_tombstones: SECOND })])?;
                self.story.state.streams.admit_set_compaction(id, setting).ok()??
            }
            4 => self.story.state.streams.admit_delete(id).ok()??,
            5 => self.story.state.groups.admit_delete(group).ok()??,
            6 => Record::FreeClient {
                client: self.name(&CLIENTS)?,
                deletes_groups: self.rng.u8(..3) == 0,
                passes_groups_on: true,
            },
            _ => {
                let sources = self.story.state.groups.sources_of(&group)?;
                let to = sources.into_iter().map(|id| self.position(id)).collect::<Option<_>>()?;
                let state = self.any([StateReset::Keep, StateReset::Clear]);
                let reset = ResetGroup {
                    request_id: RequestId::default(),
                    group,
                    to,
                    state,
                    is_dry_run: false,
                    is_to_head: true,
                };
                self.story.state.admit_reset(&reset, &self.story.bounds()).ok()?
            }
        };
        self.request(record)
    }

    fn join(&mut self) -> Option<()> {
        let group = self.name(&GROUPS)?;
        let drawn = Vec::from_iter(BTreeSet::from([self.stream()?, self.stream()?]));
        let sources = self.story.state.groups.groups.get(&group).map_or(drawn, |it| it.inputs().collect());
        let state_from = match self.rng.u8(..8) {
            0 => Some(StateOrigin::Stream(self.name(&STREAMS)?)),
            1 => Some(StateOrigin::Group(self.name(&GROUPS)?)),
            _ => None,
        };
        let (member, start) = (self.any(CLIENTS)?, self.position(sources[0]).filter(|_| self.rng.bool()));
        let other_sources = sources[1..].iter().map(|&id| (id, None)).collect();
        let join = JoinGroup {
            group,
            start,
            other_sources,
            state_from,
            ..self.story.join_request(sources[0], member)
        };
        self.request(self.story.state.admit_join_group(&join, &self.story.bounds()).ok()??)
    }

    fn call_as_member(&mut self) -> Option<Record> {
        let member = self.member()?;
        let Share { version, wanted, position, other_positions, has_state, .. } = self.story.share(&member);
        let from = self.any(other_positions.into_iter().chain([position]))?;
        match self.rng.u8(..11) {
            10 => self.story.state.admit_finish_load(&FinishLoad { member, version }).ok()?,
            9 => {
                let places = self.position(from.stream)?.places;
                let place = self.any(places)?;
                let skip = SkipEvent {
                    request_id: RequestId::default(),
                    group: member.group,
                    stream: from.stream,
                    event: place.next_id(),
                    key_hash: anabranch_model::KeyHash(place.range.start() as u32),
                };
                self.story.state.admit_skip(&skip, &self.story.bounds()).ok()?
            }
            0 | 1 => self.story.state.groups.admit_share_out(member.group),
            2 => self
                .story
                .state
                .admit_release(Release { member, version, ranges: wanted }, &self.story.bounds())
                .ok()?,
            3 | 4 => self.story.state.groups.admit_leave(member),
            5 if !has_state => self.create_changelog(member.group),
            6 => {
                let rewind = Rewind { member, to: self.position(from.stream)? };
                self.story.state.admit_rewind(&rewind, &self.story.bounds()).ok()?
            }
            _ => {
                let (to, who) = (self.position(from.stream)?, self.story.begin_as(Some(&member), None).ok()?);
                self.story.hand_in(who, &[], &[Advance { member, from, to }]).ok()?;
                self.story.close(who.txn);
                self.undecided.push(who);
                None
            }
        }
    }

    fn create_changelog(&self, group: GroupName) -> Option<Record> {
        let plan = self.story.state.plan_changelog(&group, &self.story.limits).ok()?;
        let sites = KeyRange::ALL.divide(plan.segments).zip(CONTAINERS.into_iter().cycle()).collect();
        let is_free = self.story.state.streams.deleting(&plan.name).is_none();
        is_free.then(|| Record::CreateChangelog(group, plan.into(), sites, self.story.bounds().client()))
    }

    /// Stops a group that has state, and deletes one of its sources. Calls that are drawn singly seldom come to that.
    fn retire_stage(&mut self) -> Option<()> {
        let stateful = self.story.state.groups.groups.iter().filter(|(_, it)| it.changelog.is_some());
        let name = self.any(Vec::from_iter(stateful.map(|(name, _)| name.clone())))?;
        for member in Vec::from_iter(self.story.state.groups.memberships().filter(|it| it.group == name)) {
            self.story.enact(Ok(self.story.state.groups.admit_leave(member))).unwrap();
        }
        let source = self.any(self.story.state.groups.sources_of(&name)?)?;
        self.request(self.story.state.streams.admit_delete(source).ok()??)
    }

    fn transact(&mut self) -> Option<Record> {
        self.undecided.retain(|who| self.story.state.transactions.get(who.txn).is_ok());
        if let Some(who) = self.undecided.first() {
            return self.story.state.decide(who.txn, &self.story.bounds()).ok();
        }
        let (id, who) = (self.stream()?, self.story.begin());
        match self.rng.u8(..7) {
            0 => self.story.join(who.txn).ok().map(|_| Record::Abort(who.txn, AbortReason::ClientFreed)),
            1 => Some(Record::Renew(Renew {
                request_id: self.story.request_id(),
                txn: who.txn,
                timeout: SECOND,
            })),
            2 => {
                let (member, attempt) = (self.member(), self.story.attempt());
                Some(Record::BeginChained(
                    Begin { attempt, timeout: SECOND, member, round: None, outlasts_keys: false },
                    self.story.bounds().client(),
                ))
            }
            kind => {
                if kind == 3 {
                    let part =
                        NamePart { txn: who.txn, participant: who.participant, name: self.name(&CLIENTS)? };
                    self.story.enact(self.story.state.admit_name_part(part, &self.story.bounds())).ok()?;
                    if self.rng.bool() {
                        self.story.enact(self.story.state.admit_counted(who.txn, Some(3))).ok()?;
                    }
                }
                let segment = self.any(self.story.segments(id))?;
                self.story.hand_in(who, &[(segment, 1024)], &[]).ok()?;
                self.story.close(who.txn);
                self.undecided.push(who);
                None
            }
        }
    }

    fn compact(&mut self, id: StreamId) -> Option<Record> {
        let (state, stream) = (&self.story.state, self.story.stream(id));
        let Some(new_base) = stream.compacted.new_base() else {
            let pace = CompactionPace { least_segment_bytes: 1, quiet_interval: Duration::ZERO };
            let length = |segment| self.story.lengths.get(&segment).copied().unwrap_or_default();
            return state.admit_pass(stream, length, || false, state.clock.uptime, &pace, &self.story.limits);
        };
        let keys = self.any(self.story.segments(new_base))?.range;
        self.story.state.streams.admit_finish_part(FinishPart {
            new_base,
            keys,
            contents: PartContents::default(),
        })
    }

    fn tend_stream(&mut self) -> Option<Record> {
        let id = self.stream()?;
        let (state, stream, bounds) = (&self.story.state, self.story.stream(id), self.story.bounds());
        match self.rng.u8(..11) {
            0 if stream.may_scale() => {
                self.story.plan_scale(id, &ScalePlan::To(self.rng.u32(1..4))).ok().and(None)
            }
            0 | 1 => stream.admit_seals().or(state.admit_open(id)).or(state.admit_adoption(id, &bounds)),
            2 => state.admit_retention_cut(stream, &bounds),
            4 if let Some(record) = state.admit_retain_ahead(stream, |_, _| Duration::MAX) => Some(record),
            3 | 4 => state.admit_retain(stream, state.clock.uptime, 5 * SECOND),
            5 => {
                let memory = SegmentMemory { usual: Duration::ZERO, least: Duration::ZERO };
                state.admit_forget(stream, state.clock.uptime, memory, &bounds)
            }
            6 | 7 => self.compact(id),
            _ => {
                let segment = self.rng.choice(&stream.latest.segments).filter(|_| stream.is_published())?.id;
                self.story.append(segment, 100);
                None
            }
        }
    }

    fn tend_cluster(&mut self) -> Option<Record> {
        let container = self.any(CONTAINERS)?;
        match self.rng.u8(..17) {
            0 => return Some(Record::Placement(PlacementChange::VoucherKey(VoucherKey::default()))),
            1 => return self.story.state.admit_sweep(self.story.state.clock.uptime),
            2 if container.0 == 0 => {
                self.story.apply(Record::Backlogs(Default::default()));
                let streams = &self.story.state.streams;
                let stream = streams.iter().next()?;
                let (segment, from, to) = (stream.latest.segments[0].id, Offset(0), Offset(u64::MAX));
                let losses = vec![anabranch_wire::calls::control::Loss { segment, from, to }];
                return Some(Record::AcceptLosses(stream.id(), losses));
            }
            2 => return Some(Record::GiveUpPieces([(container, Vec::new())].into())),
            3 => {
                self.story.apply(Record::WithholdOrders(vec![container]));
                return Some(Record::ReleaseOrders(container));
            }
            4..7 => {
                let (name, streams) = (self.name(&STREAMS)?, &self.story.state.streams);
                if streams.named(&name).is_err() && streams.deleting(&name).is_none() {
                    self.story.create(name.as_str(), self.rng.u32(1..3));
                }
            }
            7..12 => self.story.pass(SECOND),
            12 => return Some(Record::BackupFolder(anabranch_model::Checksum::of(b"/backups"))),
            _ => drop(self.story.obey(container)),
        }
        None
    }

    fn step(&mut self) {
        let principal = Principal { client: self.name(&CLIENTS).unwrap(), grants: Vec::new() };
        self.story.caller =
            Some(OnBehalfOf { token: Default::default(), principal, quotas: Quotas::default() });
        let record = match self.rng.u8(..21) {
            20 if self.rng.u8(..4) == 0 => self.retire_stage().and(None),
            0..2 => self.administer().and(None),
            2 => self.join().and(None),
            3..7 => self.call_as_member(),
            7..9 => self.transact(),
            9..17 => self.tend_stream(),
            _ => self.tend_cluster(),
        };
        self.story.enact(Ok(record)).unwrap();
        self.assert_sound();
    }
}

#[test]
fn no_call_breaks_the_state_and_none_without_force_costs_a_group_anything() {
    let (mut undrawn, mut refusals) = (BTreeSet::from_iter(KINDS), 0);
    for seed in 0..30 {
        println!("seed {seed}");
        let mut caller =
            Caller { story: Story::default(), rng: Rng::with_seed(seed), undecided: Vec::new(), refusals: 0 };
        (0..1000).for_each(|_| caller.step());
        let Caller { mut story, .. } = caller;
        story.obey_all();
        let (topic, _) = super::topics::expire_a_topic(&mut story);
        story.apply(Record::DeleteStream(topic));
        for name in STREAMS {
            let id = story.state.streams.named(&name.parse().unwrap()).map(Stream::id);
            id.into_iter().for_each(|id| story.apply(Record::DeleteStream(id)));
        }
        story.obey_all();
        for resource in [Resource::MetadataBytes, Resource::Streams, Resource::Segments, Resource::Groups] {
            assert_eq!(story.state.accounts.total(resource), 0, "{resource}");
        }
        undrawn.retain(|kind| !story.kinds.contains(*kind));
        refusals += caller.refusals;
    }
    assert!(undrawn.is_empty() && refusals > 50, "{refusals} refusals, and none of {undrawn:?}");
}
