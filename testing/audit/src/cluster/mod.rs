//! A cluster of real processes on three etcd members, started only as `anabranch --help` describes.

mod clock;
pub mod cores;
mod datagrams;
mod disk;
mod guests;
mod launch;
mod network;
mod node;
mod proxy;
mod storage;
mod volume;

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use anabranch_processes::{Port, Process, wait_for};
use anyhow::{Context, Result, ensure};

pub use self::clock::Clock;
pub use self::datagrams::{Tap, Weather};
pub use self::disk::{Disk, copy};
pub use self::guests::Copied;
pub use self::network::{End, Network, can_isolate, isolated};
pub use self::node::{Node, Role};
use self::proxy::Proxy;
pub use self::storage::{Cover, ShortObjects};
pub use self::volume::Volume;
use crate::load::Access;
use crate::record::{Fact, Recorder};

/// So small that the load fills it while long-term storage is away.
pub const BUDGET_BYTES: u64 = 24 << 20;
const TRIES_TO_SET: u32 = 10;
const TOKEN_FILE: &str = "operator.token";
/// In the line that a leader logs as a drain begins, and as any change to a node is complete.
const NODE_CHANGED: &str = "a node has ";

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub hosts: usize,
    pub log_servers: usize,
    pub copies: usize,
    /// Below a fault's length on some clusters, so that retries outlive their marks.
    pub marks_for_s: u32,
    pub is_secure: bool,
    /// Of each host.
    pub containers: usize,
    pub threads: usize,
    /// Only where nodes have a network of their own.
    pub serves_kafka: bool,
    /// A log server that is killed loses its shared memory too, as it does in any power cut.
    pub reboots: bool,
    pub setup: Setup,
}

/// What scenarios change, and a drawn cluster never does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Setup {
    Usual,
    /// Hosts use a folder for long-term storage.
    Folder,
    /// As `Folder`, and that and each log server's disk is a [`Volume`].
    Volumes,
    /// The file store, each log server and each etcd member has a [`Volume`].
    AllVolumes,
    /// Long-term storage is `moto_server`, which keeps its objects in memory.
    S3,
    /// Long-term storage is MinIO, which keeps its objects on the disk. Every node is on loopback, so no link can be cut.
    Minio,
    /// Log servers have so many megabytes, and not the usual few.
    Budget(u64),
    /// The last log server is not started.
    LateLogServer,
    /// Nothing is tiered, so no log is truncated, and its record in the registry stays as it is.
    NoTiering,
    /// Nodes reach etcd through proxies that can delay its answers, or lose one node's writes.
    ProxiedRegistry,
    /// Takeovers wait only 30 s for a missing log server.
    BelievesRestarted,
    /// Transactions' outcomes are forgotten after 5 s.
    ShortMemory,
    /// The first two log servers are on one machine, and so on.
    SharedMachines,
    /// Nodes are told their zones.
    Zones,
}

impl Setup {
    pub fn has_volumes(self) -> bool {
        matches!(self, Self::Volumes | Self::AllVolumes)
    }

    fn budget_bytes(self) -> u64 {
        if let Self::Budget(megabytes) = self { megabytes << 20 } else { BUDGET_BYTES }
    }

    fn flag(self, role: Role) -> Option<&'static str> {
        match (self, role) {
            (Self::BelievesRestarted, Role::Host | Role::Controller) => Some("--believe-after=30s"),
            (Self::ShortMemory, Role::Controller) => Some("--outcome-memory=5s"),
            _ => None,
        }
    }
}

impl Shape {
    /// Node i of each role is in zone i mod this.
    pub const ZONES: usize = 3;

    pub fn draw(rng: &mut fastrand::Rng) -> Self {
        let marks_for_s = if rng.get_seed().is_multiple_of(2) { 3 } else { 3600 };
        let is_secure = !rng.get_seed().is_multiple_of(3);
        let containers = if rng.get_seed() % 5 < 2 { 2 } else { 1 };
        let setup = if rng.get_seed() % 7 < 4 { Setup::Zones } else { Setup::Usual };
        let (log_servers, copies) = [(3, 3), (3, 3), (4, 3), (5, 5)][rng.usize(..4)];
        let (hosts, threads, serves_kafka) = (rng.usize(3..=4), containers, false);
        Self {
            hosts,
            log_servers,
            copies,
            marks_for_s,
            is_secure,
            containers,
            threads,
            serves_kafka,
            reboots: false,
            setup,
        }
    }

