//! One thread's terminals. Each event is offered to its client instance at its intended time, whatever the store does.
//!
//! An instance whose buffer is full keeps its next event waiting, and holds up no other instance.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use anabranch_platform::Env;
use anyhow::Result;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::sync::mpsc;
use tokio::task::unconstrained;

use super::scene::Scene;
use crate::clock::{Alarm, Clock};
use crate::events::{Generator, Planned, payload};
use crate::history::{Answer, Digest, History, Hit, Moment, Sent, Target};
use crate::store::{self, Ack, Client, Stream, Writer};

const CONNECTING_AT_ONCE: usize = 32;
/// A backlog is offered in slices, so that acknowledgements are seen as they come.
const OFFERS_AT_ONCE: usize = 64;
const RETRY_FULL_AFTER: Duration = Duration::from_millis(2);
pub const LATE: Duration = Duration::from_millis(1);

/// A fault's index, and the client instance that it drops.
pub type Drops = mpsc::UnboundedReceiver<(usize, u32)>;

struct Instance {
    number: u32,
    client: Client,
    /// Stream 0, and the last stream if there are direct events.
    streams: Vec<Stream>,
    events: Generator,
    next: Option<Planned>,
    /// For each slot, its present identity and that one's writer for each stream.
    writers: Vec<(u64, [Option<Writer>; 2])>,
    /// Its buffer has been full since it was last on time.
    held_up: bool,
}

struct Terminals {
    scene: Arc<Scene>,
    clock: Clock,
    instances: Vec<Instance>,
    /// When to turn to each instance next.
    due: BinaryHeap<Reverse<(Instant, usize)>>,
    unanswered: FuturesUnordered<Unanswered>,
    buffer: Vec<u8>,
    history: History,
}

pub async fn run(scene: Arc<Scene>, numbers: Vec<u32>, mut drops: Drops) -> Result<History> {
    let connections = stream::iter(numbers).map(|number| Instance::connect(&scene, number));
    let instances: Vec<_> = connections.buffered(CONNECTING_AT_ONCE).try_collect().await?;
    let mut sent = Vec::with_capacity(instances.iter().map(|instance| instance.events.ample_events()).sum());
    // Touching it for the first time would hold up events.
    sent.spare_capacity_mut().fill_with(std::mem::MaybeUninit::zeroed);
    let alarm = Alarm::new()?;
    scene.tally.connecting.one_less();

    let clock = scene.clock().await;
    let firsts = instances.iter().enumerate().filter_map(|(index, instance)| Some((instance.next?, index)));
    let due = firsts.map(|(first, index)| Reverse((clock.instant(first.header.intended), index))).collect();
    let (history, unanswered) = (History { sent, ..History::default() }, FuturesUnordered::new());
    let mut terminals =
        Terminals { scene: scene.clone(), clock, instances, due, unanswered, buffer: Vec::new(), history };
    let (mut producing, mut stopped) = (true, Box::pin(scene.stopped.wait()));
    loop {
        let next = terminals.due.peek().map(|Reverse((at, _))| *at);
        if producing && next.is_none() && terminals.unanswered.is_empty() {
            producing = false;
            scene.tally.producing.one_less();
        }
        tokio::select! {
            biased;
            Some((index, answer)) = terminals.unanswered.next() => terminals.answered(index, &answer),
            () = async { alarm.until(next.expect("it was checked")).await }, if next.is_some() => {
                if terminals.offer_due() {
                    tokio::task::yield_now().await;
                }
            }
            Some((fault, number)) = drops.recv() => terminals.drop_instance(fault, number),
            _ = &mut stopped => return Ok(terminals.finish()),
        }
    }
}

impl Terminals {
    /// Tells whether more are due already.
    fn offer_due(&mut self) -> bool {
        for _ in 0..OFFERS_AT_ONCE {
            let now = Instant::now();
            let Some(&Reverse((at, index))) = self.due.peek().filter(|Reverse((at, _))| *at <= now) else {
                return false;
            };
            self.due.pop();
            let taken = self.offer(index);
            let instance = &mut self.instances[index];
            self.history.notes.late_events += u64::from(taken && !instance.held_up && now - at > LATE);
            let Some(next) = instance.next else { continue };
            let at = if taken { self.clock.instant(next.header.intended) } else { now + RETRY_FULL_AFTER };
            instance.held_up = !taken || (instance.held_up && at < now);
            self.due.push(Reverse((at, index)));
        }
        true
    }

