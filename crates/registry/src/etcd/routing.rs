//! Keeps a connection to each member of etcd, and chooses the one that all of a process's requests take.
//!
//! No request looks for a member by itself. One that is late or has failed raises a suspicion, and one task then asks
//! all the members at once, while new requests wait. So trouble costs etcd a few small reads for each process, however
//! many requests that has waiting. The member in use is kept unless another is clearly quicker.
//!
//! A process prefers the member in its own zone, if it knows which that is. The loss of another zone then costs it only etcd's
//! election, and no session or watch. All members are slow during an election or a rush of takeovers, so it is patient with that one.
//!
//! A process that names members as they advertise themselves also connects to those that it was not told of. So a member
//! that is replaced at a new address counts without a restart of every node.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::pin::pin;
use std::time::{Duration, Instant};

use anabranch_model::Address;
use anabranch_platform::{Backoff, Env};
use futures::future::join_all;
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use super::connection::Connection;
use super::faults::{Handling, handling, unreachable};
use super::identity::Identity;
use super::messages::{Range, Txn, TxnReply};
use super::state::{Member, State};
use crate::tuning::{
    FOREIGN_RECHECK, HOME_PATIENCE, KEEP_ALIVE, LATE_AFTER, MEMBER_PROBE_WAIT, RECOUNT_INTERVAL,
    RECOUNT_PAUSE, REQUEST_TIMEOUT, SEARCH_PAUSE, STAY_MARGIN, retry_pause,
};
use crate::{Incarnation, MemberId, Membership, RegistryFault, RegistryFaultKind, Session};

pub struct Router {
    pub env: Env,
    /// The member in this process's zone.
    home: Option<usize>,
    absent_key: Range,
    /// The cheapest request that only a member in touch with a quorum can answer.
    pub probe: Txn,
    state: watch::Sender<State>,
    suspicion: Notify,
    pace: Mutex<Pace>,
}

/// Where requests go. One that was sent by an earlier route may have been lost with its member or with that one's leader.
#[derive(Clone)]
pub struct Route {
    pub connection: Connection,
    pub session: Session,
    pub term: u64,
    pub member: usize,
}

struct Pace {
    last_answer: Instant,
    /// What a read and a write have been taking.
    usual: [Duration; 2],
}

impl Router {
    pub fn new(env: &Env, addresses: &[Address], home: Option<usize>, absent_key: Range) -> Self {
        assert!(!addresses.is_empty(), "etcd has members");
        let members = addresses.iter().cloned().map(Member::at).collect();
        Self {
            env: env.clone(),
            home,
            probe: Txn::reading([absent_key.clone()]),
            absent_key,
            state: watch::Sender::new(State {
                members,
                named: addresses.len(),
                discovered: Vec::new(),
                pinned: None,
                route: None,
                searching_since: None,
                connections_ended: 0,
            }),
            suspicion: Notify::new(),
            pace: Mutex::new(Pace { last_answer: env.now(), usual: Default::default() }),
        }
    }

    pub async fn run(&self) {
        futures::join!(self.for_each_member(|index| self.keep_connected(index)).count(), self.keep_routed());
    }

    /// Runs `work` for all members at once, including those that are yet to be discovered.
    fn for_each_member<F: Future>(&self, work: impl Fn(usize) -> F) -> impl Stream<Item = F::Output> {
        let known = |index| self.wait_for(move |state| (index < state.members.len()).then_some(index));
        stream::iter(0..).then(known).map(work).buffer_unordered(usize::MAX)
    }

    /// The first route belongs to the session that a process has before it has any.
    pub fn session(&self) -> Session {
        self.state.borrow().route.as_ref().map_or(Session(0), |route| route.session)
    }

    pub fn serving_incarnation(&self) -> Option<Incarnation> {
        self.state.borrow().route.as_ref().map(|route| route.connection.incarnation)
    }

