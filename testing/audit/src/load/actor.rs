//! An actor lives one life after another, each with a client and a runtime of its own.
//!
//! Dropping the runtime ends the client's tasks and connections at once, just as killing its process would.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anabranch_client::{
    Address, Client, Credentials, Grant, Principal, Result, Right, Secret, Settings, Stream, TxnId,
};
use anabranch_platform::{Env, Metrics};
use fastrand::Rng;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use super::access::Access;
use super::admin::Drains;
use super::late::{self, Picker, Redelivery};
use super::retention::LIMITS;
use crate::event::{Author, EventId, Key, Topic};
use crate::record::{Answer, Call, Fact, Given, Recorder, Request, Time};

const RECENT_TRANSACTIONS: usize = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Temper {
    /// Never gives up and is never killed, so nothing hides it if its client hangs.
    Patient,
    /// Has deadlines so short that most faults give it errors.
    Hasty,
    /// Is killed every few seconds.
    Mortal,
}

impl Temper {
    pub const ALL: [Self; 3] = [Self::Patient, Self::Hasty, Self::Mortal];
}

pub trait Actor: Send + 'static {
    /// Whether its calls are so few that they need a [`Picker`] of their own.
    const IS_ADMINISTRATOR: bool = false;

    fn name(&self) -> String;

    /// A token to use in place of the load's own.
    fn token(&self) -> Option<Secret> {
        None
    }

    /// Runs until it fails, is done, or is killed. What it keeps in `self` survives, as if on a disk.
    async fn live(&mut self, life: &mut Life) -> Result<()>;
}

/// What all of a load's actors have in common.
pub struct Shared {
    pub recorder: Arc<Recorder>,
    pub redelivery: Arc<Redelivery>,
    pub drains: Drains,
    pub prefix: String,
    /// For asking outcomes again.
    pub transactions: Mutex<VecDeque<TxnId>>,
    /// How many events of each stream the patient follower has seen.
    pub followed: Mutex<[u64; Topic::ALL.len()]>,
    /// Whether each limit has been seen to remove events.
    pub expired: Mutex<[bool; LIMITS.len()]>,
    /// Long-term objects are hidden or damaged, so a reader may be refused.
    pub objects_are_away: AtomicBool,
    /// Writers and transactions go about this many times slower than they could. Terminals, scales and cuts are slowed only
    /// by its square root, since they rest for long already, and progress is awaited from each.
    pub slowdown: AtomicU64,
    /// How many floods the storm is calling for.
    pub floods: AtomicU32,
    /// Tokens that every host has turned away.
    pub revoked: Mutex<Vec<Secret>>,
    pub access: Access,
    /// One client's. Each connection takes any of them, so that names and transactions pass between tokens.
    pub tokens: Vec<Secret>,
    administrator: Option<Secret>,
    /// For all actors but the administrators.
    picker: Arc<Picker>,
    rng: Mutex<Rng>,
    authors: AtomicU32,
    pulses: Mutex<BTreeMap<String, Pulse>>,
    /// Of the clients whose counts are still to be recorded.
    metrics: Mutex<Vec<Arc<Metrics>>>,
}

#[derive(Default)]
struct Pulse {
    /// When the actor began the latest thing that it completed.
    began: Time,
    /// It has been awaited for long, and has completed nothing since.
    is_overdue: bool,
    last_error: Option<String>,
    /// How many of its lives have failed since then with each error, less its numbers.
    errors: BTreeMap<String, usize>,
}

impl Pulse {
    fn fail(&mut self, error: String) {
        let words = error.chars().filter(|it| it.is_alphabetic() || *it == ' ').take(50).collect();
        *self.errors.entry(words).or_default() += 1;
        self.last_error = Some(error);
    }
}

