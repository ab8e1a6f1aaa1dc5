//! What scenarios need to know of the keepers, and do to them.

use std::sync::Arc;
use std::time::Duration;

use anabranch_model::BootId;
use anabranch_registry::Registry;
use anabranch_wire::calls::keepers::{InstallKeepers, KeeperSet};
use anabranch_wire::rpc::{Peer, PeerSettings};

use crate::cluster::address_of;
use crate::{Cluster, Process};

impl Cluster {
    /// As the registry has published them.
    pub async fn keeper_set(&self) -> KeeperSet {
        let registry = Registry::new(&self.world.env(), self.registry.sound_path());
        registry.get_patiently::<KeeperSet>(&self.id).await.unwrap().expect("init has run").value
    }

    pub async fn keepers(&self) -> Vec<Arc<Process>> {
        Vec::from_iter(self.keeper_set().await.members.keys().map(|it| self.process(it.as_str())))
    }

    /// Calls a log server as a node of the cluster would.
    pub async fn peer_as_a_node(&self, server: &Process) -> Peer {
        let env = self.world.env();
        let registry = Registry::new(&env, self.registry.sound_path());
        let (name, address) =
            ("scenario".parse().expect("it is valid"), "scenario:1".parse().expect("it is valid"));
        let own = registry.register_boot(&name, &address, BootId(1)).await.unwrap();
        let settings = PeerSettings { cluster: Some(self.id), rpc_timeout: Duration::from_secs(1) };
        Peer::new(&env, address_of(&server.node), settings).call_as(own).clone()
    }

    /// As if every keeper had lost its records, so that takeovers go by the registry's copies. No fault that the store is
    /// meant to survive does that.
    pub async fn make_keepers_forget(&self) {
        let mut set = self.keeper_set().await;
        (set.number.founding, set.number.changes) = (set.number.founding + 1, 0);
        let blank = InstallKeepers { set: set.clone(), logs: Default::default() };
        for keeper in self.keepers().await {
            self.peer_as_a_node(&keeper).await.call(&blank).await.unwrap();
        }
        Registry::new(&self.world.env(), self.registry.sound_path())
            .publish_keepers(self.id, &set)
            .await
            .unwrap();
    }
}
