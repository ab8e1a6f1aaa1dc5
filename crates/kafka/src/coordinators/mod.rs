//! The coordinators' log, which keeps groups and transactional ids in one compacted stream.
//!
//! A name belongs to one of the log's *shards*, and the listener beside a shard's segment *coordinates* it. That is only a
//! hint, as a partition's leader is: a listener serves a shard once it has fenced the last one and replayed the `log`.
//! The shard's `tables` change only by reading that log, so they always equal a replay.

mod log;
mod shard;
mod shares;
mod tables;

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};

use anabranch_client::{Client, Stream};
use anabranch_model::{Checksum, Compaction, Error, Result, Segment, StreamMap};
use anabranch_platform::{Env, Task};
use anabranch_records::{COORDINATOR_SHARDS as SHARDS, COORDINATORS_STREAM, Partition};
use futures::FutureExt;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::messages::BrokerId;
use parking_lot::Mutex;

pub use self::shard::{Charge, QuotaTurn, Shard, Turn};
#[cfg(test)]
pub use self::tables::layout;
pub use self::tables::{Change, Tables};
use crate::broker::Broker;
use crate::brokers::{Brokers, Node};
use crate::cached::Cached;
use crate::failure::{Failure, Outcome};
use crate::tuning::{COORDINATOR_SEGMENTS, COORDINATOR_TOMBSTONES_KEPT_FOR, LOAD_PATIENCE, REFRESH_PATIENCE};
use crate::{groups, own_streams, transactions};

/// What a coordinator does unasked. It begins once the shard is loaded, and ends with the tenure.
async fn duties(broker: Arc<Broker>, shard: Arc<Shard>) {
    tokio::join!(
        groups::attend(&broker, &shard),
        groups::hooks::attend(&broker, &shard),
        transactions::attend(&broker, &shard)
    );
}

pub struct Coordinators {
    broker: Weak<Broker>,
    log: Cached<Log>,
    /// When the controller last answered.
    was_log_missing: Arc<AtomicBool>,
    /// Each takes a cut of one shard.
    cuts: Vec<Cached<()>>,
    /// The latest tenure of each shard that this listener should coordinate. It may have ended.
    tenures: Mutex<BTreeMap<Partition, Tenure>>,
    held_bytes: Arc<AtomicUsize>,
}

struct Log {
    stream: Stream,
    map: Arc<StreamMap>,
}

/// Where a shard was a moment ago.
pub struct ShardPlace {
    pub number: Partition,
    pub stream: Stream,
    pub segment: Segment,
    pub leader: BrokerId,
}

struct Tenure {
    shard: Arc<Shard>,
    _task: Task,
}

impl Drop for Tenure {
    fn drop(&mut self) {
        self.shard.end();
    }
}

pub fn shard_for(name: &str) -> Partition {
    Partition::new(Checksum::of(name.as_bytes()).0 % SHARDS, SHARDS).expect("it is below the count")
}

impl Coordinators {
    pub fn new(env: &Env, client: &Client, broker: Weak<Broker>) -> Self {
        let cut = |number: Partition| {
            let client = client.clone();
            Cached::new(env, move |_| cut_shard(client.clone(), number).boxed())
        };
        let (cuts, client) = (Partition::all(SHARDS).map(cut).collect(), client.clone());
        let was_log_missing = Arc::<AtomicBool>::default();
        let is_missing = was_log_missing.clone();
        let log = Cached::new(env, move |last| {
            Log::open(client.clone(), last.is_none(), is_missing.clone()).boxed()
        });
        Self { broker, log, was_log_missing, cuts, tenures: Mutex::default(), held_bytes: Arc::default() }
    }

    /// The listener that should coordinate a group or a transactional id.
    pub async fn leader_of(&self, name: &str) -> Outcome<Node> {
        let (log, brokers) = self.view(true).await?;
        Ok(brokers.node(brokers.leader(&log.map, shard_for(name))).clone())
    }

