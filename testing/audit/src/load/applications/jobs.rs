//! Jobs that work through one batch and then stop, and are believed when they say that all is committed.

use std::time::Duration;

use anabranch_client::{Result, Transaction, WorkerOptions};
use serde_json::json;

use super::{Claims, implied, open};
use crate::load::actor::{Actor, Life};
use crate::load::python::Python;
use crate::record::Claimant;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Language {
    Rust,
    Python,
    /// It catches the exception of each write, as the documents advise for a bad event.
    ForgivingPython,
}

pub struct Job {
    pub language: Language,
    pub claims: Claims,
}

impl Actor for Job {
    fn name(&self) -> String {
        format!("job in {:?}", self.language)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (began, input) = (life.now(), format!("{}-input", self.claims.name));
        self.claims.read_back(life).await?;
        let mut writer = open(life, &input).await?.writer();
        writer.write("key", "input").await?;
        writer.flush().await?;

        let tag = self.claims.new_tag();
        let (by, (events, ended)) = match self.language {
            Language::Rust => (Claimant::Leave, self.in_rust(life, &input, &tag).await?),
            Language::Python => (Claimant::Stop, self.in_python(life, &input, &tag).await?),
            Language::ForgivingPython => {
                (Claimant::StopAfterErrors, self.in_python(life, &input, &tag).await?)
            }
        };
        self.claims.add(&tag, by, implied(&ended, events), format!("a job of {events} ended with {ended:?}"));
        life.progressed(began);
        Ok(())
    }
}

impl Job {
    /// Tells how many events it wrote, and how it ended. Now and then an operator aborts its transaction first.
    async fn in_rust(&self, life: &mut Life, input: &str, tag: &str) -> Result<(u64, Result<()>)> {
        let options = WorkerOptions {
            name: Some("job".into()),
            commit_every: Duration::from_secs(20),
            ..WorkerOptions::default()
        };
        let output = life.client.stream(&self.claims.name).await?;
        let mut worker = life.client.stream(input).await?.worker(input, options).await?;
        let events = worker.next_batch().await?;
        for event in &events {
            worker.write(&output, event.key(), tag).await?;
        }
        // Without this, leaving should fail and commit nothing.
        if !life.one_in(8) {
            worker.finish_batch();
        }
        life.pause(0..500).await;
        if let Some(txn) = worker.transaction().map(Transaction::id).filter(|_| life.one_in(3)) {
            life.client.abort(txn).await.ok();
        }
        Ok((events.len() as u64, worker.leave().await))
    }

    /// Now and then it dawdles until its transaction has timed out.
    async fn in_python(&self, life: &mut Life, input: &str, tag: &str) -> Result<(u64, Result<()>)> {
        let forgives = self.language == Language::ForgivingPython;
        let mut python = Python::start_on(life, "job", input, Some(&self.claims.name));
        let events = python.hear::<u64>(&life.shared).await?;
        life.pause(0..if forgives { 3000 } else { 1 }).await;
        let dawdle_s = if !forgives && life.one_in(3) { 6 } else { 0 };
        python.send(&json!({"tag": tag, "forgives": forgives, "dawdle_s": dawdle_s})).await;
        Ok((events, python.hear::<()>(&life.shared).await))
    }
}
