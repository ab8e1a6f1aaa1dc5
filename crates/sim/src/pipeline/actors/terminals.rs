//! Writers outside transactions: anonymous ones that come and go, and named ones that replay an outbox.

use anabranch_client::Ack;
use anabranch_model::{Error, Result, Sequence};
use anabranch_platform::Task;
use futures::future::try_join_all;

use super::super::history::{Author, Draft, EventId};
use super::Actor;
use crate::Chance;

const MOST_EVENTS_IN_A_ROUND: u64 = 24;

#[derive(Clone)]
pub struct Outbox {
    pub stream: &'static str,
    author: Author,
    events: Vec<(Sequence, Draft)>,
}

impl Actor {
    pub(super) async fn write_anonymously(&mut self) -> Result<()> {
        let (stream, history) =
            (self.open_one_of(self.play.workload.terminals_streams()).await?, self.play.history.clone());
        let (mut writer, author, mut acks) = (stream.writer(), history.new_author(), Vec::new());
        for _ in 0..=self.rng.up_to(MOST_EVENTS_IN_A_ROUND, 3) {
            let (key, filler_bytes) = self.draw_event();
            let Draft { id, key, payload } = history.draft(author, &stream, key, filler_bytes);
            match writer.write(key, payload).await {
                Ok(ack) => acks.push(self.await_ack(id, ack, |_| true)),
                Err(stopped) => {
                    history.settle(id, &Err(stopped));
                    break;
                }
            }
            self.pause().await;
        }
        if self.rng.one_in(50) {
            self.client.disconnect_for(self.rng.span(self.play.workload.longest_rest));
        }
        drop(writer);
        futures::future::join_all(acks).await.into_iter().collect()
    }

    /// A life that is given up goes on sending beside the next one.
    pub(super) async fn write_by_name(&mut self) -> Result<()> {
        let acks = self.send_outbox().await?;
        if !self.play.is_calm() && self.rng.one_in(3) {
            return Err(Error::Interrupted("the terminal was switched off".into()));
        }
        try_join_all(acks).await.map(drop)
    }

    pub(super) fn empty_outbox(&self, stream: &'static str) -> Outbox {
        Outbox { stream, author: self.play.history.new_author(), events: Vec::new() }
    }

    /// Sends at least every event that is not known to be saved, and some new ones.
    pub(super) async fn send_outbox(&mut self) -> Result<Vec<Task<Result<()>>>> {
        let (play, history) = (self.play.clone(), self.play.history.clone());
        let stream = self.rng.pick(&play.workload.terminals_streams());
        let new = self.empty_outbox(stream);
        let Outbox { stream, author, events } =
            play.outboxes.lock().entry(self.name.clone()).or_insert(new).clone();
        let stream = self.open(stream).await?;
        let mut writer = stream.named_writer(&self.name).await?;

        let saved = events.iter().take_while(|(_, draft)| history.is_saved(draft.id)).count();
        let mut last = events.last().map_or(Sequence(0), |(sequence, _)| *sequence);
        let first = self.rng.usize(..=saved);
        let mut replayed = events.into_iter().skip(self.rng.pick(&[0, first, saved]));
        let mut acks = Vec::new();
        for _ in 0..replayed.len() as u64 + self.rng.up_to(MOST_EVENTS_IN_A_ROUND, 3) {
            let (sequence, Draft { id, key, payload }) = replayed.next().unwrap_or_else(|| {
                let (key, filler_bytes) = self.draw_event();
                last.0 += self.rng.pick(&[1, 1, 5]);
                let event = (last, history.draft(author, &stream, key, filler_bytes));
                play.outboxes.lock().entry(self.name.clone()).and_modify(|it| it.events.push(event.clone()));
                event
            });
            let Ok(ack) = writer.write(sequence, key, payload).await else {
                return Err(writer.flush().await.expect_err("it has stopped"));
            };
            // A failure speaks only for this life.
            acks.push(self.await_ack(id, ack, Result::is_ok));
            if replayed.len() == 0 {
                self.pause().await;
            }
        }
        Ok(acks)
    }

    pub(super) fn await_ack(
        &self,
        event: EventId,
        ack: Ack,
        is_final: fn(&Result<()>) -> bool,
    ) -> Task<Result<()>> {
        let history = self.play.history.clone();
        self.env.spawn(async move {
            let answer = ack.await;
            if is_final(&answer) {
                history.settle(event, &answer);
            }
            answer
        })
    }
}
