//! One worker of a stage, through all its lives. What it records survives its crashes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_platform::Env;
use anyhow::Result;
use futures::FutureExt;
use tokio::sync::watch;
use tokio::task::{JoinHandle, yield_now};
use tokio::time::{sleep, timeout};

use super::life::Life;
use super::observe;
use super::scene::Scene;
use crate::affliction::Afflictions;
use crate::clock::Clock;
use crate::events::payload::{self, AUDIT_BYTES, Header};
use crate::history::{Answer, Attempt, AttemptId, History, Moment, Reader, Reading, Request, Totals};
use crate::store::{self, Error, Step, Stream, Transaction};
use crate::workload::{Action, Mode};

/// How long a commit that is under way at the end of the drain, or an abandoned one, may take to be answered.
const LAST_ANSWER_WITHIN: Duration = Duration::from_secs(30);
const RESTART_AFTER_FAILURE: Duration = Duration::from_secs(1);

struct Worker {
    scene: Arc<Scene>,
    clock: Clock,
    stage: u32,
    number: u32,
    inputs: Reading,
    attempts: Vec<Attempt>,
    /// The round of the open attempt, which is the last of `attempts`.
    open_round: Option<u64>,
    spoiled_round: Option<u64>,
    committed: watch::Sender<()>,
    /// The attempts whose answers come while the worker goes on.
    late_commits: Vec<(usize, JoinHandle<(Answer, Moment)>)>,
    buffer: Vec<u8>,
}

/// A client instance, and the streams that it uses.
struct Session {
    input: Stream,
    output: Stream,
    audit: Option<Stream>,
}

enum Exit {
    Stopped,
    Abandoned(Option<Box<Transaction>>),
}

pub async fn run(scene: Arc<Scene>, stage: u32, number: u32, mut faults: Afflictions) -> Result<History> {
    let mut life = Life::new();
    let mut session = Some(Session::connect(&scene, &life.env(), stage).await?);
    scene.tally.connecting.one_less();
    let clock = scene.clock().await;
    let mut worker = Worker::new(scene.clone(), clock, stage, number);
    let mut running = true;
    while running {
        let exit = {
            let mut work = Box::pin(life.host(worker.live(life.env(), session.take())));
            loop {
                life.freeze(faults.has(Action::Pause));
                tokio::select! {
                    biased;
                    more = faults.change(&clock, None) => running = more,
                    exit = &mut work => break exit,
                }
                if !running {
                    life.freeze(false);
                    break timeout(LAST_ANSWER_WITHIN, work).await.ok().flatten();
                } else if faults.has(Action::Crash) {
                    break None;
                }
            }
        };
        let ended = std::mem::replace(&mut life, Life::new());
        running &= worker.bury(ended, exit).await;
        while running && faults.has(Action::Crash) {
            running = faults.change(&clock, None).await;
        }
    }
    while faults.change(&clock, None).await {}
    let mut history = worker.finish().await;
    history.notes.hits = faults.into_hits();
    scene.tally.working.one_less();
    Ok(history)
}

impl Session {
    async fn connect(scene: &Scene, env: &Env, stage: u32) -> store::Result<Self> {
        let (workload, client) = (&scene.workload, scene.connect(env).await?);
        let audit = match workload.stages.audit {
            Some(_) => Some(store::open(&client, workload.audit_stream()).await?),
            None => None,
        };
        Ok(Self {
            input: store::open(&client, stage - 1).await?,
            output: store::open(&client, stage).await?,
            audit,
        })
    }
}

impl Worker {
    fn new(scene: Arc<Scene>, clock: Clock, stage: u32, number: u32) -> Self {
        let inputs = Reading::new(Reader::Stage(stage), stage - 1, clock.now());
        let (attempts, open_round, spoiled_round, committed, late_commits, buffer) = Default::default();
        Self {
            scene,
            clock,
            stage,
            number,
            inputs,
            attempts,
            open_round,
            spoiled_round,
            committed,
            late_commits,
            buffer,
        }
    }

