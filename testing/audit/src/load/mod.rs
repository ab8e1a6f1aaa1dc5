//! The workload. Every actor uses only the public client, and records what it sends and gets back.

mod access;
mod actor;
mod admin;
mod api;
mod applications;
mod bank;
mod contracts;
mod flood;
mod http;
mod intruders;
mod kafka;
mod late;
mod onlooker;
mod python;
mod readers;
mod retention;
mod scales;
mod stages;
mod transactions;
mod writers;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anabranch_client::{Autoscale, Error, Retention, Right, Secret, StreamSettings};
use anyhow::{Context, Result, anyhow, ensure};
use strum::VariantArray;

pub use self::access::Access;
use self::actor::{Actor, Shared, Temper};
pub use self::applications::implied;
use self::applications::{Claims, Interrupted, Job, Language, Namesakes, Renumberer, Script};
pub use self::bank::{Bank, wall_clock};
use self::kafka::KafkaActor;
use self::writers::Pace;
use crate::event::Topic;
use crate::record::{Fact, Recorder};
use crate::rights::Guise;

/// Long enough that only a hang reaches it, however slow the machine.
pub const STALLED_AFTER: Duration = Duration::from_secs(120);
/// A hasty administrator that has been awaited for this long tries without deadlines or broken calls.
const OVERDUE_AFTER: Duration = Duration::from_secs(60);
/// For the final read of a run that has failed already, which only adds evidence.
const LAST_LOOK: Duration = Duration::from_secs(15);
/// Of each temper, for each stream.
const TERMINALS: u8 = 3;
const SEGMENTS_AT_FIRST: u32 = 4;
/// No run comes near these, so nothing may be removed, whatever the clocks do.
const AMPLE: Retention = Retention { age: Some(Duration::from_secs(7 * 86_400)), bytes: Some(1 << 40) };
const RESTLESS: Autoscale = Autoscale { min_segments: 1, max_segments: 12, events_per_s: 200.0, react_s: 3 };

/// Which actors there are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mix {
    /// None, for a scenario whose own requests are all that it judges.
    Idle,
    /// The quiet ones, and writers that give one number several keys.
    Renumbering,
    /// The quiet ones, and callers that hold single answers to the documents.
    Contracts,
    /// A few patient writers, workers and readers, with no scales, so that the logs grow slowly.
    Quiet,
    /// Those that use the Rust client for events. None needs any particular host.
    Core,
    /// The core, and a crowd that keeps asking the controller for transactions.
    Crowded,
    /// The core, and applications that cancel calls, go on after errors, or act on what they are told.
    Applications,
    /// The core without its busy writer, and with keyed state, timers, a compacted table and brisk terminals.
    Light,
    /// The core, with HTTP, Python, retention, other clients and administrators.
    Full,
}

pub struct Load {
    mix: Mix,
    shared: Arc<Shared>,
    producers: Crew,
    consumers: Crew,
}

