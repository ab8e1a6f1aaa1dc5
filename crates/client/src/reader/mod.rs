//! Readers: each key's events in the order written, through splits, merges and failovers.

mod allowance;
mod cursor;
mod subscription;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{CommitNumber, Error, Event, EventId, KeyRange, Offset, Position, Result, SegmentId};
use anabranch_platform::Task;
use tokio::sync::mpsc;

use crate::worker::TickClock;
use crate::{Stream, position};
pub use allowance::{Allowance, Room};
use cursor::{Cursor, Leg};
use subscription::{Subscription, Tag, VerifiedDelivery};

use crate::tuning::{FULL_BATCH_BYTES, MAX_READ_WINDOW_BYTES, MIN_READ_WINDOW_BYTES};

#[derive(Clone, Debug, Default)]
pub enum Start {
    /// The oldest events.
    #[default]
    Head,
    /// Just after all that has been acknowledged.
    Tail,
    At(Position),
    /// Wherever a worker's group has got to. A new group, or a reader, starts at the head.
    Unspecified,
}

#[derive(Clone, Debug)]
pub struct ReadOptions {
    pub from: Start,
    /// Where to stop, such as [`Stream::tail`] or one of a cut's positions. `None` follows the stream for ever.
    pub until: Option<Position>,
    /// `KeyRange::ALL.divide(n)` shares a stream among `n` readers. `from` and `until` must cover all of these keys.
    /// To change `n`, [join](Position::join) the old readers' positions, and start each new one from that.
    pub keys: KeyRange,
    /// How long hosts may hold new events back, to send fewer and larger batches.
    pub linger: Duration,
    /// How far to read ahead, over all segments together. Each gets at least 32 KiB, or two events.
    pub buffer_bytes: u32,
}

impl Default for ReadOptions {
    fn default() -> Self {
        Self {
            from: Start::Head,
            until: None,
            keys: KeyRange::ALL,
            linger: Duration::ZERO,
            buffer_bytes: 32 << 20,
        }
    }
}

/// An event, and where it lies. It shares memory with the others that arrived with it.
#[derive(Clone, Debug)]
pub struct StoredEvent {
    pub event: Event,
    pub segment: SegmentId,
    pub offset: Offset,
    /// `None` if it was written outside any transaction.
    pub commit: Option<CommitNumber>,
}

impl StoredEvent {
    /// It stays the same however often the event is read, so a sink can use it to drop repeats.
    pub fn id(&self) -> EventId {
        EventId { segment: self.segment, offset: self.offset }
    }

    /// The offset of the segment's next event.
    pub fn end(&self) -> Offset {
        self.offset + self.encoded().len() as u64
    }
}

impl Deref for StoredEvent {
    type Target = Event;

    fn deref(&self) -> &Event {
        &self.event
    }
}

/// A batch ends once it has reached either. It has one event in any case.
#[derive(Clone, Copy)]
pub(crate) struct BatchLimit {
    pub events: usize,
    pub bytes: usize,
}

/// Reads a stream, or some of its keys. Segments take turns, so none is starved.
pub struct Reader {
    stream: Stream,
    cursor: Cursor,
    keys: KeyRange,
    linger_ms: u32,
    clock: Option<TickClock>,
    buffer_bytes: u32,
    allowance: Option<Arc<dyn Allowance>>,
    /// Why its places are not allowed.
    objection: Option<Error>,
    head: Head,
    finished: bool,
    /// Whether any place waited for another when the legs were last planned.
    has_waiting_places: bool,
    subscriptions: BTreeMap<KeyRange, Running>,
    serial: u64,
    sender: mpsc::Sender<(Tag, Result<VerifiedDelivery>)>,
    verified_deliveries: mpsc::Receiver<(Tag, Result<VerifiedDelivery>)>,
    current: Option<(Tag, VerifiedDelivery)>,
}

