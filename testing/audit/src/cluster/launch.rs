//! The command line of each node.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anabranch_processes::{Process, wait_for};
use anyhow::Result;

use super::{BUDGET_BYTES, Clock, Cluster, Disk, Network, Node, Role, Setup, Shape, Volume, node, succeed};

/// MinIO needs eight characters.
const S3_KEY: &str = "dummy-key";
pub(super) const BUCKET: &str = "audit";

impl Cluster {
    pub(super) fn start_node(&mut self, role: Role, index: usize) -> Result<()> {
        let name = format!("{}-{index}", role.word());
        let folder = self.folder.join(&name);
        let mut disk_bytes = self.network.as_ref().map(|_| self.budget_bytes * 2);
        if role == Role::LogServer && self.shape.setup.has_volumes() {
            self.volumes.push(Volume::new(folder.clone(), BUDGET_BYTES * 4)?);
            disk_bytes = None;
        }
        if role == Role::Etcd && self.shape.setup == Setup::AllVolumes {
            self.volumes.push(Volume::new(folder.clone(), 1 << 30)?);
        }
        let disk = (role == Role::LogServer).then(|| Disk::new(folder.clone(), disk_bytes)).transpose()?;
        let is_ours = role != Role::Etcd && !(role == Role::FileStore && self.has_s3());
        let library = Clock::library().filter(|_| is_ours);
        let clock = library.map(|library| Clock::new(library, folder.with_extension("clock"))).transpose()?;
        let process = self.launch(self.nodes.len(), &name, disk.as_ref(), clock.as_ref())?;
        self.nodes.push(Node {
            log: self.log(&name),
            name,
            role,
            process,
            state: node::State::Running,
            logged_before: 0,
            disk,
            clock,
            reboots: self.shape.reboots || self.shape.setup.has_volumes(),
            moved_from: None,
            may_stop: false,
            occurrences: Default::default(),
        });
        if (role, index + 1, self.shape.setup)
            == (Role::LogServer, self.shape.log_servers, Setup::LateLogServer)
        {
            // etcd has no leader yet, so it has been in touch with nothing.
            self.nodes.last_mut().expect("it was just added").wipe()?;
        }
        Ok(())
    }

    /// Starts a dead node with the cluster's present program and budget.
    pub fn relaunch(&mut self, node: usize) -> Result<()> {
        let Node { name, disk, clock, .. } = &self.nodes[node];
        self.nodes[node].process = self.launch(node, name, disk.as_ref(), clock.as_ref())?;
        self.nodes[node].state = node::State::Running;
        Ok(())
    }

    pub(super) fn create_bucket(&self) -> Result<()> {
        let mut curl = Command::new("curl");
        curl.args(["-sf", "--noproxy", "*", "-X", "PUT", &format!("http://{}/{BUCKET}", self.store())]);
        wait_for("a bucket", || Ok(succeed(&mut curl).ok()))
    }

    pub(super) fn store(&self) -> &str {
        &self.addresses_of(Role::FileStore).next().expect("there is a file store")[0]
    }

    /// Starts each of two dead log servers, with its disk and its name, on the other's machine and at its address.
    /// Each is told where it has come from, as the runbook says.
    pub fn swap_log_servers(&mut self, one: usize, other: usize) -> Result<()> {
        self.nodes.swap(one, other);
        self.nodes[one].moved_from = Some(Network::ip(other));
        self.nodes[other].moved_from = Some(Network::ip(one));
        [one, other].into_iter().try_for_each(|place| self.relaunch(place))
    }

    /// Saves a snapshot of etcd, kills it, and gives each member a new folder that is made from the snapshot.
    pub fn restore_etcd_from_snapshot(&mut self) -> Result<()> {
        let snapshot = self.aside("registry.db");
        let mut save = Command::new("etcdctl");
        save.arg(format!("--endpoints={}://{}", self.shape.scheme(), self.addresses[0][0]));
        for certs in self.certs.iter().map(|certs| certs.display()) {
            let files = [("cacert", "ca.pem"), ("cert", "node.pem"), ("key", "node.key")];
            save.args(files.map(|(flag, file)| format!("--{flag}={certs}/{file}")));
        }
        succeed(save.args(["snapshot", "save"]).arg(&snapshot))?;
        for member in 0..3 {
            self.nodes[member].kill()?;
            fs::remove_dir_all(self.data(member))?;
            let mut restore = Command::new("etcdctl");
            restore.args(["snapshot", "restore"]).arg(&snapshot).arg("--data-dir").arg(self.data(member));
            succeed(restore.args(self.membership(member).split(' ')))?;
        }
        Ok(())
    }

    fn membership(&self, member: usize) -> String {
        let url = |member: usize| format!("{}://{}", self.shape.scheme(), self.addresses[member][1]);
        let peers = [0, 1, 2].map(|peer| format!("etcd-{peer}={}", url(peer))).join(",");
        format!(
            "--name etcd-{member} --initial-cluster {peers} --initial-advertise-peer-urls {}",
            url(member)
        )
    }

    fn log(&self, name: &str) -> PathBuf {
        self.logs.join(format!("{name}.log"))
    }

    fn launch(&self, node: usize, name: &str, disk: Option<&Disk>, clock: Option<&Clock>) -> Result<Process> {
        let mut command = match (self.shape.places()[node].0, self.shape.setup) {
            (Role::FileStore, Setup::S3) => self.moto(node),
            (Role::FileStore, Setup::Minio) => self.minio(node),
            _ => self.command_line(node, name, disk),
        };
        if let Some(clock) = clock {
            clock.govern(&mut command);
        }
        let output = File::options().create(true).append(true).open(self.log(name))?;
        // In a group of its own, so that a shell's job control leaves it alone while it is frozen.
        command.process_group(0).stdout(output.try_clone()?).stderr(output);
        Process::start(command)
    }

