//! One Anabranch node as a process: its command line, its folder, its log, and the faults that can befall it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anabranch_model::Address;
use anyhow::{Context, Result, ensure};

use crate::Process;

const LAST_WORDS_LINES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Registry,
    FileStore,
    LogServer,
    Controller,
    Host,
}

impl Role {
    pub const ALL: [Self; 5] =
        [Self::Registry, Self::FileStore, Self::LogServer, Self::Controller, Self::Host];

    pub fn subcommand(self) -> &'static str {
        match self {
            Self::Registry => "registry",
            Self::FileStore => "file-store",
            Self::LogServer => "log-server",
            Self::Controller => "controller",
            Self::Host => "host",
        }
    }

    /// What the node at `index` calls itself, such as `host-2`. Nodes with the same index share a machine.
    pub fn node_name(self, index: usize) -> String {
        format!("{}-{index}", self.subcommand())
    }
}

/// Further flags for every node of a role, such as `--memory=1GiB`.
pub type Flags = BTreeMap<Role, Vec<String>>;

/// Starts nodes on this machine, for a cluster whose other nodes may be anywhere.
#[derive(Clone, Debug)]
pub struct Launcher {
    /// The `anabranch` program.
    pub binary: PathBuf,
    /// Gets a folder for each node's data, and `logs`.
    pub folder: PathBuf,
    /// As for `--registry`.
    pub registry: String,
    /// As for `--long-term`.
    pub long_term: String,
    pub flags: Flags,
    /// With more than one, machine i is in zone i mod this, and its nodes are told so.
    pub zones: usize,
    /// Gives each node its port as its group id, so that a firewall can tell whose packet is whose. It takes root.
    pub port_as_group: bool,
}

impl Launcher {
    /// Runs `anabranch init`, with those of the controllers' flags that it has too. It changes nothing if there is a cluster.
    pub fn init(&self, flags: &[&str]) -> Result<()> {
        let output = self.founding_command("init").args(flags).output()?;
        ensure!(
            output.status.success(),
            "`anabranch init` failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        );
        Ok(())
    }

    /// `anabranch restore`, for nodes that are waiting for a cluster. If the backups are their long-term storage, it is a promotion.
    pub fn restore_command(&self, backups: &str) -> Command {
        let mut command = self.founding_command("restore");
        match backups == self.long_term {
            true => command.args([backups, "--in-place"]),
            false => command.args([backups, "--long-term", &self.long_term]),
        };
        command
    }

    fn founding_command(&self, name: &str) -> Command {
        let is_shared =
            |flag: &&String| ["--certs=", "--config=", "--copies="].iter().any(|it| flag.starts_with(it));
        let mut command = Command::new(&self.binary);
        command.args([name, "--registry", &self.registry]);
        command.args(self.flags.get(&Role::Controller).into_iter().flatten().filter(is_shared));
        command
    }

    /// Returns at once. Follow it with [`Node::wait_until_serving`].
    pub fn start(&self, role: Role, index: usize, address: Address) -> Result<Node> {
        self.start_serving(role, index, address, None, None)
    }

    /// The same, for a node that also serves HTTP, or a host that also serves Kafka's clients.
    pub fn start_serving(
        &self,
        role: Role,
        index: usize,
        address: Address,
        http: Option<Address>,
        kafka: Option<Address>,
    ) -> Result<Node> {
        let name = role.node_name(index);
        let (folder, logs) = (self.folder.join(&name), self.folder.join("logs"));
        fs::create_dir_all(&logs).with_context(|| format!("cannot create {}", logs.display()))?;
        let log = logs.join(format!("{name}.log"));

        let mut command = Command::new(&self.binary);
        command.args([role.subcommand(), "--listen", address.as_str()]);
        if matches!(role, Role::Registry | Role::FileStore | Role::LogServer) {
            command.arg("--data-dir").arg(&folder);
        }
        if matches!(role, Role::LogServer | Role::Controller | Role::Host) {
            command.args([
                "--name",
                &name,
                "--machine",
                &format!("machine-{index}"),
                "--registry",
                &self.registry,
            ]);
            command.args(zone_of(index, self.zones).map(|zone| format!("--zone={zone}")));
        }
        if role == Role::Host {
            command.args(["--long-term", &self.long_term]);
        }
        command.args(http.iter().map(|http| format!("--http={http}")));
        command.args(kafka.iter().map(|kafka| format!("--kafka={kafka}")));
        command.args(self.flags.get(&role).into_iter().flatten());
        if self.port_as_group {
            command.gid(port_of(&address).into());
        }
        // In a group of its own, so that Ctrl-C reaches only whoever started it.
        command.process_group(0).stderr(File::options().create(true).append(true).open(&log)?);
        Ok(Node {
            role,
            index,
            name,
            address,
            http,
            kafka,
            folder,
            log,
            process: Process::start_node(command)?,
        })
    }
}

fn port_of(address: &Address) -> u16 {
    address.as_str().rsplit(':').next().and_then(|port| port.parse().ok()).expect("an address has a port")
}

/// Killed when dropped. Its files stay.
pub struct Node {
    pub role: Role,
    pub index: usize,
    pub name: String,
    /// The same after a restart.
    pub address: Address,
    /// Where it serves HTTP, if it does.
    pub http: Option<Address>,
    /// Where it serves Kafka's clients, if it does.
    pub kafka: Option<Address>,
    /// Its data. Hosts and controllers have none.
    pub folder: PathBuf,
    pub log: PathBuf,
    /// Kills, freezes and resumes it, and tells its id.
    pub process: Process,
}

impl Node {
    pub fn port(&self) -> u16 {
        port_of(&self.address)
    }

    /// Call it once after [`Launcher::start`], or after [`Process::restart`].
    pub fn wait_until_serving(&mut self) -> Result<()> {
        let listening = self.process.listening().map(drop);
        listening.with_context(|| format!("{} did not start. It said:\n{}\n", self.name, self.last_words()))
    }

    /// Kills it if it is running, starts it again, and waits until it serves.
    pub fn restart(&mut self) -> Result<()> {
        self.process.restart()?;
        self.wait_until_serving()
    }

    /// Kills it and deletes its data, as if its disk had been replaced.
    pub fn wipe(&mut self) -> Result<()> {
        self.process.kill()?;
        match fs::remove_dir_all(&self.folder) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// The end of its log.
    pub fn last_words(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LAST_WORDS_LINES)..].join("\n")
    }
}

pub(crate) fn zone_of(machine: usize, zones: usize) -> Option<String> {
    (zones > 1).then(|| format!("zone-{}", machine % zones))
}
