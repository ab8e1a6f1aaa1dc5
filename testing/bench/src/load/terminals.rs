//! One thread's terminals. Each event is offered to its client instance at its intended time, whatever the store does.
//!
//! An instance whose buffer is full keeps its events waiting, and holds up no other instance.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use anabranch_platform::Env;
use anyhow::Result;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::sync::mpsc;
use tokio::task::unconstrained;

use super::scene::Scene;
use crate::clock::{Alarm, Clock};
use crate::events::{Generator, Planned, Schedule, payload};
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
    /// For each slot, its present identity and that one's writer for each stream.
    writers: Vec<(u64, [Option<Writer>; 2])>,
    /// The events that have come due since its buffer was found full.
    backlog: VecDeque<Planned>,
}

struct Terminals {
    scene: Arc<Scene>,
    clock: Clock,
    alarm: Alarm,
    instances: Vec<Instance>,
    schedule: Schedule,
    /// When to turn to each instance that has a backlog, in order.
    retries: VecDeque<(Instant, usize)>,
    /// It polls only what has been woken. One of these is the commands, and the rest are acknowledgements.
    awaited: FuturesUnordered<Awaited>,
    is_producing: bool,
    buffer: Vec<u8>,
    history: History,
}

/// The drops, until the run has stopped.
type Commands = BoxStream<'static, (usize, u32)>;

enum Awaited {
    /// With the event's index in the history.
    Ack(usize, Ack),
    Command(Option<Commands>),
}

enum News {
    Answer(usize, store::Result<()>),
    Drop((usize, u32), Option<Commands>),
    Stopped,
}

pub async fn run(scene: Arc<Scene>, numbers: Vec<u32>, mut drops: Drops) -> Result<History> {
    let generators = Vec::from_iter(numbers.iter().map(|&it| Generator::new(scene.workload.clone(), it)));
    let slots = Vec::from_iter(generators.iter().map(Generator::slots));
    let connections = stream::iter(numbers.into_iter().zip(slots))
        .map(|(number, slots)| Instance::connect(&scene, number, slots));
    let instances: Vec<_> = connections.buffered(CONNECTING_AT_ONCE).try_collect().await?;
    let mut sent = Vec::with_capacity(generators.iter().map(Generator::ample_events).sum());
    // Touching it for the first time would hold up events.
    sent.spare_capacity_mut().fill_with(std::mem::MaybeUninit::zeroed);
    let (alarm, schedule) = (Alarm::new()?, Schedule::new(generators));
    scene.tally.connecting.one_less();

    let stopped = scene.clone();
    let commands = stream::poll_fn(move |cx| drops.poll_recv(cx))
        .chain(stream::pending())
        .take_until(async move { _ = stopped.stopped.wait().await });
    let mut terminals = Terminals {
        clock: scene.clock().await,
        scene,
        alarm,
        instances,
        schedule,
        retries: VecDeque::new(),
        awaited: FuturesUnordered::from_iter([Awaited::Command(Some(commands.boxed()))]),
        is_producing: true,
        buffer: Vec::new(),
        history: History { sent, ..History::default() },
    };
    while poll_fn(|cx| terminals.poll(cx)).await {
        tokio::task::yield_now().await;
    }
    Ok(terminals.finish())
}

impl Terminals {
    /// Gives `true` after each slice of a backlog, and `false` once the run has stopped.
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<bool> {
        let mut offers = 0;
        loop {
            while offers < OFFERS_AT_ONCE && self.offer_next() {
                offers += 1;
            }
            while let Poll::Ready(news) = self.awaited.poll_next_unpin(cx) {
                match news.expect("the commands are always awaited") {
                    News::Answer(index, answer) => self.answered(index, &answer),
                    News::Drop((fault, number), rest) => {
                        self.drop_instance(fault, number);
                        self.awaited.push(Awaited::Command(rest));
                    }
                    News::Stopped => return Poll::Ready(false),
                }
            }
            if offers == OFFERS_AT_ONCE {
                return Poll::Ready(true);
            }
            let due = self.schedule.due().map(|due| self.clock.instant(due));
            let Some(next) = due.into_iter().chain(self.retries.front().map(|(at, _)| *at)).min() else {
                if self.awaited.len() == 1 && std::mem::take(&mut self.is_producing) {
                    self.scene.tally.producing.one_less();
                }
                return Poll::Pending;
            };
            ready!(self.alarm.poll_until(cx, next));
        }
    }

    /// Tells whether any event was due.
    fn offer_next(&mut self) -> bool {
        let (due, now) = (self.schedule.due().map(|due| self.clock.instant(due)), Instant::now());
        if let Some(due) = due.filter(|due| *due <= now) {
            let (index, planned) = self.schedule.next().expect("it is due");
            if self.instances[index].backlog.is_empty() {
                if self.offer(index, &planned) {
                    self.history.notes.late_events += u64::from(now - due > LATE);
                    return true;
                }
                self.retries.push_back((now + RETRY_FULL_AFTER, index));
            }
            self.instances[index].backlog.push_back(planned);
            return true;
        }
        let Some((at, index)) = self.retries.pop_front_if(|(at, _)| *at <= now) else { return false };
        let planned = self.instances[index].backlog[0];
        if self.offer(index, &planned) {
            self.instances[index].backlog.pop_front();
            if !self.instances[index].backlog.is_empty() {
                self.retries.push_front((at, index));
            }
        } else {
            self.retries.push_back((now + RETRY_FULL_AFTER, index));
        }
        true
    }

    /// Tells whether the instance had room for the event.
    fn offer(&mut self, index: usize, planned: &Planned) -> bool {
        let (instance, &Planned { header, slot, bytes, filler }) = (&mut self.instances[index], planned);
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

        let index = self.history.sent.len();
        self.history.sent.push(record(planned, digest));
        self.scene.tally.sent.add(1);
        match accepted {
            Ok(ack) => self.awaited.push(Awaited::Ack(index, ack)),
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
        let backlogs = self.instances.into_iter().flat_map(|instance| instance.backlog);
        let waiting = backlogs.chain(self.schedule.map(|(_, planned)| planned));
        self.history.sent.extend(waiting.map(|planned| record(&planned, Digest::DAMAGED)));
        self.scene.tally.working.one_less();
        self.history
    }
}

impl Instance {
    async fn connect(scene: &Scene, number: u32, slots: usize) -> Result<Self> {
        let (workload, client) = (&scene.workload, scene.connect(&Env::real()).await?);
        let mut streams = vec![store::open(&client, 0).await?];
        if workload.terminals.direct_share > 0.0 {
            streams.push(store::open(&client, workload.last_stream()).await?);
        }
        let writers = (0..slots).map(|_| (0, [None, None])).collect();
        Ok(Self { number, client, streams, writers, backlog: VecDeque::new() })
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

impl Future for Awaited {
    type Output = News;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<News> {
        match &mut *self {
            Self::Ack(index, ack) => ack.poll_unpin(cx).map(|answer| News::Answer(*index, answer)),
            Self::Command(commands) => {
                let command = ready!(commands.as_mut().expect("it has not ended").poll_next_unpin(cx));
                Poll::Ready(command.map_or(News::Stopped, |drop| News::Drop(drop, commands.take())))
            }
        }
    }
}
