//! A node has died, and something else listens at the address that the registry and the routes still give for it.

use anabranch_model::{ClusterId, ErrorKind};
use anabranch_wire::calls::control::{GetStatus, ListStreams};
use anabranch_wire::rpc::Server;
use anabranch_world::Node;
use tokio::io::AsyncWriteExt;

use crate::cluster::*;
use crate::tills::Tills;

#[derive(Clone, Copy, Debug)]
enum Stranger {
    Role(&'static str),
    OtherCluster,
    OtherProgram,
}

impl Stranger {
    const ALL: [Self; 5] =
        [Self::Role("log"), Self::Role("store"), Self::Role("host"), Self::OtherCluster, Self::OtherProgram];

    fn replace(self, Cluster { world, .. }: &Cluster, node: &Node) {
        node.crash();
        node.disk().wipe();
        if let Self::Role(role) = self {
            return start_as(world, node, &format!("{role}-9"), Default::default());
        }
        let address = node.address(PORT);
        node.start(move |env| async move {
            let mut listener = env.listen(&address).await.unwrap();
            if let Self::OtherCluster = self {
                match Server::new(&env, Some(ClusterId(8))).run(listener).await {}
            }
            let mut sockets = Vec::new();
            while let Ok(mut socket) = listener.accept().await {
                socket.writer.write_all(b"HTTP/1.1 400 Bad Request\r\n\r\n").await.ok();
                sockets.push(socket);
            }
        });
    }
}

#[test]
fn a_call_for_a_leader_whose_address_a_stranger_has_is_not_applied() {
    for stranger in Stranger::ALL {
        run(1, 1, async |cluster @ Cluster { world, client }| {
            stranger.replace(cluster, &cluster.leader().await);
            world.sleep(SECOND).await;
            let host = cluster.peer(&world.node(HOSTS[0]));
            let answer = world.env().timeout(SECOND, host.call(&GetStatus)).await;
            let error =
                answer.unwrap_or_else(|| panic!("{stranger:?} leaves the call unanswered")).unwrap_err();
            assert_eq!(error.kind(), ErrorKind::NotApplied, "{stranger:?}: {error}");

            start(world, CONTROLLERS[1]);
            client.status().await.unwrap();
            cluster.until(async || host.call(&ListStreams).await.is_ok()).await;
        });
    }
}

#[test]
fn transactions_go_on_when_a_stranger_has_the_address_of_a_host_a_log_server_or_the_leader() {
    const NAMES: [&str; 4] = [HOSTS[0], HOSTS[1], LOG_SERVERS[0], "leader"];
    for (stranger, name) in Stranger::ALL.into_iter().flat_map(|it| NAMES.map(|name| (it, name))) {
        run(1, 2, async |cluster @ Cluster { world, .. }| {
            let tills = Tills::open(cluster).await;
            let node = if name == "leader" { cluster.leader().await } else { world.node(name) };
            println!("{stranger:?} at the address of {name}");
            stranger.replace(cluster, &node);
            world.sleep(10 * SECOND).await;
            assert!(tills.audit().await < 3 * SECOND);
        });
    }
}
