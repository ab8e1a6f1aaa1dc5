//! A cluster of real processes on three etcd members, started only as `anabranch --help` describes.

mod clock;
mod disk;
mod network;
mod node;

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anabranch_client::Address;
use anabranch_processes::{Port, Process};
use anyhow::{Context, Result, ensure};

pub use self::clock::Clock;
pub use self::disk::Disk;
pub use self::network::{End, Network, can_isolate, isolated};
use self::node::State;
pub use self::node::{Node, Role};
use crate::record::{Fact, Recorder};

/// So small that the load fills it while long-term storage is away.
const BUDGET_BYTES: u64 = 24 << 20;

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub hosts: usize,
    pub log_servers: usize,
    pub copies: usize,
    /// Below a fault's length on some clusters, so that retries outlive their marks.
    pub marks_for_s: u32,
}

impl Shape {
    pub fn draw(rng: &mut fastrand::Rng) -> Self {
        let marks_for_s = if rng.get_seed().is_multiple_of(2) { 3 } else { 3600 };
        let (log_servers, copies) = [(3, 3), (3, 3), (4, 3), (5, 5)][rng.usize(..4)];
        Self { hosts: rng.usize(3..=4), log_servers, copies, marks_for_s }
    }

    /// Each node's role, and its number among those of that role, which is also its machine's.
    pub fn places(self) -> Vec<(Role, usize)> {
        let counts = [
            (Role::Etcd, 3),
            (Role::FileStore, 1),
            (Role::LogServer, self.log_servers),
            (Role::Controller, 3),
            (Role::Host, self.hosts),
        ];
        counts.into_iter().flat_map(|(role, count)| (0..count).map(move |index| (role, index))).collect()
    }
}

/// Every process is killed when this is dropped.
pub struct Cluster {
    /// In the order of [`Shape::places`].
    pub nodes: Vec<Node>,
    pub network: Option<Network>,
    binary: PathBuf,
    folder: PathBuf,
    shape: Shape,
    /// Where each node listens. The second is for etcd's peers, or for HTTP.
    addresses: Vec<[String; 2]>,
    _ports: Vec<Port>,
}

impl Cluster {
    /// Returns at once: nodes and clients should wait for what they need. Data goes in `folder`, and logs in `logs`.
    pub fn start(binary: &Path, shape: Shape, folder: &Path, logs: &Path, is_isolated: bool) -> Result<Self> {
        let places = shape.places();
        let network = is_isolated.then(|| Network::build(places.len())).transpose()?;
        let ports = (0..places.len() * 2).map(|_| Port::reserve()).collect::<Result<Vec<_>>>()?;
        let address = |node: usize, which: usize| match network {
            Some(_) => format!("{}:{}", Network::ip(node), 7400 + which),
            None => ports[node * 2 + which].address().to_string(),
        };
        let addresses = (0..places.len()).map(|node| [address(node, 0), address(node, 1)]).collect();
        let (binary, folder) = (binary.into(), folder.into());
        let mut cluster =
            Self { nodes: Vec::new(), network, binary, folder, shape, addresses, _ports: ports };
        fs::create_dir_all(logs)?;
        for (role, index) in places {
            cluster.start_node(role, index, logs)?;
        }
        Ok(cluster)
    }

    pub fn hosts(&self) -> Result<Vec<Address>> {
        self.addresses_of(Role::Host).map(|[address, _]| Ok(address.parse()?)).collect()
    }

    /// Runs `anabranch file-store set` beside the store, so that no partition is in the way.
    pub fn set_storage(&self, flags: &[String]) -> Result<()> {
        let store = self.shape.places().iter().position(|&(role, _)| role == Role::FileStore);
        let store = store.expect("there is a file store");
        ensure!(self.nodes[store].state == State::Running, "the file store is not running");
        let [address, _] = &self.addresses[store];
        succeed(self.command(store, &self.binary).args(["file-store", "set", address]).args(flags))
    }

    /// Restarts and records nodes that have ended by themselves, and measures the disks.
    pub fn watch(&mut self, recorder: &Recorder) -> Result<()> {
        for node in &mut self.nodes {
            if let Some(status) = node.supervise()? {
                let log = fs::read_to_string(&node.log)?;
                let what = format!(
                    "{} ended by itself ({status}): {}",
                    node.name,
                    log.lines().next_back().unwrap_or_default()
                );
                recorder.add(if node.may_stop {
                    Fact::Note { at: recorder.now(), text: what }
                } else {
                    Fact::Stalled { what }
                });
            }
            if let Some(disk) = &node.disk {
                recorder.add(Fact::Disk {
                    server: node.name.clone(),
                    used_bytes: disk.used_bytes(),
                    budget_bytes: BUDGET_BYTES,
                });
            }
        }
        Ok(())
    }