    /// Whether these connections are still open, and lead to most of etcd's members.
    pub fn are_most_members(&self, connections: &[Incarnation]) -> bool {
        let state = self.state.borrow();
        let is_named =
            |index: &usize| state.usable(*index).is_some_and(|it| connections.contains(&it.incarnation));
        let named = (0..state.members.len()).filter(is_named);
        Identity::are_most(named.filter_map(|index| state.members[index].identity.as_ref()))
    }

    /// Waits until no search is on, and the route is one that is `wanted`.
    pub async fn route(&self, wanted: impl Fn(&Route) -> bool) -> Route {
        self.wait_for(|state| {
            state.route.as_ref().filter(|it| state.searching_since.is_none() && wanted(it)).cloned()
        })
        .await
    }

    /// Asks for a search, because a request is late or has failed.
    pub fn suspect(&self) {
        self.suspicion.notify_one();
    }

    /// Returns once a search has gone on for as long as a request would wait.
    pub async fn outage(&self) {
        loop {
            let since = self.wait_for(|state| state.searching_since).await;
            let is_over = self.wait_for(|state| (state.searching_since != Some(since)).then_some(()));
            let left = (since + REQUEST_TIMEOUT).saturating_duration_since(self.env.now());
            if self.env.timeout(left, is_over).await.is_none() {
                return;
            }
        }
    }

    pub fn connections(&self) -> Vec<Connection> {
        self.state.borrow().connections().map(|(connection, _)| connection.clone()).collect()
    }

    pub fn member_faults(&self) -> Vec<(Address, RegistryFault)> {
        self.state.borrow().faults()
    }

    pub fn connected_members(&self) -> Vec<MemberId> {
        self.state.borrow().connections().map(|(_, identity)| identity.member).collect()
    }

    /// A member that is not in use answers pings even if it has lost its peers, so only a probe shows that it counts.
    pub async fn probe_members(&self) -> Membership {
        let (mut found, mut size, mut asked) = (Membership::default(), None, BTreeSet::new());
        // The answers may tell of further members.
        loop {
            let new = {
                let state = self.state.borrow();
                let new = (0..state.members.len()).filter(|it| state.is_wanted(*it) && asked.insert(*it));
                Vec::from_iter(new.map(|index| (index, state.members[index].address.clone())))
            };
            if new.is_empty() {
                return Membership { size: size.unwrap_or(asked.len()), ..found };
            }
            let answers = join_all(new.iter().map(|(index, _)| self.probe_member(*index))).await;
            for ((_, address), answer) in new.into_iter().zip(answers) {
                match answer {
                    Ok(identity) => {
                        size = size.max(Some(identity.members.len()));
                        found.serving.entry(identity.member).or_insert(address);
                    }
                    Err(fault) => found.faults.push((address, fault)),
                }
            }
        }
    }

    async fn probe_member(&self, index: usize) -> Result<Identity, RegistryFault> {
        let ask = async {
            let once_tried = |state: &State| {
                let Member { connection, fault, .. } = &state.members[index];
                (connection.is_some() || fault.is_some()).then(|| state.usable(index).cloned())
            };
            let connection = self.wait_for(once_tried).await.ok_or_else(|| unreachable("not connected"))?;
            let (identity, reply) =
                futures::join!(self.recount(index, &connection), connection.run(&self.probe));
            term_if_served(reply).and(identity)
        };
        let silent = || Err(unreachable(format!("silent for {MEMBER_PROBE_WAIT:?}")));
        self.env.timeout(MEMBER_PROBE_WAIT, ask).await.unwrap_or_else(silent)
    }

    pub fn late_after(&self, txn: &Txn) -> Duration {
        (2 * self.pace.lock().usual[usize::from(txn.is_write())]).clamp(LATE_AFTER.0, LATE_AFTER.1)
    }

