//! The work that clients cause, waiting for its turn.
//!
//! A leader that is busy for a second is deposed, and so is the next. So whatever can be long, or can come in great
//! numbers, waits here in pieces: calls, decisions, and the periodic tasks of each stream and group. A turn takes pieces only
//! until its time is up, and takes them fairly among the clients that they belong to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anabranch_model::{Error, GroupName, Resource, Result, StreamId, TxnId};
use anabranch_wire::calls::control::{ControlCall, OnBehalfOf};

use super::access::caller_of;
use super::log_space::{self, Room, SpaceWaiters};
use super::quarantine::Suspect;
use super::replicated_state::log_is_full;
use super::{Leader, TURN_SIZE, linger, passes};
use crate::policy::FairQueue;
use crate::state::Owner;

/// What a call is charged while it asks the registry and every log server or container.
pub const SURVEY_BYTES: usize = 512 << 10;

/// The bytes of one client's unanswered calls, here or anywhere else in the leader, and of its replies that are unsent.
pub type Account = Arc<AtomicU64>;

pub struct Backlog {
    queue: FairQueue<Owner, Work>,
    without_room: SpaceWaiters<(Owner, Work)>,
    /// Those that are in the queue.
    jobs: BTreeSet<Job>,
    waiting_bytes: BTreeMap<Owner, Account>,
    /// The clients that have met their limit on those since the last tick.
    crowded: BTreeSet<Owner>,
}

enum Work {
    Call(ControlCall, Option<OnBehalfOf>),
    /// It was waiting for a stream. It may have taken effect already, so it cannot be turned away as not applied.
    Woken(ControlCall, Option<OnBehalfOf>),
    Job(Job),
}

impl Work {
    fn turn_away(self, error: Error) {
        match self {
            Self::Call(call, _) => call.fail(&error),
            Self::Woken(call, _) => call.fail(&error.in_doubt()),
            Self::Job(_) => {}
        }
    }
}

/// Each looks at the state afresh, so one that is asked for twice is queued once.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Job {
    Commit(TxnId),
    ShareOut(GroupName),
    Autoscale(StreamId),
    Retain(StreamId),
    Forget(StreamId),
    Compact(StreamId),
}

