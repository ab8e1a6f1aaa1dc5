//! Starts the servers of this machine: a whole cluster, or one machine's share of a larger one.

use std::any::Any;
use std::path::{Path, PathBuf};

use anabranch_processes::{Etcd, Flags, Launcher, Node, Plan, Port, Role};
use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};

use super::firewall::Firewall;
use super::requests::Counter;
use crate::certs::MachineCerts;
use crate::history::Program;
use crate::store::{Address, Entrance};
use crate::workload::{self, Action, CONTROLLERS, Workload};

/// Of a host's memory, what is left for the log server beside it.
const LOG_SERVER_MEMORY_SHARE: u64 = 5;
const LOG_SERVER_MEMORY_BYTES: (u64, u64) = (100_000_000, 300_000_000);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum Registry {
    #[default]
    Embedded,
    Etcd,
}

/// Where the servers of a run on many machines are.
#[derive(Args, Clone)]
pub struct Machines {
    /// The storage machines' names or addresses, one for each host, in the same order everywhere. To put several
    /// hosts on one, name it as often, each time with a first port of its own
    #[arg(long, value_delimiter = ',', required = true, value_name = "NAME[:PORT],...")]
    machines: Vec<String>,

    /// The first of the six ports that each storage machine uses
    #[arg(long, default_value = "7400", value_parser = clap::value_parser!(u16).range(1..65530))]
    port: u16,
}

pub struct Site {
    pub nodes: Vec<Node>,
    /// etcd's members here.
    pub etcd: Vec<Node>,
    /// In the whole cluster.
    pub file_stores: u64,
    pub firewall: Option<Firewall>,
    pub certs: Option<MachineCerts>,
    pub counters: Vec<Counter>,
    /// Keeps ports reserved.
    pub _rest: Box<dyn Any + Send>,
}

impl Site {
    pub fn whole(workload: &Workload, folder: &Path, registry: Registry, secure: bool) -> Result<Self> {
        Self::start(workload, folder, registry, secure, None)
    }

    /// Each host serves Kafka's clients too.
    #[cfg(feature = "kafka")]
    pub fn with_listeners(workload: &Workload, folder: &Path, registry: Registry) -> Result<Self> {
        Self::start(workload, folder, registry, false, Some(Vec::new()))
    }

    fn start(
        workload: &Workload,
        folder: &Path,
        registry: Registry,
        secure: bool,
        kafka: Option<Vec<Address>>,
    ) -> Result<Self> {
        require_etcd_for_zone_faults(workload, registry)?;
        let (hosts, zones, etcd) =
            (workload.hosts as usize, workload.zones as usize, registry == Registry::Etcd);
        let (mut flags, mut ports) = (flags(workload), Vec::new());
        let mut counters = serve_counters(&mut flags, &mut ports, !etcd, secure)?;
        let mut cluster =
            Plan { hosts, zones, etcd, secure, flags, kafka, ..Plan::new(binary()?, folder) }.start()?;
        let nodes = std::mem::take(&mut cluster.nodes);
        let file_stores = nodes.iter().filter(|node| node.role == Role::FileStore).count() as u64;
        let certs = cluster.certs.clone().map(MachineCerts::load).transpose()?;
        counters
            .extend(cluster.etcd.iter().flat_map(Etcd::metrics_addresses).map(|it| Counter::of_etcd(&it)));
        let (etcd, etcd_ports) = cluster.etcd.take().map(Etcd::into_nodes).unwrap_or_default();
        Ok(Self {
            nodes,
            etcd,
            file_stores,
            certs,
            counters,
            firewall: None,
            _rest: Box::new((cluster, ports, etcd_ports)),
        })
    }