impl Load {
    /// Makes streams of its own, and starts every actor.
    pub fn start(access: Access, record: &Path, seed: u64, mix: Mix) -> Result<Self> {
        let recorder = Recorder::create(record)?;
        let prefix = format!("audit-{}", recorder.now().0);
        recorder.add(Fact::Began { prefix: prefix.clone() });
        let mut shared = Shared::new(access, prefix, recorder, seed)?;
        if shared.access.ca.is_some() {
            let mint =
                || finish_in_time("make a token", shared.mint("load", &[Right::Admin], &shared.prefix));
            shared.tokens = vec![mint()?, mint()?];
        }
        let shared = Arc::new(shared);
        finish_in_time("create the streams", create_streams(&shared))?;

        let (mut producers, mut consumers) = (Crew::new(&shared), Crew::new(&shared));
        if mix == Mix::Idle {
            return Ok(Self { mix, shared, producers, consumers });
        }
        let is_quiet = matches!(mix, Mix::Quiet | Mix::Renumbering | Mix::Contracts);
        for temper in Temper::ALL.into_iter().filter(|&temper| !is_quiet || temper == Temper::Patient) {
            for topic in Topic::WRITTEN {
                producers.add(temper, writers::Anonymous { topic, pace: Pace::Easy });
                producers.add(temper, writers::Named::new(topic, shared.new_author()));
            }
            if !is_quiet {
                producers.add(temper, transactions::Transactor);
            }
            for (input, output) in Topic::STAGES {
                consumers.add(temper, stages::Stage { input, output });
            }
        }
        if mix == Mix::Renumbering {
            for temper in Temper::ALL {
                Renumberer::all(&shared.prefix, temper).for_each(|actor| producers.add(temper, actor));
            }
        }
        if mix == Mix::Contracts {
            contracts::Contract::VARIANTS.iter().for_each(|&actor| producers.add(Temper::Patient, actor));
        }
        if is_quiet {
            consumers.add(Temper::Patient, readers::Follower::default());
            consumers.add(Temper::Patient, readers::CutReader);
            return Ok(Self { mix, shared, producers, consumers });
        }
        if mix != Mix::Light {
            producers.add(Temper::Patient, writers::Anonymous { topic: Topic::Payments, pace: Pace::Busy });
        }
        producers.add(Temper::Patient, writers::Anonymous { topic: Topic::Transfers, pace: Pace::Bursts });
        consumers.add(Temper::Patient, scales::Scaler);
        if mix == Mix::Full {
            consumers.add(Temper::Patient, onlooker::Onlooker);
        }
        consumers.add(Temper::Hasty, transactions::Inquirer);
        consumers.add(Temper::Patient, readers::Follower::default());
        consumers.add(Temper::Mortal, readers::Follower::default());
        consumers.add(Temper::Patient, readers::CutReader);
        consumers.add(Temper::Patient, readers::Visitor);
        let mut load = Self { mix, shared, producers, consumers };
        if mix == Mix::Crowded {
            load.producers.add(Temper::Hasty, transactions::Crowd);
        }
        if mix == Mix::Applications {
            load.add_applications();
        }
        if matches!(mix, Mix::Applications | Mix::Light | Mix::Full) {
            load.producers.add(Temper::Patient, applications::Accountant::default());
            Temper::ALL.into_iter().for_each(|temper| load.producers.add(temper, applications::Bookkeeper));
        }
        if mix == Mix::Light {
            load.producers.add(Temper::Patient, applications::Table::default());
            load.producers.add(Temper::Patient, applications::Clerk::default());
            for temper in Temper::ALL {
                load.producers.add(temper, applications::Joiner);
                load.producers.add(temper, writers::Tills(Topic::Payments));
            }
        }
        if mix != Mix::Full {
            load.add_terminals();
            return Ok(load);
        }
        for limit in 0..retention::LIMITS.len() {
            load.consumers.add(Temper::Patient, retention::Keeper::new(limit));
        }
        if !load.shared.access.http.is_empty() {
            load.add_http();
        }
        if load.shared.access.python.is_some() {
            load.add_python();
        }
        if load.shared.access.ca.is_some() {
            load.add_other_clients()?;
        }
        load.add_terminals();
        load.add_administrators();
        Ok(load)
    }

    /// Adds Kafka's clients, if there is a way in for them.
    pub fn add_kafka(&mut self) -> Result<()> {
        if self.shared.access.kafka.is_empty() {
            return Ok(());
        }
        finish_in_time("create the topics", kafka::create_topics(&self.shared))?;
        for temper in [Temper::Patient, Temper::Mortal] {
            self.producers.add(temper, KafkaActor::Producer);
            self.producers.add(temper, KafkaActor::Transactor);
            self.consumers.add(temper, KafkaActor::Copier);
        }
        self.producers.add(Temper::Patient, KafkaActor::Inspector { sent: 0, known: 0 });
        self.consumers.add(Temper::Patient, KafkaActor::follower());
        self.consumers.add(Temper::Patient, KafkaActor::Scaler);
        Ok(())
    }

