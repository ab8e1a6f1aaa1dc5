//! A copy of the released cluster's files, and today's nodes on them.

use std::convert::identity;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anabranch_model::Address;
use anabranch_platform::Env;
use anabranch_processes::{Etcd, Launcher, Node, ONE_CONTAINER, Port, Role};
use anabranch_registry::{Backend, Location, Versioned};
use anabranch_tls::{Authority, NodeCerts};
use bytes::Bytes;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::upgrade::checks::Expected;

pub const BINARY: &str = env!("CARGO_BIN_EXE_anabranch");
/// At least what the release was given.
pub const BUDGET: &str = "64MB";
/// The nodes that must wait for the upgrade.
pub const NODES: [(Role, usize); 3] = [(Role::LogServer, 3), (Role::Controller, 1), (Role::Host, 2)];

pub fn unpack(name: &str) -> TempDir {
    let archive = format!("{}/../../formats/fixtures/0.1.0/{name}.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let folder = TempDir::new().unwrap();
    assert!(Command::new("tar").args(["-xJf", &archive]).current_dir(&folder).status().unwrap().success());
    folder
}

pub struct Deployment {
    pub nodes: Vec<Node>,
    pub launcher: Launcher,
    pub runtime: Runtime,
    certs: PathBuf,
    etcd: Option<Etcd>,
    /// Kept to the end, since the registry names them.
    ports: Vec<Port>,
    folder: TempDir,
}

impl Deployment {
    pub fn new() -> Self {
        Self::of("cluster")
    }

    /// With only the embedded registry and the file store running.
    pub fn of(fixture: &str) -> Self {
        let folder = unpack(fixture);
        let certs = Authority::open(&folder.path().join("certs")).unwrap().issue(&["localhost"]).unwrap();
        let mut flags = Role::ALL.map(|role| (role, vec![format!("--certs={}", certs.display())]));
        flags[Role::LogServer as usize].1.push(format!("--budget={BUDGET}"));
        let launcher = Launcher {
            binary: BINARY.into(),
            folder: folder.path().into(),
            registry: String::new(),
            long_term: String::new(),
            flags: flags.into(),
            zones: 1,
            port_as_group: false,
        };
        let runtime = Runtime::new().unwrap();
        let mut this =
            Self { nodes: Vec::new(), launcher, runtime, certs, etcd: None, ports: Vec::new(), folder };
        this.restart_stores();
        this
    }

    /// The hosts keep the release's one container each. By default they gain a second, and segments move there.
    pub fn with_one_container(mut self) -> Self {
        self.launcher.flags.entry(Role::Host).or_default().push(ONE_CONTAINER.into());
        self
    }

    /// One of each kind, made as it is needed.
    pub fn both(fixture: &str) -> impl Iterator<Item = Self> {
        [Self::with_one_container, identity].into_iter().map(|choose| choose(Self::of(fixture)))
    }

    /// Of all the hosts together.
    pub fn containers(&self) -> usize {
        if self.launcher.flags[&Role::Host].iter().any(|it| it == ONE_CONTAINER) { 2 } else { 4 }
    }

    pub fn expected(&self) -> Expected {
        let mut expected = Expected::load(self.folder());
        expected.may_have_moved = self.containers() > 2;
        expected
    }

    /// The release stores the same keys and values in etcd as in the embedded registry.
    pub fn moved_to_etcd(mut self) -> Self {
        let rows = self.rows();
        self.nodes.retain(|node| node.role != Role::Registry);
        let etcd = Etcd::start_with(&self.folder().join("etcd"), Some(&self.certs)).unwrap();
        self.launcher.registry = self.etcd.insert(etcd).location();
        let backend = self.backend();
        for (key, row) in rows {
            self.runtime.block_on(backend.swap(&key, None, Some(row.value))).unwrap();
        }
        self
    }

    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    /// Kills everything, and starts the registry and the file store.
    pub fn restart_stores(&mut self) {
        self.nodes.clear();
        self.launcher.registry = self.start(Role::Registry, 1)[0].to_string();
        self.launcher.long_term = format!("file-store://{}", self.start(Role::FileStore, 1)[0]);
    }

    /// Returns at once.
    pub fn launch(&mut self, role: Role, count: usize) -> &mut [Node] {
        let first = self.nodes.len();
        for index in 0..count {
            let port = Port::reserve().unwrap();
            self.nodes.push(self.launcher.start(role, index, port.address()).unwrap());
            self.ports.push(port);
        }
        &mut self.nodes[first..]
    }

    pub fn start(&mut self, role: Role, count: usize) -> Vec<Address> {
        let serving = |node: &mut Node| node.wait_until_serving().map(|()| node.address.clone()).unwrap();
        self.launch(role, count).iter_mut().map(serving).collect()
    }

    /// Gives the hosts.
    pub fn start_nodes(&mut self) -> Vec<Address> {
        let [_, _, hosts] = NODES.map(|(role, count)| self.start(role, count));
        hosts
    }

    pub fn env(&self) -> Env {
        let certs = NodeCerts::load(&self.certs).unwrap();
        self.runtime.block_on(async { Env::real().with_tls(Some(certs)) })
    }

    pub fn backend(&self) -> Arc<dyn Backend> {
        let (env, location) = (self.env(), self.launcher.registry.parse::<Location>().unwrap());
        self.runtime.block_on(async { location.backend(&env) })
    }

    pub fn rows(&self) -> Vec<(String, Versioned<Bytes>)> {
        self.runtime.block_on(self.backend().list("")).unwrap().entries
    }

    /// The file store's files whose names have `part` in them.
    pub fn objects(&self, part: &str) -> Vec<PathBuf> {
        let files = fs::read_dir(self.folder().join("file-store-0")).unwrap().map(Result::unwrap);
        files.filter(|file| file.file_name().to_string_lossy().contains(part)).map(|it| it.path()).collect()
    }

    /// Runs a command that goes to the registry. Gives what it prints, or its complaint.
    pub fn run(&self, words: &[&str]) -> Result<String, String> {
        let mut command = Command::new(BINARY);
        command.args(words).args(["--registry", &self.launcher.registry, "--certs"]).arg(&self.certs);
        let output = command.output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() { Ok(said) } else { Err(said) }
    }

    pub fn upgrade(&self) -> Result<String, String> {
        self.run(&["upgrade", "--long-term", &self.launcher.long_term])
    }
}