impl Shared {
    pub fn new(access: Access, prefix: String, recorder: Recorder, seed: u64) -> Result<Self> {
        let (rng, recorder) = (Mutex::new(Rng::with_seed(seed)), Arc::new(recorder));
        let redelivery = Redelivery::start(recorder.clone());
        let picker = Picker::new(&redelivery, Rng::with_seed(!seed));
        let administrator = access.token_file.as_deref().map(Credentials::read_token).transpose()?;
        let tokens = Vec::from_iter(administrator.clone());
        let (transactions, followed, expired, revoked, authors, pulses, drains) = Default::default();
        Ok(Self {
            recorder,
            redelivery,
            drains,
            picker,
            prefix,
            transactions,
            followed,
            expired,
            objects_are_away: AtomicBool::new(false),
            slowdown: AtomicU64::new(1),
            floods: AtomicU32::new(0),
            metrics: Mutex::default(),
            revoked,
            access,
            tokens,
            administrator,
            rng,
            authors,
            pulses,
        })
    }

    pub fn new_author(&self) -> Author {
        Author(self.authors.fetch_add(1, Ordering::Relaxed))
    }

    pub fn remember(&self, txn: TxnId) {
        let mut transactions = self.transactions.lock();
        transactions.truncate(RECENT_TRANSACTIONS - 1);
        transactions.push_front(txn);
    }

    pub fn deadline(&self, temper: Temper) -> Option<Duration> {
        (temper == Temper::Hasty).then(|| Duration::from_millis(self.rng.lock().u64(50..1500)))
    }

    pub fn token(&self) -> Option<Secret> {
        self.rng.lock().choice(&self.tokens).cloned()
    }

    pub async fn connect(&self, temper: Temper) -> Result<Client> {
        self.connect_as(temper, &self.access.hosts, self.token().as_ref()).await
    }

    /// Half of these clients have calls that arrive late. The others have nothing in their way.
    pub async fn connect_as(
        &self,
        temper: Temper,
        hosts: &[Address],
        token: Option<&Secret>,
    ) -> Result<Client> {
        self.connect_through(fastrand::bool().then_some(&self.picker), temper, hosts, token).await
    }

    async fn connect_through(
        &self,
        picker: Option<&Arc<Picker>>,
        temper: Temper,
        hosts: &[Address],
        token: Option<&Secret>,
    ) -> Result<Client> {
        let credentials = self.access.ca.as_ref().zip(token.cloned());
        let credentials = credentials.map(|(ca, token)| Credentials::new(ca, token)).transpose()?;
        let (env, credentials) = match picker {
            Some(picker) => (late::intercept(picker.clone(), hosts, credentials), None),
            None => (Env::real(), credentials),
        };
        let deadline = self.deadline(temper);
        let settings = Settings {
            credentials,
            write_deadline: deadline,
            call_deadline: deadline,
            ..Settings::default()
        };
        self.record_counts();
        self.metrics.lock().push(env.metrics().clone());
        Client::connect_with(&env, hosts, settings).await
    }

    /// Records the uncommon paths of the clients that have ended.
    pub fn record_counts(&self) {
        let ended = Vec::from_iter(self.metrics.lock().extract_if(.., |it| Arc::strong_count(it) == 1));
        for (what, times) in ended.iter().flat_map(|it| it.counts()) {
            self.recorder.add(Fact::ClientCounted { what: what.into(), times: times as usize });
        }
    }

    pub async fn administrator(&self) -> Result<Client> {
        self.connect_as(Temper::Patient, &self.access.hosts, self.administrator.as_ref()).await
    }

    pub async fn mint(&self, client: &str, rights: &[Right], prefix: &str) -> Result<Secret> {
        let grants = rights.iter().map(|&right| Grant { right, prefix: prefix.into() }).collect();
        self.administrator().await?.create_token(Principal { client: client.parse()?, grants }).await
    }

    /// In the order of [`Topic::ALL`].
    pub async fn streams(&self, client: &Client) -> Result<Vec<Stream>> {
        let names = Topic::ALL.map(|topic| topic.name(&self.prefix));
        futures::future::try_join_all(names.iter().map(|name| client.stream(name))).await
    }