    fn add_terminals(&mut self) {
        for temper in Temper::ALL {
            for topic in Topic::WRITTEN {
                for pace in (0..TERMINALS).map(Pace::Terminal) {
                    self.producers.add(temper, writers::Anonymous { topic, pace });
                }
                self.producers.add(temper, writers::Named::terminal(topic, self.shared.new_author()));
            }
        }
    }

    fn add_applications(&mut self) {
        let (shared, crew) = (&self.shared, &mut self.producers);
        let claims = || Claims::new(format!("{}-claims-{}", shared.prefix, shared.new_author().0));
        for temper in [Temper::Patient, Temper::Hasty] {
            self.consumers.add(temper, Interrupted { input: Topic::Payments, output: Topic::Scored });
            crew.add(temper, Job { language: Language::Rust, claims: claims() });
            crew.add(temper, Script(claims()));
        }
        crew.add(Temper::Patient, Namesakes(claims()));
        if shared.access.python.is_some() {
            crew.add(Temper::Patient, Job { language: Language::Python, claims: claims() });
            crew.add(Temper::Hasty, Job { language: Language::ForgivingPython, claims: claims() });
        }
    }

    fn add_administrators(&mut self) {
        let (shared, crew) = (&self.shared, &mut self.producers);
        let subject = || admin::Subject(shared.new_author());
        for temper in [Temper::Patient, Temper::Hasty] {
            for over_http in [false].into_iter().chain((!shared.access.http.is_empty()).then_some(true)) {
                crew.add(temper, admin::Configurer::new(subject(), over_http));
                crew.add(temper, admin::StreamRecreator::new(subject(), over_http));
                crew.add(temper, admin::NameReuser::new(subject(), over_http));
            }
            crew.add(temper, admin::GroupRecreator(subject()));
        }
        crew.add(Temper::Hasty, transactions::Recommitter);
        crew.add(Temper::Hasty, admin::Drainer::default());
        if shared.access.ca.is_some() {
            crew.add(Temper::Hasty, admin::TokenCycler::default());
            crew.add(Temper::Hasty, admin::QuotaSetter(subject()));
            crew.add(Temper::Patient, admin::NameReuser::freeing_its_client(subject()));
        }
    }

    fn add_http(&mut self) {
        for temper in Temper::ALL {
            self.producers.add(temper, http::HttpWriter::new(Topic::Payments, self.shared.new_author()));
        }
        self.consumers.add(Temper::Mortal, http::HttpReader::new(Topic::Payments));
    }

    fn add_python(&mut self) {
        let (topic, author) = (Topic::Payments, self.shared.new_author());
        self.producers.add(Temper::Mortal, python::PythonWriter { topic, author, saved: 0 });
        self.producers.add(Temper::Hasty, python::PythonTransactor { topic });
        self.consumers.add(Temper::Mortal, python::PythonWorker { input: topic, output: Topic::Scored });
        self.consumers.add(Temper::Mortal, python::PythonReader::new(Topic::Archived));
    }

    fn add_other_clients(&mut self) -> Result<()> {
        let shared = &self.shared;
        let mint =
            |client, right, prefix| finish_in_time("make a token", shared.mint(client, &[right], prefix));
        let writer = mint("writer", Right::Write, &shared.prefix)?;
        let tokens = vec![
            (Guise::Nobody, None),
            (Guise::Forger, Some(Secret::draw())),
            (Guise::Neighbour, Some(mint("neighbour", Right::Admin, "audit-neighbour")?)),
            (Guise::Monitor, Some(mint("monitor", Right::Monitor, "")?)),
            (Guise::Reader, Some(mint("reader", Right::Read, &shared.prefix)?)),
            (Guise::Writer, Some(writer.clone())),
        ];
        let named = writers::Named::new(Topic::Transfers, shared.new_author());
        self.producers.add(Temper::Mortal, named.namesake(shared.new_author(), writer));
        self.producers.add(Temper::Mortal, named);
        self.producers.add(Temper::Patient, intruders::Intruder { tokens });
        self.producers.add(Temper::Patient, intruders::Revoker);
        Ok(())
    }

