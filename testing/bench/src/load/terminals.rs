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
use futures::future::BoxFuture;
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
    /// Until it has one, its events wait as if its buffer were full.
    session: Option<Session>,
    /// The events that have come due since its buffer was found full.
    backlog: VecDeque<Planned>,
}

struct Session {
    client: Client,
    /// Stream 0, and the last stream if there are direct events.
    streams: Vec<Stream>,
    /// For each slot, its present identity and that one's writer for each stream.
    writers: Vec<(u64, [Option<Writer>; 2])>,
}

struct Terminals {
    scene: Arc<Scene>,
    clock: Clock,
    alarm: Alarm,
    /// The alarm rings only at multiples of this.
    wake_up_spacing: Duration,
    instances: Vec<Instance>,
    schedule: Schedule,
    /// When to turn to each instance that has a backlog, in order.
    retries: VecDeque<(Instant, usize)>,
    /// It polls only what has been woken. One of these is the commands, and the rest are acknowledgements and sessions.
    awaited: FuturesUnordered<Awaited>,
    is_producing: bool,
    untold: Untold,
    buffer: Vec<u8>,
    history: History,
}

/// What has yet to be added to the tally, for which all threads contend.
#[derive(Default)]
struct Untold {
    sent: u64,
    acknowledged: u64,
    entered: u64,
}

/// The drops, until the run has stopped.
type Commands = BoxStream<'static, (usize, u32)>;

