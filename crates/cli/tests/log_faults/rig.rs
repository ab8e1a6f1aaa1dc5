//! etcd, log servers, and one log's writers, each of which took over from the last.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anabranch_ledger::Parts;
use anabranch_model::{ClusterId, Lsn, OwnerEpoch, codec};
use anabranch_platform::Env;
use anabranch_processes::{Etcd, Flags, Launcher, Node, Port, Role, wait_for};
use anabranch_registry::records::LogRecord;
use anabranch_registry::{Location, Registry};
use anabranch_wire::calls::log_server::{GetReplicaStatus, ReplicaStatus};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use tokio::runtime::Handle;

use crate::log_faults::writer::{LOG, Note, Orders, Writer, become_writer_if_ordered};

/// Enough entries to show that appends are going on.
pub const SOME: u64 = 100;
/// Longer than any test.
pub const NEVER: Duration = Duration::from_secs(24 * 3600);
const PATIENCE: Duration = Duration::from_secs(1);
const HUNG_AFTER: Duration = Duration::from_secs(120);

#[derive(Clone, Copy)]
pub enum Fault {
    Killed,
    Frozen,
    Wiped,
    /// To the last [`Rig::back_up`].
    Restored,
}

pub struct Rig {
    /// For the next writer.
    pub orders: Orders,
    pub writers: Vec<Writer>,
    pub servers: Vec<Node>,
    pub etcd: Etcd,
    env: Env,
    registry: Registry,
    _ports: Vec<Port>,
    folder: TempDir,
}

impl Rig {
    /// Starts as many servers as there are to be copies, and no writer. Every test begins with this.
    pub async fn start(copies: usize) -> Result<Self> {
        become_writer_if_ordered().await?;
        let (env, folder) = (Env::real(), TempDir::new()?);
        let etcd = Etcd::start(&folder.path().join("etcd"))?;
        let launcher = Launcher {
            binary: env!("CARGO_BIN_EXE_anabranch").into(),
            folder: folder.path().into(),
            registry: etcd.location(),
            long_term: String::new(),
            flags: Flags::from([(
                Role::LogServer,
                vec!["--budget=2GB".into(), "--journal-file-size=4MiB".into()],
            )]),
            zones: 1,
            port_as_group: false,
        };
        let registry = etcd.location().parse::<Location>()?.connect(&env);
        // `anabranch init` would also begin the controller's log, which nothing here would own and repair.
        let id = registry.create_cluster(ClusterId(env.secret()), None).await?;
        let ports = (0..copies).map(|_| Port::reserve()).collect::<Result<Vec<_>>>()?;
        let servers = (0..copies).map(|index| launcher.start(Role::LogServer, index, ports[index].address()));
        let mut servers = servers.collect::<Result<Vec<_>>>()?;
        servers.iter_mut().try_for_each(Node::wait_until_serving)?;
        registry.found_keepers_among_all(id).await?;
        let orders = Orders {
            registry: etcd.location(),
            epoch: OwnerEpoch(0),
            copies,
            patience: PATIENCE,
            upkeep_interval: Duration::from_millis(200),
            body_bytes: 0..4096,
            notes: folder.path().into(),
        };
        Ok(Self { orders, writers: Vec::new(), servers, etcd, env, registry, _ports: ports, folder })
    }

    /// Starts another writer, and waits until its appends are being acknowledged.
    pub fn take_over(&mut self) -> Result<()> {
        self.orders.epoch = self.orders.epoch.next();
        self.orders.notes = self.folder.path().join(format!("writer-{}", self.orders.epoch));
        self.writers.push(Writer::start(self.orders.clone())?);
        self.writer().advance(SOME)
    }

    pub fn writer(&mut self) -> &mut Writer {
        self.writers.last_mut().expect("a writer has been started")
    }

    /// Wakes the writer before the present one, and lets it do its worst until it finds that it must stop.
    pub fn wake_deposed(&mut self) -> Result<()> {
        let [.., deposed, successor] = &mut self.writers[..] else { panic!("no writer has been deposed") };
        deposed.process.resume()?;
        let successors_first = successor.fresh_note()?.acknowledged.start;
        let overreaches = |note: &Note| note.acknowledged.end > successors_first;
        let note = deposed.wait_until("it to stop", |note| note.is_stopped || overreaches(note))?;
        ensure!(!overreaches(&note), "{note:?} reaches past {successors_first}");
        deposed.fresh_note()?;
        deposed.process.kill()?;
        self.writer().advance(SOME)
    }

    pub fn back_up(&mut self, server: usize) -> Result<()> {
        let server = &mut self.servers[server];
        server.process.freeze()?;
        replace_folder(&server.folder.with_extension("old"), &server.folder)?;
        server.process.resume()
    }

