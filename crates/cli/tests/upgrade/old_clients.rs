//! Clients of the last two releases go on, and older ones are refused.
//!
//! Today's client poses as a release's. All that it sends and is sent then passes through that release's frozen schema.

use std::time::Duration;

use anabranch_model::{Build, Error, Level};
use anabranch_wire::calls::health::Probe;
use anabranch_wire::calls::releases::GetReleases;
use anabranch_wire::protocol::Protocol;
use anabranch_wire::rpc::{Peer, PeerSettings};

use crate::upgrade::fixture::Deployment;

const SETTINGS: PeerSettings = PeerSettings { cluster: None, rpc_timeout: Duration::from_secs(30) };

fn release_at(level: Level) -> Build {
    Build { release: level.first_release(), level, oldest_level: level }
}

#[test]
fn a_client_of_the_last_release_does_all_its_work_in_its_own_protocol() {
    Deployment::both("cluster").for_each(|deployment| work_at(Level(3), deployment));
}

#[test]
fn a_client_of_the_release_before_does_all_its_work_in_its_own_protocol() {
    Deployment::both("cluster").for_each(|deployment| work_at(Level(2), deployment));
}

fn work_at(level: Level, mut deployment: Deployment) {
    deployment.upgrade().unwrap();
    let (hosts, mut expected) = (deployment.start_nodes(), deployment.expected());
    expected.build = Some(release_at(level));
    deployment.runtime.block_on(async {
        expected.check_and_go_on(&hosts).await;
        let status = expected.connect(&hosts, "admin").await.unwrap().status().await.unwrap();
        assert_eq!((status.hosts.len(), status.log_servers.len()), (2, 3));
    });
}

#[test]
fn nodes_of_0_3_and_clients_of_earlier_ones_are_refused() {
    let mut deployment = Deployment::new();
    deployment.upgrade().unwrap();
    let (host, env) = (deployment.start_nodes().remove(0), deployment.env());
    deployment.runtime.block_on(async {
        let speaking = |version| {
            let peer = Peer::new(&env, host.clone(), SETTINGS);
            peer.speak(Protocol { version, earlier: &[] });
            peer
        };
        let refusal = speaking(19).call(&GetReleases).await.unwrap_err();
        assert!(matches!(refusal, Error::WrongVersion { found: 21.., supported: 19, .. }), "{refusal}");
        assert!(refusal.to_string().contains(&format!("the protocol of {host}")), "{refusal}");

        Peer::new(&env, host.clone(), SETTINGS).call(&Probe).await.unwrap();
        speaking(20).call(&Probe).await.unwrap_err();
        let client = Peer::new(&env.as_build(release_at(Level(2))), host.clone(), SETTINGS);
        client.call(&GetReleases).await.unwrap();
        assert!(client.has_older_server(), "it speaks the older version");
    });
}