    async fn live(&mut self, env: Env, session: Option<Session>) -> store::Result<Exit> {
        let scene = self.scene.clone();
        let join = async {
            let session = match session {
                Some(session) => session,
                None => Session::connect(&scene, &env, self.stage).await?,
            };
            let member =
                store::join(&session.input, &scene.workload, self.stage, self.number, &self.clock).await?;
            Ok::<_, Error>((session, member))
        };
        let Some((session, mut member)) = scene.unless_stopped(join).await.transpose()? else {
            return Ok(Exit::Stopped);
        };
        while let Some(step) = scene.unless_stopped(member.step()).await {
            match step? {
                Step::Events(events) => self.process(&mut member, &session, &events).await?,
                // Only a position is at stake.
                Step::Tick(_) if self.open_round.is_none() => unless_aborted(member.commit().await)?,
                Step::Tick(tick) => match self.plan(tick.due) {
                    Request::LateCommit => return Ok(Exit::Abandoned(member.abandon().await?.map(Box::new))),
                    request => self.end_attempt(&mut member, request).await?,
                },
            }
            yield_now().await;
        }
        Ok(Exit::Stopped)
    }

    async fn process(
        &mut self,
        member: &mut store::Worker,
        to: &Session,
        events: &store::Batch,
    ) -> store::Result<()> {
        let (workload, now) = (self.scene.workload.clone(), self.clock.now());
        if self.open_round.is_none() {
            self.begin(member.round().unwrap_or_default(), now);
        }
        let id = self.attempt().id;
        for event in events {
            let (header, seen) = observe(&workload, self.stage - 1, event, now, id);
            self.inputs.push(seen);
            let mut totals = Totals::default();
            if workload.stages.state {
                self.inputs.totals.push(header.totals);
                let kept = member.state().get(event.key())?;
                totals = kept.map_or(totals, |kept| Totals::take_from(&mut &kept[..])).with(header.amount);
                member.state().put(event.key(), totals.encode())?;
            }
            payload::rewrite(&mut self.buffer, event.payload(), seen.digest, id, totals);
            member
                .write(&to.output, payload::routing_key(&workload, self.stage, header.account), &self.buffer)
                .await?;
            self.attempt().txn = member.transaction().map(|txn| txn.id().0);
            if let Some(audit) = to.audit.as_ref().filter(|_| workload.audits(self.stage, header.event)) {
                let filler = u64::from(id.0) << 32 | u64::from(header.event.0);
                payload::write(&mut self.buffer, &Header { origin: id, ..header }, AUDIT_BYTES, filler);
                let key = payload::routing_key(&workload, workload.audit_stream(), header.account);
                member.write(audit, key, &self.buffer).await?;
            }
        }
        Ok(())
    }

    fn begin(&mut self, round: u64, began: Moment) {
        self.open_round = Some(round);
        self.scene.had_input(self.number, Moment::NEVER);
        self.attempts.push(Attempt {
            id: AttemptId(self.attempts.len() as u32 * self.scene.workload.workers() + self.number + 1),
            stage: self.stage,
            worker: self.number,
            txn: None,
            began,
            tick: Moment::NEVER,
            request: Request::Nothing,
            answered: Moment::NEVER,
            answer: Answer::Unknown,
        });
    }

    fn attempt(&mut self) -> &mut Attempt {
        self.attempts.last_mut().expect("an attempt has begun")
    }

    /// Workers that share a transaction draw by its round, so they agree without a word. A round is spoiled only once,
    /// or each replacement would abort the transaction that the others had begun again.
    fn plan(&mut self, due: Instant) -> Request {
        self.attempt().tick = self.clock.moment(due);
        let (workload, round) = (&self.scene.workload, self.open_round.expect("an attempt is open"));
        let chance = match workload.stage(self.stage).mode {
            Mode::Stage if self.spoiled_round == Some(round) => return Request::Commit,
            Mode::Stage => {
                let ticks =
                    self.clock.moment(due).time().div_duration_f64(workload.stage(self.stage).commit_every);
                workload.chance("round", [self.stage.into(), ticks.round() as u64])
            }
            Mode::Worker | Mode::Aligned => {
                workload.chance("attempt", [self.number.into(), self.attempts.len() as u64])
            }
        };
        if chance >= workload.stages.abort_share + workload.stages.abandon_share {
            return Request::Commit;
        }
        self.spoiled_round = Some(round);
        if chance < workload.stages.abort_share { Request::Abort } else { Request::LateCommit }
    }

