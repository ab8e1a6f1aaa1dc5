//! Other clusters on this one's network: a stranger at a host's address, a neighbour on its storage, and a copy that is restored from a backup.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

use anabranch_processes::{Plan, Process, wait_for};
use anyhow::{Result, ensure};

use super::{BUDGET_BYTES, Cluster, Network, Role, copy, succeed};

/// Its processes are killed when this is dropped. They are welcome to stop by themselves.
pub struct Guest {
    /// It runs in this node's network namespace.
    node: usize,
    folder: PathBuf,
    host: String,
    storage: PathBuf,
    log_servers: usize,
    processes: Vec<Process>,
}

/// Which of a backup's nodes are started.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Copied {
    Everything,
    /// So its registry still gives the addresses of the original's.
    AllButLogServers,
}

impl Guest {
    fn new(node: usize, folder: PathBuf, host: String) -> Self {
        Self { node, storage: folder.join("storage"), folder, host, log_servers: 3, processes: Vec::new() }
    }
}

impl Cluster {
    /// Starts a new cluster whose one host listens where `host` does, which must be dead. It has streams of its own.
    pub fn start_stranger(&self, host: usize, streams: usize) -> Result<Guest> {
        let (folder, [address, _]) = (self.aside("stranger"), &self.addresses[host]);
        let mut guest = Guest::new(host, folder, address.clone());
        // At first its host is elsewhere, so that no client meets it before it has streams.
        let address = std::mem::replace(&mut guest.host, format!("{}:7600", Network::ip(host)));
        self.start_guest(&mut guest, "host-0")?;
        for stream in 0..streams {
            let words = format!("stream create unrelated-{stream}");
            wait_for("a stranger's stream", || Ok(self.tell_guest(&guest, &words)?.then_some(())))?;
        }
        guest.processes.clear();
        guest.host = address;
        self.start_guest(&mut guest, "host-0")?;
        Ok(guest)
    }

    /// Copies the registry, the log servers' folders and the storage. Every node must be dead or frozen.
    pub fn back_up(&self) -> Result<PathBuf> {
        let backup = self.aside("backup");
        std::fs::create_dir_all(&backup)?;
        copy(&self.storage(), &backup.join("storage"))?;
        for (number, node) in self.nodes.iter().enumerate() {
            if matches!(node.role, Role::Etcd | Role::LogServer) {
                copy(&self.data(number), &backup.join(&node.name))?;
            }
        }
        Ok(backup)
    }

    /// Runs `anabranch backup offline --accept-loss` on the dead log servers' folders, and gives its location.
    pub fn back_up_offline(&self) -> Result<PathBuf> {
        let (to, scratch) = (self.aside("offline"), self.aside("scratch"));
        let servers = (0..self.nodes.len()).filter(|&it| self.nodes[it].role == Role::LogServer);
        let folders = Vec::from_iter(servers.map(|it| self.data(it)));
        let mut command = self.as_operator(&["backup", "offline", "--accept-loss"]);
        command.args(&folders).arg(format!("--log-servers={}", folders.len()));
        command.arg(format!("--long-term=file-store://{}", self.store()));
        command.args(["--security", if self.certs.is_some() { "on" } else { "off" }]);
        let output = command.arg("--to").arg(&to).arg("--scratch").arg(scratch).output()?;
        ensure!(output.status.success(), "no offline backup: {}", String::from_utf8_lossy(&output.stderr));
        Ok(to)
    }

    /// Restores a backup on new nodes, and gives the events of one stream, a line each.
    pub fn read_restored(&self, backup: &Path, stream: &str) -> Result<String> {
        let plan = Plan::new(&self.binary, self.aside("restored"));
        let restored = Plan { secure: self.certs.is_some(), skips_init: true, ..plan }.start()?;
        succeed(restored.launcher.restore_command(&backup.display().to_string()).arg("--wait=5m"))?;
        let mut read = Command::new(&self.binary);
        read.args(["read", stream, "--wait=2m", "--connect", &restored.hosts()]);
        let certs = restored.certs.iter().map(|it| format!("--certs={}", it.display()));
        let output = read.args(certs).output()?;
        ensure!(output.status.success(), "no read: {}", String::from_utf8_lossy(&output.stderr));
        Ok(String::from_utf8(output.stdout)?)
    }