    /// Tells whether the instance had room for its next event.
    fn offer(&mut self, index: usize) -> bool {
        let instance = &mut self.instances[index];
        let planned @ Planned { header, slot, bytes, filler } = instance.next.expect("it is due");
        let digest = payload::write(&mut self.buffer, &header, bytes, filler);
        let stream = if header.direct { self.scene.workload.last_stream() } else { 0 };
        let key = payload::routing_key(&self.scene.workload, stream, header.account);
        let (identity, writers) = &mut instance.writers[slot];
        if *identity != header.writer {
            (*identity, *writers) = (header.writer, [None, None]);
        }
        let which = usize::from(stream > 0);
        let writer = writers[which].get_or_insert_with(|| instance.streams[which].writer());
        let Some(accepted) = unconstrained(writer.write(key, &self.buffer)).now_or_never() else {
            return false;
        };

        instance.next = instance.events.next();
        let index = self.history.sent.len();
        self.history.sent.push(record(&planned, digest));
        self.scene.tally.sent.add(1);
        match accepted {
            Ok(ack) => self.unanswered.push(Unanswered { index, ack }),
            Err(error) => self.answered(index, &Err(error)),
        }
        true
    }

    /// The client retries whatever can be retried, so an error here is for good.
    fn answered(&mut self, index: usize, answer: &store::Result<()>) {
        let (sent, tally) = (&mut self.history.sent[index], &self.scene.tally);
        (sent.answered, sent.answer) = (self.clock.now(), store::answer(answer));
        if let Err(error) = answer {
            return self.scene.mishap(format!("event {} failed: {error}", sent.event.0));
        }
        tally.acknowledged.add(1);
        tally.entered.add(u64::from(!sent.direct || self.scene.workload.last_stream() == 0));
    }

    fn drop_instance(&mut self, fault: usize, number: u32) {
        let (lasts, start) = (self.scene.workload.faults[fault].lasts, self.clock.now());
        if let Ok(index) = self.instances.binary_search_by_key(&number, |instance| instance.number) {
            self.instances[index].client.disconnect_for(lasts);
            let (target, name) = (Target::Client(number), format!("client-{number}"));
            self.history.notes.hits.push(Hit {
                fault,
                target,
                name,
                pid: None,
                start,
                undone: start + lasts,
            });
        }
    }

    /// Events that were never even offered were due all the same.
    fn finish(mut self) -> History {
        let waiting =
            self.instances.into_iter().flat_map(|instance| instance.next.into_iter().chain(instance.events));
        self.history.sent.extend(waiting.map(|planned| record(&planned, Digest::DAMAGED)));
        self.scene.tally.working.one_less();
        self.history
    }
}

impl Instance {
    async fn connect(scene: &Scene, number: u32) -> Result<Self> {
        let (workload, client) = (&scene.workload, scene.connect(&Env::real()).await?);
        let mut streams = vec![store::open(&client, 0).await?];
        if workload.terminals.direct_share > 0.0 {
            streams.push(store::open(&client, workload.last_stream()).await?);
        }
        let mut events = Generator::new(workload.clone(), number);
        let writers = (0..events.slots()).map(|_| (0, [None, None])).collect();
        Ok(Self { number, client, streams, next: events.next(), events, writers, held_up: false })
    }
}

pub fn record(&Planned { header, bytes, .. }: &Planned, digest: Digest) -> Sent {
    Sent {
        event: header.event,
        account: header.account,
        writer: header.writer,
        sequence: header.sequence,
        amount: header.amount,
        bytes,
        direct: header.direct,
        digest,
        intended: header.intended.into(),
        answered: Moment::NEVER,
        answer: Answer::Unknown,
    }
}

struct Unanswered {
    index: usize,
    ack: Ack,
}

impl Future for Unanswered {
    type Output = (usize, store::Result<()>);

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        self.ack.poll_unpin(cx).map(|answer| (self.index, answer))
    }
}
