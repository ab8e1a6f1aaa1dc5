//! One more worker of a stage, with the loop of docs/guides/rust.md, whose calls are cancelled and which goes on after errors.

use std::time::Duration;

use anabranch_client::{Error, Result, Worker, WorkerOptions};

use crate::event::{EventId, Topic};
use crate::load::actor::{Actor, Life, Temper};

/// A patient one is stopped by a signal, and leaves. A hasty one enters its loop again after every error.
pub struct Interrupted {
    pub input: Topic,
    pub output: Topic,
}

impl Actor for Interrupted {
    fn name(&self) -> String {
        format!("interrupted worker on {:?}", self.input)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let options = WorkerOptions {
            name: Some(format!("interrupted-{:?}", life.temper).to_lowercase()),
            commit_every: Duration::from_millis(400),
            member_timeout: Duration::from_secs(4),
            transaction_timeout: Duration::from_secs(20),
            ..WorkerOptions::default()
        };
        let group = self.output.name(&life.shared.prefix);
        let mut worker = life.stream(self.input).worker(&group, options).await?;
        loop {
            let batches = life.rng.u32(1..60);
            match self.work(life, &mut worker, batches).await {
                Ok(()) => return worker.leave().await,
                Err(error @ Error::Replaced { .. }) => return Err(error),
                Err(error) if error.is_refusal() && life.one_in(10) => return Err(error),
                Err(_) => life.pause(0..50).await,
            }
        }
    }
}

impl Interrupted {
    /// After so many batches, the signal comes in the next write that has to wait, as it would in a `select!`.
    async fn work(&self, life: &Life, worker: &mut Worker, mut batches: u32) -> Result<()> {
        let output = life.stream(self.output);
        loop {
            let (began, events) = (life.now(), worker.next_batch().await?);
            life.progressed(began);
            batches = batches.saturating_sub(1);
            for (id, event) in EventId::first_of(life.shared.new_author()).onwards().zip(events) {
                let Some((source, key)) = life.recognize(event.key(), event.payload()) else { continue };
                life.derive(id, self.output, None, (source, key), life.now());
                tokio::select! {
                    biased;
                    written = worker.write(&output, key.bytes(), id.payload()) => written?,
                    () = async {}, if batches == 0 && life.temper == Temper::Patient => return Ok(()),
                }
            }
        }
    }
}
