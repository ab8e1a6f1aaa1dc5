//! A stage's workers. Each makes one event for each that it reads, and now and then has a mishap.

use std::time::Duration;

use anabranch_client::{Batch, Client, State, Step, Stream, Transaction, Worker, WorkerOptions};
use anabranch_model::{Error, Result, StreamId, Timestamp, TxnId};
use anabranch_platform::{Backoff, Env};
use anabranch_wire::calls::control::TxnStatus;

use super::super::history::{Author, Draft, EventId};
use super::super::stateful::{Balance, StateUse};
use super::super::tuning::millis;
use super::super::workload::Stage;
use super::Actor;
use crate::Chance;

impl Actor {
    pub(super) async fn work_for_ever(mut self, stage: Stage) {
        loop {
            let result = self.work(stage).await;
            self.judge(result);
            self.rest().await;
        }
    }

    async fn work(&mut self, stage: Stage) -> Result<()> {
        let (source, sink) = (self.open(stage.source).await?, self.open(stage.sink).await?);
        let has_state = self.play.workload.has_state;
        let options = WorkerOptions {
            name: (!self.rng.one_in(4)).then(|| self.name.clone()),
            commit_every: stage.commit_every,
            mode: stage.mode,
            transaction_timeout: stage.commit_every + millis(&mut self.rng, &[2000, 6000]),
            member_timeout: millis(&mut self.rng, &[1500, 4000]),
            idle_commit_every: Duration::from_secs(2),
            // The least spills every key to disk.
            state_memory_bytes: if has_state { self.rng.pick(&[0, 4 << 10, 1 << 20, 1 << 20]) } else { 0 },
            ..WorkerOptions::default()
        };
        let mut worker = source.worker(stage.sink, options.clone()).await?;
        let mut author = self.play.history.new_author();
        loop {
            let Some(step) = self.maybe_cancel(worker.step()).await else { continue };
            if let Step::Events(events) = step? {
                self.process(&mut worker, source.id(), &events, &sink, author).await?;
                self.process_timers(&mut worker, &events, &sink, author).await?;
                continue;
            }
            author = self.play.history.new_author();
            if self.play.is_calm() || !self.rng.one_in(self.play.workload.mishap_odds) {
                let started = self.start_commit(&mut worker).await;
                self.unless_recovered(started)?;
                continue;
            }
            match self.rng.u8(..5) {
                flush @ (0 | 1) => {
                    if flush == 1 {
                        worker.flush().await?;
                    }
                    if has_state && self.rng.bool() {
                        // The abort then races with a commit whose outcome the worker has not heard.
                        let wait = self.rng.span(Duration::from_millis(30));
                        self.env.timeout(wait, self.try_to_commit_work(&mut worker)).await;
                        worker.transaction().inspect(|held| self.play.history.ask_to_commit(held.id()));
                    }
                    self.abort_work(&mut worker).await?;
                }
                2 => return Ok(()),
                3 => {
                    self.commit_work(&mut worker).await?;
                    return worker.leave().await;
                }
                _ => {
                    let late = worker.abandon().await?;
                    worker = source.worker(stage.sink, options.clone()).await?;
                    self.commit_late(late, options.name.is_some());
                }
            }
        }
    }

    async fn process(
        &mut self,
        worker: &mut Worker,
        source: StreamId,
        events: &Batch,
        sink: &Stream,
        author: Author,
    ) -> Result<()> {
        let history = self.play.history.clone();
        for event in events {
            let input = history.see(source, event);
            let key = (history.notes().events[input.0].key * 3 + 1) % self.play.workload.keys;
            let Draft { id, key, payload } = history.draft_hidden(author, sink, key, self.draw_event().1);
            worker.write(sink, key, payload).await?;
            if let Some(transaction) = worker.transaction() {
                history.enlist(id, transaction.id(), Some(input));
            }
            if self.play.workload.has_state {
                let used = self.update_state(worker.state(), event.key(), input)?;
                history.notes().state_uses.insert(id, used);
            }
        }
        Ok(())
    }

    fn update_state(&mut self, mut state: State, key: &[u8], input: EventId) -> Result<StateUse> {
        let found = Balance::decode(state.get(key)?);
        match found.after(input).encode() {
            Some(value) => state.put(key, value)?,
            None => state.delete(key)?,
        }
        // Its low bits name the input, so that no two are equal.
        let soon = self.play.history.world().env().wall_clock() + self.rng.span(Duration::from_secs(3));
        let set_timer = self.rng.one_in(3).then_some(Timestamp(soon.0 >> 18 << 18 | input.0 as u64));
        set_timer.map_or(Ok(()), |time| state.set_timer(key, time))?;
        Ok(StateUse::Event { found, set_timer })
    }