    fn moto(&self, node: usize) -> Command {
        let (ip, port) = self.store().rsplit_once(':').expect("it has a port");
        let mut command = self.command(node, Path::new("moto_server"));
        command.args(["-H", ip, "-p", port]);
        command
    }

    fn minio(&self, node: usize) -> Command {
        let mut command = self.command(node, Path::new("minio"));
        command
            .args(["server", "--quiet", "--address", self.store()])
            .arg(self.storage())
            .env("HOME", &self.folder);
        command.envs([("MINIO_ROOT_USER", S3_KEY), ("MINIO_ROOT_PASSWORD", S3_KEY)]);
        command.envs([("MINIO_BROWSER", "off"), ("MINIO_UPDATE", "off")]);
        command
    }

    fn has_s3(&self) -> bool {
        matches!(self.shape.setup, Setup::S3 | Setup::Minio)
    }

    fn command_line(&self, node: usize, name: &str, disk: Option<&Disk>) -> Command {
        let (role, index) = self.shape.places()[node];
        let program = if role == Role::Etcd { Path::new("etcd") } else { &self.binary };
        let mut command = self.command(node, program);
        command.args(self.flags(node, role, index, name).split(' ')).args(self.security_flags(role));
        command.args(self.shape.setup.flag(role));
        command
            .args(self.nodes.get(node).and_then(|it| it.moved_from).map(|ip| format!("--moved-from={ip}")));
        command.args(self.kafka_address(node).map(|address| format!("--kafka={address}")));
        if role == Role::FileStore && matches!(self.shape.setup, Setup::Folder | Setup::Volumes) {
            // No host uses it, and it must keep out of their folder.
            command.arg("--data-dir").arg(self.aside(name));
        } else if matches!(role, Role::Etcd | Role::FileStore | Role::LogServer) {
            command.arg("--data-dir").arg(disk.map_or_else(|| self.folder.join(name), Disk::data));
        }
        if self.has_s3() {
            command.env("AWS_ENDPOINT_URL", format!("http://{}", self.store()));
            command.envs([("AWS_ALLOW_HTTP", "true"), ("AWS_REGION", "us-east-1")]);
            command.envs([("AWS_ACCESS_KEY_ID", S3_KEY), ("AWS_SECRET_ACCESS_KEY", S3_KEY)]);
            command.envs(self.store().split(':').next().map(|ip| ("NO_PROXY", ip)));
        }
        command
    }

    pub(super) fn command(&self, node: usize, program: &Path) -> Command {
        self.network.as_ref().map_or_else(|| Command::new(program), |network| network.command(node, program))
    }

    fn flags(&self, node: usize, role: Role, index: usize, name: &str) -> String {
        let [address, peer] = &self.addresses[node];
        let etcd: Vec<_> = self.addresses_of(Role::Etcd).collect();
        let reached_at = |member: usize| self.proxies.get(member).map_or(&etcd[member][0], |it| &it.address);
        let registry = [0, 1, 2].map(|member| reached_at(member).as_str()).join(",");
        let shares = self.shape.setup == Setup::SharedMachines && role == Role::LogServer;
        let machine = if shares { index / 2 } else { index };
        let zone =
            (self.shape.setup == Setup::Zones).then(|| format!(" --zone zone-{}", index % Shape::ZONES));
        let member = format!(
            "{} --listen {address} --http {peer} --name {name} --machine machine-{machine} \
             --registry etcd://{registry}{}",
            role.word(),
            zone.unwrap_or_default()
        );
        let (Shape { copies, marks_for_s, containers, threads, .. }, scheme) =
            (self.shape, self.shape.scheme());
        match role {
            Role::Etcd => format!(
                "{} --pre-vote=true --auto-compaction-retention=10m --listen-client-urls {scheme}://{address} \
                 --advertise-client-urls {scheme}://{address} --listen-peer-urls {scheme}://{peer}",
                self.membership(index)
            ),
            Role::FileStore => format!("file-store --listen {address}"),
            Role::LogServer => format!("{member} --budget {}", self.budget_bytes),
            Role::Controller => format!("{member} --copies {copies}"),
            Role::Host => {
                let storage = match self.shape.setup {
                    Setup::Folder | Setup::Volumes => self.storage().display().to_string(),
                    Setup::S3 | Setup::Minio => format!("s3://{BUCKET}/events"),
                    _ => format!("file-store://{}", self.store()),
                };
                let tiers = !matches!(self.shape.setup, Setup::NoTiering);
                let tier_after = if tiers { "2s" } else { "1h" };
                format!(
                    "{member} --copies {copies} --long-term {storage} --memory 256MB --tier-after {tier_after} \
                     --marks-for {marks_for_s}s --containers {containers} --threads {threads}"
                )
            }
        }
    }

    pub(super) fn security_flags(&self, role: Role) -> Vec<String> {
        if role != Role::Etcd {
            return vec![self.certs_flag().unwrap_or("--insecure".into())];
        }
        let flags = |certs: &PathBuf, of: &str| {
            let certs = certs.display();
            [
                format!("--{of}trusted-ca-file={certs}/ca.pem"),
                format!("--{of}cert-file={certs}/node.pem"),
                format!("--{of}key-file={certs}/node.key"),
                format!("--{of}client-cert-auth"),
            ]
        };
        self.certs.iter().flat_map(|certs| [flags(certs, ""), flags(certs, "peer-")]).flatten().collect()
    }
}
