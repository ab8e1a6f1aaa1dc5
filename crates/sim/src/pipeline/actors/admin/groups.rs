//! Works in a group of its own, deletes the group, and begins its next life under the same name.
//!
//! Its member outlasts any storm, and no one else has its name. So only a ghost could replace it.

use std::time::Duration;

use anabranch_client::{Step, Stream, Worker, WorkerOptions};
use anabranch_model::{Error, ErrorKind, Result};

use super::super::super::administration::GroupState;
use super::super::super::history::Draft;
use super::super::super::workload::MANAGED;
use super::Actor;

const MEMBER_TIMEOUT: Duration = Duration::from_secs(600);
const STEPS_IN_A_ROUND: usize = 8;

impl Actor {
    pub(super) async fn use_and_delete_group(&mut self) -> Result<()> {
        let result = self.take_turn_in_group().await;
        assert!(
            !matches!(result, Err(Error::Replaced { .. })),
            "a ghost replaced the member of {}",
            self.name
        );
        result
    }

    async fn take_turn_in_group(&mut self) -> Result<()> {
        let source = self.open(MANAGED).await?;
        let mut worker = self.join(&source).await?;
        if !self.memo().is_unfinished {
            self.write_and_flush(&source, &mut source.writer()).await?;
            self.copy_some(&source, &mut worker).await?;
            if self.seldom() {
                self.delete_group_in_use().await?;
            }
            if self.seldom() {
                return Ok(());
            }
        }
        self.change_group(GroupState::Empty, worker.leave()).await?;
        self.wait().await;
        if self.memo().is_unfinished || self.rng.bool() {
            self.delete_group().await?;
            self.change_memo(|memo| (memo.life, memo.is_unfinished) = (memo.life + 1, false));
            self.env.count("group_began_another_life");
        }
        Ok(())
    }

    async fn join(&self, source: &Stream) -> Result<Worker> {
        let options = WorkerOptions {
            name: Some(self.name.clone()),
            commit_every: Duration::from_millis(100),
            transaction_timeout: Duration::from_secs(5),
            member_timeout: MEMBER_TIMEOUT,
            ..WorkerOptions::default()
        };
        self.change_group(GroupState::Joined, source.worker(&self.name, options)).await
    }

    async fn change_group<T>(&self, state: GroupState, call: impl Future<Output = Result<T>>) -> Result<T> {
        self.play.administration.groups.of(&self.name).set(state, call).await
    }

    /// It stops only between two batches, so every input that is committed has its output.
    async fn copy_some(&mut self, source: &Stream, worker: &mut Worker) -> Result<()> {
        let (play, history) = (self.play.clone(), self.play.history.clone());
        let (sink, life) =
            (self.open(play.workload.streams()[0]).await?, (self.name.clone(), self.memo().life));
        for _ in 0..self.rng.usize(1..=STEPS_IN_A_ROUND) {
            let step = self.env.timeout(play.workload.longest_gap, worker.step()).await.transpose()?;
            let Some(Step::Events(events)) = step else { break };
            for event in &events {
                let input = history.see(source.id(), event);
                let Draft { id, key, payload } = history.draft_hidden(history.new_author(), &sink, 0, 0);
                worker.write(&sink, key, payload).await?;
                worker.transaction().inspect(|transaction| history.enlist(id, transaction.id(), Some(input)));
                play.administration.group_lives.lock().entry(life.clone()).or_default().push(id);
            }
        }
        self.try_to_commit_work(worker).await
    }

    /// A refusal is for good, so the group's life goes on after one.
    async fn delete_group_in_use(&mut self) -> Result<()> {
        let error = self.delete_group().await.expect_err("a group with a member was deleted");
        if error.kind() == ErrorKind::Unknown {
            return Err(error);
        }
        self.env.count("group_in_use_not_deleted");
        self.change_memo(|memo| memo.is_unfinished = false);
        Ok(())
    }

    async fn delete_group(&self) -> Result<()> {
        self.change_memo(|memo| memo.is_unfinished = true);
        self.change_group(GroupState::Absent, self.client.delete_group(&self.name)).await
    }
}
