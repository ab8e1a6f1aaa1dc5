//! One group's members and rebalances, in Kafka's classic protocol. No I/O happens here.
//!
//! | phase | it ends when | and then |
//! | --- | --- | --- |
//! | `Joining` | all have joined again, or the rebalance timeout drops those that have not | the generation is raised |
//! | `Syncing` | the leader gives the assignments | it is `Stable` |
//! | `Syncing`, `Stable` | a member comes, goes or changes its protocols, or the leader joins again | it is `Joining` |
//!
//! A reply that tells a generation, a member's id or an assignment waits until the group has been stored as it then was.
//! So no later coordinator gives a generation twice, or knows less than a member does.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anabranch_model::{ClientName, Timestamp};
use bytes::Bytes;
use kafka_protocol::ResponseError as Code;
use tokio::sync::oneshot;

use super::member::{Answer, Identity, Member, Waiting};
use super::rows::{Phase, Silences, StoredGroup, StoredMember};
use super::subscription::assigned_partitions;
use crate::failure::{Failure, Outcome};
use crate::tuning::{MAX_GROUP_BYTES, MAX_MEMBERS, MEMORY_BYTES_PER_ROW};

pub struct Join {
    /// Its id is empty if it is new.
    pub member: StoredMember,
    pub protocol_type: String,
    /// For a member that is new.
    pub new_id: String,
    /// A new one is first only told its id, so that one whose reply is lost leaves nothing to wait for.
    pub must_know_id: bool,
    /// A static leader that has restarted can be told that the assignments stand.
    pub can_skip_assignment: bool,
}

pub enum Admission {
    /// It is to join again under this id.
    Named(String),
    Waiting(String, Waiting<Joined>),
}

pub struct Joined {
    pub generation: i32,
    pub protocol_type: String,
    pub protocol: String,
    pub leader: String,
    pub skips_assignment: bool,
    /// Only for the leader: each member's id, instance and metadata.
    pub members: Vec<(String, Option<String>, Bytes)>,
}

pub struct Assigned {
    pub protocol_type: String,
    pub protocol: String,
    pub assignment: Bytes,
}

/// A group as it must be stored, and the replies that wait for that.
pub struct Round {
    pub group: StoredGroup,
    pub members: Vec<StoredMember>,
    pub replies: Vec<Reply>,
}

/// It is given the outcome of its round.
pub type Reply = Box<dyn FnOnce(Outcome<()>) + Send>;

pub struct Group {
    row: StoredGroup,
    members: BTreeMap<String, Member>,
    /// The ids that have been handed out and not yet used, each with its deadline.
    named: BTreeMap<String, Instant>,
    /// Of the phase, if that is part of a rebalance.
    deadline: Instant,
    replies: Vec<Reply>,
    replies_bytes: usize,
    /// Those that give assignments. Only the round of a stable group waits for transactions, so a rebalance refuses them.
    assignments: Vec<Reply>,
    must_be_stored: bool,
}

impl Group {
    /// Any rebalance that was under way begins afresh, as do the sessions of the members that the last coordinator heard.
    pub fn load(
        row: StoredGroup,
        members: impl Iterator<Item = StoredMember>,
        silences: &Silences,
        now: Instant,
    ) -> Self {
        let load = |row: StoredMember| {
            let earlier_silence = Some(silences.0.get(&row.id).copied().unwrap_or_default());
            (row.id.clone(), Member { earlier_silence, synced_at: Some(now), ..Member::new(row, now) })
        };
        let members = members.map(load).collect();
        let (named, replies) = Default::default();
        let mut group = Self {
            row,
            members,
            named,
            deadline: now,
            replies,
            replies_bytes: 0,
            assignments: Vec::new(),
            must_be_stored: false,
        };
        group.deadline = now + group.rebalance_timeout();
        if group.row.phase == Phase::Syncing {
            group.rebalance(now);
        }
        group
    }

    pub fn drop_members(&mut self, now: Instant) {
        self.remove(|_| true, now);
    }

    pub fn row(&self) -> &StoredGroup {
        &self.row
    }

    pub fn members(&self) -> impl ExactSizeIterator<Item = &StoredMember> {
        self.members.values().map(|member| &member.row)
    }

