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
            !matches!(result, Err(Error::Replaced { .. }))
                && !matches!(&result, Err(Error::Interrupted(why)) if why.contains("was replaced")),
            "a ghost replaced the member of {}",
            self.name
        );
        result
    }

    async fn take_turn_in_group(&mut self) -> Result<()> {
        let source = self.open(MANAGED).await?;
        let mut worker = match self.join(&source).await {
            Err(error) if error.kind() == ErrorKind::Unknown => {
                return self.try_to_delete_group().await.and(Err(error));
            }
            joined => joined?,
        };
        if !self.memo().is_unfinished {
            self.write_and_flush(&source, &mut source.writer()).await?;
            self.copy_some(&source, &mut worker).await?;
            if self.seldom() {
                assert!(self.try_to_delete_group().await != Ok(true), "a group with a member was deleted");
            }
            if self.seldom() {
                return Ok(());
            }
        }
        self.change_group(GroupState::Empty, worker.leave()).await?;
        self.wait().await;
        if self.memo().is_unfinished || self.rng.bool() {
            assert!(self.try_to_delete_group().await?, "a ghost has joined group {}", self.name);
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
        self.change_group(GroupState::Joined, self.impatiently(source.worker(&self.name, options))).await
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

    /// Tells whether it was deleted, or had a member. A refusal is for good, so the group's life goes on after one.
    async fn try_to_delete_group(&self) -> Result<bool> {
        let was_unfinished = self.memo().is_unfinished;
        self.change_memo(|memo| memo.is_unfinished = true);
        let delete = self.impatiently(self.client.delete_group(&self.name));
        match self.change_group(GroupState::Absent, delete).await {
            Ok(()) => {
                self.change_memo(|memo| (memo.life, memo.is_unfinished) = (memo.life + 1, false));
                self.env.count("group_began_another_life");
                Ok(true)
            }
            Err(Error::Invalid(_)) => {
                self.change_memo(|memo| memo.is_unfinished = was_unfinished);
                self.env.count("group_in_use_not_deleted");
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }
}