    /// A commit flushes by itself. Its latency runs from the tick, and so includes that.
    async fn end_attempt(&mut self, member: &mut store::Worker, request: Request) -> store::Result<()> {
        if request == Request::Abort {
            member.flush().await?;
        }
        self.attempt().request = request;
        let outcome = if request == Request::Abort {
            member.abort().await
        } else {
            // A fault is timed from the request, which follows the flush. The commit reports a flush that failed.
            if self.scene.awaits_commit(self.clock.now()) {
                member.flush().await.ok();
                let segments =
                    || member.transaction().iter().flat_map(|txn| txn.segments()).map(|id| id.0).collect();
                self.scene.committing(self.clock.now(), segments);
            }
            match member.start_commit().await {
                Ok(pending) => {
                    self.await_answer(pending);
                    return Ok(());
                }
                Err(error) => Err(error),
            }
        };
        let (now, answer) = (self.clock.now(), store::answer(&outcome));
        *self.attempt() = Attempt { answered: now, answer, ..*self.attempt() };
        self.open_round = None;
        self.scene.had_input(self.number, now);
        unless_aborted(outcome)
    }

    /// The worker goes on meanwhile, as one that calls `next_batch` does.
    fn await_answer(&mut self, pending: store::PendingCommit) {
        let (scene, clock, committed) = (self.scene.clone(), self.clock, self.committed.clone());
        let answered = async move {
            let answer = store::answer(&pending.await);
            if answer == Answer::Ok {
                scene.tally.commits.add(1);
                committed.send_replace(());
            }
            (answer, clock.now())
        };
        let mut answered = Box::pin(answered);
        match (&mut answered).now_or_never() {
            Some(at_once) => (self.attempt().answer, self.attempt().answered) = at_once,
            None => self.late_commits.push((self.attempts.len() - 1, tokio::spawn(answered))),
        }
        self.open_round = None;
        self.scene.had_input(self.number, self.clock.now());
    }

    /// Deals with the end of a life. `None` is a crash. Tells whether there should be another.
    async fn bury(&mut self, life: Life, exit: Option<store::Result<Exit>>) -> bool {
        if self.open_round.take().is_some() && exit.is_some() {
            self.attempt().answered = self.clock.now();
        }
        self.scene.had_input(self.number, self.clock.now());
        match exit {
            Some(Ok(Exit::Stopped)) => return false,
            Some(Ok(Exit::Abandoned(Some(transaction)))) => self.commit_late(life, transaction),
            None | Some(Ok(Exit::Abandoned(None)) | Err(Error::Replaced { .. })) => {}
            Some(Err(error)) => {
                self.scene.mishap(format!("worker {} of stage {} failed: {error}", self.number, self.stage));
                drop(life);
                sleep(RESTART_AFTER_FAILURE).await;
            }
        }
        true
    }

    /// The old worker wakes a while after its replacement's first commit, or when the run stops if that is sooner.
    fn commit_late(&mut self, life: Life, mut transaction: Box<Transaction>) {
        self.attempt().request = Request::LateCommit;
        let (scene, clock, mut committed) = (self.scene.clone(), self.clock, self.committed.subscribe());
        let chance = scene.workload.chance("late", [self.number.into(), self.attempts.len() as u64]);
        let late_commit = async move {
            let hang = async {
                committed.changed().await.ok();
                sleep(scene.workload.stages.txn_timeout.mul_f64(chance)).await;
            };
            scene.unless_stopped(hang).await;
            let give_up = async {
                scene.stopped.wait().await;
                sleep(LAST_ANSWER_WITHIN).await;
            };
            let answer = tokio::select! {
                biased;
                outcome = transaction.commit() => match outcome {
                    Err(Error::Forgotten(_)) => Answer::Refused,
                    outcome => store::answer(&outcome),
                },
                () = give_up => Answer::Unknown,
            };
            drop(life);
            (answer, clock.now())
        };
        self.late_commits.push((self.attempts.len() - 1, tokio::spawn(late_commit)));
    }

    async fn finish(mut self) -> History {
        for (index, late_commit) in self.late_commits {
            (self.attempts[index].answer, self.attempts[index].answered) =
                late_commit.await.expect("it does not panic");
        }
        History { attempts: self.attempts, readings: vec![self.inputs], ..History::default() }
    }
}

/// After either of these the client has gone back to the committed position.
fn unless_aborted<T>(outcome: store::Result<T>) -> store::Result<()> {
    match outcome {
        Ok(_) | Err(Error::Aborted { .. } | Error::Forgotten(_)) => Ok(()),
        Err(error) => Err(error),
    }
}
