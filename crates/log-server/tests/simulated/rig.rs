//! A registry, a log server, and a caller who plays the owner of its logs.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anabranch_log_server::{LogServer, Settings};
use anabranch_model::{BootId, ClusterId, ContainerId, Error, LedgerNumber, LogId, Lsn, OwnerEpoch, Result};
use anabranch_registry::records::{Ledger, LogRecord, LogServerRecord, Owner};
use anabranch_registry::{Location, Registry, embedded};
use anabranch_wire::calls::log_server::{
    Append, Entry, Fence, GetReplicaStatus, Identity, LogStart, Parts, Read, ReplicaStatus, SpaceClass,
    Stored, Tail, WriteBack,
};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::{Node, SimulatedDisk, World};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub const FILE_BYTES: u64 = 16 << 10;
pub const BUDGET_BYTES: u64 = 512 << 10;
const PORT: u16 = 7000;

/// A ledger and its writer.
#[derive(Clone, Copy, Debug)]
pub struct Pen {
    pub log: LogId,
    pub owner: OwnerEpoch,
    pub ledger: LedgerNumber,
    pub first: Lsn,
    pub space_class: SpaceClass,
    pub body_bytes: usize,
}

pub const PEN: Pen = Pen {
    log: LogId::Container(ContainerId(1)),
    owner: OwnerEpoch(1),
    ledger: LedgerNumber(1),
    first: Lsn(0),
    space_class: SpaceClass::Data,
    body_bytes: 1500,
};
pub const QUIET: Pen = Pen { log: LogId::Controller, body_bytes: 10, ..PEN };

impl Pen {
    /// The same every time, and unlike any other entry.
    pub fn entry(self, lsn: u64) -> Entry {
        let mut body = vec![0; self.body_bytes];
        fastrand::Rng::with_seed(lsn << 20 | self.ledger.0).fill(&mut body);
        Entry::new(Lsn(lsn), format!("<{} {} {lsn}>", self.log, self.ledger).into(), body.into())
    }

    pub fn entries(self, lsns: Range<u64>) -> Vec<Entry> {
        lsns.map(|lsn| self.entry(lsn)).collect()
    }
}

pub fn runs(held: &[Range<Lsn>]) -> Vec<(u64, u64)> {
    held.iter().map(|run| (run.start.0, run.end.0)).collect()
}

pub struct Rig {
    pub world: World,
    pub node: Node,
    pub disk: SimulatedDisk,
    pub registry_node: Node,
    pub settings: Settings,
    pub peer: Peer,
    pub identity: Identity,
    stopped: Arc<Mutex<Option<Error>>>,
}

/// Runs `test` against a server that has just started on an empty disk.
pub fn with_server<T>(seed: u64, test: impl AsyncFnOnce(&mut Rig) -> T) -> T {
    World::run(seed, |world| async move {
        let mut rig = Rig::new(&world, "server", "registry");
        start_registry(&rig.registry_node);
        rig.start().await;
        test(&mut rig).await
    })
}

pub fn start_registry(node: &Node) {
    let (address, location) = (node.address(PORT), Location::Embedded(node.address(PORT)));
    node.start(|env| async move {
        location.connect(&env).create_cluster(ClusterId(env.secret()), None).await.unwrap();
    });
    node.start(|env| async move {
        let listener = env.listen(&address).await.unwrap();
        let Err(error) = embedded::serve(&env, embedded::MemoryStore::default().open(&env), listener).await;
        panic!("the registry stopped: {error}");
    });
}

impl Rig {
    pub fn new(world: &World, name: &str, registry: &str) -> Self {
        let node = world.node(name);
        let settings = Settings {
            file_bytes: Some(FILE_BYTES),
            least_files: 4,
            ..Settings::new(name.parse().unwrap(), name.parse().unwrap(), node.address(PORT), BUDGET_BYTES)
        };
        let patient = PeerSettings { cluster: None, rpc_timeout: Duration::from_secs(5) };
        Self {
            peer: Peer::new(&world.env(), node.address(PORT), patient),
            world: world.clone(),
            disk: node.disk(),
            node,
            registry_node: world.node(registry),
            settings,
            identity: Identity { boot: BootId(0), lineage: Default::default() },
            stopped: Arc::default(),
        }
    }