    /// The loaded shard that has this name, if this listener coordinates it.
    pub async fn shard_of(&self, name: &str) -> Outcome<Arc<Shard>> {
        self.shard_numbered(shard_for(name).index()).await
    }

    pub async fn shard_numbered(&self, number: u32) -> Outcome<Arc<Shard>> {
        let number = Partition::new(number, SHARDS)
            .ok_or_else(|| Failure::new(Code::InvalidRequest, "no such shard"))?;
        let shard = match self.tenure(number, &self.view(false).await?) {
            Some(shard) => Some(shard),
            None => self.tenure(number, &self.view(true).await?),
        };
        let elsewhere = || Failure::new(Code::NotCoordinator, "another broker is the coordinator");
        self.loaded(shard.ok_or_else(elsewhere)?).await
    }

    /// Every shard, under the listener that should coordinate it. There are none until the log has been made.
    pub async fn by_leader(&self) -> Outcome<BTreeMap<BrokerId, Vec<Partition>>> {
        let mut all = BTreeMap::<_, Vec<_>>::new();
        let is_missing = match self.broker().env.timeout(REFRESH_PATIENCE, self.log.recent()).await {
            Some(log) => matches!(log, Err(Error::UnknownStream(_))),
            // It is not made without the controller.
            None => self.was_log_missing.load(Relaxed),
        };
        if !is_missing {
            let (log, brokers) = self.view(true).await?;
            Partition::all(SHARDS)
                .for_each(|it| all.entry(brokers.leader(&log.map, it)).or_default().push(it));
        }
        Ok(all)
    }

    /// All that this listener coordinates, loaded.
    pub async fn own_shards(&self) -> Outcome<Vec<Arc<Shard>>> {
        if matches!(self.log.fresh().await, Err(Error::UnknownStream(_))) {
            return Ok(Vec::new());
        }
        let view = self.view(true).await?;
        let own = Partition::all(SHARDS).filter_map(|number| self.tenure(number, &view));
        futures::future::try_join_all(own.map(|shard| self.loaded(shard))).await
    }

    /// Those of which it has a tenure now.
    pub fn held(&self) -> Vec<Arc<Shard>> {
        self.tenures.lock().values().map(|it| it.shard.clone()).filter(|shard| !shard.has_ended()).collect()
    }

    /// Its tenure of this shard, if that has loaded and not ended.
    pub fn serving(&self, number: Partition) -> Option<Arc<Shard>> {
        self.tenures.lock().get(&number).map(|it| it.shard.clone()).filter(|shard| shard.is_serving())
    }

    /// For a transaction that commits [changes](Change::to_event) with its records.
    pub async fn place_of(&self, name: &str) -> Outcome<ShardPlace> {
        let ((log, brokers), number) = (self.view(false).await?, shard_for(name));
        let (segment, leader) = (*log.map.segment_for(number.hash()), brokers.leader(&log.map, number));
        Ok(ShardPlace { number, stream: log.stream.clone(), segment, leader })
    }

    /// What is written to the shard afterwards is in no cut that has begun by now.
    ///
    /// A cut measures each segment at its own moment, so it could have a commit without the output that came before it.
    /// A segment is measured for its cuts in their order, so this takes one more, and waits for no other container.
    pub async fn await_earlier_cuts(&self, shard: &Shard) -> Outcome<()> {
        shard.env.count("kafka_commit_awaited_a_cut");
        let cut = self.cuts[shard.number.index() as usize].current();
        let waiting = || Failure::new(Code::CoordinatorLoadInProgress, "the log is being measured for a cut");
        shard.env.timeout(LOAD_PATIENCE, cut).await.and_then(Result::ok).map(drop).ok_or_else(waiting)
    }

    /// Takes up the shards that have come to this listener, so that their timeouts run although no client asks.
    ///
    /// One that another listener has taken over is left until a client does ask. Otherwise two listeners that disagree
    /// would keep replacing each other.
    pub async fn keep_up(&self) {
        let Ok(log) = self.log.fresh().await else { return };
        let Ok(brokers) = self.broker().brokers.fresh().await else { return };
        let view = (log, brokers);
        for number in Partition::all(SHARDS) {
            let is_replaced = self.tenures.lock().get(&number).is_some_and(|it| it.shard.is_replaced());
            if !is_replaced || view.1.leader(&view.0.map, number) != view.1.own {
                self.tenure(number, &view);
            }
        }
    }