    /// Starts a backup beside the original, with a host and a controller of other names.
    pub fn start_copy(&self, backup: PathBuf, copied: Copied) -> Result<Guest> {
        let log_servers = if copied == Copied::Everything { 3 } else { 0 };
        let mut guest = Guest { log_servers, ..self.guest_beside(backup) };
        self.start_guest(&mut guest, "host-of-the-copy")?;
        Ok(guest)
    }

    /// Starts a new cluster that has the same folder for long-term storage, and a host of the same name.
    pub fn start_neighbour(&self) -> Result<Guest> {
        let mut guest = Guest { storage: self.storage(), ..self.guest_beside(self.aside("neighbour")) };
        self.start_guest(&mut guest, "host-0")?;
        Ok(guest)
    }

    fn guest_beside(&self, folder: PathBuf) -> Guest {
        let node = self.nodes.iter().position(|node| node.role == Role::FileStore).expect("there is one");
        Guest::new(node, folder, format!("{}:7600", Network::ip(node)))
    }

    /// Runs a command that names only the guest's host, and tells whether it succeeded. Its input is one line.
    pub fn tell_guest(&self, guest: &Guest, words: &str) -> Result<bool> {
        let mut command = self.guest_command(guest, &self.binary)?;
        command
            .args(words.split(' '))
            .args(["--wait", "10s", "--connect", &guest.host])
            .args(self.certs_flag());
        let input = guest.folder.join("input");
        std::fs::write(&input, "a guest's event\n")?;
        Ok(command.stdin(File::open(input)?).status()?.success())
    }

    fn start_guest(&self, guest: &mut Guest, host_name: &str) -> Result<()> {
        let (ip, folder, scheme) = (Network::ip(guest.node), guest.folder.display(), self.shape.scheme());
        let (clients, peers) = (format!("{scheme}://{ip}:7500"), format!("{scheme}://{ip}:7501"));
        let is_restored = guest.folder.join("etcd-1").exists();
        let etcd = format!(
            "--name etcd-0 --data-dir {folder}/etcd-0 --force-new-cluster={is_restored} \
             --initial-cluster etcd-0={peers} --listen-client-urls {clients} --advertise-client-urls {clients} \
             --listen-peer-urls {peers} --initial-advertise-peer-urls {peers}"
        );
        let member = |role: Role, name: &str, address: &str, rest: String| {
            let registry = format!("--registry etcd://{ip}:7500");
            (role, format!("{} --name {name} --listen {address} {registry} {rest}", role.word()))
        };
        let mut lines = vec![(Role::Etcd, etcd)];
        for index in 0..guest.log_servers {
            let name = format!("log-server-{index}");
            let rest =
                format!("--machine machine-{index} --budget {BUDGET_BYTES} --data-dir {folder}/{name}");
            lines.push(member(Role::LogServer, &name, &format!("{ip}:751{index}"), rest));
        }
        let storage = format!("--long-term {} --memory 256MB --tier-after 2s", guest.storage.display());
        lines.push(member(Role::Host, host_name, &guest.host, storage));
        lines.push(member(Role::Controller, "guest", &format!("{ip}:7520"), "--copies 3".into()));
        std::fs::create_dir_all(&guest.storage)?;
        std::fs::create_dir_all(&guest.folder)?;
        for (role, line) in lines {
            let program = if role == Role::Etcd { Path::new("etcd") } else { &self.binary };
            let mut command = self.guest_command(guest, program)?;
            command.args(line.split(' ')).args(self.security_flags(role));
            guest.processes.push(Process::start(command)?);
        }
        if !is_restored {
            let mut init = self.guest_command(guest, &self.binary)?;
            init.args(["init", "--share-storage", &format!("--registry=etcd://{ip}:7500")]);
            ensure!(init.args(self.certs_flag()).status()?.success(), "the guest's `anabranch init` failed");
        }
        Ok(())
    }

    fn guest_command(&self, guest: &Guest, program: &Path) -> Result<Command> {
        let output = File::options().create(true).append(true).open(self.logs.join("guest.log"))?;
        let mut command = self.command(guest.node, program);
        command.stdout(output.try_clone()?).stderr(output);
        Ok(command)
    }
}