    /// With those that are about to be.
    pub fn size(&self) -> usize {
        self.members.len() + self.named.len()
    }

    pub fn bytes(&self) -> usize {
        let assignments = self.members().map(|member| member.assignment.len());
        self.members_bytes() + assignments.sum::<usize>() + self.replies_bytes
    }

    fn members_bytes(&self) -> usize {
        let named = self.named.keys().map(|id| size_of::<Member>() + id.len());
        self.members().map(StoredMember::bytes).chain(named).sum()
    }

    /// What it would take beyond what it does now.
    pub fn growth(&self, joining: &StoredMember) -> usize {
        joining.bytes().saturating_sub(self.predecessor(joining).map_or(0, StoredMember::bytes))
    }

    pub fn is_new(&self, joining: &StoredMember) -> bool {
        self.predecessor(joining).is_none() && !self.named.contains_key(&joining.id)
    }

    pub fn claim_for(&mut self, client: Option<ClientName>) {
        self.row.owner = self.row.owner.take().or(client);
    }

    /// It has nothing that the log lacks.
    pub fn is_idle(&self) -> bool {
        self.size() == 0 && !self.must_be_stored
    }

    pub fn join(&mut self, join: Join, now: Instant) -> Outcome<Admission> {
        let Join { member: mut row, protocol_type, new_id, must_know_id, can_skip_assignment } = join;
        self.require_few_replies()?;
        self.require_place_for(&row, &protocol_type)?;
        let replaced = self.predecessor(&row).filter(|_| row.id.is_empty()).map(|old| old.id.clone());
        if row.id.is_empty() {
            row.id = new_id;
            if must_know_id && row.instance.is_none() {
                self.named.insert(row.id.clone(), now + row.session_timeout());
                return Ok(Admission::Named(row.id));
            }
        } else if row.instance.is_some() || self.named.remove(&row.id).is_none() {
            self.member(&row.identity())?;
        }
        let (id, (answer, waiting), leader) = (row.id.clone(), oneshot::channel(), self.row.leader.clone());
        let mut member = self.members.remove(replaced.as_ref().unwrap_or(&id));
        let is_unchanged = member.as_ref().is_some_and(|member| member.row.protocols == row.protocols);
        row.assignment = member.as_ref().map(|member| member.row.assignment.clone()).unwrap_or_default();
        if let Some(mut old) = member.take_if(|_| replaced.is_some()) {
            old.refuse(&fenced());
            self.row.leader =
                leader.clone().map(|leader| if leader == old.row.id { id.clone() } else { leader });
        }
        let new = || Member { is_newcomer: row.instance.is_none(), ..Member::new(row.clone(), now) };
        let member = self.members.entry(id.clone()).or_insert(member.unwrap_or_else(new));
        member.row = row;
        member.refuse(&rebalancing());
        self.row.protocol_type = protocol_type;
        let is_leader = self.row.leader.as_ref() == Some(&id);
        let keeps_generation = match self.row.phase {
            // A restart is no reason to move partitions.
            Phase::Stable if replaced.is_some() => self.choose_protocol() == self.row.protocol,
            Phase::Stable => is_unchanged && !is_leader,
            // Its reply may have been lost.
            Phase::Syncing => is_unchanged && replaced.is_none(),
            Phase::Empty | Phase::Joining => false,
        };
        if keeps_generation {
            let mut joined = self.joined(&id);
            if is_leader && self.row.phase == Phase::Stable {
                match can_skip_assignment {
                    true => joined.skips_assignment = true,
                    false => (joined.leader, joined.members) = (leader.unwrap_or_default(), Vec::new()),
                }
            }
            self.reply(answer, joined);
        } else {
            self.members.entry(id.clone()).and_modify(|member| member.join = Some(answer));
            self.rebalance(now);
        }
        Ok(Admission::Waiting(id, waiting))
    }

