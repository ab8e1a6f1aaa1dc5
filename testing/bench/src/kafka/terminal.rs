//! One instance of the client library: an idempotent producer, which all the instance's writers share.

use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;

use super::cluster::Topics;
use super::pipeline::Scene;
use super::producer::Producer;
use crate::clock::Clock;
use crate::events::{Planned, payload};
use crate::history::{Answer, Digest, History};
use crate::load::{LATE, record};

const COLLECT_EVERY: Duration = Duration::from_millis(20);

pub struct Terminal<'a> {
    topics: &'a Topics,
    producer: Producer,
    history: History,
}

impl<'a> Terminal<'a> {
    /// `whose` names its settings.
    pub fn connect(topics: &'a Topics, whose: &str) -> Result<Self> {
        Ok(Self { topics, producer: topics.producer(whose, 0, &[])?, history: History::default() })
    }

    /// Offers each event at its intended time. Returns when all are answered, or when the run stops.
    pub fn run(mut self, events: &mut dyn Iterator<Item = Planned>, clock: &Clock, scene: &Scene) -> History {
        if let Err(error) = self.offer(events, clock, scene).and_then(|()| self.await_answers(scene)) {
            self.history.notes.mishaps.push(format!("a terminal failed: {error:#}"));
        }
        self.history.sent.extend(events.map(|planned| record(&planned, Digest::DAMAGED)));
        for (index, at) in self.producer.answers {
            let sent = &mut self.history.sent[index];
            if let Some(at) = at {
                sent.answered = at.duration_since(clock.wall_zero).unwrap_or_default().into();
                sent.answer = Answer::Ok;
            }
        }
        self.history
    }

    fn offer(
        &mut self,
        events: &mut dyn Iterator<Item = Planned>,
        clock: &Clock,
        scene: &Scene,
    ) -> Result<()> {
        let (workload, mut buffer) = (&self.topics.workload, Vec::new());
        while !scene.stopped()
            && let Some(planned @ Planned { header, bytes, filler, .. }) = events.next()
        {
            let digest = payload::write(&mut buffer, &header, bytes, filler);
            self.history.sent.push(record(&planned, digest));
            if clock.now().time() < header.intended {
                self.producer.hand_over()?;
                clock.sleep_until(header.intended);
            }
            self.history.notes.late_events += u64::from(clock.now().time() > header.intended + LATE);
            let stream = if header.direct { workload.last_stream() } else { 0 };
            let key = payload::routing_key(workload, stream, header.account);
            self.producer.send(&self.topics.name(stream), &key[..], &buffer)?;
            scene.sent.fetch_add(1, SeqCst);
            scene.entered.fetch_add((stream == 0).into(), SeqCst);
        }
        Ok(())
    }

    fn await_answers(&mut self, scene: &Scene) -> Result<()> {
        self.producer.collect()?;
        while self.producer.answers.len() < self.history.sent.len() && !scene.stopped() {
            sleep(COLLECT_EVERY);
            self.producer.collect()?;
        }
        Ok(())
    }
}