    /// Records which uncommon paths the nodes have taken. What one counted just before it was killed is missed.
    pub fn record_occurrences(&mut self, recorder: &Recorder) -> Result<()> {
        let places = self.shape.places().into_iter().zip(&self.addresses).zip(&mut self.nodes);
        for (((role, _), [_, http]), node) in places {
            if matches!(role, Role::Etcd | Role::FileStore) {
                continue;
            }
            let url = format!("http://{http}/metrics");
            let page = Command::new("curl").args(["-s", "--noproxy", "*", "-m", "2", &url]).output()?.stdout;
            for (what, total) in String::from_utf8(page)?.lines().filter_map(occurrence) {
                let before = node.occurrences.insert(what.into(), total).unwrap_or(0);
                let times = total.checked_sub(before).unwrap_or(total);
                recorder.add(Fact::Occurred { what: what.into(), times });
            }
        }
        Ok(())
    }

    fn start_node(&mut self, role: Role, index: usize, logs: &Path) -> Result<()> {
        let (node, name) = (self.nodes.len(), format!("{}-{index}", role.word()));
        let (folder, log) = (self.folder.join(&name), logs.join(format!("{name}.log")));
        let program = if role == Role::Etcd { Path::new("etcd") } else { &self.binary };
        let mut command = self.command(node, program);
        command.args(self.flags(node, role, index, &name).split(' '));

        let disk_bytes = self.network.as_ref().map(|_| BUDGET_BYTES * 2);
        let disk = (role == Role::LogServer).then(|| Disk::new(folder.clone(), disk_bytes)).transpose()?;
        if matches!(role, Role::Etcd | Role::FileStore | Role::LogServer) {
            command.arg("--data-dir").arg(disk.as_ref().map_or_else(|| folder.clone(), Disk::data));
        }
        let library = Clock::library().filter(|_| role != Role::Etcd);
        let clock = library.map(|library| Clock::new(library, folder.with_extension("clock"))).transpose()?;
        if let Some(clock) = &clock {
            clock.govern(&mut command);
        }
        let output = File::options().create(true).append(true).open(&log)?;
        // In a group of its own, so that a shell's job control leaves it alone while it is frozen.
        command.process_group(0).stdout(output.try_clone()?).stderr(output);
        let process = Process::start(command)?;
        self.nodes.push(Node {
            name,
            process,
            state: State::Running,
            log,
            disk,
            clock,
            may_stop: false,
            occurrences: Default::default(),
        });
        Ok(())
    }

    fn command(&self, node: usize, program: &Path) -> Command {
        self.network.as_ref().map_or_else(|| Command::new(program), |network| network.command(node, program))
    }

    fn flags(&self, node: usize, role: Role, index: usize, name: &str) -> String {
        let [address, peer] = &self.addresses[node];
        let etcd: Vec<_> = self.addresses_of(Role::Etcd).collect();
        let registry = etcd.iter().map(|[clients, _]| clients.as_str()).collect::<Vec<_>>().join(",");
        let member = format!(
            "{} --insecure --listen {address} --http {peer} --name {name} --machine machine-{index} \
             --registry etcd://{registry}",
            role.word()
        );
        let copies = self.shape.copies;
        match role {
            Role::Etcd => {
                let peers: Vec<_> = etcd
                    .iter()
                    .enumerate()
                    .map(|(index, [_, peer])| format!("etcd-{index}=http://{peer}"))
                    .collect();
                format!(
                    "--name {name} --initial-cluster {} --pre-vote=true --auto-compaction-retention=10m \
                     --listen-client-urls http://{address} --advertise-client-urls http://{address} \
                     --listen-peer-urls http://{peer} --initial-advertise-peer-urls http://{peer}",
                    peers.join(",")
                )
            }
            Role::FileStore => format!("file-store --insecure --listen {address}"),
            Role::LogServer => format!("{member} --budget {BUDGET_BYTES}"),
            Role::Controller => format!("{member} --copies {copies}"),
            Role::Host => {
                let [store, _] = self.addresses_of(Role::FileStore).next().expect("there is a file store");
                format!(
                    "{member} --copies {copies} --long-term file-store://{store} --memory 256MB --tier-after 2s \
                     --marks-for {}s",
                    self.shape.marks_for_s
                )
            }
        }
    }

    fn addresses_of(&self, wanted: Role) -> impl Iterator<Item = &[String; 2]> {
        let places = self.shape.places().into_iter().zip(&self.addresses);
        places.filter(move |((role, _), _)| *role == wanted).map(|(_, addresses)| addresses)
    }
}

fn occurrence(metric: &str) -> Option<(&str, usize)> {
    let (what, total) = metric.strip_prefix("anabranch_occurrences_total{what=\"")?.split_once("\"} ")?;
    Some((what, total.parse().ok()?))
}

fn succeed(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