    /// For a member of this generation. Only the leader's assignments count.
    pub fn sync(
        &mut self,
        id: &str,
        assignments: Vec<(String, Bytes)>,
        now: Instant,
    ) -> Outcome<Waiting<Assigned>> {
        self.require_few_replies()?;
        if self.row.phase == Phase::Joining {
            return Err(rebalancing());
        }
        let (answer, waiting) = oneshot::channel();
        self.members.entry(id.to_owned()).and_modify(|member| {
            member.refuse(&rebalancing());
            member.sync = Some(answer);
            member.synced_at.get_or_insert(now);
        });
        if self.row.phase == Phase::Syncing && self.row.leader.as_deref() == Some(id) {
            let mut assignments = BTreeMap::from_iter(assignments);
            for (id, member) in &mut self.members {
                member.row.assignment = assignments.remove(id).unwrap_or_default();
            }
            self.row.phase = Phase::Stable;
        }
        if self.row.phase == Phase::Stable {
            let take = |it: &mut Member| Some((it.sync.take()?, it.row.assignment.clone()));
            for (answer, assignment) in Vec::from_iter(self.members.values_mut().filter_map(take)) {
                let StoredGroup { protocol_type, protocol, .. } = self.row.clone();
                self.reply(
                    answer,
                    Assigned { protocol_type, protocol: protocol.unwrap_or_default(), assignment },
                );
                self.assignments.extend(self.replies.pop());
            }
        }
        Ok(waiting)
    }

    pub fn heartbeat(&mut self, identity: &Identity, generation: i32, now: Instant) -> Outcome<()> {
        self.require_generation(identity, generation)?;
        self.note_heard(identity.id, 0, now);
        if self.row.phase == Phase::Joining { Err(rebalancing()) } else { Ok(()) }
    }

    /// Someone who is no member may commit only for a group that has none.
    pub fn admit_commit(&mut self, identity: &Identity, generation: i32, now: Instant) -> Outcome<()> {
        if generation < 0 && self.members.is_empty() {
            return Ok(());
        }
        self.require_generation(identity, generation)?;
        self.note_heard(identity.id, 0, now);
        if self.row.phase == Phase::Syncing { Err(rebalancing()) } else { Ok(()) }
    }

    /// An administrator names a static member by its instance alone.
    pub fn leave(&mut self, identity: &Identity, now: Instant) -> Outcome<()> {
        if self.named.remove(identity.id).is_none() {
            let by_instance = self.with_instance(identity.instance).filter(|_| identity.id.is_empty());
            let id = by_instance.map_or_else(|| self.member(identity), Ok)?.id.clone();
            self.remove(|member| member.row.id == id, now);
        }
        self.end_joining(now);
        Ok(())
    }

    /// Returns once all that has happened so far is stored.
    pub fn stored(&mut self) -> Waiting<()> {
        let (answer, waiting) = oneshot::channel();
        self.reply(answer, ());
        waiting
    }

    pub fn require_generation(&self, identity: &Identity, generation: i32) -> Outcome<()> {
        self.member(identity)?;
        let outdated = || Failure::new(Code::IllegalGeneration, "the group has another generation");
        (generation == self.row.generation).then_some(()).ok_or_else(outdated)
    }

    pub fn synced_at(&self, id: &str) -> Option<Instant> {
        self.members.get(id)?.synced_at
    }

    /// The member that was last assigned this partition.
    pub fn owner_of(&self, topic: &str, index: i32) -> Option<&StoredMember> {
        let has_it = |(name, all): &(Bytes, Vec<i32>)| name == topic && all.contains(&index);
        self.members().find(|it| assigned_partitions(it.assignment.clone()).iter().flatten().any(has_it))
    }

    /// A member sends no heartbeats while a request of its own is waiting, so those are counted.
    pub fn note_heard(&mut self, id: &str, requests: isize, now: Instant) {
        if let Some(member) = self.members.get_mut(id) {
            member.requests = member.requests.saturating_add_signed(requests);
            (member.heard_at, member.earlier_silence) = (now, None);
        }
    }

    pub fn silences(&self, now: Instant) -> Silences {
        let silence = |it: &Member| Some((it.row.id.clone(), it.earlier_silence? + (now - it.heard_at)));
        Silences(self.members.values().filter_map(silence).collect())
    }

