//! The storage that outlives a site, and the programs that put backups there and prune them. Storms strike them all.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anabranch_backup::{Following, IndexName, Keep, Kind, Progress, Run, Saved, Target, follow, prune};
use anabranch_model::{Address, Error, Result};
use anabranch_platform::{Env, Task};
use anabranch_storage::file_store::{self, Conditions, FileStore, MemoryBackend};
use anabranch_world::World;
use fastrand::Rng;
use parking_lot::Mutex;

use super::books::Books;
use crate::pipeline::Deployment;
use crate::pipeline::tuning::millis;
use crate::{Chance, Cluster};

pub const VAULT: &str = "vault";
pub const PRUNER: &str = "pruner";

pub struct Vault {
    pub backend: MemoryBackend,
    world: World,
    /// Each backup that a program has said was saved, with a time before its beginning.
    confirmed: Mutex<BTreeMap<IndexName, Duration>>,
    is_calm: AtomicBool,
    /// The same files, by a path that no fault touches.
    sound_path: (Address, Mutex<Task>),
}

pub fn target_at(env: &Env, addresses: &[Address]) -> Target {
    let patience = env.random().is_multiple_of(2).then_some(Duration::from_secs(2));
    Target::new(env, Arc::new(FileStore::new(env, addresses)), patience)
}

fn address() -> Address {
    format!("{VAULT}:7400").parse().expect("it is valid")
}

async fn serve(env: Env, backend: MemoryBackend, address: Address, conditions: Conditions) {
    let listener = env.listen(&address).await.expect("the port is free");
    match file_store::serve(&env, backend, conditions, listener).await {}
}

impl Vault {
    pub fn empty(world: &World) -> Arc<Self> {
        let (world, backend) = (world.clone(), MemoryBackend::default());
        let inspector = world.node(&format!("inspector{}", world.count("site_lost")));
        let (env, at) = (inspector.env(), inspector.address(7400));
        let sound_path =
            (at.clone(), env.spawn(serve(env.clone(), backend.clone(), at, Conditions::default())).into());
        Arc::new(Self { backend, world, confirmed: Mutex::default(), is_calm: false.into(), sound_path })
    }

    /// For a backup that must have all that has been acknowledged until now.
    pub fn confirm(&self, saved: &Saved) {
        self.confirmed.lock().insert(saved.backup.name, self.world.elapsed());
    }

    pub fn open(site: &Deployment, books: &Arc<Books>, rng: &mut Rng) -> Arc<Self> {
        let vault = Self::empty(site.world());
        vault.serve(&site.cluster);
        // A second program is a mistake, which must cost nothing but time.
        for number in 0..rng.pick(&[1, 1, 1, 2]) {
            let (vault, books, hosts, is_standby) =
                (vault.clone(), books.clone(), site.host_addresses(), rng.bool());
            site.cluster.add(&format!("backup-{number}"), move |env, _| {
                let (vault, books, hosts) = (vault.clone(), books.clone(), hosts.clone());
                async move {
                    if number == 0 || !vault.is_calm.load(Relaxed) {
                        require_explained(vault.back_up(&env, &books, &hosts, is_standby).await);
                    }
                }
            });
        }
        if rng.bool() {
            vault.add_pruner(&site.cluster);
        }
        vault
    }

    pub fn serve(&self, cluster: &Cluster) {
        let backend = self.backend.clone();
        cluster.add(VAULT, move |env, _| {
            let latency = millis(&mut Rng::with_seed(env.random()), &[0, 0, 30, 100, 400]);
            serve(env, backend.clone(), address(), Conditions { latency, ..Conditions::default() })
        });
    }

    pub fn add_pruner(&self, cluster: &Cluster) {
        cluster.add(PRUNER, |env, _| async move {
            let keep = Keep { newest: env.random() as usize % 4, ..Keep::default() };
            require_explained(prune(&Self::target(&env), keep, &Progress::default()).await.map(drop));
        });
    }

    pub fn target(env: &Env) -> Target {
        target_at(env, &[address()])
    }

    pub fn sound_target(&self) -> Target {
        let env = self.world.env();
        Target::new(&env, Arc::new(FileStore::new(&env, std::slice::from_ref(&self.sound_path.0))), None)
    }

    pub fn calm_down(&self) -> Duration {
        self.is_calm.store(true, Relaxed);
        self.world.elapsed()
    }

    /// All that was acknowledged before this time is in the backup of that number, or in the newest.
    pub fn covers(&self, number: Option<u64>) -> Option<Duration> {
        let confirmed = self.confirmed.lock();
        let times =
            confirmed.iter().filter(|(name, _)| number.is_none_or(|it| it == name.number)).map(|(_, it)| *it);
        if number.is_some() { times.min() } else { times.max() }
    }

    pub fn has_confirmed(&self, name: IndexName) -> bool {
        self.confirmed.lock().contains_key(&name)
    }

    async fn back_up(&self, env: &Env, books: &Books, hosts: &[Address], is_standby: bool) -> Result<()> {
        let (mut rng, target, progress) =
            (Rng::with_seed(env.random()), Self::target(env), Progress::default());
        let client = books.connect(env, hosts, &mut rng).await;
        let began = Mutex::new(self.world.elapsed());
        let confirm = |saved: &Saved| {
            let began = std::mem::replace(&mut *began.lock(), self.world.elapsed());
            self.confirmed.lock().insert(saved.backup.name, began);
        };
        if is_standby {
            let following = Following {
                interval: millis(&mut rng, &[50, 300, 1000]),
                keep_for: Duration::ZERO,
                assurances: Default::default(),
            };
            match follow(async { Ok(client) }, &target, following, &progress, confirm).await? {}
        }
        let saved = Run::start(&client, &target, Kind::Single, &progress).await?.back_up().await?;
        confirm(&saved);
        saved.delete_superseded(&target).await
    }
}

fn require_explained(outcome: Result<()>) {
    let expected =
        ["another `anabranch backup` has begun", "has been promoted", "holds no backups", "no backup here"];
    match outcome {
        Err(Error::Invalid(why)) if expected.iter().any(|it| why.contains(it)) => {}
        Err(error) => assert!(!error.is_refusal(), "a backup or a prune was refused for no reason: {error}"),
        Ok(()) => {}
    }
}