    /// Sends `txn` once, and learns from the answer how quick etcd is, and whether it has a new leader.
    pub async fn send(&self, route: Route, txn: &Txn) -> Result<TxnReply, RegistryFault> {
        let sent = self.env.now();
        let reply = route.connection.run(txn).await?;
        let (now, term) = (self.env.now(), reply.header.raft_term);
        {
            let Pace { last_answer, usual } = &mut *self.pace.lock();
            let usual = &mut usual[usize::from(txn.is_write())];
            (*last_answer, *usual) = (now, (*usual + (now - sent)) / 2);
        }
        self.state.send_if_modified(|state| {
            let outdated = state.route.as_mut().filter(|it| it.session == route.session && it.term < term);
            outdated.map(|it| it.term = term).is_some()
        });
        Ok(reply)
    }

    async fn wait_for<T>(&self, find: impl Fn(&State) -> Option<T>) -> T {
        let mut states = self.state.subscribe();
        loop {
            if let Some(found) = find(&states.borrow_and_update()) {
                return found;
            }
            states.changed().await.expect("this holds the sender");
        }
    }

    pub async fn pause(&self, failing_since: Instant) {
        let pause = retry_pause(self.env.now() - failing_since);
        self.env.sleep(pause.mul_f64(0.75 + self.env.random_fraction() / 2.0)).await;
    }

    /// Each new kind of fault is logged once.
    fn set_fault(&self, index: usize, fault: Option<RegistryFault>) {
        self.state.send_if_modified(|state| {
            let Member { address, fault: known, .. } = &mut state.members[index];
            match (&fault, known.as_ref().map(|known| known.kind)) {
                (Some(fault), known) if known != Some(fault.kind) => {
                    tracing::warn!("etcd at {address} {fault}")
                }
                (None, Some(_)) => tracing::info!("etcd at {address} answers again"),
                _ => {}
            }
            // A probe may be waiting for the first try.
            std::mem::replace(known, fault).is_none() && known.is_some()
        });
    }

    /// Members that are not in use are connected too, so that an incarnation outlasts the loss of any one.
    async fn keep_connected(&self, index: usize) -> Infallible {
        let (address, mut failing_since) =
            (self.state.borrow().members[index].address.clone(), self.env.now());
        loop {
            self.wait_for(|state| state.is_wanted(index).then_some(())).await;
            let open = async {
                let connection = Connection::open(&self.env, &address).await?;
                let identity = connection.identify().await?;
                self.state.send_modify(|state| {
                    state.members[index].connection = Some(connection.clone());
                    state.learn(index, identity);
                });
                Ok(connection)
            };
            let opened = self.env.now();
            let fault = match self.within_timeout(open).await {
                Ok(connection) => {
                    let fault = tokio::select! {
                        biased;
                        fault = connection.ended(self.absent_key.clone()) => fault,
                        never = self.recheck_while_foreign(index, &connection) => match never {},
                        never = self.recount_after_changes(index, &connection) => match never {},
                    };
                    if self.env.now() > opened + REQUEST_TIMEOUT {
                        failing_since = self.env.now();
                    }
                    fault
                }
                Err(fault) => fault,
            };
            self.state.send_modify(|state| {
                state.members[index].is_admitted = false;
                state.connections_ended += u64::from(state.members[index].connection.take().is_some())
            });
            self.set_fault(index, Some(fault));
            self.pause(failing_since).await;
        }
    }

    /// Asks a member for its list again.
    async fn recount(&self, index: usize, connection: &Connection) -> Result<Identity, RegistryFault> {
        let identity = connection.identify().await?;
        self.state.send_modify(|state| {
            if state.members[index]
                .connection
                .as_ref()
                .is_some_and(|it| it.incarnation == connection.incarnation)
            {
                state.learn(index, identity.clone());
            }
        });
        Ok(identity)
    }

    /// A member may seem foreign only until others have answered, or until they have been added to its cluster.
    async fn recheck_while_foreign(&self, index: usize, connection: &Connection) -> Infallible {
        loop {
            let admitted = self.wait_for(|state| state.require_registry(index).ok());
            if self.env.timeout(FOREIGN_RECHECK, admitted).await.is_some() {
                self.set_fault(index, None);
                self.wait_for(|state| state.require_registry(index).err()).await;
            }
            let fault = self.state.borrow().require_registry(index).err();
            self.set_fault(index, fault);
            self.within_timeout(self.recount(index, connection)).await.ok();
        }
    }