    /// Acts on the timeouts that have passed. Gives when the next may, and how many members it has dropped.
    pub fn tick(&mut self, now: Instant) -> (Option<Instant>, usize) {
        let (count, phase, is_overdue) = (self.members.len(), self.row.phase, now >= self.deadline);
        self.named.retain(|_, deadline| now < *deadline);
        let is_late = |member: &Member| match phase {
            Phase::Joining => member.join.is_none() && member.row.instance.is_none(),
            Phase::Syncing => member.sync.is_none(),
            Phase::Empty | Phase::Stable => false,
        };
        self.remove(|it| it.expiry().is_some_and(|at| now >= at) || is_overdue && is_late(it), now);
        self.must_be_stored |= self.members.len() < count;
        self.end_joining(now);
        let is_rebalancing = matches!(self.row.phase, Phase::Joining | Phase::Syncing);
        let deadline = Some(self.deadline).filter(|deadline| is_rebalancing && *deadline > now);
        let expiries = self.members.values().filter_map(Member::expiry).chain(self.named.values().copied());
        (expiries.chain(deadline).min(), count - self.members.len())
    }

    /// What is to be stored next, if anything.
    pub fn take_round(&mut self, now: Timestamp) -> Option<Round> {
        self.replies_bytes = 0;
        std::mem::take(&mut self.must_be_stored).then(|| {
            let members = self.members.values().filter(|member| !member.is_newcomer);
            let members = Vec::from_iter(members.map(|member| member.row.clone()));
            let mut group = StoredGroup { changed_at: now, ..self.row.clone() };
            if members.is_empty() {
                (group.phase, group.protocol, group.leader) = (Phase::Empty, None, None);
            }
            self.replies.append(&mut self.assignments);
            Round { group, members, replies: std::mem::take(&mut self.replies) }
        })
    }

    pub fn store_again(&mut self) {
        self.must_be_stored = true;
    }