    /// Begins one if this listener should have the shard, and ends it if not.
    fn tenure(&self, number: Partition, (log, brokers): &(Arc<Log>, Arc<Brokers>)) -> Option<Arc<Shard>> {
        let (mut tenures, is_own) = (self.tenures.lock(), brokers.leader(&log.map, number) == brokers.own);
        if !is_own || tenures.get(&number).is_some_and(|it| it.shard.has_ended()) {
            tenures.remove(&number);
        }
        is_own.then(|| tenures.entry(number).or_insert_with(|| self.begin(number)).shard.clone())
    }

    fn begin(&self, number: Partition) -> Tenure {
        let broker = self.broker();
        let shard = Arc::new(Shard::new(
            &broker.env,
            broker.client.cluster(),
            number,
            broker.settings.memory_bytes,
            &self.held_bytes,
        ));
        let (env, own) = (broker.env.clone(), shard.clone());
        let serve = async move {
            let follow = async {
                let log = broker.coordinators.log.fresh().await?;
                log::follow(&broker.env, &log.stream, &log.map, &own, &broker.connections).await
            };
            let attend = async {
                if own.loaded().await.is_ok() {
                    duties(broker.clone(), own.clone()).await;
                }
                own.ended().await;
            };
            tokio::select! {
                biased;
                Err(error) = follow => tracing::info!(shard = %number, %error, "stopped coordinating"),
                () = attend => {}
            }
            broker.env.count("kafka_coordinator_resigned");
            own.end();
        };
        Tenure { shard, _task: env.spawn(serve) }
    }

    async fn loaded(&self, shard: Arc<Shard>) -> Outcome<Arc<Shard>> {
        let loading = || Failure::new(Code::CoordinatorLoadInProgress, "the coordinator is reading its log");
        let env = self.broker().env.clone();
        env.timeout(LOAD_PATIENCE, shard.loaded()).await.ok_or_else(loading)?.map(|()| shard)
    }

    /// The log is made when it is first wanted.
    async fn view(&self, must_be_fresh: bool) -> Outcome<(Arc<Log>, Arc<Brokers>)> {
        let broker = self.broker();
        let find = async {
            let (log, brokers) = match must_be_fresh {
                true => tokio::join!(self.log.fresh(), broker.brokers.fresh()),
                false => tokio::join!(self.log.recent(), broker.brokers.recent()),
            };
            let Err(Error::UnknownStream(_)) = log else { return Ok((log?, brokers?)) };
            own_streams::open_or_create(&broker.client, COORDINATORS_STREAM, COORDINATOR_SEGMENTS).await?;
            Ok::<_, Error>((self.log.recent().await?, brokers?))
        };
        find.await.map_err(|error| Failure::new(Code::CoordinatorNotAvailable, error))
    }

    fn broker(&self) -> Arc<Broker> {
        self.broker.upgrade().expect("only the broker leads here")
    }
}

async fn cut_shard(client: Client, number: Partition) -> Result<()> {
    client.stream(COORDINATORS_STREAM).await?.tail_of_keys(number.keys()).await.map(drop)
}

impl Log {
    async fn open(client: Client, is_first: bool, is_missing: Arc<AtomicBool>) -> Result<Self> {
        let stream = client.stream(COORDINATORS_STREAM).await;
        if let Ok(_) | Err(Error::UnknownStream(_)) = stream {
            is_missing.store(stream.is_err(), Relaxed);
        }
        let stream = stream?;
        if is_first {
            own_streams::compact(&stream, Compaction { keep_tombstones: COORDINATOR_TOMBSTONES_KEPT_FOR })
                .await?;
        }
        Ok(Self { map: stream.known_map(), stream })
    }
}
