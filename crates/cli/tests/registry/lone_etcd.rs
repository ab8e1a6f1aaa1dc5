//! An etcd of one member, with flags of the test's choosing.

use std::path::Path;
use std::process::{Command, Stdio};

use anabranch_model::Address;
use anabranch_platform::Env;
use anabranch_processes::{Port, Process};
use anabranch_registry::Location;

use crate::registry::deployment::settle;

pub struct LoneEtcd {
    pub process: Process,
    _peer_port: Port,
}

impl LoneEtcd {
    /// Returns once it serves at `address`.
    pub async fn start(env: &Env, data: &Path, address: &Address, flags: &[&str]) -> Self {
        let peer_port = Port::reserve().unwrap();
        let (clients, peers) = (format!("http://{address}"), format!("http://{}", peer_port.address()));
        let mut command = Command::new("etcd");
        command.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
        command.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
        command.args(["--initial-cluster", &format!("default={peers}")]).args(flags);
        command.arg("--data-dir").arg(data).stdout(Stdio::null()).stderr(Stdio::null());
        let process = Process::start(command).unwrap();
        let backend = location([address]).backend(env);
        settle(env, || backend.get("key")).await;
        Self { process, _peer_port: peer_port }
    }
}

pub fn location<'a>(members: impl IntoIterator<Item = &'a Address>) -> Location {
    format!("etcd://{}", Vec::from_iter(members.into_iter().map(Address::as_str)).join(",")).parse().unwrap()
}