    fn reply<T: Send + 'static>(&mut self, answer: Answer<T>, value: T) {
        self.replies_bytes += MEMORY_BYTES_PER_ROW;
        self.replies.push(Box::new(|stored| drop(answer.send(stored.map(|()| value)))));
        self.must_be_stored = true;
    }

    /// They pile up if clients keep asking while a round is slow.
    fn require_few_replies(&self) -> Outcome<()> {
        let behind =
            || Failure::new(Code::CoordinatorLoadInProgress, "the coordinator is behind with the group");
        (self.replies_bytes <= 2 * MAX_GROUP_BYTES).then_some(()).ok_or_else(behind)
    }

    fn with_instance(&self, instance: Option<&str>) -> Option<&StoredMember> {
        instance.and_then(|_| self.members().find(|member| member.instance.as_deref() == instance))
    }

    /// The member that this one is, or replaces.
    fn predecessor(&self, joining: &StoredMember) -> Option<&StoredMember> {
        let same = self.members.get(&joining.id).map(|member| &member.row);
        same.or_else(|| self.with_instance(joining.instance.as_deref()))
    }

    fn member(&self, &Identity { id, instance }: &Identity) -> Outcome<&StoredMember> {
        let member = self.members.get(id).map(|member| &member.row);
        match member.filter(|member| instance.is_none() || member.instance.as_deref() == instance) {
            Some(member) => Ok(member),
            None if self.with_instance(instance).is_some() => Err(fenced()),
            None => Err(unknown_member()),
        }
    }

    fn require_place_for(&self, joining: &StoredMember, protocol_type: &str) -> Outcome<()> {
        let own_id = self.predecessor(joining).map(|member| &member.id);
        let others = || self.members().filter(|member| Some(&member.id) != own_id);
        let is_shared = |name: &String| others().all(|member| member.metadata(name).is_some());
        if protocol_type.is_empty()
            || others().next().is_some() && protocol_type != self.row.protocol_type
            || !joining.protocols.iter().any(|(name, _)| is_shared(name))
        {
            return Err(Failure::new(
                Code::InconsistentGroupProtocol,
                "it shares no protocol with the others",
            ));
        }
        if self.is_new(joining) && self.size() >= MAX_MEMBERS
            || self.members_bytes() + self.growth(joining) > MAX_GROUP_BYTES
        {
            let limits =
                format!("a group has {MAX_MEMBERS} members at most, which take {MAX_GROUP_BYTES} bytes");
            return Err(Failure::new(Code::GroupMaxSizeReached, limits));
        }
        Ok(())
    }

    fn remove(&mut self, is_gone: impl Fn(&Member) -> bool, now: Instant) {
        let gone = self.members.extract_if(.., |_, member| is_gone(member));
        if gone.map(|(_, mut member)| member.refuse(&unknown_member())).count() > 0 {
            self.rebalance(now);
        }
    }

    fn rebalance(&mut self, now: Instant) {
        if self.row.phase != Phase::Joining {
            (self.row.phase, self.deadline) = (Phase::Joining, now + self.rebalance_timeout());
        }
        for answer in self.members.values_mut().filter_map(|member| member.sync.take()) {
            answer.send(Err(rebalancing())).ok();
        }
        self.assignments.drain(..).for_each(|reply| reply(Err(rebalancing())));
        self.end_joining(now);
    }

    /// After the deadline, a static member that has not joined keeps its place until its session ends.
    fn end_joining(&mut self, now: Instant) {
        let has_joined = |member: &Member| member.join.is_some();
        let is_complete =
            self.members.values().all(has_joined) && (self.named.is_empty() || self.members.is_empty());
        let is_overdue = now >= self.deadline
            && self.members.values().any(has_joined)
            && self.members.values().all(|member| has_joined(member) || member.row.instance.is_some());
        if self.row.phase != Phase::Joining || !(is_complete || is_overdue) {
            return;
        }
        let present_leader = self.row.leader.take().filter(|id| self.members.get(id).is_some_and(has_joined));
        let first = || self.members.values().find(|member| has_joined(member)).map(|it| it.row.id.clone());
        self.row.leader = present_leader.or_else(first);
        self.row.protocol = self.choose_protocol();
        self.row.generation = self.row.generation.wrapping_add(1).max(1);
        self.row.phase = if self.members.is_empty() { Phase::Empty } else { Phase::Syncing };
        (self.deadline, self.must_be_stored) = (now + self.rebalance_timeout(), true);
        self.members.values_mut().for_each(|member| member.is_newcomer = false);
        let take = |member: &mut Member| Some((member.join.take()?, member.row.id.clone()));
        for (answer, id) in Vec::from_iter(self.members.values_mut().filter_map(take)) {
            let joined = self.joined(&id);
            self.reply(answer, joined);
        }
    }

    fn rebalance_timeout(&self) -> Duration {
        self.members().map(StoredMember::rebalance_timeout).max().unwrap_or_default()
    }

    /// Each member votes for the first of its own that all have.
    fn choose_protocol(&self) -> Option<String> {
        let names = self.members().next()?.protocols.iter().map(|(name, _)| name);
        let shared =
            Vec::from_iter(names.filter(|name| self.members().all(|it| it.metadata(name).is_some())));
        let votes = |name: &String| {
            let votes_for_it = |member: &&StoredMember| {
                member.protocols.iter().map(|(own, _)| own).find(|own| shared.contains(own)) == Some(name)
            };
            self.members().filter(votes_for_it).count()
        };
        shared.iter().rev().max_by_key(|name| votes(name)).map(|name| (*name).clone())
    }

    fn joined(&mut self, id: &str) -> Joined {
        if self.row.leader.as_deref() == Some(id) {
            self.replies_bytes += self.members_bytes();
        }
        let StoredGroup { generation, protocol_type, protocol, leader, .. } = self.row.clone();
        let (protocol, leader) = (protocol.unwrap_or_default(), leader.unwrap_or_default());
        let describe = |it: &StoredMember| {
            (it.id.clone(), it.instance.clone(), it.metadata(&protocol).cloned().unwrap_or_default())
        };
        let members = if leader == id { self.members().map(describe).collect() } else { Vec::new() };
        Joined { generation, protocol_type, protocol, leader, skips_assignment: false, members }
    }
}

fn rebalancing() -> Failure {
    Failure::new(Code::RebalanceInProgress, "the group is rebalancing")
}

fn fenced() -> Failure {
    Failure::new(Code::FencedInstanceId, "another process has joined with this instance id")
}

pub fn unknown_member() -> Failure {
    Failure::new(Code::UnknownMemberId, "the group has no such member")
}