    /// A call that is held back makes its client wait for a timeout, which would hide the waits that the store causes.
    pub fn stop_late_copies(&self) {
        self.shared.redelivery.stop();
    }

    pub fn recorder(&self) -> &Recorder {
        &self.shared.recorder
    }

    pub fn access(&self) -> &Access {
        &self.shared.access
    }

    pub fn name_of(&self, topic: Topic) -> String {
        topic.name(&self.shared.prefix)
    }

    /// While long-term objects are hidden or damaged, a reader may be refused. It may never be misled.
    pub fn excuse_refused_reads(&self, excuses: bool) {
        self.shared.objects_are_away.store(excuses, Ordering::Relaxed);
    }

    /// Stops everything without waiting for the stages, and reads all that the store holds.
    pub fn abandon(mut self) -> Result<()> {
        self.shared.redelivery.stop();
        self.producers.stop()?;
        self.consumers.stop()?;
        self.with_topics(LAST_LOOK, "read the topics", kafka::read_whole(&self.shared));
        read_whole(&self.shared, LAST_LOOK)
    }

    pub fn slow_down(&self, times: u64) {
        self.shared.slowdown.store(times, Ordering::Relaxed);
    }

    /// Adds the clients that [`Self::flood`] sets going.
    pub fn add_flooders(&mut self) {
        (0..flood::FLOODERS).for_each(|number| self.producers.add(Temper::Patient, flood::Flooder(number)));
    }

    /// Begins or ends a flood. Floods may overlap.
    pub fn flood(&self, begins: bool) {
        match begins {
            true => self.shared.floods.fetch_add(1, Ordering::Relaxed),
            false => self.shared.floods.fetch_sub(1, Ordering::Relaxed),
        };
    }

    /// From now on, the load drains a host now and then. It never does unless it is told that it may.
    pub fn allow_drains(&self) {
        self.shared.drains.allow(true);
    }

    /// Waits until no host is drained by the load, or records that one still is.
    pub fn forbid_drains(&self) -> Result<bool> {
        self.require(|| Ok(Vec::from_iter((!self.shared.drains.allow(false)).then(|| "an undrain".into()))))
    }

    /// Waits until every actor has done something that it began after this call, or records those that have not.
    /// `meanwhile` is told who they are.
    pub fn require_progress(&self, mut meanwhile: impl FnMut(&[String]) -> Result<()>) -> Result<bool> {
        let (since, start) = (self.recorder().now(), Instant::now());
        self.require(|| {
            if start.elapsed() > OVERDUE_AFTER {
                self.shared.mark_overdue(since);
            }
            let idle = self.shared.idle_since(since);
            meanwhile(&idle).map(|()| idle)
        })
    }

    /// Stops writing, lets the stages catch up, stops everything, and reads all that the store holds.
    pub fn finish(mut self) -> Result<()> {
        // A late write may rightly be stored, so none may come once the stages are catching up.
        self.shared.redelivery.stop();
        self.producers.stop()?;
        for (first, last) in [(Topic::Payments, Topic::Settled), (Topic::Transfers, Topic::Archived)] {
            if let Ok(written) = finish_in_time("count the input", readers::count(&self.shared, first)) {
                self.require(|| Ok(self.shared.undrained(first, last, written)))?;
            }
        }
        let have_expired =
            || self.mix != Mix::Full || self.shared.expired.lock().iter().all(|&expired| expired);
        self.require(|| Ok(Vec::from_iter((!have_expired()).then(|| "retention".into()))))?;
        self.with_topics(STALLED_AFTER, "have the input topic copied", kafka::await_copiers(&self.shared));
        self.consumers.stop()?;
        self.with_topics(STALLED_AFTER, "read the topics", kafka::read_whole(&self.shared));
        read_whole(&self.shared, STALLED_AFTER)
    }