    async fn process_timers(
        &mut self,
        worker: &mut Worker,
        batch: &Batch,
        sink: &Stream,
        author: Author,
    ) -> Result<()> {
        let history = self.play.history.clone();
        for timer in batch.timers() {
            self.env.count("timer_fired");
            let key = u32::from_le_bytes(timer.key[..].try_into().expect("a key has 4 bytes"));
            let Draft { id, payload, .. } = history.draft_hidden(author, sink, key, 0);
            worker.write(sink, &timer.key, payload).await?;
            worker.transaction().inspect(|transaction| history.enlist(id, transaction.id(), None));
            history.notes().state_uses.insert(id, StateUse::Timer { key, time: timer.time });
        }
        Ok(())
    }

    /// A stateful worker's steps release keys, settle commits and restore, and must bear being cancelled in any of those.
    async fn maybe_cancel<T>(&mut self, step: impl Future<Output = T>) -> Option<T> {
        match self.play.workload.has_state && self.rng.one_in(4) {
            true => self.env.timeout(self.rng.span(Duration::from_millis(30)), step).await,
            false => Some(step.await),
        }
    }

    async fn commit_work(&mut self, worker: &mut Worker) -> Result<()> {
        let answer = self.try_to_commit_work(worker).await;
        self.unless_recovered(answer)
    }

    /// The worker goes on meanwhile, if its interval is short. Now and then someone else aborts what it is committing.
    async fn start_commit(&mut self, worker: &mut Worker) -> Result<()> {
        let Some(txn) = worker.transaction().map(Transaction::id) else {
            return self.try_to_commit_work(worker).await;
        };
        let (history, client) = (self.play.history.clone(), self.client.clone());
        history.ask_to_commit(txn);
        let pending =
            worker.start_commit().await.inspect_err(|error| history.end(txn, &Err(error.clone())))?;
        let is_raced = !self.play.is_calm() && self.rng.one_in(self.play.workload.mishap_odds);
        let answered = async move {
            if is_raced && client.abort(txn).await.is_ok() {
                history.note_aborted(txn);
            }
            pending.await.transpose().inspect(|answer| history.end(txn, answer));
        };
        self.env.spawn(answered).detach();
        Ok(())
    }

    /// The worker itself recovers from all but being replaced.
    fn unless_recovered(&mut self, answer: Result<()>) -> Result<()> {
        match answer {
            Err(replaced @ Error::Replaced { .. }) => return Err(replaced),
            answer => self.judge(answer),
        };
        Ok(())
    }

    pub(super) async fn try_to_commit_work(&self, worker: &mut Worker) -> Result<()> {
        let (history, txn) = (self.play.history.clone(), worker.transaction().map(Transaction::id));
        txn.inspect(|&txn| history.ask_to_commit(txn));
        let answer = worker.commit().await;
        // One that only moves a position is begun by the commit, and is still held if its outcome is unknown.
        worker.transaction().inspect(|held| history.ask_to_commit(held.id()));
        if let (Some(txn), Some(answer)) = (txn, answer.clone().transpose()) {
            history.end(txn, &answer);
        }
        answer.map(drop)
    }

    async fn abort_work(&self, worker: &mut Worker) -> Result<()> {
        let (history, txn) = (&self.play.history, worker.transaction().map(Transaction::id));
        match worker.abort().await {
            // The last try at a commit, whose outcome was unknown, has won.
            Err(Error::Closed(txn)) if history.notes().endings.contains_key(&txn) => Ok(()),
            aborted => aborted.map(|()| txn.into_iter().for_each(|txn| history.note_aborted(txn))),
        }
    }

    /// A worker that hung wakes up.
    fn commit_late(&mut self, transaction: Option<Transaction>, was_replaced: bool) {
        let Some(mut transaction) = transaction else { return };
        let (history, env) = (self.play.history.clone(), self.env.clone());
        let (client, txn) = (self.client.clone(), transaction.id());
        let was_asked = history.notes().endings.contains_key(&txn);
        let hang = self.env.sleep(self.rng.span(Duration::from_secs(4)));
        let commit = async move {
            hang.await;
            // A commit that was asked for before the replacement may have won, but then it is no longer open.
            let is_too_late =
                was_replaced && (!was_asked || outcome(&client, &env, txn).await == TxnStatus::Open);
            history.ask_to_commit(transaction.id());
            let answer = transaction.commit().await;
            history.end(transaction.id(), &answer);
            env.count("hung_worker_woke");
            assert!(!(is_too_late && answer.is_ok()), "a replaced worker committed");
        };
        self.env.spawn(commit).detach();
    }
}

async fn outcome(client: &Client, env: &Env, txn: TxnId) -> TxnStatus {
    let mut backoff = Backoff::default();
    loop {
        match client.outcome(txn).await {
            Ok(status) => return status,
            Err(error) => assert!(!error.is_refusal(), "asking for an outcome was refused: {error}"),
        }
        backoff.wait(env).await;
    }
}