    pub fn registry(&self) -> Registry {
        Location::Embedded(self.registry_node.address(PORT)).connect(&self.world.env())
    }

    /// Kills any earlier process. The result tells how the start went.
    pub fn launch(&mut self) -> oneshot::Receiver<Result<()>> {
        self.node.crash();
        self.peer.disconnect();
        self.stopped = Arc::default();
        let (started, outcome) = oneshot::channel();
        let (disk, settings, stopped) =
            (Arc::new(self.disk.clone()), self.settings.clone(), self.stopped.clone());
        let location = Location::Embedded(self.registry_node.address(PORT));
        self.node.start(|env| async move {
            let mut listener = env.listen(&settings.address).await.unwrap();
            match LogServer::start(&env, disk, location.connect(&env), &mut *listener, settings, &|| {}).await
            {
                Ok(server) => {
                    started.send(Ok(())).ok();
                    let error = server.serve(listener).await;
                    *stopped.lock() = Some(error);
                }
                Err(error) => _ = started.send(Err(error)),
            }
        });
        outcome
    }

    pub async fn start(&mut self) {
        self.launch().await.unwrap().unwrap();
        self.learn_identity().await;
    }

    pub async fn learn_identity(&mut self) {
        let record = self.registry().get_patiently::<LogServerRecord>(&self.settings.name).await;
        self.identity = record.unwrap().unwrap().value.identity;
    }

    /// Loses power and starts again. Tells whether the lineage was kept.
    pub async fn power_cycle(&mut self) -> bool {
        let before = self.identity;
        self.node.lose_power();
        self.start().await;
        assert_ne!(self.identity.boot, before.boot);
        self.identity.lineage == before.lineage
    }

    /// Waits until the server stops by itself, and gives its reason.
    pub async fn stopped(&self) -> Error {
        loop {
            if let Some(error) = self.stopped.lock().clone() {
                return error;
            }
            self.world.sleep(Duration::from_millis(100)).await;
        }
    }

    /// Lets enough virtual time pass for anything that is due about once a second, such as the mark.
    pub async fn idle(&self) {
        self.world.sleep(Duration::from_secs(3)).await;
    }

    pub fn send(&self, pen: Pen, entry: Entry) -> impl Future<Output = Result<Stored>> + Unpin + use<> {
        let Pen { log, owner, ledger, first, space_class, .. } = pen;
        let (boot, acknowledged) = (self.identity.boot, entry.info.lsn);
        let append = Append { log, owner, ledger, boot, first, acknowledged, space_class, entry: entry.info };
        self.peer.call_with(&append, &[entry.head, entry.body]).map(|reply| Ok(reply?.0))
    }

    pub fn append(&self, pen: Pen, lsn: u64) -> impl Future<Output = Stored> + Unpin + use<> {
        self.send(pen, pen.entry(lsn)).map(Result::unwrap)
    }

    /// One at a time, so that each is a batch of its own.
    pub async fn store(&self, pen: Pen, lsns: Range<u64>) {
        for lsn in lsns {
            let stored = self.append(pen, lsn).await;
            assert!(matches!(stored, Stored::Durable(_)), "entry {lsn}: {stored:?}");
        }
    }

    /// Appends until the server is full, and gives the entry that it refused.
    pub async fn fill(&self, pen: Pen, mut lsn: u64) -> u64 {
        loop {
            match self.append(pen, lsn).await {
                Stored::Durable(_) => lsn += 1,
                Stored::Full(_) => return lsn,
                other => panic!("entry {lsn}: {other:?}"),
            }
            assert!(self.disk.used_bytes() <= self.settings.budget_bytes);
        }
    }