impl Backlog {
    pub fn new() -> Self {
        Self {
            queue: FairQueue::new(),
            without_room: SpaceWaiters::new(),
            jobs: BTreeSet::new(),
            waiting_bytes: BTreeMap::new(),
            crowded: BTreeSet::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn add_job(&mut self, owner: &Owner, job: Job) {
        if self.jobs.insert(job.clone()) {
            self.queue.push(owner.clone(), Work::Job(job));
        }
    }

    pub fn wake(&mut self, call: ControlCall) {
        let caller = caller_of(&call).expect("it was read before");
        self.queue.push(client_of(&caller), Work::Woken(call, caller));
    }

    pub fn drop_woken(&mut self) {
        self.queue.retain(|work| !matches!(work, Work::Woken(..)));
        self.without_room.take(|_| true).into_iter().for_each(|(_, work)| work.turn_away(log_is_full()));
    }
}

impl Leader {
    /// Starts one part of a turn. Each part does one piece of its work at least, so that none starves another.
    pub(super) fn start_time_slice(&mut self) {
        self.slice_ends = self.context.env.now() + self.context.settings.time_slice;
    }

    pub(super) fn is_out_of_time(&self) -> bool {
        self.context.env.now() >= self.slice_ends
    }

    pub(super) fn enqueue(&mut self, mut call: ControlCall) {
        let caller = match caller_of(&call) {
            Ok(caller) => caller,
            Err(error) => return call.fail(&error),
        };
        call.charge_to(self.backlog.waiting_bytes.entry(client_of(&caller)).or_default());
        match self.require_room_for(&call, &caller) {
            Ok(()) => self.backlog.queue.push(client_of(&caller), Work::Call(call, caller)),
            Err(error) => call.fail(&error),
        }
    }

    pub(super) fn work_off_backlog(&mut self) {
        self.start_time_slice();
        let available: Vec<Room> =
            self.backlog.without_room.awaited().filter(|it| self.has_room(*it)).collect();
        for (client, work) in self.backlog.without_room.take(|room| available.contains(&room)) {
            self.backlog.queue.push(client, work);
        }
        for _ in 0..TURN_SIZE {
            let Some((client, work)) = self.backlog.queue.pop() else { return };
            if let Work::Call(call, caller) | Work::Woken(call, caller) = &work
                && let Some(room) = log_space::needed_by(call, caller, self.context.env.is_secure())
                && !self.has_room(room)
                && self.require_allowed(call).is_ok()
            {
                self.context.env.count("call_awaited_log_space");
                self.spare_transaction_of(call);
                let surplus = self.backlog.without_room.push(room, (client, work));
                surplus.into_iter().for_each(|(_, work)| work.turn_away(log_is_full()));
                continue;
            }
            let began = self.context.env.now();
            let suspect = match &work {
                Work::Call(call, _) | Work::Woken(call, _) => Suspect::of(call, client.clone()),
                Work::Job(job) => Suspect::Job(job.clone()),
            };
            if let Err(error) = self.context.quarantine.begin(suspect, began) {
                work.turn_away(error);
                continue;
            }
            if let Work::Call(call, _) = &work {
                self.journal.linger = linger::log_linger(call, self.state());
            }
            match work {
                Work::Call(call, caller) => match self
                    .require_not_revoked(&caller)
                    .and_then(|()| self.require_room_for(&call, &caller))
                {
                    Ok(()) => self.handle_call(call, caller, false),
                    Err(error) => call.fail(&error),
                },
                Work::Woken(call, caller) => {
                    // Calls that were small while they waited may each have a large reply.
                    let room = self.require_quota(&caller).map_err(Error::in_doubt);
                    match room.and_then(|()| self.require_remembered(&call)) {
                        Ok(()) => self.handle_call(call, caller, true),
                        Err(error) => call.fail(&error),
                    }
                }
                Work::Job(job) => self.do_job(job),
            }
            self.follow_changes();
            self.context.quarantine.end();
            self.journal.linger = Duration::ZERO;
            let ended = self.context.env.now();
            self.backlog.queue.charge(client, ended - began);
            if ended >= self.slice_ends {
                return self.context.env.count("turn_ran_out_of_time");
            }
        }
    }

    fn do_job(&mut self, job: Job) {
        self.backlog.jobs.remove(&job);
        match job {
            _ if self.salvage.is_some() => {}
            Job::Commit(txn) => self.decide_now(txn),
            Job::Retain(stream) => self.retain(stream),
            // These are asked for again and again.
            _ if self.require_log().is_err() => {}
            Job::ShareOut(group) => self.propose_any(self.state().groups.admit_share_out(group)),
            Job::Autoscale(stream) => self.autoscale(stream),
            Job::Forget(stream) => self.forget_segments(stream),
            Job::Compact(stream) => passes::begin_if_due(self, stream),
        }
    }

    /// Only a call that adds to the state is turned away by a log that is behind. An abort is not held to a quota
    /// either, since it is what answers a client's waiting commits.
    fn require_room_for(&mut self, call: &ControlCall, caller: &Option<OnBehalfOf>) -> Result<()> {
        match call {
            ControlCall::GetStatus(_) | ControlCall::GetCheckedStatus(_) => {}
            _ if log_space::adds_to_state(call) => {
                self.require_quorum()?;
                self.journal.require_ready().inspect_err(|_| self.spare_transaction_of(call))?;
            }
            _ => self.require_quorum()?,
        }
        if matches!(call, ControlCall::Abort(_)) { Ok(()) } else { self.require_quota(caller) }
    }

    fn require_quota(&mut self, caller: &Option<OnBehalfOf>) -> Result<()> {
        let resource = Resource::WaitingCallBytes;
        let bytes = self.backlog.waiting_bytes[&client_of(caller)].load(Relaxed);
        let limit = self.context.settings.limits.total(resource);
        let room = match caller {
            Some(caller) => caller.quotas.require(resource, bytes),
            None => (bytes <= limit).then_some(()).ok_or(Error::ClusterFull { resource, limit }),
        };
        room.inspect_err(|_| _ = self.backlog.crowded.insert(client_of(caller)))
    }

    /// A call may wait for a container for any length of time, and nothing shows that its caller has given up. So such
    /// calls give way to new ones. Their callers hear that the outcome is unknown, and those that still care ask again.
    pub(super) fn make_room_for_calls(&mut self) {
        for client in std::mem::take(&mut self.backlog.crowded) {
            let account = &self.backlog.waiting_bytes[&client];
            self.waits.drop_callers_of(account);
            self.commits.drop_callers_of(account);
            let without_room = self.backlog.without_room.take_if(|(owner, _)| *owner == client);
            without_room.into_iter().for_each(|(_, work)| work.turn_away(log_is_full()));
        }
    }
}

fn client_of(caller: &Option<OnBehalfOf>) -> Owner {
    caller.as_ref().map(|caller| caller.principal.client.clone())
}
