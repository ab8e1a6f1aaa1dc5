//! A new cluster with one stream, and enough clients and threads that they do not bind.
//!
//! The cluster has no security and so no quotas, which are only for clients with names.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Client, CommitNumber, ReadOptions, Settings, Stream, StreamSettings, Transaction};
use anabranch_drills::Site;
use anabranch_model::{KeyHash, SegmentId, TxnId};
use anabranch_platform::Env;
use anabranch_processes::{Plan, Role};
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tokio::runtime::{Builder, Runtime};

pub const SEGMENTS: u32 = 300;
const CLIENTS: usize = 60;
const EVENT_BYTES: usize = 100;
/// The limits on shadows and on transactions follow it, and by default it would follow the disk's free space.
const LOG_BUDGET: &str = "--budget=4GiB";
/// Also each transaction's timeout.
const HUNG_AFTER: Duration = Duration::from_secs(600);

pub struct Rig {
    pub env: Env,
    tills: Vec<Arc<Till>>,
    runtime: Runtime,
    _site: Site,
}

/// A client instance, with connections of its own.
pub struct Till {
    client: Client,
    stream: Stream,
    /// Each segment, and a key that falls in it.
    keys: Arc<[(SegmentId, [u8; 4])]>,
}

impl Rig {
    pub fn start(hosts: usize) -> Result<Self> {
        let adjust = |plan| Plan { hosts, ..plan }.flag(Role::LogServer, LOG_BUDGET);
        let site = Site::start(env!("CARGO_BIN_EXE_anabranch"), adjust)?;
        let threads = (std::thread::available_parallelism()?.get() / 2).max(4);
        let runtime = Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        let env = runtime.block_on(async { Env::real() });
        let stream = site.run(site.client.create_stream("wide", SEGMENTS, StreamSettings::default()))?;
        let (map, mut keys) = (site.run(stream.map())?, BTreeMap::new());
        for key in (0..100 * SEGMENTS).map(u32::to_le_bytes) {
            keys.insert(map.segment_for(KeyHash::of(&key)).id, key);
        }
        ensure!(keys.len() == SEGMENTS as usize, "a segment has no key");
        let (keys, addresses) = (Arc::from_iter(keys), site.cluster.addresses(Role::Host));
        let open = async |_| {
            let settings = Settings { call_deadline: None, ..Settings::default() };
            let client = Client::connect_with(&env, &addresses, settings).await?;
            anyhow::Ok(Arc::new(Till { stream: client.stream("wide").await?, client, keys: keys.clone() }))
        };
        let tills = runtime.block_on(try_join_all((0..CLIENTS).map(open)))?;
        Ok(Self { env, tills, runtime, _site: site })
    }

    pub fn run<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.runtime.block_on(async { self.env.timeout(HUNG_AFTER, work).await }).context("the load hung")?
    }

    /// The one that makes transaction number `index`.
    pub fn till(&self, index: u32) -> Arc<Till> {
        self.tills[index as usize % CLIENTS].clone()
    }

    /// Each segment must hold each of its transactions' events once, in the order of the numbers that were answered.
    pub async fn check(&self, width: u32, numbers: impl Iterator<Item = CommitNumber>) -> Result<()> {
        let (till, mut in_order) = (&self.tills[0], Vec::from_iter(numbers.zip(0..)));
        in_order.sort();
        ensure!(in_order.is_sorted_by(|a, b| a.0 < b.0), "two transactions have one commit number");
        let mut rests = BTreeMap::<SegmentId, Vec<_>>::new();
        for &(number, index) in in_order.iter().rev() {
            till.targets(index, width).for_each(|(id, _)| rests.entry(id).or_default().push((number, index)));
        }
        let until = Some(till.stream.tail().await?);
        let mut reader = till.stream.reader(ReadOptions { until, ..ReadOptions::default() }).await?;
        while let Some(event) = reader.next_event().await? {
            let next = rests.get_mut(&event.segment).and_then(Vec::pop);
            let (number, index) = next.context("a segment has too many events")?;
            ensure!(
                event.commit == Some(number) && event.payload() == &payload(index)[..],
                "{event:?} is out of place"
            );
        }
        ensure!(rests.values().all(Vec::is_empty), "events are missing");
        Ok(())
    }
}

impl Till {
    /// Begins transaction number `index`, writes an event to each of `width` segments, and flushes.
    pub async fn prepare(&self, index: u32, width: u32) -> Result<Transaction> {
        let (mut transaction, payload) = (self.client.begin(HUNG_AFTER).await?, payload(index));
        for (_, key) in self.targets(index, width) {
            transaction.write(&self.stream, key, &payload).await?;
        }
        transaction.flush().await?;
        ensure!(transaction.segments().len() == width as usize, "a transaction missed a segment");
        Ok(transaction)
    }

    pub async fn wait_until_readable(&self, txn: TxnId) -> Result<CommitNumber> {
        Ok(self.client.wait_until_readable(txn).await?)
    }

    /// Waits for the merges of every commit that has been answered.
    pub async fn cut(&self) -> Result<()> {
        Ok(self.stream.tail().await.map(drop)?)
    }

    fn targets(&self, index: u32, width: u32) -> impl Iterator<Item = (SegmentId, [u8; 4])> {
        (index..index + width).map(|place| self.keys[(place % SEGMENTS) as usize])
    }
}

fn payload(index: u32) -> Vec<u8> {
    index.to_le_bytes().repeat(EVENT_BYTES / 4)
}

/// The median, the 99th percentile and the longest, by nearest rank.
pub fn percentiles(times: impl Iterator<Item = Duration>) -> [Duration; 3] {
    let mut times: Vec<_> = times.collect();
    times.sort();
    [50, 99, 100].map(|percent| times[(times.len() * percent).div_ceil(100) - 1])
}
