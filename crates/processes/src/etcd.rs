//! A three-member etcd cluster on loopback.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anabranch_model::Address;
use anabranch_tls::{CA_FILE, CERTIFICATE_FILE, KEY_FILE};
use anyhow::{Context, Result, bail};

use crate::node::zone_of;
use crate::{Node, Port, Process, Role, wait_for};

const ASK_WITHIN: Duration = Duration::from_secs(1);

pub struct Etcd {
    members: Vec<Member>,
    /// Clients go on dialling these, so nothing else may get them.
    former_ports: Vec<Port>,
}

struct Member {
    process: Process,
    log: PathBuf,
    ports: Ports,
}

struct Ports {
    clients: Port,
    peers: Port,
    /// Plain HTTP, even if the others are not.
    metrics: Port,
}

impl Etcd {
    pub const MEMBERS: usize = 3;

    /// The variables that a deployment gives etcd.
    pub fn settings() -> impl Iterator<Item = (&'static str, &'static str)> {
        let lines = include_str!("../../../deploy/etcd.env").lines();
        lines.filter(|it| !it.starts_with('#')).filter_map(|it| it.split_once('='))
    }

    /// Keeps data and logs in `folder`, and returns once there is a leader.
    pub fn start(folder: &Path) -> Result<Self> {
        Self::start_with(folder, None)
    }

    /// With a node's `certs`, it serves only those who have such certificates too.
    pub fn start_with(folder: &Path, certs: Option<&Path>) -> Result<Self> {
        let ports = (0..Self::MEMBERS).map(|_| {
            Ok(Ports { clients: Port::reserve()?, peers: Port::reserve()?, metrics: Port::reserve()? })
        });
        let ports = ports.collect::<Result<Vec<_>>>()?;
        let peers: Vec<_> = ports.iter().map(|ports| ports.peers.address()).collect();
        let members = ports
            .into_iter()
            .enumerate()
            .map(|(index, ports)| Member::start(folder, index, ports, &peers, certs));
        let mut etcd = Self { members: members.collect::<Result<_>>()?, former_ports: Vec::new() };
        etcd.wait_until_healthy()?;
        Ok(etcd)
    }

    /// Starts one member of a cluster whose others may be on other machines. Returns at once.
    pub fn start_member(
        folder: &Path,
        index: usize,
        clients: &Address,
        metrics: &Address,
        peers: &[Address],
        certs: Option<&Path>,
    ) -> Result<Process> {
        let command = Self::command(folder, index, clients, metrics, peers, certs)?;
        Process::start(command).context("etcd must be installed; `make tools` does that")
    }

    fn command(
        folder: &Path,
        index: usize,
        clients: &Address,
        metrics: &Address,
        peers: &[Address],
        certs: Option<&Path>,
    ) -> Result<Command> {
        let scheme = if certs.is_some() { "https" } else { "http" };
        fs::create_dir_all(folder)?;
        let (name, output) = (format!("etcd-{index}"), File::create(log(folder, index))?);
        let cluster: Vec<_> =
            peers.iter().enumerate().map(|(index, peer)| format!("etcd-{index}={scheme}://{peer}")).collect();
        let mut command = Command::new("etcd");
        command
            .args(["--name", &name, "--initial-cluster", &cluster.join(","), "--data-dir"])
            .arg(folder.join(&name));
        for (listen, advertise, address) in [
            ("--listen-client-urls", "--advertise-client-urls", clients),
            ("--listen-peer-urls", "--initial-advertise-peer-urls", &peers[index]),
        ] {
            // It listens only on numeric addresses.
            let numeric = address
                .as_str()
                .to_socket_addrs()?
                .min()
                .with_context(|| format!("cannot resolve {address}"))?;
            command.args([
                listen,
                &format!("{scheme}://{numeric}"),
                advertise,
                &format!("{scheme}://{address}"),
            ]);
        }
        for (side, certs) in certs.into_iter().flat_map(|certs| [("--", certs), ("--peer-", certs)]) {
            for (flag, file) in [("trusted-ca", CA_FILE), ("cert", CERTIFICATE_FILE), ("key", KEY_FILE)] {
                command.arg(format!("{side}{flag}-file")).arg(certs.join(file));
            }
            command.arg(format!("{side}client-cert-auth"));
        }
        command.envs(Self::settings());
        command.arg(format!("--listen-metrics-urls=http://{metrics}"));
        command.stdout(output.try_clone()?).stderr(output);
        Ok(command)
    }

