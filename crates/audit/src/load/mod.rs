//! The workload. Every actor uses only the public client, and records what it sends and gets back.

mod actor;
mod onlooker;
mod readers;
mod scales;
mod stages;
mod transactions;
mod writers;

use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anabranch_client::{Address, Error, StreamSettings};
use anyhow::{Context, Result, anyhow, ensure};

use self::actor::{Actor, Shared, Temper};
use self::writers::Pace;
use crate::event::Topic;
use crate::record::{Fact, Recorder};

/// Long enough that only a hang reaches it, however slow the machine.
const STALLED_AFTER: Duration = Duration::from_secs(120);
const SEGMENTS_AT_FIRST: u32 = 4;

pub struct Load {
    shared: Arc<Shared>,
    producers: Crew,
    consumers: Crew,
}

impl Load {
    /// Makes streams of its own, and starts every actor.
    pub fn start(hosts: Vec<Address>, record: &Path, seed: u64) -> Result<Self> {
        let recorder = Recorder::create(record)?;
        let prefix = format!("audit-{}", recorder.now().0);
        recorder.add(Fact::Began { prefix: prefix.clone() });
        let shared = Arc::new(Shared::new(hosts, prefix, recorder, seed));
        finish_in_time("create the streams", create_streams(&shared))?;

        let (mut producers, mut consumers) = (Crew::new(&shared), Crew::new(&shared));
        for temper in Temper::ALL {
            for topic in Topic::WRITTEN {
                producers.add(temper, writers::Anonymous { topic, pace: Pace::Easy });
                producers.add(temper, writers::Named::new(topic, shared.new_author()));
            }
            producers.add(temper, transactions::Transactor);
            for (input, output) in Topic::STAGES {
                consumers.add(temper, stages::Stage { input, output });
            }
        }
        producers.add(Temper::Patient, writers::Anonymous { topic: Topic::Payments, pace: Pace::Busy });
        producers.add(Temper::Patient, writers::Anonymous { topic: Topic::Transfers, pace: Pace::Bursts });
        consumers.add(Temper::Patient, scales::Scaler);
        consumers.add(Temper::Patient, onlooker::Onlooker);
        consumers.add(Temper::Hasty, transactions::Inquirer);
        consumers.add(Temper::Patient, readers::Follower::default());
        consumers.add(Temper::Mortal, readers::Follower::default());
        consumers.add(Temper::Patient, readers::CutReader);
        consumers.add(Temper::Patient, readers::Visitor);
        Ok(Self { shared, producers, consumers })
    }

    pub fn recorder(&self) -> &Recorder {
        &self.shared.recorder
    }

    /// Waits until every actor has done something that it began after this call, or records those that have not.
    pub fn require_progress(&self, mut meanwhile: impl FnMut() -> Result<()>) -> Result<bool> {
        let since = self.recorder().now();
        self.require(|| meanwhile().map(|()| self.shared.idle_since(since)))
    }

    /// Stops writing, lets the stages catch up, stops everything, and reads all that the store holds.
    pub fn finish(mut self) -> Result<()> {
        self.producers.stop()?;
        for (first, last) in [(Topic::Payments, Topic::Settled), (Topic::Transfers, Topic::Archived)] {
            if let Ok(written) = finish_in_time("count the input", readers::count(&self.shared, first)) {
                self.require(|| Ok(self.shared.undrained(first, last, written)))?;
            }
        }
        self.consumers.stop()?;
        read_whole(&self.shared)
    }

    fn require(&self, mut lacking: impl FnMut() -> Result<Vec<String>>) -> Result<bool> {
        let start = Instant::now();
        loop {
            let lacking = lacking()?;
            if lacking.is_empty() {
                return Ok(true);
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
pub fn read_again(hosts: Vec<Address>, record: &Path, prefix: String) -> Result<()> {
    read_whole(&Shared::new(hosts, prefix, Recorder::create(record)?, 0))
}

fn read_whole(shared: &Shared) -> Result<()> {
    if let Err(error) = finish_in_time("read every stream", readers::read_whole(shared)) {
        shared.recorder.add(Fact::Stalled { what: format!("{error:#}") });
    }
    shared.recorder.flush()
}

async fn create_streams(shared: &Shared) -> Result<(), Error> {
    let client = shared.connect(Temper::Patient).await?;
    for topic in Topic::ALL {
        match client
            .create_stream(&topic.name(&shared.prefix), SEGMENTS_AT_FIRST, StreamSettings::default())
            .await
        {
            Ok(_) | Err(Error::StreamExists(_)) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

fn finish_in_time<T>(what: &str, work: impl Future<Output = Result<T, Error>>) -> Result<T> {
    let result = actor::runtime().block_on(async { tokio::time::timeout(STALLED_AFTER, work).await });
    result
        .map_err(|_| anyhow!("no end in {STALLED_AFTER:?}"))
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