    /// Every machine has a host, a log server and an instance of the file store. The first three have the rest.
    pub fn one_of(
        machines: &Machines,
        index: usize,
        workload: &Workload,
        folder: &Path,
        registry: Registry,
        certs: Option<&Path>,
    ) -> Result<Self> {
        require_etcd_for_zone_faults(workload, registry)?;
        let (hosts, zones) = (&machines.machines, workload.zones as usize);
        ensure!(hosts.len() == workload.hosts as usize, "--machines must name {} machines", workload.hosts);
        ensure!(index < hosts.len(), "--index must be below {}", hosts.len());
        let isolates = workload.faults.iter().any(|fault| fault.action == Action::Isolate);
        ensure!(
            !isolates || hosts.iter().all(|it| !it.contains(':')),
            "isolate needs the same ports on every machine"
        );
        let spared_port = machines.port + place(Role::FileStore);
        let firewall = || Firewall::new(folder, index, hosts, zones, spared_port);
        // A run that isolates nothing can do without the count of bytes between zones.
        let firewall =
            if isolates { Some(firewall()?) } else { (zones > 1).then(firewall).and_then(Result::ok) };

        let certs =
            certs.map(|folder| MachineCerts::find(folder, hosts[index].split(':').next())).transpose()?;
        let certs_folder = certs.as_ref().map(|certs| certs.folder.as_path());
        let (mut flags, mut ports) = (flags(workload), Vec::new());
        let has_registry = registry == Registry::Embedded && index == 0;
        let mut counters = serve_counters(&mut flags, &mut ports, has_registry, certs.is_some())?;
        let security = certs_folder.map_or("--insecure".into(), |it| format!("--certs={}", it.display()));
        Role::ALL.into_iter().for_each(|role| flags.entry(role).or_default().push(security.clone()));

        let registries = machines.all(place(Role::Registry))?;
        let (mut etcd, mut roles) = (Vec::new(), vec![Role::FileStore, Role::LogServer, Role::Host]);
        roles.extend((index < CONTROLLERS as usize).then_some(Role::Controller));
        match registry {
            Registry::Embedded if index == 0 => roles.insert(0, Role::Registry),
            Registry::Etcd if index < Etcd::MEMBERS => {
                let peers = &machines.all(place(Role::Registry) + 1)?[..Etcd::MEMBERS];
                let metrics = Port::reserve_among(&mut ports)?;
                counters.push(Counter::of_etcd(&metrics));
                let (folder, clients) = (folder.join("etcd"), &registries[index]);
                let process = Etcd::start_member(&folder, index, clients, &metrics, peers, certs_folder)?;
                etcd.push(Etcd::as_node(&folder, index, clients.clone(), metrics, process));
            }
            Registry::Embedded | Registry::Etcd => {}
        }
        let launcher = Launcher {
            binary: binary()?,
            folder: folder.into(),
            registry: match registry {
                Registry::Embedded => registries[0].to_string(),
                Registry::Etcd => Etcd::location_of(&registries[..Etcd::MEMBERS], workload.zones as usize),
            },
            long_term: format!("file-store://{}", list(&machines.all(place(Role::FileStore))?)),
            flags,
            zones,
            port_as_group: false,
        };
        let start = |role| launcher.start(role, index, machines.all(place(role))?.swap_remove(index));
        let mut nodes = roles.into_iter().map(start).collect::<Result<Vec<_>>>()?;
        nodes.iter_mut().try_for_each(Node::wait_until_serving)?;
        if index == 0 {
            // The other machines may be started at leisure.
            launcher.init(&["--wait=1h"])?;
        }
        Ok(Self {
            nodes,
            etcd,
            file_stores: hosts.len() as u64,
            firewall,
            certs,
            counters,
            _rest: Box::new(ports),
        })
    }

    /// With a node's credentials, if any are needed.
    pub fn entrance(&self) -> Entrance {
        let hosts = self.nodes.iter().filter(|node| node.role == Role::Host).map(|node| node.address.clone());
        Entrance {
            hosts: hosts.collect(),
            credentials: self.certs.as_ref().map(|certs| certs.node.credentials()),
        }
    }
}

impl Machines {
    fn all(&self, place: u16) -> Result<Vec<Address>> {
        let address = |machine: &String| {
            let (name, first) = match machine.split_once(':') {
                Some((name, port)) => (name, port.parse()?),
                None => (machine.as_str(), self.port),
            };
            Ok(format!("{name}:{}", u32::from(first) + u32::from(place)).parse()?)
        };
        self.machines.iter().map(address).collect()
    }
}

fn require_etcd_for_zone_faults(workload: &Workload, registry: Registry) -> Result<()> {
    let loses_a_zone = workload.faults.iter().any(|fault| fault.role == workload::Role::Zone);
    ensure!(!loses_a_zone || registry == Registry::Etcd, "the loss of a zone needs --registry etcd");
    Ok(())
}

/// Among a machine's ports.
fn place(role: Role) -> u16 {
    let roles = [Role::Host, Role::LogServer, Role::Controller, Role::FileStore, Role::Registry];
    roles.iter().position(|other| *other == role).expect("every role is there") as u16
}

/// The store's settings are its defaults, apart from these.
fn flags(workload: &Workload) -> Flags {
    let budget = workload.log_budget_bytes.map(|bytes| (Role::LogServer, vec![format!("--budget={bytes}")]));
    let (least, most) = LOG_SERVER_MEMORY_BYTES;
    let for_host = |bytes: u64| bytes.saturating_sub((bytes / LOG_SERVER_MEMORY_SHARE).clamp(least, most));
    let memory =
        workload.memory_bytes.map(|bytes| (Role::Host, vec![format!("--memory={}", for_host(bytes))]));
    budget.into_iter().chain(memory).collect()
}

/// Has the file store, and the embedded registry if that is here, serve their metrics on loopback.
fn serve_counters(
    flags: &mut Flags,
    ports: &mut Vec<Port>,
    has_registry: bool,
    is_secure: bool,
) -> Result<Vec<Counter>> {
    let registry = has_registry.then_some((Role::Registry, Program::Registry));
    let serve = |(role, program)| {
        let http = Port::reserve_among(ports)?;
        flags.entry(role).or_default().push(format!("--http={http}"));
        Ok(Counter::of_node(program, &http, is_secure))
    };
    registry.into_iter().chain([(Role::FileStore, Program::FileStore)]).map(serve).collect()
}

fn binary() -> Result<PathBuf> {
    let binary = std::env::current_exe()?.with_file_name("anabranch");
    ensure!(binary.exists(), "{} is missing; `make build` puts it beside this program", binary.display());
    Ok(binary)
}

pub fn list(addresses: &[Address]) -> String {
    addresses.iter().map(Address::as_str).collect::<Vec<_>>().join(",")
}