    fn scheme(self) -> &'static str {
        if self.is_secure { "https" } else { "http" }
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
    /// The program and the log servers' budget, of nodes that are [launched again](Self::relaunch).
    pub binary: PathBuf,
    pub budget_bytes: u64,
    folder: PathBuf,
    logs: PathBuf,
    /// On a secure cluster, the one certificate that is good for every node.
    certs: Option<PathBuf>,
    shape: Shape,
    /// Where each node listens. The second is for etcd's peers, or for HTTP.
    addresses: Vec<[String; 2]>,
    /// One before each etcd member, or none.
    pub proxies: Vec<Proxy>,
    /// That of long-term storage and then the nodes', or none.
    pub volumes: Vec<Volume>,
    _ports: Vec<Port>,
}

impl Cluster {
    /// Returns once `anabranch init` has run: clients should wait for the rest. Data goes in `folder`, and logs in `logs`.
    pub fn start(binary: &Path, shape: Shape, folder: &Path, logs: &Path, is_isolated: bool) -> Result<Self> {
        let places = shape.places();
        let network = is_isolated.then(|| Network::build(places.len())).transpose()?;
        let network = network.filter(|_| shape.setup != Setup::Minio);
        let ports = (0..places.len() * 2).map(|_| Port::reserve()).collect::<Result<Vec<_>>>()?;
        let address = |node: usize, which: usize| match network {
            Some(_) => format!("{}:{}", Network::ip(node), 7400 + which),
            None => ports[node * 2 + which].address().to_string(),
        };
        let addresses: Vec<_> = (0..places.len()).map(|node| [address(node, 0), address(node, 1)]).collect();
        let members = addresses.iter().take(if shape.setup == Setup::ProxiedRegistry { 3 } else { 0 });
        let proxies = members.map(|[member, _]| Proxy::start(member)).collect::<Result<Vec<_>>>()?;
        let all = addresses.iter().map(|[address, _]| address).chain(proxies.iter().map(|it| &it.address));
        let certs = shape.is_secure.then(|| make_certs(binary, folder, all)).transpose()?;
        let (binary, folder, logs) = (binary.into(), folder.into(), logs.into());
        let mut cluster = Self {
            nodes: Vec::new(),
            network,
            binary,
            budget_bytes: shape.setup.budget_bytes(),
            folder,
            logs,
            certs,
            shape,
            addresses,
            proxies,
            volumes: Vec::new(),
            _ports: ports,
        };
        fs::create_dir_all(&cluster.logs)?;
        fs::create_dir_all(cluster.storage())?;
        if shape.setup == Setup::Minio {
            // It takes each folder for a bucket.
            fs::create_dir_all(cluster.storage().join(launch::BUCKET))?;
        }
        if shape.setup.has_volumes() {
            cluster.volumes.push(Volume::new(cluster.storage(), 4 << 30)?);
        }
        for (role, index) in places {
            cluster.start_node(role, index)?;
            if role == Role::FileStore && shape.setup == Setup::S3 {
                cluster.create_bucket()?;
            }
        }
        let mut init = Command::new(&cluster.binary);
        init.args(["init", "--wait=5m", &format!("--copies={}", shape.copies), &cluster.registry_flag()]);
        succeed(init.args(cluster.certs_flag()))?;
        Ok(cluster)
    }

    /// On a secure cluster, this waits until it can make the first token.
    pub fn access(&self, python: Option<PathBuf>) -> Result<Access> {
        let of_hosts = |which: usize| -> Result<Vec<_>> {
            self.addresses_of(Role::Host).map(|addresses| Ok(addresses[which].parse()?)).collect()
        };
        let ca = self.certs.as_ref().map(|certs| certs.join("ca.pem"));
        let token_file = ca.as_ref().map(|_| self.folder.join(TOKEN_FILE));
        if let Some(file) = &token_file {
            wait_for("the first token", || {
                let output = self.as_operator(&["token", "create", "operator", "--admin", "*"]).output()?;
                fs::write(file, output.stdout)?;
                Ok(output.status.success().then_some(()))
            })?;
        }
        Ok(Access {
            hosts: of_hosts(0)?,
            http: of_hosts(1)?,
            python,
            kafka: (0..self.nodes.len())
                .filter_map(|it| self.kafka_address(it))
                .map(|it| it.parse())
                .collect::<Result<_, _>>()?,
            kafka_python: None,
            command: Some(self.binary.clone()),
            ca,
            token_file,
        })
    }