    /// Starts a member again without its data or TLS. It must have been removed, and its successor added.
    pub fn start_successor(&mut self, index: usize) -> Result<()> {
        let peers = self.peer_addresses();
        let Member { process, log, ports } = &mut self.members[index];
        let folder = log.parent().expect("it is in one");
        fs::remove_dir_all(folder.join(format!("etcd-{index}")))?;
        let mut command =
            Self::command(folder, index, &ports.clients.address(), &ports.metrics.address(), &peers, None)?;
        command.arg("--initial-cluster-state=existing");
        *process = Process::start(command)?;
        self.wait_until_healthy()
    }

    /// For a member's [successor](Self::start_successor).
    pub fn change_client_port(&mut self, index: usize) -> Result<()> {
        let former = std::mem::replace(&mut self.members[index].ports.clients, Port::reserve()?);
        self.former_ports.push(former);
        Ok(())
    }

    pub fn peer_addresses(&self) -> Vec<Address> {
        self.members.iter().map(|member| member.ports.peers.address()).collect()
    }

    /// A member that was started in `folder`, for whoever treats it like any other server.
    pub fn as_node(
        folder: &Path,
        index: usize,
        address: Address,
        metrics: Address,
        process: Process,
    ) -> Node {
        let (name, log) = (format!("etcd-{index}"), log(folder, index));
        Node {
            role: Role::Registry,
            index,
            folder: folder.join(&name),
            name,
            address,
            http: Some(metrics),
            kafka: None,
            log,
            process,
        }
    }

    /// As [`Etcd::as_node`] for every member. Their ports stay reserved for as long as the second result is kept.
    pub fn into_nodes(self) -> (Vec<Node>, Vec<[Port; 3]>) {
        let members = self.members.into_iter().enumerate().map(|(index, Member { process, log, ports })| {
            let (folder, Ports { clients, peers, metrics }) = (log.parent().expect("it is in one"), ports);
            (
                Self::as_node(folder, index, clients.address(), metrics.address(), process),
                [clients, peers, metrics],
            )
        });
        members.unzip()
    }

    pub fn addresses(&self) -> Vec<Address> {
        self.members.iter().map(|member| member.ports.clients.address()).collect()
    }

    pub fn metrics_addresses(&self) -> Vec<Address> {
        self.members.iter().map(|member| member.ports.metrics.address()).collect()
    }

    /// What to pass as `--registry`.
    pub fn location(&self) -> String {
        Self::location_of(&self.addresses(), 1)
    }

    /// With more than one zone, member i is in that of machine i.
    pub fn location_of(members: &[Address], zones: usize) -> String {
        let members = members.iter().enumerate().map(|(index, address)| match zone_of(index, zones) {
            Some(zone) => format!("{zone}={address}"),
            None => address.to_string(),
        });
        format!("etcd://{}", Vec::from_iter(members).join(","))
    }

    pub fn member(&mut self, index: usize) -> &mut Process {
        &mut self.members[index].process
    }

    /// Waits until some member says that it leads.
    pub fn leader(&self) -> Result<usize> {
        let leads = |member: &Member| member.page_has("/metrics", "\netcd_server_is_leader 1");
        wait_for("etcd to elect a leader", || Ok(self.members.iter().position(leads)))
    }

    /// Waits until every member answers and has a leader.
    pub fn wait_until_healthy(&mut self) -> Result<()> {
        self.members.iter_mut().try_for_each(Member::wait_until_serving)
    }
}

impl Member {
    fn start(
        folder: &Path,
        index: usize,
        ports: Ports,
        peers: &[Address],
        certs: Option<&Path>,
    ) -> Result<Self> {
        let (clients, metrics) = (ports.clients.address(), ports.metrics.address());
        let process = Etcd::start_member(folder, index, &clients, &metrics, peers, certs)?;
        Ok(Self { process, log: log(folder, index), ports })
    }

    fn wait_until_serving(&mut self) -> Result<()> {
        wait_for("etcd to serve", || {
            if let Some(status) = self.process.ended()? {
                bail!("etcd ended ({status}):\n{}", fs::read_to_string(&self.log)?);
            }
            Ok(self.page_has("/health", r#""health":"true""#).then_some(()))
        })
    }

    fn page_has(&self, path: &str, text: &str) -> bool {
        let fetch = || {
            let mut socket = TcpStream::connect(self.ports.metrics.address().as_str())?;
            socket.set_read_timeout(Some(ASK_WITHIN))?;
            socket.write_all(format!("GET {path} HTTP/1.0\r\nHost: localhost\r\n\r\n").as_bytes())?;
            let mut page = String::new();
            socket.read_to_string(&mut page).map(|_| page)
        };
        fetch().is_ok_and(|page| page.contains(text))
    }
}

fn log(folder: &Path, index: usize) -> PathBuf {
    folder.join(format!("etcd-{index}.log"))
}
