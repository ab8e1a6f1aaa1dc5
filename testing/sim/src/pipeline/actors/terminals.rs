//! Writers outside transactions: anonymous ones that come and go, and named ones that replay an outbox.

use anabranch_client::{Ack, NamedWriter, Stream};
use anabranch_model::{Error, Event, Result, Sequence};
use anabranch_platform::Task;
use fastrand::Rng;
use futures::FutureExt;
use futures::future::try_join_all;

use super::super::history::{Author, Draft, EventId, Opening};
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

    /// A life that is given up goes on sending beside the next one. So may a twin, with connections of its own.
    pub(super) async fn write_by_name(&mut self) -> Result<()> {
        if !self.play.is_calm() && self.env.random().is_multiple_of(3) {
            let (name, play, env, client) =
                (self.name.clone(), self.play.clone(), self.env.clone(), self.client.clone());
            let (client_number, rng) = (self.client_number, Rng::with_seed(env.random()));
            let twin = Self { name, client_number, play, env, client, rng, opened: Vec::new() };
            self.env.spawn(twin.race_the_original().map(drop)).detach();
        }
        let acks = self.send_outbox().await?;
        if !self.play.is_calm() && self.rng.one_in(3) {
            return Err(Error::Interrupted("the terminal was switched off".into()));
        }
        try_join_all(acks).await.map(drop)
    }

    /// Writes what is in the outbox and not known to be saved, and for a while all that the original adds to it.
    async fn race_the_original(mut self) -> Option<()> {
        let (play, history) = (self.play.clone(), self.play.history.clone());
        self.client = play.connect(&self.env, &mut self.rng).await;
        let Outbox { stream, author, events } = play.outboxes.lock().get(&self.name)?.clone();
        let mut next = events.iter().take_while(|(_, draft)| history.is_saved(draft.id)).count();
        let mut opening = history.begin_opening(author);
        let stream = self.open(stream).await.ok()?;
        let mut writer = stream.named_writer(&self.name).await.ok()?;
        for _ in 0..MOST_EVENTS_IN_A_ROUND {
            let events = play.outboxes.lock()[&self.name].events[next..].to_vec();
            for (sequence, draft) in events {
                let draft = self.perhaps_rekey(&stream, draft);
                let ack = write_as(&mut writer, &mut opening, sequence, &draft).await.ok()?;
                self.await_ack(draft.id, ack, Result::is_ok).detach();
                next += 1;
            }
            self.pause().await;
        }
        self.note_counts_later(writer, opening);
        Some(())
    }

    /// Now and then gives a number another key. If the number is known to be used, it gets
    /// another payload too, which must never appear.
    fn perhaps_rekey(&self, stream: &Stream, draft: Draft) -> Draft {
        let (history, key) = (&self.play.history, self.env.random() as u32 % self.play.workload.keys);
        if !self.env.random().is_multiple_of(8) {
            draft
        } else if history.is_saved(draft.id) {
            self.env.count("used_number_given_another_event");
            Draft { id: draft.id, ..history.draft_hidden(history.new_author(), stream, key, 0) }
        } else {
            self.env.count("unsaved_number_given_another_key");
            history.rekey(draft, key)
        }
    }

    /// After a flush, or at some moment when events may still be on their way.
    fn note_counts_later(&self, mut writer: NamedWriter, opening: Opening) {
        let (env, play) = (self.env.clone(), self.play.clone());
        let note = async move {
            let mut rng = Rng::with_seed(env.random());
            env.sleep(rng.span(play.workload.longest_gap)).await;
            let has_flushed = !rng.one_in(3) && writer.flush().await.is_ok();
            play.history.note_counts(opening, &writer, has_flushed);
        };
        self.env.spawn(note).detach();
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
        let mut opening = history.begin_opening(author);
        let mut writer = stream.named_writer(&self.name).await?;

        let saved = events.iter().take_while(|(_, draft)| history.is_saved(draft.id)).count();
        let mut last = events.last().map_or(Sequence(0), |(sequence, _)| *sequence);
        let first = self.rng.usize(..=saved);
        let mut replayed = events.into_iter().skip(self.rng.pick(&[0, first, saved]));
        let mut acks = Vec::new();
        for _ in 0..replayed.len() as u64 + self.rng.up_to(MOST_EVENTS_IN_A_ROUND, 3) {
            let is_replay = replayed.len() > 0;
            let (sequence, mut draft) = replayed.next().unwrap_or_else(|| {
                let (key, filler_bytes) = self.draw_event();
                last.0 += self.rng.pick(&[1, 1, 5]);
                let event = (last, history.draft(author, &stream, key, filler_bytes));
                play.outboxes.lock().entry(self.name.clone()).and_modify(|it| it.events.push(event.clone()));
                event
            });
            if is_replay {
                draft = self.perhaps_rekey(&stream, draft);
            }
            let Ok(ack) = write_as(&mut writer, &mut opening, sequence, &draft).await else {
                return Err(writer.flush().await.expect_err("it has stopped"));
            };
            // A failure speaks only for this life.
            acks.push(self.await_ack(draft.id, ack, Result::is_ok));
            if replayed.len() == 0 {
                self.pause().await;
            }
        }
        self.note_counts_later(writer, opening);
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

async fn write_as(
    writer: &mut NamedWriter,
    opening: &mut Opening,
    sequence: Sequence,
    draft: &Draft,
) -> Result<Ack> {
    let event = Event::encode(&mut Default::default(), &draft.key, &draft.payload, opening.time())?;
    writer.write_event(sequence, event).await.inspect(|_| opening.events.push(draft.id))
}
