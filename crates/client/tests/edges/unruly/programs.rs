//! A payer, a stage and a sink, which drop any call, swallow every error, and give up their work when they like.

use std::sync::Mutex;
use std::time::Duration;

use anabranch_client::{
    Batch, Client, Error, Result, Sink, SinkOptions, StoredEvent, Stream, Timestamp, Verdict, Worker,
    WorkerOptions,
};

use super::misdeeds::Misdeeds;

pub const ACCOUNTS: u64 = 61;
const MOMENT: Duration = Duration::from_millis(1);

/// Transfer `n` has the legs `2n` and `2n + 1`, one in each source.
pub struct Programs<'a> {
    pub misdeeds: &'a Misdeeds,
    pub client: Client,
    /// Two sources, and then debits, credits, receipts and dead letters.
    pub streams: Vec<Stream>,
    pub database: Mutex<Database>,
}

#[derive(Clone, Default)]
pub struct Database {
    rows: [String; 32],
    pub legs: Vec<u64>,
}

pub fn is_bad(leg: u64) -> bool {
    (leg / 2).is_multiple_of(17)
}

pub fn account(leg: u64) -> [u8; 8] {
    (leg % ACCOUNTS).to_le_bytes()
}

pub fn leg(event: &StoredEvent) -> u64 {
    u64::from_le_bytes(event.payload().try_into().unwrap())
}