    pub fn idle_since(&self, since: Time) -> Vec<String> {
        let pulses = self.pulses.lock();
        let idle = pulses.iter().filter(|(_, pulse)| pulse.began < since);
        idle.map(|(name, it)| format!("{name} (last error: {:?}, of {:?})", it.last_error, it.errors))
            .collect()
    }

    pub fn mark_overdue(&self, since: Time) {
        self.pulses.lock().values_mut().for_each(|pulse| pulse.is_overdue = pulse.began < since);
    }

    fn is_overdue(&self, name: &str) -> bool {
        self.pulses.lock()[name].is_overdue
    }

    async fn wait_while_overdue(&self, name: &str) {
        while self.is_overdue(name) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// Says so if `last` has yet to get all that was written to `first`, which is at least `written` events.
    pub fn undrained(&self, first: Topic, last: Topic, written: u64) -> Vec<String> {
        let followed = self.followed.lock();
        let (input, output) = (followed[first as usize].max(written), followed[last as usize]);
        if followed[first as usize] < written {
            return vec![format!("the follower, with {} of {written} {first:?}", followed[first as usize])];
        }
        Vec::from_iter(
            (output < input).then(|| format!("the stages, with {output} of {input} {first:?} {last:?}")),
        )
    }
}

#[derive(Clone)]
pub struct Life {
    pub shared: Arc<Shared>,
    pub temper: Temper,
    pub client: Client,
    pub streams: Vec<Stream>,
    pub rng: Rng,
    pub picker: Arc<Picker>,
    name: Arc<str>,
}

impl Life {
    pub fn stream(&self, topic: Topic) -> Stream {
        self.streams[topic as usize].clone()
    }

    /// A client of the same temper, that may manage nodes and tokens.
    pub async fn administrator(&self) -> Result<Client> {
        self.connect_with(self.shared.administrator.as_ref()).await
    }

    pub async fn connect_with(&self, token: Option<&Secret>) -> Result<Client> {
        self.shared.connect_through(Some(&self.picker), self.temper, &self.shared.access.hosts, token).await
    }

    pub fn now(&self) -> Time {
        self.shared.recorder.now()
    }

    pub fn record(&self, fact: Fact) {
        self.shared.recorder.add(fact);
    }

    pub fn give(&self, id: EventId, topic: Topic, txn: Option<TxnId>) {
        self.record(Fact::Gave(Given { id, topic, key: id.key(), at: self.now(), txn, source: None }));
    }

    /// For an event that a stage made `at` that time, from one that it had [recognized](Self::recognize).
    pub fn derive(
        &self,
        id: EventId,
        topic: Topic,
        txn: Option<TxnId>,
        (source, key): (EventId, Key),
        at: Time,
    ) {
        self.record(Fact::Gave(Given { id, topic, key, at, txn, source: Some(source) }));
    }

    /// `None`, and a fact that says so, if nobody wrote these bytes.
    pub fn recognize(&self, key: &[u8], payload: &[u8]) -> Option<(EventId, Key)> {
        let known = EventId::of(key, payload);
        if known.is_none() {
            self.record(Fact::Unreadable { why: format!("{} got bytes that nobody wrote", self.name) });
        }
        known
    }

    pub fn progressed(&self, began: Time) {
        let mut pulses = self.shared.pulses.lock();
        let pulse = pulses.get_mut(&*self.name).expect("every actor has a pulse");
        pulse.began = pulse.began.max(began);
        pulse.is_overdue = false;
        pulse.errors.clear();
    }

    /// Is shown in place of its last error, if it makes no progress.
    pub fn awaits(&self, what: String) {
        self.shared.pulses.lock().get_mut(&*self.name).expect("every actor has a pulse").last_error =
            Some(what);
    }