struct Running {
    /// It starts where the cursor is, not where the subscription has got to.
    leg: Leg,
    tag: Tag,
    _task: Task,
}

#[derive(PartialEq, Eq)]
enum Head {
    /// The reader began elsewhere, or has returned an event.
    Left,
    Following,
    /// Retention has moved it.
    Lost,
}

impl Reader {
    pub(crate) async fn open(
        stream: &Stream,
        options: ReadOptions,
        allowance: Option<Arc<dyn Allowance>>,
    ) -> Result<Self> {
        let position = match &options.from {
            Start::Head | Start::Unspecified => stream.head().await?,
            Start::Tail => stream.tail().await?,
            Start::At(position) => position.clone(),
        };
        for given in options.until.iter().chain([&position]) {
            position::require_usable(given, stream)?;
            given.require_covers(options.keys)?;
        }
        let mut reader = Self::within(stream, position, options, None, allowance);
        reader.objection.take().map_or(Ok(reader), Err)
    }

    pub(crate) fn new(
        stream: &Stream,
        position: Position,
        options: ReadOptions,
        clock: Option<TickClock>,
    ) -> Self {
        Self::within(stream, position, options, clock, None)
    }

    fn within(
        stream: &Stream,
        position: Position,
        options: ReadOptions,
        clock: Option<TickClock>,
        allowance: Option<Arc<dyn Allowance>>,
    ) -> Self {
        let (sender, verified_deliveries) = mpsc::channel(1);
        let mut reader = Self {
            stream: stream.clone(),
            cursor: Cursor::new(position.clone(), options.until),
            keys: options.keys,
            linger_ms: options.linger.as_millis().try_into().unwrap_or(u32::MAX),
            clock,
            buffer_bytes: options.buffer_bytes,
            head: if matches!(options.from, Start::Head | Start::Unspecified) {
                Head::Following
            } else {
                Head::Left
            },
            finished: false,
            has_waiting_places: false,
            allowance,
            objection: None,
            subscriptions: BTreeMap::new(),
            serial: 0,
            sender,
            verified_deliveries,
            current: None,
        };
        reader.seek(&position);
        reader
    }

    /// The next events of one segment, at least one, or `None` once `until` is reached. Safe to cancel.
    pub async fn next_batch(&mut self) -> Result<Option<Vec<StoredEvent>>> {
        self.next(|| BatchLimit { events: usize::MAX, bytes: usize::MAX }).await
    }

    /// The next event, or `None` once `until` is reached. Safe to cancel.
    pub async fn next_event(&mut self) -> Result<Option<StoredEvent>> {
        Ok(self.next(|| BatchLimit { events: 1, bytes: usize::MAX }).await?.and_then(|mut batch| batch.pop()))
    }

    /// Just after all that has been returned. A reader started there gets exactly the rest.
    pub fn position(&self) -> Position {
        let mut position = self.cursor.position().clone();
        position::name_cluster(&mut position, self.stream.hosts());
        position
    }

    /// Subscriptions that are of use at the new position go on undisturbed.
    pub(crate) fn seek(&mut self, position: &Position) {
        let places = position::within(&position.places, self.keys).collect();
        self.cursor.seek(Position { cluster: None, stream: position.stream, places });
        self.plan();
    }

    /// The `limit` is asked for again after each wait.
    pub(crate) async fn next(&mut self, limit: impl Fn() -> BatchLimit) -> Result<Option<Vec<StoredEvent>>> {
        loop {
            let batch = self.take(limit());
            if !batch.is_empty() {
                self.head = Head::Left;
                return Ok(Some(batch));
            }
            if self.head == Head::Lost {
                let head = self.stream.head().await?;
                self.head = Head::Following;
                self.seek(&head);
            }
            if self.objection.is_some() {
                self.plan();
                self.objection.clone().map_or(Ok(()), Err)?;
            }
            if self.finished {
                return Ok(None);
            }
            self.receive().await?;
        }
    }

