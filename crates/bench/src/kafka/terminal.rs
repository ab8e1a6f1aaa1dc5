//! One instance of the client library: an idempotent producer, which all the instance's writers share.

use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use rdkafka::ClientContext;
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::producer::{BaseRecord, DeliveryResult, Producer, ProducerContext, ThreadedProducer};

use super::cluster::{ANSWER_WITHIN, Topics};
use super::pipeline::Scene;
use crate::clock::Clock;
use crate::events::{Planned, payload};
use crate::history::{Answer, Digest, History};
use crate::load::{LATE, record};

const RETRY_AFTER: Duration = Duration::from_millis(2);

pub struct Terminal<'a> {
    topics: &'a Topics,
    producer: ThreadedProducer<Answers>,
}

/// Each event's index, and when and how it was answered.
#[derive(Default)]
struct Answers(Mutex<Vec<(usize, Instant, Answer)>>);

impl ClientContext for Answers {}

impl ProducerContext for Answers {
    type DeliveryOpaque = usize;

    fn delivery(&self, result: &DeliveryResult<'_>, index: usize) {
        self.0.lock().push((
            index,
            Instant::now(),
            if result.is_ok() { Answer::Ok } else { Answer::Unknown },
        ));
    }
}

impl<'a> Terminal<'a> {
    /// `whose` names its settings.
    pub fn connect(topics: &'a Topics, whose: &str) -> Result<Self> {
        let producer: ThreadedProducer<_> =
            topics.config(&["producer", whose]).create_with_context(Answers::default())?;
        producer.client().fetch_metadata(Some(&topics.name(0)), ANSWER_WITHIN)?;
        Ok(Self { topics, producer })
    }

    /// Offers each event at its intended time. Returns when all are answered, or when the run stops.
    pub fn run(self, events: &mut dyn Iterator<Item = Planned>, clock: &Clock, scene: &Scene) -> History {
        let (workload, mut history, mut buffer) = (&self.topics.workload, History::default(), Vec::new());
        let (mut accepted, mut held_up) = (0, false);
        for planned @ Planned { header, bytes, filler, .. } in events {
            if scene.stopped() {
                history.sent.push(record(&planned, Digest::DAMAGED));
                continue;
            }
            let digest = payload::write(&mut buffer, &header, bytes, filler);
            let stream = if header.direct { workload.last_stream() } else { 0 };
            let (name, key) =
                (self.topics.name(stream), payload::routing_key(workload, stream, header.account));
            clock.sleep_until(header.intended);
            let late = clock.now().time() > header.intended + LATE;
            history.notes.late_events += u64::from(late && !held_up);
            let event =
                BaseRecord::with_opaque_to(&name, history.sent.len()).key(&key[..]).payload(&buffer[..]);
            match send(&self.producer, event, scene) {
                Ok(waited) => (accepted, held_up) = (accepted + 1, waited || (held_up && late)),
                Err(error) if history.notes.mishaps.is_empty() && !scene.stopped() => {
                    history.notes.mishaps.push(format!("event {} failed: {error}", header.event.0));
                }
                Err(_) => {}
            }
            history.sent.push(record(&planned, digest));
            scene.sent.fetch_add(1, SeqCst);
            scene.entered.fetch_add((stream == 0).into(), SeqCst);
        }
        let answers = &self.producer.context().0;
        while answers.lock().len() < accepted && !scene.stopped() {
            sleep(RETRY_AFTER);
        }
        for (index, at, answer) in answers.lock().drain(..) {
            (history.sent[index].answered, history.sent[index].answer) = (clock.moment(at), answer);
        }
        history
    }
}

/// Waits for room in the producer's buffer, unless the run stops. Tells whether it had to.
pub fn send<C: ProducerContext>(
    producer: &ThreadedProducer<C>,
    mut event: BaseRecord<[u8], [u8], C::DeliveryOpaque>,
    scene: &Scene,
) -> KafkaResult<bool> {
    let mut waited = false;
    loop {
        match producer.send(event) {
            Ok(()) => return Ok(waited),
            Err((KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull), again)) if !scene.stopped() => {
                (event, waited) = (again, true);
            }
            Err((error, _)) => return Err(error),
        }
        sleep(RETRY_AFTER);
    }
}
