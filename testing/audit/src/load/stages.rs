//! Workers that make one event from each that they read. They abort, are killed, and are replaced alive.
//!
//! The first stage's workers each have their own transactions, which may be short and overlap. The second's share one for each tick.
//! The archiving stage commits so seldom that its bulky events may go straight to long-term storage.

use std::time::Duration;

use anabranch_client::{
    AbortReason, CommitMode, Error, Result, Step, StoredEvent, Transaction, TxnId, Worker, WorkerOptions,
};
use futures::FutureExt;

use super::actor::{Actor, Life, Temper};
use super::transactions::{abort, commit};
use crate::event::{EventId, Topic};
use crate::record::{Answer, Fact, Request, Time};

pub struct Stage {
    pub input: Topic,
    pub output: Topic,
}

impl Actor for Stage {
    fn name(&self) -> String {
        format!("worker on {:?}", self.input)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let mut worker = self.join(life).await?;
        let mut ids = [life.shared.new_author(), life.shared.new_author().bulky()].map(EventId::first_of);
        let (mut began, mut asked_before) = (life.now(), None);
        loop {
            match worker.step().await? {
                Step::Events(events) => {
                    for event in events {
                        self.process(life, &mut worker, &event, &mut ids).await?;
                    }
                    if self.output == Topic::Archived && life.one_in(400) {
                        // Before its tick, while hosts may be holding its events.
                        end_round(life, &mut worker, began).await?;
                    }
                }
                Step::Tick(_) => {
                    let txn = worker.transaction().map(Transaction::id);
                    let first_time = std::mem::replace(&mut asked_before, txn) != txn;
                    if first_time
                        && self.mode() == CommitMode::Worker
                        && life.temper != Temper::Patient
                        && life.one_in(10)
                    {
                        worker = self.replace(life, worker).await?;
                    } else {
                        end_round(life, &mut worker, began).await?;
                    }
                    began = life.now();
                }
            }
        }
    }
}

impl Stage {
    fn mode(&self) -> CommitMode {
        if self.input == Topic::Scored { CommitMode::Stage } else { CommitMode::Worker }
    }

    async fn join(&self, life: &Life) -> Result<Worker> {
        let commit_every_ms = match (self.output, life.temper) {
            (Topic::Archived, Temper::Mortal) => 1200,
            (Topic::Archived, _) => 4000,
            (_, Temper::Patient) => 400,
            _ if self.mode() == CommitMode::Worker => 20,
            _ => 400,
        };
        let options = WorkerOptions {
            name: Some(format!("{:?}", life.temper).to_lowercase()),
            mode: self.mode(),
            commit_every: Duration::from_millis(commit_every_ms),
            member_timeout: Duration::from_secs(4),
            transaction_timeout: Duration::from_secs(20),
            ..WorkerOptions::default()
        };
        life.stream(self.input).worker(&self.output.name(&life.shared.prefix), options).await
    }

    async fn process(
        &self,
        life: &Life,
        worker: &mut Worker,
        event: &StoredEvent,
        [plain, bulky]: &mut [EventId; 2],
    ) -> Result<()> {
        let Some((source, key)) = life.recognize(event.key(), event.payload()) else { return Ok(()) };
        let next = if source.author.is_bulky() { bulky } else { plain };
        let (id, at) = (std::mem::replace(next, next.next()), life.now());
        worker.write(&life.stream(self.output), key.bytes(), id.payload()).await?;
        // Without a transaction the event was dropped, and it is a violation if it appears.
        if let Some(txn) = worker.transaction().map(Transaction::id) {
            life.derive(id, self.output, Some(txn), (source, key), at);
        }
        Ok(())
    }

    /// Has the old worker try to commit after a new one has taken its name.
    async fn replace(&self, life: &Life, old: Worker) -> Result<Worker> {
        let abandoned = old.abandon().await?;
        let new = self.join(life).await?;
        if let Some(mut transaction) = abandoned {
            let txn = transaction.id();
            life.record(Fact::Doomed { txn });
            commit(life, txn, transaction.commit()).await.ok();
        }
        Ok(new)
    }
}

async fn end_round(life: &mut Life, worker: &mut Worker, began: Time) -> Result<()> {
    let txn = worker.transaction().map(Transaction::id);
    txn.inspect(|&txn| life.shared.remember(txn));
    let result = match txn {
        Some(txn) if life.one_in(25) => abort(life, txn, worker.abort()).await,
        Some(txn) if !life.one_in(4) => start_commit(life, worker, txn, began).await,
        Some(txn) => {
            let asking = life.ask(Request::Commit(txn));
            let result = asking
                .answer(worker.commit().await, |number| number.map_or(Answer::Unknown, Answer::Committed));
            result.map(|_| life.progressed(began))
        }
        None => worker.commit().await.map(drop),
    };
    match result {
        // As after any missed deadline, or one that is too short to meet would be kept for ever.
        Err(Error::Aborted { reason: AbortReason::WriteDeadline, .. } | Error::GivenUp { .. })
            if life.rng.bool() =>
        {
            result
        }
        Err(Error::Aborted { .. } | Error::GivenUp { .. } | Error::Closed(_)) => Ok(()),
        // The next step is a tick again.
        Err(error) if !error.is_refusal() && life.rng.bool() => Ok(()),
        other => other,
    }
}

/// If the worker goes on during its commit, the answer is recorded when it comes.
async fn start_commit(life: &Life, worker: &mut Worker, txn: TxnId, began: Time) -> Result<()> {
    let asking = life.ask(Request::Commit(txn));
    let started = worker.start_commit().await;
    let mut answered = Box::pin(async move {
        let answer = async { started?.await }.await;
        asking.answer(answer, |number| number.map_or(Answer::Unknown, Answer::Committed))
    });
    match (&mut answered).now_or_never() {
        Some(answer) => answer.map(|_| life.progressed(began)),
        None => {
            tokio::spawn(answered);
            Ok(())
        }
    }
}
