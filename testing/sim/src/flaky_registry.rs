//! A way to the registry on which writes go astray in every way that [`Backend`] allows.
//!
//! It can also lead to a member that has *diverged*, which no backend allows, and which etcd does after one returns with an old disk.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anabranch_model::{Error, Result};
use anabranch_platform::Env;
use anabranch_registry::{
    Backend, Incarnation, Listing, Location, Registry, Revision, Session, Swap, Versioned,
};
use anabranch_world::World;
use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use parking_lot::Mutex;

use crate::Chance;
use crate::cluster::{OTHER_MEMBER, address_of};
use crate::restarts::RestartJudge;

const LONGEST_DELAY: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub struct FlakyRegistry {
    world: World,
    location: Location,
    sound_path: Arc<dyn Backend>,
    astray_percent: Arc<AtomicU64>,
    /// The process that takes this way, and those whose writes are all lost.
    user: String,
    readers_only: Arc<Mutex<BTreeSet<String>>>,
    traffic: Arc<Mutex<RegistryTraffic>>,
    pub restarts: RestartJudge,
    /// The processes that the other member answers.
    diverged: Arc<Mutex<BTreeSet<String>>>,
    is_destroyed: Arc<AtomicBool>,
}

/// What all of a cluster's processes have asked of the registry.
#[derive(Clone, Copy, Debug, Default)]
pub struct RegistryTraffic {
    pub requests: u64,
    /// In the replies.
    pub records: u64,
}

impl FlakyRegistry {
    pub fn new(world: &World, location: Location, restarts: RestartJudge) -> Self {
        let sound_path = location.backend(&world.env());
        Self {
            world: world.clone(),
            location,
            sound_path,
            astray_percent: Arc::default(),
            user: String::new(),
            restarts,
            readers_only: Arc::default(),
            traffic: Arc::default(),
            diverged: Arc::default(),
            is_destroyed: Arc::default(),
        }
    }

    /// Writes that are still held up go with it, and do not reach another registry that is given its address.
    pub fn destroy(&self) {
        self.is_destroyed.store(true, Relaxed);
    }

    pub fn take_traffic(&self) -> RegistryTraffic {
        std::mem::take(&mut self.traffic.lock())
    }

    pub fn for_process(&self, name: &str) -> Self {
        Self { user: name.into(), ..self.clone() }
    }

    pub fn lose_writes_of(&self, process: &str) {
        self.readers_only.lock().insert(process.into());
    }

    pub fn mend_writes(&self) {
        self.readers_only.lock().clear();
    }

    pub fn set_diverged(&self, processes: BTreeSet<String>) {
        *self.diverged.lock() = processes;
    }

    pub fn connect(&self, env: &Env) -> Registry {
        self.restarts.note_start(&self.user);
        let path = Path {
            env: env.clone(),
            real: self.location.backend(env),
            other: OnceLock::new(),
            flaky: self.clone(),
        };
        Registry::new(env, Arc::new(path))
    }

    /// The way from the scenario's own machine. Late writes take it, so that they may outlive their writer.
    pub fn sound_path(&self) -> Arc<dyn Backend> {
        self.sound_path.clone()
    }

    pub fn set_astray_percent(&self, percent: u64) {
        self.astray_percent.store(percent, Relaxed);
    }
}

struct Path {
    env: Env,
    real: Arc<dyn Backend>,
    other: OnceLock<Arc<dyn Backend>>,
    flaky: FlakyRegistry,
}

impl Path {
    /// Sessions and incarnations are always the first member's, so nothing shows a process that it has changed sides.
    fn member(&self) -> &dyn Backend {
        if !self.flaky.diverged.lock().contains(&self.flaky.user) {
            return &*self.real;
        }
        let address = || address_of(&self.flaky.world.node(OTHER_MEMBER));
        &**self.other.get_or_init(|| Location::Embedded(address()).backend(&self.env))
    }

    async fn write(
        &self,
        key: &str,
        expected: Option<Revision>,
        value: Option<Bytes>,
    ) -> Result<Swap<Bytes>> {
        let swap = self.member().swap(key, expected, value).await?;
        if let Swap::Written(revision) = swap {
            self.flaky.restarts.note_write(&self.flaky.user, key, revision);
        }
        Ok(swap)
    }

    async fn counted<T>(
        &self,
        request: impl Future<Output = Result<T>>,
        records: fn(&T) -> usize,
    ) -> Result<T> {
        self.flaky.traffic.lock().requests += 1;
        request.await.inspect(|reply| self.flaky.traffic.lock().records += records(reply) as u64)
    }
}

#[async_trait]
impl Backend for Path {
    async fn get(&self, key: &str) -> Result<Option<Versioned<Bytes>>> {
        self.counted(self.member().get(key), |found| found.iter().len()).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing<Bytes>> {
        self.counted(self.member().list(prefix), |listing| listing.entries.len()).await
    }

    async fn list_changes(&self, prefix: &str, since: Revision) -> Result<Listing<Bytes>> {
        self.counted(self.member().list_changes(prefix, since), |listing| listing.entries.len()).await
    }

    async fn count_writes(&self, prefix: &str) -> Result<Vec<(Bytes, u64)>> {
        self.counted(self.real.count_writes(prefix), Vec::len).await
    }

    async fn swap(&self, key: &str, expected: Option<Revision>, value: Option<Bytes>) -> Result<Swap<Bytes>> {
        let FlakyRegistry { world, sound_path, astray_percent, user, readers_only, .. } = &self.flaky;
        self.flaky.traffic.lock().requests += 1;
        if readers_only.lock().contains(user) {
            self.env.sleep(LONGEST_DELAY).await;
            return Err(Error::Interrupted("the registry did not answer a write".into()));
        }
        let mut rng = world.rng();
        if rng.u64(..100) >= astray_percent.load(Relaxed) {
            return self.write(key, expected, value).await;
        }
        let delay = rng.span(LONGEST_DELAY);
        match rng.u8(..3) {
            0 => {
                self.env.count("fault_registry_write_slow");
                self.env.sleep(delay).await;
                return self.write(key, expected, value).await;
            }
            1 => {
                self.env.count("fault_registry_reply_lost");
                self.write(key, expected, value).await?;
                self.env.sleep(delay).await;
            }
            _ => {
                self.env.count("fault_registry_write_late");
                let (late, path, key) = (world.sleep(delay), sound_path.clone(), key.to_owned());
                let is_destroyed = self.flaky.is_destroyed.clone();
                let land = async move {
                    late.await;
                    if !is_destroyed.load(Relaxed) {
                        path.swap(&key, expected, value).await.ok();
                    }
                };
                world.env().spawn(land).detach();
            }
        }
        Err(Error::Interrupted("the registry's reply was lost".into()))
    }

    async fn watch(&self, prefix: &str, since: Revision) -> Result<()> {
        self.flaky.restarts.note_watch(&self.flaky.user, prefix, since);
        self.counted(self.member().watch(prefix, since), |()| 0).await
    }

    fn session(&self) -> Option<Session> {
        self.real.session()
    }

    async fn serving_incarnation(&self) -> Result<Option<Incarnation>> {
        self.counted(self.real.serving_incarnation(), |_| 0).await
    }

    fn incarnations(&self) -> BoxStream<'_, Incarnation> {
        self.flaky.traffic.lock().requests += 1;
        self.real.incarnations()
    }
}
