//! A table in a compacted stream, and copies of it that readers keep. Its only writer knows what each read must give.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anabranch_client::{
    Compaction, Error, Event, EventId, NewEvent, Position, ReadOptions, Result, ScalePlan, Sequence, Start,
    StoredEvent, Stream, Timestamp, TxnId,
};
use fastrand::Rng;

use super::open;
use crate::load::actor::{Actor, Life};
use crate::record::{Fact, Rule};

const KEYS: u32 = 600;
const KEEP_TOMBSTONES: Duration = Duration::from_secs(10);

/// The changes are numbered from 1 in the order written, and all about one follows from its number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Change(u32);

/// Each key's latest change.
type Rows = BTreeMap<String, Change>;

impl Change {
    /// Some keys are seldom written, so that they outlast many passes.
    fn key(self) -> String {
        let mut rng = Rng::with_seed(self.0.into());
        let keys = rng.u32(1..=KEYS);
        rng.u32(..keys).to_string()
    }

    fn is_tombstone(self) -> bool {
        self.0.is_multiple_of(5)
    }

    fn time(self) -> Timestamp {
        Timestamp(1_700_000_000_000_000 + u64::from(self.0) * 1000)
    }

    fn event(self) -> Event {
        let mut rng = Rng::with_seed(!u64::from(self.0));
        let mut payload = vec![0; if rng.u8(..20) == 0 { 0 } else { rng.usize(..4000) }];
        rng.fill(&mut payload);
        let (key, payload) = (self.key(), (!self.is_tombstone()).then_some(&payload[..]));
        let headers = &[("change", &self.0.to_le_bytes()[..])];
        let event = NewEvent { key: key.as_bytes(), payload, headers, time: self.time() };
        event.encode(&mut Default::default()).expect("it is small")
    }

    /// `None` unless its key, payload, header and time are all as written.
    fn of(event: &Event) -> Option<Self> {
        let change = Self(u32::from_le_bytes(event.header("change")?.try_into().ok()?));
        let written = change.event();
        let parts = |it: &Event| (it.key().to_vec(), it.payload().to_vec(), it.is_tombstone(), it.time());
        (parts(event) == parts(&written)).then_some(change)
    }
}

#[derive(Default)]
pub struct Table {
    rows: Rows,
    written: u32,
    /// The last change of the batch that is being written, and its transaction once that may have committed.
    batch: Option<(u32, Option<TxnId>)>,
    ids: BTreeMap<Change, EventId>,
    replicas: [Replica; 3],
}

#[derive(Default)]
struct Replica {
    rows: Rows,
    position: Option<Position>,
    /// When it last began a read that reached the present.
    current_at: Option<Instant>,
}

impl Actor for Table {
    fn name(&self) -> String {
        "keeper of a table".into()
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let stream = open(life, &format!("{}-table", life.shared.prefix)).await?;
        stream.set_compaction(Some(Compaction { keep_tombstones: KEEP_TOMBSTONES })).await?;
        loop {
            let began = life.now();
            self.write(life, &stream).await?;
            // One keeps up, one falls behind the tombstones, and one starts again and reads through several passes.
            for (replica, one_in, batches) in [(0, 2, usize::MAX), (1, 40, usize::MAX), (2, 1, 6)] {
                if life.one_in(one_in) {
                    self.update(life, &stream, replica, batches).await?;
                }
            }
            if self.replicas[2].current_at.is_some() {
                self.replicas[2] = Replica::default();
            }
            self.look_up(life, &stream).await?;
            if life.one_in(8) {
                self.read_from_a_time(life, &stream).await?;
            }
            life.progressed(began);
            if life.one_in(15) {
                stream.scale(ScalePlan::To(life.rng.u32(1..5))).await?;
            }
            life.pause(100..500).await;
        }
    }
}

impl Table {
    /// A batch goes by a named writer or in a transaction, so that the next life can finish it.
    async fn write(&mut self, life: &mut Life, stream: &Stream) -> Result<()> {
        let changes = |last| (self.written + 1..=last).map(Change);
        if self.batch.is_none() {
            let (last, mut txn) = (self.written + life.rng.u32(1..150), None);
            if life.rng.bool() {
                let stream = life.client.stream(stream.name().as_str()).await?;
                let mut transaction = life.client.begin(Duration::from_secs(30)).await?;
                for change in changes(last) {
                    transaction.write_event(&stream, &change.event()).await?;
                }
                transaction.hand_in().await?;
                txn = Some(transaction.id());
            }
            self.batch = Some((last, txn));
        }
        let (mut last, txn) = self.batch.expect("there is one by now");
        if let Some(txn) = txn {
            match life.client.commit_expecting(txn, Some(1)).await {
                Err(Error::Aborted { .. }) => last = self.written,
                other => drop(other?),
            }
        } else {
            let mut writer = stream.named_writer("keeper").await?;
            for change in changes(last) {
                writer.write_event(Sequence(change.0.into()), change.event()).await?;
            }
            writer.flush().await?;
        }
        self.rows.extend(changes(last).map(|change| (change.key(), change)));
        (self.written, self.batch) = (last, None);
        Ok(())
    }

