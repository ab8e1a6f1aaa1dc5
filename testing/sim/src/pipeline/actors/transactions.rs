//! Transactions outside any stage: over several streams, with several participants, and ending in every way.

use std::time::Duration;

use anabranch_client::{ScalePlan, Transaction, TxnStatus};
use anabranch_model::{CommitNumber, Error, Result, TxnId};

use super::super::history::Draft;
use super::super::tuning::millis;
use super::Actor;
use crate::Chance;

const CALM_TIMEOUT: Duration = Duration::from_secs(10);

impl Actor {
    pub(super) async fn transact(&mut self) -> Result<()> {
        let is_calm = self.play.is_calm();
        let timeout = if is_calm { CALM_TIMEOUT } else { millis(&mut self.rng, &[300, 3000, 8000]) };
        let mut parts = vec![self.client.begin(timeout).await?];
        let txn = parts[0].id();
        while self.rng.one_in(3) {
            parts.push(self.client.join_transaction(txn).await?);
        }
        let result = async {
            self.write_parts(&mut parts).await?;
            if self.rng.one_in(4) {
                parts[0].renew(timeout).await?;
            }
            match if is_calm { 0 } else { self.rng.u8(..8) } {
                ..5 => self.commit(parts).await,
                5 => self.abort(txn).await,
                6 => self.commit_against_abort(parts).await,
                _ => Ok(()),
            }
        };
        let result = result.await;
        if let Err(Error::Aborted { .. }) = result {
            self.play.history.note_aborted(txn);
        }
        result.and(self.ask_outcome(txn).await)
    }

    /// Writes to a commit's keys the moment that it is answered. A scale often leaves all of it to be pulled, and
    /// another may be under way.
    pub(super) async fn chase_a_commit(&mut self) -> Result<()> {
        let (stream, history) = (self.open_any().await?, self.play.history.clone());
        let (mut transaction, author) = (self.client.begin(CALM_TIMEOUT).await?, history.new_author());
        let events: Vec<_> = (0..self.rng.usize(1..6)).map(|_| self.draw_event()).collect();
        for &(key, filler_bytes) in &events {
            let Draft { id, key, payload } = history.draft_hidden(author, &stream, key, filler_bytes);
            transaction.write(&stream, key, payload).await?;
            history.enlist(id, transaction.id(), None);
        }
        transaction.flush().await?;
        let [first, second] =
            [(); 2].map(|()| ScalePlan::To(self.rng.u32(1..=self.play.workload.most_segments)));
        if self.rng.bool() {
            stream.scale(first).await?;
        }
        let (scaled, delay) = (stream.clone(), self.env.sleep(self.rng.span(Duration::from_millis(20))));
        let _scaling = self.rng.bool().then(|| self.env.spawn(async move { scaled.scale(second).await }));
        delay.await;
        history.ask_to_commit(transaction.id());
        let answer = transaction.commit().await;
        self.note_answer(transaction.id(), answer)?;

        let (mut writer, author, mut acks) = (stream.writer(), history.new_author(), Vec::new());
        for (key, filler_bytes) in events {
            let Draft { id, key, payload } = history.draft(author, &stream, key, filler_bytes);
            // Had it stopped, an earlier acknowledgement would say why.
            let Ok(ack) = writer.write(key, payload).await else { break };
            acks.push(self.await_ack(id, ack, |_| true));
        }
        drop(writer);
        futures::future::join_all(acks).await.into_iter().collect()
    }

    pub(super) async fn write_parts(&mut self, parts: &mut [Transaction]) -> Result<()> {
        let history = self.play.history.clone();
        let streams = [self.open_any().await?, self.open_any().await?];
        let authors: Vec<_> = parts.iter().map(|_| history.new_author()).collect();
        for _ in 0..self.rng.up_to(24, 4) {
            let (part, stream) = (self.rng.usize(..parts.len()), self.rng.pick(&streams));
            let (key, filler_bytes) = self.draw_event();
            let Draft { id, key, payload } = history.draft_hidden(authors[part], &stream, key, filler_bytes);
            parts[part].write(&stream, key, payload).await?;
            history.enlist(id, parts[part].id(), None);
            match self.rng.u8(..12) {
                0 => parts[part].flush().await?,
                1 if !self.play.is_calm() => self.rest().await,
                _ => self.pause().await,
            }
        }
        Ok(())
    }

    async fn commit(&self, mut parts: Vec<Transaction>) -> Result<()> {
        let (history, txn) = (&self.play.history, parts[0].id());
        let (first, others) = parts.split_first_mut().expect("it was begun");
        let hand_in = futures::future::try_join_all(others.iter_mut().map(Transaction::hand_in));
        history.ask_to_commit(txn);
        let answer = futures::future::try_join(first.commit(), hand_in).await.map(|(commit, _)| commit);
        self.note_answer(txn, answer)?;
        self.note_answer(txn, self.client.commit(txn).await)
    }

    fn note_answer(&self, txn: TxnId, answer: Result<CommitNumber>) -> Result<()> {
        self.play.history.end(txn, &answer);
        answer.map(drop)
    }

    async fn abort(&self, txn: TxnId) -> Result<()> {
        self.client.abort(txn).await.map(|()| self.play.history.note_aborted(txn))
    }

    async fn commit_against_abort(&mut self, parts: Vec<Transaction>) -> Result<()> {
        let (txn, delay) = (parts[0].id(), self.env.sleep(self.rng.span(Duration::from_millis(200))));
        let abort = async {
            delay.await;
            self.abort(txn).await
        };
        match futures::future::join(self.commit(parts), abort).await {
            (commit, Err(Error::Closed(_))) => {
                self.env.count("abort_came_too_late");
                assert!(!matches!(commit, Err(Error::Aborted { .. })), "{txn} is both closed and aborted");
                commit
            }
            (commit, abort) => commit.and(abort),
        }
    }

    async fn ask_outcome(&self, txn: TxnId) -> Result<()> {
        match self.client.outcome(txn).await? {
            TxnStatus::Committed(commit) => self.play.history.end(txn, &Ok(commit)),
            TxnStatus::Aborted(_) => self.play.history.note_aborted(txn),
            TxnStatus::Open | TxnStatus::Preparing | TxnStatus::Committing | TxnStatus::Forgotten => {}
        }
        Ok(())
    }
}
