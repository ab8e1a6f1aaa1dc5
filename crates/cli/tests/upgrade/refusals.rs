//! What is refused leaves the cluster as the release had it.

use std::fs;

use anabranch_model::Address;
use anabranch_platform::Env;
use anabranch_processes::{Port, wait_for};
use anabranch_registry::Registry;
use anabranch_registry::records::HostRecord;
use tokio::io::AsyncWriteExt;

use crate::curl;
use crate::upgrade::fixture::{Deployment, NODES};

#[track_caller]
fn assert_refused(deployment: &Deployment, saying: &str) {
    let before = deployment.rows();
    let said = deployment.upgrade().unwrap_err();
    assert!(said.contains(saying), "{said}");
    assert_eq!(deployment.rows(), before);
}

#[test]
fn before_the_upgrade_nodes_and_commands_say_what_to_do_and_change_nothing() {
    let mut deployment = Deployment::new();
    let stored = |deployment: &Deployment| {
        let journal = fs::read_dir(deployment.folder().join("log-server-0")).unwrap();
        let files = journal.map(|file| file.unwrap().path()).chain(deployment.objects(""));
        (deployment.rows(), Vec::from_iter(files.map(|file| fs::read(file).unwrap())))
    };
    let before = stored(&deployment);
    let mut said = Vec::from(NODES.map(|(role, _)| {
        let node = &mut deployment.launch(role, 1)[0];
        assert!(!wait_for("the node to stop", || node.process.ended()).unwrap().success());
        node.last_words()
    }));
    said.push(deployment.run(&["init"]).unwrap_err());
    said.push(deployment.run(&["node", "claim-storage"]).unwrap_err());
    said.push(deployment.run(&["node", "declare-lost", "log-server-2"]).unwrap_err());
    assert!(said.iter().all(|it| it.contains("run `anabranch upgrade`")), "{said:#?}");
    assert!(stored(&deployment) == before);
}

/// A real host serves HTTP for only a moment before it stops, so the test serves the same routes itself.
#[test]
fn a_host_that_starts_before_the_upgrade_tells_http_clients_to_try_again() {
    let (deployment, port) = (Deployment::new(), Port::reserve().unwrap());
    let registry = Registry::new(&deployment.env(), deployment.backend());
    deployment.runtime.block_on(async {
        let env = Env::real();
        let listener = env.listen(&port.address()).await.unwrap();
        let routes = anabranch_http::api::routes(&env, port.address(), &registry);
        env.spawn(anabranch_http::serve(env.clone(), listener, None, routes)).detach();
    });
    let reply = curl::curl(&[&format!("http://{}/v1/streams/payments/events", port.address())], b"12.50");
    assert_eq!((reply.status, reply.json()["kind"].as_str()), (503, Some("not_applied")), "{reply:?}");
    assert!(reply.text.contains("run `anabranch upgrade`"), "{reply:?}");
}

/// Puts a host at an address of the test's, where it greets one caller in this version of the protocol.
fn assert_refused_beside_a_host_that_speaks(version: u32) {
    let (deployment, port) = (Deployment::new(), Port::reserve().unwrap());
    let (env, address) = (deployment.env(), port.address());
    move_host(&deployment, &address);
    let mut listener = deployment.runtime.block_on(env.listen(&address)).unwrap();
    let old_host = deployment.runtime.spawn(async move {
        let (mut socket, _) = env.admit(listener.accept().await.unwrap()).await.unwrap();
        let hello = [&b"anabrnch"[..], &version.to_le_bytes(), &[0; 12]].concat();
        socket.writer.write_all(&hello).await.unwrap();
        socket.writer.flush().await.unwrap();
        tokio::io::copy(&mut socket.reader, &mut tokio::io::sink()).await.ok();
    });
    assert_refused(&deployment, &format!("still running: stop host-1 at {address},"));
    deployment.runtime.block_on(old_host).unwrap();
    deployment.upgrade().unwrap();
}

fn move_host(deployment: &Deployment, address: &Address) {
    let registry = Registry::new(&deployment.env(), deployment.backend());
    deployment.runtime.block_on(async {
        let name = "host-1".parse().unwrap();
        let host = registry.get::<HostRecord>(&name).await.unwrap().unwrap().value;
        registry.register(&name, HostRecord { address: address.clone(), ..host }).await.unwrap();
    });
}

#[test]
fn a_cluster_that_the_release_is_still_running_is_not_upgraded() {
    assert_refused_beside_a_host_that_speaks(18);
}

/// Its protocol is still spoken, for its clients.
#[test]
fn a_cluster_that_the_last_release_is_still_running_is_not_upgraded() {
    assert_refused_beside_a_host_that_speaks(20);
}

#[test]
fn a_cluster_with_a_paused_node_is_not_upgraded() {
    let (deployment, port) = (Deployment::new(), Port::reserve().unwrap());
    let address = port.address();
    move_host(&deployment, &address);
    let never_accepting = deployment.runtime.block_on(deployment.env().listen(&address)).unwrap();
    assert_refused(&deployment, &format!("still running: stop host-1 at {address},"));
    drop(never_accepting);
    deployment.upgrade().unwrap();
}

#[test]
fn storage_with_a_later_receipt_than_the_registry_gave_stops_the_upgrade() {
    let deployment = Deployment::new();
    let receipt = deployment.objects("receipt").remove(0);
    let given = u64::from_le_bytes(*fs::read(&receipt).unwrap().first_chunk().unwrap());
    let rows = deployment.rows();
    let (_, in_registry) = rows.iter().find(|(key, _)| key == "storage-receipt/receipt").unwrap();
    assert_eq!(in_registry.value[..], [6, given as u8]);

    fs::write(&receipt, (given + 1).to_le_bytes().repeat(2)).unwrap();
    assert_refused(&deployment, "long-term storage is newer than the registry");
    fs::write(&receipt, [given, 0].map(u64::to_le_bytes).concat()).unwrap();
    assert_refused(&deployment, "is damaged");
    fs::write(&receipt, given.to_le_bytes().repeat(2)).unwrap();
    deployment.upgrade().unwrap();
}

#[test]
fn other_storage_stops_the_upgrade() {
    let mut deployment = Deployment::new();
    deployment.launcher.long_term = deployment.folder().join("logs").display().to_string();
    assert_refused(&deployment, "this is not the cluster's long-term storage");
}

#[test]
fn a_registry_with_an_id_but_no_controllers_log_is_not_upgraded() {
    let deployment = Deployment::new();
    let delete = |name: &str| {
        let (key, row) = deployment.rows().into_iter().find(|(key, _)| key == name).unwrap();
        deployment.runtime.block_on(deployment.backend().swap(&key, Some(row.revision), None)).unwrap();
    };
    delete("logs/controller");
    assert_refused(&deployment, "but no controller's log");
    delete("cluster/id");
    assert_refused(&deployment, "the registry holds no cluster");
}