enum Awaited {
    /// With the event's index in the history.
    Ack(usize, Ack),
    /// With the instance's index.
    Session(usize, BoxFuture<'static, store::Result<Session>>),
    Command(Option<Commands>),
}

enum News {
    Answer(usize, store::Result<()>),
    Session(usize, store::Result<Session>),
    Drop((usize, u32), Option<Commands>),
    Stopped,
}

pub async fn run(
    scene: Arc<Scene>,
    numbers: Vec<u32>,
    mut drops: Drops,
    wake_up_spacing: Duration,
) -> Result<History> {
    let generators = Vec::from_iter(numbers.iter().map(|&it| Generator::new(scene.workload.clone(), it)));
    let connect = |generator: &Generator| Session::connect(scene.clone(), generator.identities()).boxed();
    let mut connections = Vec::from_iter(generators.iter().map(connect));
    let early =
        if scene.workload.terminals.cold_start { Vec::new() } else { std::mem::take(&mut connections) };
    let sessions: Vec<_> = stream::iter(early).buffered(CONNECTING_AT_ONCE).try_collect().await?;
    let mut sessions = sessions.into_iter();
    let instance = |number| Instance { number, session: sessions.next(), backlog: VecDeque::new() };
    let instances = Vec::from_iter(numbers.into_iter().map(instance));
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
        wake_up_spacing,
        instances,
        schedule,
        retries: VecDeque::new(),
        awaited: FuturesUnordered::from_iter([Awaited::Command(Some(commands.boxed()))]),
        is_producing: true,
        untold: Untold::default(),
        buffer: Vec::new(),
        history: History { sent, ..History::default() },
    };
    if !connections.is_empty() {
        terminals.clock.until(Duration::ZERO).await;
        terminals
            .awaited
            .extend(connections.into_iter().enumerate().map(|(at, it)| Awaited::Session(at, it)));
    }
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
                    News::Session(index, session) => self.connected(index, session),
                    News::Drop((fault, number), rest) => {
                        self.drop_instance(fault, number);
                        self.awaited.push(Awaited::Command(rest));
                    }
                    News::Stopped => return Poll::Ready(false),
                }
            }
            self.tell_tally();
            if offers == OFFERS_AT_ONCE {
                return Poll::Ready(true);
            }
            let due = self.schedule.due().map(|due| self.alarm_for(due));
            let Some(next) = due.into_iter().chain(self.retries.front().map(|(at, _)| *at)).min() else {
                if self.awaited.len() == 1 && std::mem::take(&mut self.is_producing) {
                    self.scene.tally.producing.one_less();
                }
                return Poll::Pending;
            };
            ready!(self.alarm.poll_until(cx, next));
        }
    }

    fn tell_tally(&mut self) {
        let (Untold { sent, acknowledged, entered }, tally) =
            (std::mem::take(&mut self.untold), &self.scene.tally);
        let counts = [(&tally.sent, sent), (&tally.acknowledged, acknowledged), (&tally.entered, entered)];
        counts.into_iter().filter(|(_, count)| *count > 0).for_each(|(counter, count)| counter.add(count));
    }

    fn alarm_for(&self, due: Duration) -> Instant {
        let spacing_ns = (self.wake_up_spacing.as_nanos() as u64).max(1);
        // Threads must not all ring together, or the store would get its events in bursts.
        let phase_ns = u64::from(self.instances[0].number).wrapping_mul(0x9e37_79b9) % spacing_ns;
        let at_ns = (due.as_nanos() as u64 + phase_ns).next_multiple_of(spacing_ns) - phase_ns;
        self.clock.instant(Duration::from_nanos(at_ns))
    }

    /// Tells whether any event was due.
    fn offer_next(&mut self) -> bool {
        let (due, now) = (self.schedule.due().map(|due| self.clock.instant(due)), Instant::now());
        if let Some(due) = due.filter(|due| *due <= now) {
            let (index, planned) = self.schedule.next().expect("it is due");
            if self.instances[index].backlog.is_empty() && self.instances[index].session.is_some() {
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
        let session = self.instances[index].session.as_mut().expect("it has connected");
        let &Planned { header, slot, bytes, filler } = planned;
        let digest = payload::write(&mut self.buffer, &header, bytes, filler);
        let stream = if header.direct { self.scene.workload.last_stream() } else { 0 };
        let key = payload::routing_key(&self.scene.workload, stream, header.account);
        let (identity, writers) = &mut session.writers[slot];
        if *identity != header.writer {
            (*identity, *writers) = (header.writer, [None, None]);
        }
        let which = usize::from(stream > 0);
        let writer = writers[which].get_or_insert_with(|| session.streams[which].writer());
        let Some(accepted) = unconstrained(writer.write(key, &self.buffer)).now_or_never() else {
            return false;
        };

        let index = self.history.sent.len();
        self.history.sent.push(record(planned, digest));
        self.untold.sent += 1;
        match accepted {
            Ok(ack) => self.awaited.push(Awaited::Ack(index, ack)),
            Err(error) => self.answered(index, &Err(error)),
        }
        true
    }

    fn connected(&mut self, index: usize, session: store::Result<Session>) {
        let instance = &mut self.instances[index];
        match session {
            Ok(session) => instance.session = Some(session),
            Err(error) => return self.scene.mishap(format!("client {} failed: {error}", instance.number)),
        }
        if !instance.backlog.is_empty() {
            self.retries.push_front((Instant::now(), index));
        }
    }

    /// The client retries whatever can be retried, so an error here is for good.
    fn answered(&mut self, index: usize, answer: &store::Result<()>) {
        let sent = &mut self.history.sent[index];
        (sent.answered, sent.answer) = (self.clock.now(), store::answer(answer));
        if let Err(error) = answer {
            return self.scene.mishap(format!("event {} failed: {error}", sent.event.0));
        }
        self.untold.acknowledged += 1;
        self.untold.entered += u64::from(!sent.direct || self.scene.workload.last_stream() == 0);
    }

    fn drop_instance(&mut self, fault: usize, number: u32) {
        let (lasts, start) = (self.scene.workload.faults[fault].lasts, self.clock.now());
        if let Ok(index) = self.instances.binary_search_by_key(&number, |instance| instance.number) {
            self.instances[index].session.iter().for_each(|it| it.client.disconnect_for(lasts));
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
        self.tell_tally();
        let backlogs = self.instances.into_iter().flat_map(|instance| instance.backlog);
        let waiting = backlogs.chain(self.schedule.map(|(_, planned)| planned));
        self.history.sent.extend(waiting.map(|planned| record(&planned, Digest::DAMAGED)));
        self.scene.tally.working.one_less();
        self.history
    }
}

impl Session {
    /// `identities` are those of its writers at time 0.
    async fn connect(scene: Arc<Scene>, identities: Vec<u64>) -> store::Result<Self> {
        let (workload, client) = (&scene.workload, scene.connect(&Env::real()).await?);
        let mut streams = vec![store::open(&client, 0).await?];
        if workload.terminals.direct_share > 0.0 {
            streams.push(store::open(&client, workload.last_stream()).await?);
        }
        let writers = identities.into_iter().map(|it| (it, [Some(streams[0].writer()), None])).collect();
        Ok(Self { client, streams, writers })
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
            Self::Session(index, session) => session.poll_unpin(cx).map(|it| News::Session(*index, it)),
            Self::Command(commands) => {
                let command = ready!(commands.as_mut().expect("it has not ended").poll_next_unpin(cx));
                Poll::Ready(command.map_or(News::Stopped, |drop| News::Drop(drop, commands.take())))
            }
        }
    }
}