    /// Does the work if Kafka's clients take part, and records its failure.
    fn with_topics(&self, limit: Duration, what: &str, work: impl Future<Output = Result<(), Error>>) {
        if !self.shared.access.kafka.is_empty()
            && let Err(error) = finish_within(limit, what, work)
        {
            self.recorder().add(Fact::Stalled { what: format!("{error:#}") });
        }
    }

    fn require(&self, mut lacking: impl FnMut() -> Result<Vec<String>>) -> Result<bool> {
        let start = Instant::now();
        loop {
            let lacking = lacking()?;
            if lacking.is_empty() {
                return Ok(true);
            }
            if self.mix != Mix::Full && self.recorder().has_unreadable() {
                return Ok(false);
            }
            if start.elapsed() > STALLED_AFTER {
                let what = format!("no progress in {STALLED_AFTER:?} by: {}", lacking.join("; "));
                self.recorder().add(Fact::Stalled { what });
                return Ok(false);
            }
            thread::sleep(Duration::from_millis(50));
        }
    }
}

/// Adds a new final read to a record, against which all of it is then judged.
pub fn read_again(access: Access, record: &Path, prefix: String) -> Result<()> {
    read_whole(&Shared::new(access, prefix, Recorder::create(record)?, 0)?, STALLED_AFTER)
}

fn read_whole(shared: &Shared, limit: Duration) -> Result<()> {
    if let Err(error) = finish_within(limit, "read every stream", readers::read_whole(shared)) {
        shared.recorder.add(Fact::Stalled { what: format!("{error:#}") });
    }
    shared.record_counts();
    shared.recorder.flush()
}

async fn create_streams(shared: &Shared) -> Result<(), Error> {
    let client = shared.connect(Temper::Patient).await?;
    for topic in Topic::ALL {
        let autoscale = (topic == Topic::Settled).then_some(RESTLESS);
        match client
            .create_stream(
                &topic.name(&shared.prefix),
                SEGMENTS_AT_FIRST,
                StreamSettings { retention: AMPLE, autoscale },
            )
            .await
        {
            Ok(_) | Err(Error::StreamExists(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn finish_in_time<T>(what: &str, work: impl Future<Output = Result<T, Error>>) -> Result<T> {
    finish_within(STALLED_AFTER, what, work)
}

fn finish_within<T>(limit: Duration, what: &str, work: impl Future<Output = Result<T, Error>>) -> Result<T> {
    let result = actor::runtime().block_on(async { tokio::time::timeout(limit, work).await });
    result
        .map_err(|_| anyhow!("no end in {limit:?}"))
        .and_then(|result| Ok(result?))
        .with_context(|| format!("cannot {what}"))
}

/// Actors that stop together, as they do if this is dropped.
struct Crew {
    shared: Arc<Shared>,
    stop: tokio::sync::watch::Sender<bool>,
    threads: Vec<JoinHandle<()>>,
}

impl Crew {
    fn new(shared: &Arc<Shared>) -> Self {
        Self { shared: shared.clone(), stop: tokio::sync::watch::Sender::new(false), threads: Vec::new() }
    }

    fn add(&mut self, temper: Temper, actor: impl Actor) {
        self.threads.push(actor::start(self.shared.clone(), temper, actor, self.stop.subscribe()));
    }

    fn stop(&mut self) -> Result<()> {
        self.stop.send_replace(true);
        let panics = self.threads.drain(..).filter_map(|thread| thread.join().err()).count();
        ensure!(panics == 0, "{panics} of the load's actors panicked");
        Ok(())
    }
}