impl Programs<'_> {
    /// Gives a time between those of its legs.
    pub async fn pay(&self, transfer: u64) -> Timestamp {
        let Self { misdeeds: misdeeds @ Misdeeds { env, .. }, .. } = self;
        loop {
            let mut transaction =
                misdeeds.insist(async || self.client.begin(Duration::from_secs(600)).await).await;
            let mut between = Timestamp(0);
            for (source, leg) in self.streams[..2].iter().zip(2 * transfer..) {
                env.sleep(MOMENT).await;
                between = env.wall_clock();
                misdeeds.call(8, transaction.write(source, account(leg), leg.to_le_bytes())).await;
            }
            misdeeds.call(2, transaction.commit()).await;
            if misdeeds.one_in(4) {
                misdeeds.call(2, transaction.abort()).await;
            }
            match transaction.commit().await {
                Err(Error::Aborted { .. }) => {}
                committed => return committed.map(|_| between).unwrap(),
            }
        }
    }

    async fn book(&self, worker: &mut Worker, event: &StoredEvent) -> Result<Verdict<()>> {
        let count = worker.state().get(event.key())?.map_or(0, |it| it[0]);
        worker.state().put(event.key(), [count + 1])?;
        let time = worker.state().now() + Duration::from_secs(1);
        // Its last digits tell the timer which leg it is for.
        worker.state().set_timer(event.key(), Timestamp(time.0 / 1000 * 1000 + leg(event)))?;
        self.misdeeds.call(300, worker.write_event(&self.streams[2], event)).await;
        if is_bad(leg(event)) {
            return Ok(Verdict::Reject("no such account".into()));
        }
        if self.misdeeds.one_in(1000) {
            self.client.stream("missing").await?;
        }
        self.misdeeds.call(300, worker.write_event(&self.streams[3], event)).await;
        Ok(Verdict::Accept(()))
    }

    async fn take_a_batch(&self, worker: &mut Worker) -> Option<()> {
        let batch = self.misdeeds.call(2, worker.next_batch()).await?;
        self.work_on(worker, batch).await
    }

    /// At each heartbeat, it writes one account's count.
    async fn take_a_batch_amid_heartbeats(&self, worker: &mut Worker, statements: &Stream) -> Option<()> {
        for account in (0..ACCOUNTS).map(account) {
            if let Some(batch) = self.misdeeds.env.timeout(MOMENT, worker.next_batch()).await {
                return self.work_on(worker, batch.ok()?).await;
            }
            if let Ok(count) = worker.state().get(account) {
                worker.write(statements, account, count.unwrap_or_default()).await.ok()?;
            }
        }
        None
    }

    async fn work_on(&self, worker: &mut Worker, batch: Batch) -> Option<()> {
        let Self { misdeeds, streams, .. } = self;
        (!misdeeds.one_in(200)).then_some(())?;
        for event in &batch {
            (!misdeeds.one_in(300)).then_some(())?;
            let block =
                worker.or_dead_letter(event, &streams[5], async |worker| self.book(worker, event).await);
            misdeeds.call(75, block).await;
        }
        if !misdeeds.one_in(100) {
            for timer in batch.timers() {
                misdeeds
                    .call(300, worker.write(&streams[4], &timer.key, (timer.time.0 % 1000).to_le_bytes()))
                    .await;
            }
        }
        worker.finish_batch();
        Some(())
    }

    pub async fn join(&self, options: &WorkerOptions) -> Worker {
        let (group, sources) = (self.streams[2].name().as_str(), [&self.streams[0], &self.streams[1]]);
        self.misdeeds.insist(async || self.client.worker(group, &sources, options.clone()).await).await
    }

    pub async fn run_stage(&self, options: WorkerOptions) {
        let misdeeds = self.misdeeds;
        let statements = match options.explicit_finish {
            true => Some(self.client.stream("statements").await.unwrap()),
            false => None,
        };
        while misdeeds.goes_on() {
            let mut worker = self.join(&options).await;
            while misdeeds.goes_on() && !misdeeds.one_in(200) {
                match &statements {
                    Some(statements) => self.take_a_batch_amid_heartbeats(&mut worker, statements).await,
                    None => self.take_a_batch(&mut worker).await,
                };
                if misdeeds.one_in(20) {
                    misdeeds.call(2, worker.commit()).await;
                }
                if misdeeds.one_in(100) {
                    misdeeds.call(2, worker.abort()).await;
                }
                misdeeds.env.sleep(MOMENT).await;
            }
            if !misdeeds.one_in(2) {
                misdeeds.call(2, worker.leave()).await;
            } else if let Some(Some(mut transaction)) = misdeeds.call(2, worker.abandon()).await {
                misdeeds.call(2, transaction.commit()).await;
            }
        }
    }

    /// One transaction of the database, which may be rolled back.
    async fn store_a_batch(&self, sink: &mut Sink) -> Result<()> {
        let Some(slots) = self.misdeeds.call(2, sink.ready()).await else { return Ok(()) };
        self.misdeeds.env.sleep(MOMENT).await;
        if self.misdeeds.one_in(10) {
            return Ok(());
        }
        let Database { rows, legs } = &mut *self.database.lock().unwrap();
        let batch = sink.advance(&Vec::from_iter(slots.iter().map(|&slot| &rows[slot as usize])))?;
        if !self.misdeeds.one_in(10) {
            legs.extend(batch.events.iter().map(leg));
            slots.iter().zip(batch.positions).for_each(|(&slot, position)| rows[slot as usize] = position);
        }
        Ok(())
    }

    /// It reads the second source. It also tries the wrong number of slots, and restores old copies of its database.
    pub async fn run_sink(&self, options: SinkOptions) {
        let (misdeeds, source, mut backup) = (self.misdeeds, &self.streams[1], Database::default());
        while misdeeds.goes_on() {
            let options =
                SinkOptions { slots: options.slots << (misdeeds.env.random() % 2), ..options.clone() };
            let mut sink =
                misdeeds.insist(async || source.sink(source.name().as_str(), options.clone()).await).await;
            while misdeeds.goes_on() && !misdeeds.one_in(30) && self.store_a_batch(&mut sink).await.is_ok() {
                if misdeeds.one_in(100) {
                    std::mem::swap(&mut backup, &mut self.database.lock().unwrap());
                }
            }
            misdeeds.call(2, sink.leave()).await;
        }
    }
}
