//! A whole cluster on this machine, with every node a process of its own.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anabranch_model::Address;
use anabranch_tls::Authority;
use anyhow::Result;

use crate::{Etcd, Flags, Launcher, Node, Port, Role};

const CONTROLLERS: usize = 3;
/// A second container for each host would share out a failed one's load, but these hosts have one machine between them.
pub const ONE_CONTAINER: &str = "--containers=1";
/// A ledger has three copies, however few hosts there are.
const MIN_LOG_SERVERS: usize = 3;

#[derive(Clone, Debug)]
pub struct Plan {
    /// The `anabranch` program.
    pub binary: PathBuf,
    /// Holds all data and logs. A cluster on the embedded registry can be started from it again.
    pub folder: PathBuf,
    /// Each has a log server beside it.
    pub hosts: usize,
    /// As in [`Launcher`].
    pub zones: usize,
    /// Must not change while the folder has data.
    pub file_stores: usize,
    /// What hosts are given as `--long-term`, in place of the file stores. Other clusters may be there too.
    pub long_term: Option<String>,
    /// Three etcd members, in place of the embedded registry.
    pub etcd: bool,
    /// TLS everywhere, with certificates that are made in `certs`, in the folder.
    pub secure: bool,
    /// Where the first hosts listen. Every other port is a free one.
    pub first_hosts: Vec<Address>,
    /// Makes every node serve HTTP: the first of a role where this says, and all others on free ports.
    pub http: Option<BTreeMap<Role, Address>>,
    /// Makes every host serve Kafka's clients: the first where this says, and all others on free ports.
    pub kafka: Option<Vec<Address>>,
    pub flags: Flags,
    /// As in [`Launcher`].
    pub port_as_group: bool,
    /// Leaves the nodes waiting for a cluster, as a restore needs them.
    pub skips_init: bool,
}

impl Plan {
    pub fn new(binary: impl Into<PathBuf>, folder: impl Into<PathBuf>) -> Self {
        let (binary, folder) = (binary.into(), folder.into());
        Self {
            binary,
            folder,
            hosts: 3,
            zones: 1,
            file_stores: 1,
            long_term: None,
            etcd: false,
            secure: false,
            first_hosts: Vec::new(),
            http: None,
            kafka: None,
            flags: Flags::from([(Role::Host, vec![ONE_CONTAINER.into()])]),
            port_as_group: false,
            skips_init: false,
        }
    }

    #[must_use]
    pub fn flag(mut self, role: Role, flag: impl Into<String>) -> Self {
        self.flags.entry(role).or_default().push(flag.into());
        self
    }

    /// Returns once every node listens, and the cluster exists. Until a controller leads, clients are made to wait.
    pub fn start(self) -> Result<Cluster> {
        self.start_with(|_, _| Ok(()))
    }