    async fn update(&mut self, life: &Life, stream: &Stream, place: usize, batches: usize) -> Result<()> {
        let (replica, asked) = (&mut self.replicas[place], Instant::now());
        let from = replica.position.clone().map_or(Start::Head, Start::At);
        match replica.read(life, stream, from, batches, &mut self.ids).await {
            Ok(false) => {}
            Ok(true) => {
                replica.current_at = Some(asked);
                compare(life, "a copy of the table", &self.rows, &replica.rows, |it| !it.is_tombstone());
            }
            Err(Error::Truncated { .. }) => {
                let too_soon = replica.current_at.map(|at| at.elapsed()).filter(|age| *age < KEEP_TOMBSTONES);
                let what = "the age of a refused position, if its tombstones must still be kept,";
                life.shared.recorder.compare(Rule::TombstonesStay, what, None, too_soon);
                *replica = Replica::default();
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }

    async fn look_up(&self, life: &mut Life, stream: &Stream) -> Result<()> {
        let key = life.rng.u32(..KEYS).to_string();
        let expected = self.rows.get(&key).copied().filter(|it| !it.is_tombstone()).map(Some);
        let found = stream.latest(&key).await?.map(|event| Change::of(&event));
        life.shared.recorder.compare(Rule::Compaction, &format!("the latest of key {key}"), expected, found);
        Ok(())
    }

    /// It must give each key's latest change since then, tombstones included, or be refused.
    async fn read_from_a_time(&mut self, life: &mut Life, stream: &Stream) -> Result<()> {
        let (first, mut read) =
            (Change(self.written.saturating_sub(life.rng.u32(..3000))), Replica::default());
        match read.read(life, stream, Start::Time(first.time()), usize::MAX, &mut self.ids).await {
            Ok(_) => {
                compare(life, &format!("a read from {first:?}"), &self.rows, &read.rows, |it| it >= first)
            }
            Err(Error::Truncated { .. }) => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

impl Replica {
    /// Tells whether so many batches took it to the present.
    async fn read(
        &mut self,
        life: &Life,
        stream: &Stream,
        from: Start,
        batches: usize,
        ids: &mut BTreeMap<Change, EventId>,
    ) -> Result<bool> {
        let (until, buffer_bytes) = (Some(stream.tail().await?), 128 << 10);
        let options =
            ReadOptions { from, until, until_or_later: true, buffer_bytes, ..ReadOptions::default() };
        let read = async {
            let mut reader = stream.reader(options).await?;
            for _ in 0..batches {
                let batch = reader.next_batch().await?;
                self.position = Some(reader.position());
                let Some(events) = batch else { return Ok(true) };
                events.iter().for_each(|event| self.apply(life, event, ids));
            }
            Ok(false)
        };
        read.await.inspect_err(|error: &Error| {
            if error.is_refusal() && !matches!(error, Error::Truncated { .. }) {
                life.record(Fact::Unreadable { why: format!("a reader of the table was refused: {error}") });
            }
        })
    }

    fn apply(&mut self, life: &Life, event: &StoredEvent, ids: &mut BTreeMap<Change, EventId>) {
        let Some(change) = Change::of(event) else {
            return life.record(Fact::Unreadable { why: "the table has an event that nobody wrote".into() });
        };
        let first_id = *ids.entry(change).or_insert(event.id());
        let before = self.rows.insert(change.key(), change).map(|it| (it, ids[&it]));
        let not_earlier = before.filter(|&(it, id)| it >= change || id >= event.id());
        if (first_id, None) != (event.id(), not_earlier) {
            let what = format!("the id of {change:?}, and what wrongly came before it,");
            life.shared.recorder.compare(
                Rule::Compaction,
                &what,
                (first_id, None),
                (event.id(), not_earlier),
            );
        }
    }
}

fn compare(life: &Life, what: &str, table: &Rows, read: &Rows, counts: impl Fn(Change) -> bool) {
    let [table, read] = [table, read].map(|rows| BTreeSet::from_iter(rows.iter().filter(|it| counts(*it.1))));
    let [expected, found] = [table.difference(&read), read.difference(&table)].map(Vec::from_iter);
    life.shared.recorder.compare(Rule::Compaction, &format!("where it differs, {what}"), expected, found);
}
