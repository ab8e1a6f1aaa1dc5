//! One member of etcd, with flags of the test's choosing.

use std::path::Path;
use std::process::{Command, Stdio};

use anabranch_model::Address;
use anabranch_platform::Env;
use anabranch_processes::{Port, Process, wait_for};
use anabranch_registry::Location;
use serde_json::json;

use crate::registry::deployment::settle;
use crate::registry::etcd_errors::{administer, try_to_administer};

pub struct LoneEtcd {
    pub process: Process,
    peer_port: Port,
}

impl LoneEtcd {
    /// Returns once it serves at `address`.
    pub async fn start(env: &Env, data: &Path, address: &Address, flags: &[&str]) -> Self {
        let etcd = Self::spawn(data, address, Port::reserve().unwrap(), flags);
        await_service(env, address).await;
        etcd
    }

    /// Adds a member to the cluster that answers at `cluster`, and returns once it is listed there with its `address`.
    pub fn join(cluster: &Address, data: &Path, address: &Address, is_learner: bool) -> Self {
        let peer_port = Port::reserve().unwrap();
        let request =
            json!({ "peerURLs": [format!("http://{}", peer_port.address())], "isLearner": is_learner });
        // It refuses until its members have been in touch for some seconds.
        let add = || Ok(try_to_administer(cluster, "cluster/member/add", &request).ok());
        let added = wait_for("a member to be added", add).unwrap();
        let peers = added["members"].as_array().unwrap().iter().map(|it| {
            format!(
                "{}={}",
                it["name"].as_str().unwrap_or(address.as_str()),
                it["peerURLs"][0].as_str().unwrap()
            )
        });
        let peers = Vec::from_iter(peers).join(",");
        let flags =
            ["--name", address.as_str(), "--initial-cluster-state=existing", "--initial-cluster", &peers];
        let etcd = Self::spawn(data, address, peer_port, &flags);
        let list = || try_to_administer(cluster, "cluster/member/list", &json!({})).ok();
        wait_for("it to be listed", || Ok(list().filter(|it| it.to_string().contains(address.as_str()))))
            .unwrap();
        etcd
    }

    /// A member that was started on another's data is still listed with that one's address for peers.
    pub fn update_peer_address(&self, address: &Address) {
        let id = &administer(address, "maintenance/status", json!({}))["header"]["member_id"];
        let peers = [format!("http://{}", self.peer_port.address())];
        administer(address, "cluster/member/update", json!({ "ID": id, "peerURLs": peers }));
    }

    fn spawn(data: &Path, address: &Address, peer_port: Port, flags: &[&str]) -> Self {
        let (clients, peers) = (format!("http://{address}"), format!("http://{}", peer_port.address()));
        let mut command = Command::new("etcd");
        command.args(["--listen-client-urls", &clients, "--advertise-client-urls", &clients]);
        command.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
        command.args(["--initial-cluster", &format!("default={peers}")]).args(flags);
        command.arg("--data-dir").arg(data).stdout(Stdio::null()).stderr(Stdio::null());
        Self { process: Process::start(command).unwrap(), peer_port }
    }
}

pub async fn await_service(env: &Env, address: &Address) {
    let backend = location([address]).backend(env);
    settle(env, || backend.get("key")).await;
}

pub fn location<'a>(members: impl IntoIterator<Item = &'a Address>) -> Location {
    format!("etcd://{}", Vec::from_iter(members.into_iter().map(Address::as_str)).join(",")).parse().unwrap()
}