    async fn receive(&mut self) -> Result<()> {
        let (tag, verified) = self.verified_deliveries.recv().await.expect("the reader holds a sender");
        if self.subscriptions.get(&tag.range).is_none_or(|running| running.tag != tag) {
            return Ok(());
        }
        match verified {
            Ok(verified) => self.current = Some((tag, verified)),
            Err(Error::Truncated { .. }) if self.head == Head::Following => {
                self.stream.hosts().env.count("client_lost_head");
                self.subscriptions.remove(&tag.range);
                self.head = Head::Lost;
            }
            Err(error) => {
                self.subscriptions.remove(&tag.range);
                self.plan();
                return Err(error);
            }
        }
        Ok(())
    }

    /// Takes events off the current delivery, and moves the cursor past them.
    fn take(&mut self, limit: BatchLimit) -> Vec<StoredEvent> {
        let Some((tag, mut verified)) = self.current.take() else { return Vec::new() };
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < limit.bytes.min(FULL_BATCH_BYTES)
            && batch.len() < limit.events
            && let Some(event) = verified.events.pop_front()
        {
            bytes += event.encoded().len();
            batch.push(event);
        }
        let offset = verified.events.front().map_or(verified.next, |event| event.offset);
        self.cursor.advance(tag.range, offset);
        self.subscriptions.entry(tag.range).and_modify(|running| running.leg.from.offset = offset);
        if !verified.events.is_empty() {
            self.current = Some((tag, verified));
        } else if verified.ends_leg {
            self.subscriptions.remove(&tag.range);
            if let Some(successors) = &verified.successors {
                self.cursor.pass(tag.range, successors);
            }
            // A plan goes through every place, so one at each leg's end would take their square.
            if verified.successors.is_some() || self.has_waiting_places || self.subscriptions.is_empty() {
                self.plan();
            }
        }
        batch
    }

    fn plan(&mut self) {
        let mut legs = self.cursor.legs();
        self.finished = self.cursor.is_finished();
        self.has_waiting_places = legs.len() < self.cursor.unfinished_places();
        let places = self.cursor.position().places.len();
        self.objection = self.allowance.as_ref().and_then(|allowance| allowance.allow_places(places).err());
        if self.objection.is_some() {
            legs.clear();
        }
        // Places that are waiting count too, since they will run beside these. Each holds a delivery while its window
        // fills again.
        let share_bytes = self.buffer_bytes / places.max(1) as u32;
        let window_bytes = (share_bytes / 2)
            .saturating_sub(MIN_READ_WINDOW_BYTES)
            .clamp(MIN_READ_WINDOW_BYTES, MAX_READ_WINDOW_BYTES);
        let mut earlier = std::mem::take(&mut self.subscriptions);
        for leg in legs {
            let kept = earlier.remove(&leg.from.range).filter(|running| running.leg == leg);
            let running = kept.unwrap_or_else(|| self.subscribe(leg, window_bytes));
            self.subscriptions.insert(leg.from.range, running);
        }
        self.current.take_if(|(tag, _)| self.subscriptions.get(&tag.range).is_none_or(|it| it.tag != *tag));
    }

    fn subscribe(&mut self, leg: Leg, window_bytes: u32) -> Running {
        self.serial += 1;
        let (hosts, tag) = (self.stream.hosts(), Tag { range: leg.from.range, serial: self.serial });
        let (linger_ms, clock, verified_deliveries) = (self.linger_ms, self.clock, self.sender.clone());
        let allowance = self.allowance.clone();
        let subscription = Subscription {
            hosts: hosts.clone(),
            stream: self.stream.id(),
            tag,
            leg,
            linger_ms,
            clock,
            window_bytes,
            allowance,
            usual_gap: Duration::ZERO,
            verified_deliveries,
        };
        Running { leg, tag, _task: hosts.env.spawn(subscription.run()) }
    }
}