    /// Members may be added, removed or replaced, which changes which are most. The signs of that are an election, the end
    /// of a connection, and a member that gives another list. While one is missing, the member in use is asked too.
    /// An addition has no sign, so that member is also asked now and then.
    async fn recount_after_changes(&self, index: usize, connection: &Connection) -> Infallible {
        let signs = |state: &State| Some((state.route.as_ref()?.term, state.connections_ended));
        let is_in_use = |state: &State| state.route.as_ref().is_some_and(|it| it.member == index);
        let is_in_doubt =
            |state: &State| state.do_lists_differ() || (is_in_use(state) && state.lacks_a_member());
        let mut counted_at = self.wait_for(signs).await;
        loop {
            let sign =
                self.wait_for(|state| signs(state).filter(|it| *it != counted_at || is_in_doubt(state)));
            let now = match self.env.timeout(RECOUNT_INTERVAL, sign).await {
                Some(now) => now,
                None if is_in_use(&self.state.borrow()) => counted_at,
                None => continue,
            };
            if self.within_timeout(self.recount(index, connection)).await.is_ok() {
                counted_at = now;
            }
            let election = self.wait_for(|state| signs(state).filter(|(term, _)| *term != now.0));
            self.env.timeout(RECOUNT_PAUSE, election).await;
        }
    }

    async fn within_timeout<T>(
        &self,
        request: impl Future<Output = Result<T, RegistryFault>>,
    ) -> Result<T, RegistryFault> {
        let silent = || Err(unreachable(format!("silent for {REQUEST_TIMEOUT:?}")));
        self.env.timeout(REQUEST_TIMEOUT, request).await.unwrap_or_else(silent)
    }

    async fn keep_routed(&self) -> Infallible {
        let members = self.state.borrow().named;
        // Other processes spread over the members.
        let mut route = self.search(self.home.unwrap_or(self.env.random() as usize % members)).await;
        let (mut pauses, mut pause) = (Backoff::new(SEARCH_PAUSE.0, SEARCH_PAUSE.1), Duration::ZERO);
        loop {
            let found = self.env.now();
            let suspected = async {
                self.env.sleep(pause).await;
                // A request that is still in trouble will say so again.
                self.suspicion.notified().now_or_never();
                self.suspicion.notified().await;
            };
            tokio::select! {
                biased;
                () = self.wait_for(|it| (!it.is_usable(route.member, &route.connection)).then_some(())) => {}
                () = suspected => {}
                () = self.keep_alive(&route) => {}
                () = self.await_home(&route) => {}
            }
            // Only a search that follows at once is a repeat. Or a late answer now and then would delay the one that matters.
            if self.env.now() > found + 2 * pause.max(SEARCH_PAUSE.0 * 4) {
                pauses.reset();
            }
            let next = self.search(self.home.unwrap_or(route.member)).await;
            let is_same = (next.session, next.term) == (route.session, route.term);
            (route, pause) = (next, if is_same { pauses.next_pause(&self.env) } else { Duration::ZERO });
        }
    }

    /// Returns when the member in use fails to answer in time. Any request's answer will do.
    async fn keep_alive(&self, route: &Route) {
        loop {
            let answered = self.pace.lock().last_answer;
            self.env.sleep_until(answered + KEEP_ALIVE.mul_f64(1.0 + self.env.random_fraction() / 3.0)).await;
            if self.pace.lock().last_answer == answered {
                let probe = self.send(route.clone(), &self.probe);
                match self.env.timeout(self.late_after(&self.probe), probe).await.map(term_if_served) {
                    Some(Ok(_)) => self.pace.lock().last_answer = self.env.now(),
                    Some(Err(_)) | None => return,
                }
            }
        }
    }