    fn kafka_address(&self, node: usize) -> Option<String> {
        let is_host = self.shape.places()[node].0 == Role::Host;
        (is_host && self.shape.serves_kafka && self.network.is_some())
            .then(|| format!("{}:9092", Network::ip(node)))
    }

    /// Where long-term storage keeps its objects.
    pub fn storage(&self) -> PathBuf {
        self.folder.join("file-store-0")
    }

    /// Where an etcd member or a log server keeps its data.
    pub fn data(&self, node: usize) -> PathBuf {
        let node = &self.nodes[node];
        node.disk.as_ref().map_or_else(|| self.folder.join(&node.name), Disk::data)
    }

    /// A place for a copy, which goes with the cluster.
    pub fn aside(&self, name: &str) -> PathBuf {
        self.folder.join(format!("aside-{name}"))
    }

    /// Starts an `anabranch` command beside the clients.
    pub fn operate(&self, words: &[&str]) -> Result<Process> {
        let output = File::options().create(true).append(true).open(self.logs.join("operator.log"))?;
        let mut command = self.as_operator(words);
        command.stdout(output.try_clone()?).stderr(output);
        Process::start(command)
    }

    /// An `anabranch` command that reads a file, and whose log goes to another.
    pub fn feed(&self, words: &[&str], input: &Path, log: &Path) -> Result<Process> {
        let (operator, mut command) = (self.as_operator(words), Command::new("sh"));
        command.args(["-c", r#"exec "$@" < "$0""#]).arg(input);
        command.arg(operator.get_program()).args(operator.get_args()).stderr(File::create(log)?);
        Process::start(command)
    }

    /// Runs an `anabranch` command to its end.
    pub fn ask(&self, words: &[&str]) -> Result<Output> {
        Ok(self.as_operator(words).output()?)
    }

    /// A shell for some of the runbook's commands, in which `anabranch` is `program`.
    pub fn shell(&self, program: &Path, script: &str) -> Command {
        let hosts: Vec<_> = self.addresses_of(Role::Host).map(|[address, _]| address.as_str()).collect();
        let mut shell = anabranch_processes::runbook::shell(program, script);
        shell.env("ANABRANCH_WAIT", "120s").envs(self.certs.iter().map(|certs| ("ANABRANCH_CERTS", certs)));
        shell.env("ANABRANCH_CONNECT", hosts.join(",")).env("ANABRANCH_REGISTRY", self.registry());
        shell
    }

    /// The folder that has the record and the logs.
    pub fn evidence(&self) -> &Path {
        &self.logs
    }

    /// Where a node listens, and where it serves HTTP.
    pub fn addresses(&self, node: usize) -> &[String; 2] {
        &self.addresses[node]
    }

    /// Gives the operator's word that a log server's disk is gone for good.
    pub fn declare_lost(&self, server: usize) -> Result<()> {
        let mut command = Command::new(&self.binary);
        command.args(["node", "declare-lost", &self.nodes[server].name]).args(self.certs_flag());
        succeed(command.arg(self.registry_flag()))
    }

    fn registry_flag(&self) -> String {
        format!("--registry={}", self.registry())
    }

    fn registry(&self) -> String {
        let members: Vec<_> = self.addresses_of(Role::Etcd).map(|[address, _]| address.as_str()).collect();
        format!("etcd://{}", members.join(","))
    }

    fn as_operator(&self, words: &[&str]) -> Command {
        let hosts: Vec<_> = self.addresses_of(Role::Host).map(|[address, _]| address.as_str()).collect();
        let mut command = Command::new(&self.binary);
        command.args(words).args(["--connect", &hosts.join(",")]).args(self.certs_flag());
        command
    }

    fn certs_flag(&self) -> Option<String> {
        self.certs.as_ref().map(|certs| format!("--certs={}", certs.display()))
    }

    /// Runs `anabranch file-store set` beside the store, so that no partition is in the way.
    pub fn set_storage(&self, flags: &[String]) -> Result<()> {
        let store = self.shape.places().iter().position(|&(role, _)| role == Role::FileStore);
        let store = store.expect("there is a file store");
        ensure!(self.nodes[store].is_running(), "the file store is not running");
        let [address, _] = &self.addresses[store];
        let set = || {
            let mut command = self.command(store, &self.binary);
            succeed(command.args(["file-store", "set", address]).args(self.certs_flag()).args(flags))
        };
        // Connections may be being reset, and a fault that was skipped for that would still be counted.
        (1..TRIES_TO_SET).fold(set(), |outcome, _| outcome.or_else(|_| set()))
    }

    /// Restarts and records nodes that have ended by themselves, and measures the disks.
    pub fn watch(&mut self, recorder: &Recorder) -> Result<()> {
        for node in &mut self.nodes {
            if let Some((status, log)) = node.supervise()? {
                let what = format!("{} ended by itself ({status}): {}", node.name, node::last_words(&log));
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
                    budget_bytes: self.shape.setup.budget_bytes(),
                });
            }
        }
        Ok(())
    }