    pub async fn write_back(&self, pen: Pen, entries: &[Entry]) -> Stored {
        let Pen { log, owner, ledger, first: acknowledged, space_class, .. } = pen;
        let body: Vec<_> =
            entries.iter().flat_map(|entry| [entry.head.clone(), entry.body.clone()]).collect();
        let (boot, entries) = (self.identity.boot, entries.iter().map(|entry| entry.info).collect());
        let write_back = WriteBack { log, owner, ledger, boot, acknowledged, space_class, entries };
        self.peer.call_with(&write_back, &body).await.unwrap().0
    }

    pub fn fence(&self, Pen { log, owner, ledger, .. }: Pen) -> impl Future<Output = Tail> + Unpin + use<> {
        self.peer.call(&Fence { log, owner, ledger }).map(|reply| reply.unwrap().unwrap())
    }

    pub async fn read_parts(&self, pen: Pen, lsns: Range<u64>, parts: Parts, max_bytes: u32) -> Vec<Entry> {
        let read = Read {
            log: pen.log,
            ledger: pen.ledger,
            entries: Lsn(lsns.start)..Lsn(lsns.end),
            parts,
            max_bytes,
        };
        let (infos, mut body) = self.peer.call_with(&read, &[]).await.unwrap();
        let entries =
            infos.into_iter().map(|info| Entry::split_from(info, parts, &mut body).unwrap()).collect();
        assert!(body.is_empty());
        entries
    }

    /// `None` if the server does not answer.
    pub async fn try_read(&self, Pen { log, ledger, .. }: Pen, lsns: Range<u64>) -> Option<Vec<Entry>> {
        let (entries, parts) = (Lsn(lsns.start)..Lsn(lsns.end), Parts::Whole);
        let read = Read { log, ledger, entries, parts, max_bytes: u32::MAX };
        let (infos, mut body) = self.peer.call_with(&read, &[]).await.ok()?;
        Some(infos.into_iter().map(|info| Entry::split_from(info, parts, &mut body).unwrap()).collect())
    }

    pub async fn read(&self, pen: Pen, lsns: Range<u64>) -> Vec<Entry> {
        self.read_parts(pen, lsns, Parts::Whole, u32::MAX).await
    }

    pub async fn survey(&self, pen: Pen, start: u64) -> ReplicaStatus {
        let start = LogStart { ledger: pen.ledger, lsn: Lsn(start) };
        self.peer.call(&GetReplicaStatus { start, ..GetReplicaStatus::of(pen.log) }).await.unwrap()
    }

    /// Tells the registry that the log starts at this entry of the pen's ledger.
    pub async fn record_start(&self, pen: Pen, start: u64) {
        let Settings { name: node, address, .. } = self.settings.clone();
        let (members, stand_ins) = Default::default();
        let record = LogRecord {
            leaders: Default::default(),
            version: Default::default(),
            owner: Owner { epoch: pen.owner, claim: BootId(1), node, address, boot: BootId(1) },
            start: Lsn(start),
            checkpoint: Lsn(start),
            snapshot_bytes: 0,
            deletions: 0,
            ledgers: vec![Ledger { number: pen.ledger, first: pen.first, copies: 3, members, stand_ins }],
        };
        let registry = self.registry();
        let revision =
            registry.get_patiently::<LogRecord>(&pen.log).await.unwrap().map(|found| found.revision);
        registry.swap(&pen.log, revision, &record).await.unwrap();
    }

    pub async fn truncate(&self, pen: Pen, start: u64) -> ReplicaStatus {
        self.record_start(pen, start).await;
        self.survey(pen, start).await
    }

    /// The file and offset of an entry's head.
    pub fn place(&self, pen: Pen, lsn: u64) -> (String, usize) {
        self.disk.find(&pen.entry(lsn).head).unwrap()
    }

    /// Flips a bit so many bytes from the start of an entry. Its batch's header lies just before it.
    pub fn flip_near(&self, pen: Pen, lsn: u64, distance: isize) {
        let (name, offset) = self.place(pen, lsn);
        self.disk.flip_bit(&name, offset.strict_add_signed(distance));
    }
}