    /// A server that is wiped or restored is serving again when this returns.
    pub fn inflict(&mut self, fault: Fault, server: usize) -> Result<()> {
        let server = &mut self.servers[server];
        match fault {
            Fault::Killed => server.process.kill(),
            Fault::Frozen => server.process.freeze(),
            Fault::Wiped => server.wipe().and_then(|()| server.restart()),
            Fault::Restored => {
                server.process.kill()?;
                replace_folder(&server.folder, &server.folder.with_extension("old"))?;
                server.restart()
            }
        }
    }

    pub fn mend(&mut self, fault: Fault, server: usize) -> Result<()> {
        match fault {
            Fault::Killed => self.servers[server].restart(),
            Fault::Frozen => self.servers[server].process.resume(),
            Fault::Wiped | Fault::Restored => Ok(()),
        }
    }

    /// Waits until every server has all of every closed ledger, and is a member of the open one.
    pub fn wait_until_whole(&self) -> Result<()> {
        wait_for("every copy to be restored", || {
            let Ok(Some(record)) = block_on(self.registry.get::<LogRecord>(&LOG)) else { return Ok(None) };
            let is_whole = |server| self.survey(server).is_some_and(|held| has_all(&held, &record.value));
            Ok(self.servers.iter().all(is_whole).then_some(()))
        })
    }

    fn survey(&self, server: &Node) -> Option<ReplicaStatus> {
        let settings = PeerSettings { cluster: None, rpc_timeout: PATIENCE };
        let peer = Peer::new(&self.env, server.address.clone(), settings);
        block_on(peer.call(&GetReplicaStatus::of(LOG))).ok()
    }

    /// Takes the log over and reads it. Each writer's entries lie together, and include all it saw acknowledged.
    pub async fn check(mut self) -> Result<()> {
        self.writers.iter_mut().try_for_each(|writer| writer.process.kill())?;
        let authors = self.env.timeout(HUNG_AFTER, self.read_authors()).await.context("reading hung")??;
        ensure!(authors.is_sorted(), "a writer got an entry in after its successor");
        for writer in &self.writers {
            let (epoch, note) = (writer.orders.epoch, writer.last_note().context("a writer noted nothing")?);
            let found = authors.get(note.acknowledged.start.0 as usize..note.acknowledged.end.0 as usize);
            ensure!(
                found.is_some_and(|found| found.iter().all(|author| *author == epoch)),
                "the log lacks entries that writer {epoch} acknowledged: {note:?}"
            );
        }
        Ok(())
    }

    async fn read_authors(&self) -> Result<Vec<OwnerEpoch>> {
        let orders = Orders { epoch: self.orders.epoch.next(), patience: PATIENCE, ..self.orders.clone() };
        let log = orders.take_over(&self.env, &self.registry).await?;
        let mut authors = Vec::new();
        while let next = Lsn(authors.len() as u64)
            && next < log.acknowledged()
        {
            // A server that is merely slow fails a read. An entry that is lost fails it for ever.
            let Ok(entries) = log.reader().read(next..log.acknowledged(), Parts::Whole).await else {
                self.env.sleep(PATIENCE).await;
                continue;
            };
            for entry in entries {
                let (lsn, author) = (Lsn(authors.len() as u64), codec::decode::<OwnerEpoch>(&entry.head)?);
                let written = self.writers[author.0 as usize - 1].orders.entry(lsn);
                ensure!((entry.head, entry.body) == written, "entry {lsn} is not what was written");
                authors.push(author);
            }
        }
        Ok(authors)
    }
}

fn block_on<T>(work: impl Future<Output = T>) -> T {
    tokio::task::block_in_place(|| Handle::current().block_on(work))
}

fn has_all(holdings: &ReplicaStatus, record: &LogRecord) -> bool {
    let mut members = record.ledgers.last().into_iter().flat_map(|open| &open.members);
    let is_member = members.any(|member| member.identity == holdings.identity);
    is_member
        && record.closed_ledgers().all(|(ledger, entries)| {
            let held = holdings.held.iter().filter(|(number, _)| *number == ledger.number);
            let extend = |end: Lsn, (_, more): &(_, std::ops::Range<Lsn>)| {
                if more.contains(&end) { more.end } else { end }
            };
            held.fold(entries.start, extend) >= entries.end
        })
}

fn replace_folder(folder: &Path, with: &Path) -> Result<()> {
    fs::remove_dir_all(folder).ok();
    fs::create_dir(folder)?;
    for file in fs::read_dir(with)? {
        let file = file?;
        fs::copy(file.path(), folder.join(file.file_name()))?;
    }
    Ok(())
}