    /// Returns when the member in this zone is not in use, and answers promptly. No request waits for these probes.
    async fn await_home(&self, route: &Route) {
        let Some(home) = self.home.filter(|it| *it != route.member) else {
            return std::future::pending().await;
        };
        loop {
            self.env.sleep_roughly(KEEP_ALIVE).await;
            let connection = self.wait_for(|it| it.usable(home).cloned()).await;
            if let Some(Ok(_)) = self.env.timeout(STAY_MARGIN, connection.run(&self.probe)).await {
                return;
            }
        }
    }

    /// Routes requests to the first member that answers, or to the `preferred` one if that is not far behind.
    async fn search(&self, preferred: usize) -> Route {
        let began = self.env.now();
        self.state.send_modify(|state| state.searching_since = Some(began));
        let mut answers = Box::pin(self.for_each_member(|index| self.await_answer(index)).fuse());
        let mut answer = answers.select_next_some().await;
        if answer.member != preferred && self.state.borrow().members[preferred].fault.is_none() {
            let mut own = pin!(answers.filter(|other| std::future::ready(other.member == preferred)));
            answer =
                self.env.timeout(answer.took + STAY_MARGIN, own.next()).await.flatten().unwrap_or(answer);
        }
        let Answer { member, connection, identity, term, .. } = answer;
        let session = self.state.borrow().route.as_ref().map_or(Session(0), |last| {
            Session(last.session.0 + u64::from(last.connection.incarnation != connection.incarnation))
        });
        let route = Route { connection, session, term, member };
        self.pace.lock().last_answer = self.env.now();
        self.state.send_modify(|state| {
            let found = identity.pin(state.called());
            assert_eq!(
                state.pinned.get_or_insert(found).cluster,
                identity.cluster,
                "a process uses one etcd cluster"
            );
            (state.route, state.searching_since) = (Some(route.clone()), None);
            state.follow_member_in_use();
            // The others are not asked any further, so what they said in the same trouble would never be taken back.
            let connected = state.members.iter_mut().filter(|member| member.connection.is_some());
            connected
                .for_each(|member| drop(member.fault.take_if(|it| it.kind != RegistryFaultKind::Foreign)));
        });
        route
    }

    /// A process that uses its own zone's member asks the others only once that has failed, or has had [`HOME_PATIENCE`].
    async fn await_turn(&self, member: usize) {
        let in_use = self.state.borrow().route.clone();
        let Some(home) = in_use.filter(|it| Some(it.member) == self.home && it.member != member) else {
            return;
        };
        let has_failed = self.wait_for(|it| (!it.is_usable(home.member, &home.connection)).then_some(()));
        self.env.timeout(HOME_PATIENCE, has_failed).await;
    }

    async fn await_answer(&self, member: usize) -> Answer {
        self.await_turn(member).await;
        let began = self.env.now();
        loop {
            let find = |it: &State| Some((it.usable(member)?.clone(), it.members[member].identity.clone()?));
            let (connection, identity) = self.wait_for(find).await;
            let sent = self.env.now();
            let outcome = term_if_served(self.within_timeout(connection.run(&self.probe)).await);
            self.set_fault(member, outcome.clone().err());
            if let Ok(term) = outcome {
                return Answer { member, connection, identity, term, took: self.env.now() - sent };
            }
            self.pause(began).await;
        }
    }
}

struct Answer {
    member: usize,
    connection: Connection,
    identity: Identity,
    term: u64,
    took: Duration,
}

/// A refusal that any member would give shows that this one serves, and requests must get there to hear it.
fn term_if_served(outcome: Result<TxnReply, RegistryFault>) -> Result<u64, RegistryFault> {
    match outcome {
        Ok(reply) => Ok(reply.header.raft_term),
        Err(fault) if handling(fault.kind) == Handling::Retry => Err(fault),
        Err(_) => Ok(0),
    }
}