    /// Records which uncommon paths the nodes have taken. What one counted just before it was killed is missed.
    pub fn record_occurrences(&mut self, recorder: &Recorder) -> Result<()> {
        for node in 0..self.nodes.len() {
            if matches!(self.nodes[node].role, Role::Etcd | Role::FileStore) {
                continue;
            }
            for (what, total) in self.metrics(node)?.lines().filter_map(occurrence) {
                let before = self.nodes[node].occurrences.insert(what.into(), total).unwrap_or(0);
                let times = total.checked_sub(before).unwrap_or(total);
                recorder.add(Fact::Occurred { what: what.into(), times });
            }
        }
        Ok(())
    }

    /// The controllers that say that they lead. Other faults may leave none, or two.
    pub fn leaders(&self) -> Result<Vec<usize>> {
        let mut leaders = Vec::new();
        for (number, node) in self.nodes.iter().enumerate() {
            if node.role == Role::Controller
                && node.is_running()
                && self.metrics(number)?.lines().any(|line| line == "anabranch_controller_leading 1")
            {
                leaders.push(number);
            }
        }
        Ok(leaders)
    }

    /// How many steps of drains, undrains and removals the controllers have logged.
    pub fn node_changes(&self) -> Result<usize> {
        let controllers = self.nodes.iter().filter(|node| node.role == Role::Controller);
        controllers.map(|node| Ok(fs::read_to_string(&node.log)?.matches(NODE_CHANGED).count())).sum()
    }

    /// Empty if the node does not answer.
    pub fn metrics(&self, node: usize) -> Result<String> {
        let mut curl = Command::new("curl");
        if let Some(certs) = &self.certs {
            let token = fs::read_to_string(self.folder.join(TOKEN_FILE))?;
            curl.args(["--oauth2-bearer", token.trim(), "--cacert"]).arg(certs.join("ca.pem"));
        }
        let [_, http] = &self.addresses[node];
        let url = format!("{}://{http}/metrics", self.shape.scheme());
        Ok(String::from_utf8(curl.args(["-s", "--noproxy", "*", "-m", "2", &url]).output()?.stdout)?)
    }

    fn addresses_of(&self, wanted: Role) -> impl Iterator<Item = &[String; 2]> {
        let places = self.shape.places().into_iter().zip(&self.addresses);
        places.filter(move |((role, _), _)| *role == wanted).map(|(_, addresses)| addresses)
    }
}

fn make_certs<'a>(
    binary: &Path,
    folder: &Path,
    addresses: impl Iterator<Item = &'a String>,
) -> Result<PathBuf> {
    let names: Vec<_> = addresses.filter_map(|address| Some(address.rsplit_once(':')?.0)).collect();
    succeed(Command::new(binary).arg("certs").arg(folder.join("certs")).arg(names.join(",")))?;
    Ok(folder.join("certs").join(names[0]))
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