    /// As [`Plan::start`]. `prepare` is called, with any certificates, while only the registry and the file stores run.
    pub fn start_with(mut self, prepare: impl Fn(&Launcher, Option<&Path>) -> Result<()>) -> Result<Cluster> {
        let certs = self.secure.then(|| self.make_certs()).transpose()?;
        let chosen = self.first_hosts.iter().chain(self.http.iter().flat_map(BTreeMap::values));
        let chosen = chosen.chain(self.kafka.iter().flatten());
        let mut ports = Vec::from_iter(chosen.filter_map(Port::withhold));
        let mut places = Vec::new();
        for (role, count) in self.counts()? {
            for index in 0..count {
                let given = self.first_hosts.get(index).filter(|_| role == Role::Host).cloned();
                places.push((role, index, given.unwrap_or(Port::reserve_among(&mut ports)?)));
            }
        }
        let of =
            |wanted| join(places.iter().filter(|(role, ..)| *role == wanted).map(|(.., address)| address));
        let etcd =
            self.etcd.then(|| Etcd::start_with(&self.folder.join("etcd"), certs.as_deref())).transpose()?;
        let init_flags = Vec::from_iter(self.long_term.as_ref().map(|_| "--share-storage"));
        let launcher = Launcher {
            binary: self.binary,
            folder: self.folder,
            registry: etcd
                .as_ref()
                .map_or_else(|| of(Role::Registry), |it| Etcd::location_of(&it.addresses(), self.zones)),
            long_term: self.long_term.unwrap_or_else(|| format!("file-store://{}", of(Role::FileStore))),
            flags: self.flags,
            zones: self.zones,
            port_as_group: self.port_as_group,
        };
        let mut nodes = Vec::new();
        for wave in places.chunk_by(|(a, ..), (b, ..)| a == b) {
            match wave[0].0 {
                Role::LogServer => prepare(&launcher, certs.as_deref())?,
                Role::Controller if !self.skips_init => launcher.init(&init_flags)?,
                _ => {}
            }
            let started = wave.iter().map(|(role, index, address)| {
                let given = |http: &BTreeMap<_, Address>| http.get(role).filter(|_| *index == 0).cloned();
                let http = self
                    .http
                    .as_ref()
                    .map(|http| given(http).map_or_else(|| Port::reserve_among(&mut ports), Ok));
                let kafka = self.kafka.as_ref().filter(|_| *role == Role::Host);
                let kafka = kafka
                    .map(|it| it.get(*index).cloned().map_or_else(|| Port::reserve_among(&mut ports), Ok));
                launcher.start_serving(*role, *index, address.clone(), http.transpose()?, kafka.transpose()?)
            });
            let mut started = started.collect::<Result<Vec<_>>>()?;
            started.iter_mut().try_for_each(Node::wait_until_serving)?;
            nodes.extend(started);
        }

        Ok(Cluster { nodes, etcd, certs, launcher, _ports: ports })
    }

    fn make_certs(&mut self) -> Result<PathBuf> {
        let mut names: Vec<_> =
            ["localhost"].into_iter().chain(self.first_hosts.iter().map(Address::host)).collect();
        names.dedup();
        let certs = Authority::open(&self.folder.join("certs"))?.issue(&names)?;
        for role in Role::ALL {
            self.flags.entry(role).or_default().push(format!("--certs={}", certs.display()));
        }
        Ok(certs)
    }

    /// In the order in which they start, so that each finds what it needs.
    fn counts(&self) -> Result<[(Role, usize); 5]> {
        // A log server from an earlier, larger run may hold events that no other does.
        let mut log_servers = self.hosts.max(MIN_LOG_SERVERS);
        while self.folder.join(Role::LogServer.node_name(log_servers)).try_exists()? {
            log_servers += 1;
        }
        Ok([
            (Role::Registry, usize::from(!self.etcd)),
            (Role::FileStore, self.file_stores),
            (Role::LogServer, log_servers),
            (Role::Host, self.hosts),
            (Role::Controller, CONTROLLERS),
        ])
    }
}

/// Every process is killed when this is dropped. The folder stays.
pub struct Cluster {
    pub nodes: Vec<Node>,
    pub etcd: Option<Etcd>,
    /// What the nodes of a secure cluster have as `--certs`.
    pub certs: Option<PathBuf>,
    /// Starts further nodes.
    pub launcher: Launcher,
    _ports: Vec<Port>,
}

impl Cluster {
    pub fn node(&mut self, role: Role, index: usize) -> &mut Node {
        let node = self.nodes.iter_mut().find(|node| (node.role, node.index) == (role, index));
        node.unwrap_or_else(|| panic!("the cluster has no {}", role.node_name(index)))
    }

    pub fn addresses(&self, role: Role) -> Vec<Address> {
        self.nodes.iter().filter(|node| node.role == role).map(|node| node.address.clone()).collect()
    }

    /// What a client connects to: `host:port,host:port`.
    pub fn hosts(&self) -> String {
        join(&self.addresses(Role::Host))
    }
}

fn join<'a>(addresses: impl IntoIterator<Item = &'a Address>) -> String {
    addresses.into_iter().map(Address::as_str).collect::<Vec<_>>().join(",")
}