    pub fn slowdown(&self) -> u64 {
        self.shared.slowdown.load(Ordering::Relaxed)
    }

    pub fn one_in(&mut self, times: u32) -> bool {
        self.rng.u32(..times) == 0
    }

    pub async fn pause(&mut self, ms: Range<u64>) {
        tokio::time::sleep(Duration::from_millis(self.rng.u64(ms))).await;
    }

    /// Call this before making the request.
    pub fn ask(&self, request: Request) -> Asking {
        let call = Call { request, asked: self.now(), answered: Time::NEVER, answer: Answer::Unknown };
        Asking { shared: self.shared.clone(), call }
    }
}

/// A call under way. It is recorded when dropped, so even one whose client is killed is.
pub struct Asking {
    shared: Arc<Shared>,
    pub call: Call,
}

impl Asking {
    pub fn answer<T>(mut self, result: Result<T>, meaning: impl FnOnce(&T) -> Answer) -> Result<T> {
        self.call.answered = self.shared.recorder.now();
        self.call.answer = result.as_ref().map_or_else(Answer::from, meaning);
        result
    }
}

impl Drop for Asking {
    fn drop(&mut self) {
        self.shared.recorder.add(Fact::Called(self.call));
    }
}

pub fn runtime() -> Runtime {
    Builder::new_current_thread().enable_all().build().expect("a runtime needs only a few descriptors")
}

pub fn start<A: Actor>(
    shared: Arc<Shared>,
    temper: Temper,
    mut actor: A,
    mut stop: watch::Receiver<bool>,
) -> JoinHandle<()> {
    let name = format!("{temper:?} {}", actor.name());
    shared.pulses.lock().insert(name.clone(), Pulse::default());
    let mut rng = shared.rng.lock().fork();
    let picker =
        if A::IS_ADMINISTRATOR { Picker::new(&shared.redelivery, rng.fork()) } else { shared.picker.clone() };
    let thread = thread::Builder::new().name(name.clone());
    let lives = move || {
        loop {
            // Now and then a life is long, so that even a slow machine gets something done in one.
            let lifespan = Duration::from_millis(rng.u64(200..4000) * if rng.u8(..8) == 0 { 4 } else { 1 });
            // An administrator's cycle is many calls, of which the picker breaks some. On a slow machine they may never
            // all meet a hasty deadline. So one that is overdue has neither trouble until it completes a cycle.
            let is_reprieved = A::IS_ADMINISTRATOR && temper == Temper::Hasty && shared.is_overdue(&name);
            let temper = if is_reprieved { Temper::Patient } else { temper };
            picker.set_paused(is_reprieved);
            if is_reprieved {
                println!("{name} is overdue, and tries without deadlines");
            }
            let live = async {
                let token = actor.token().or(shared.token());
                let through = (A::IS_ADMINISTRATOR || fastrand::bool()).then_some(&picker);
                let client =
                    shared.connect_through(through, temper, &shared.access.hosts, token.as_ref()).await?;
                let (streams, rng, name) = (shared.streams(&client).await?, rng.fork(), name.as_str().into());
                let (shared, picker) = (shared.clone(), picker.clone());
                actor.live(&mut Life { shared, temper, client, streams, rng, picker, name }).await
            };
            let ended = runtime().block_on(async {
                tokio::select! {
                    biased;
                    _ = stop.wait_for(|&stop| stop) => None,
                    () = tokio::time::sleep(lifespan), if temper == Temper::Mortal => Some(Ok(())),
                    () = shared.wait_while_overdue(&name), if is_reprieved => Some(Ok(())),
                    result = live => Some(result),
                }
            });
            let Some(result) = ended else { return };
            if let Err(error) = result {
                shared.pulses.lock().entry(name.clone()).or_default().fail(error.to_string());
                thread::sleep(Duration::from_millis(100));
            }
        }
    };
    thread.spawn(lives).expect("there is room for a thread")
}
