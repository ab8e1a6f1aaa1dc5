//! One of the registry's addresses is answered by another etcd, and nothing is read or written there.

use std::time::Duration;

use anabranch_platform::Env;
use anabranch_processes::{Etcd, Port};
use anabranch_registry::{Backend, RegistryFaultKind};
use futures::future::join_all;
use tempfile::TempDir;

use crate::registry::deployment::{set, settle};
use crate::registry::lone_etcd::{LoneEtcd, await_service, location};

const HUNG_AFTER: Duration = Duration::from_secs(300);

async fn value(env: &Env, backend: &dyn Backend) -> Option<bytes::Bytes> {
    settle(env, || backend.get("key")).await.map(|found| found.value)
}

/// The third member is started again by itself, on the data in `stray_folder`. If it `grows`, it is given a second member.
async fn replace_a_member(stray_folder: &str, flags: &[&str], grows: bool) {
    let (env, folder) = (&Env::real(), TempDir::new().unwrap());
    let test = async {
        let mut etcd = Etcd::start(folder.path()).unwrap();
        let addresses = etcd.addresses();
        let running = location(&addresses).backend(env);
        set(env, &*running, "key", Some("shared")).await;
        etcd.member(2).kill().unwrap();
        let forced = LoneEtcd::start(env, &folder.path().join(stray_folder), &addresses[2], flags).await;
        let port = Port::reserve().unwrap();
        let second = grows.then(|| {
            forced.update_peer_address(&addresses[2]);
            LoneEtcd::join(&addresses[2], &folder.path().join("second"), &port.address(), false)
        });
        if second.is_some() {
            await_service(env, &port.address()).await;
        }
        let stray = location([&addresses[2]]).backend(env);
        set(env, &*stray, "key", Some("the stray's")).await;

        // Only the stray answers, both a process that is running and one that starts.
        (0..2).for_each(|index| etcd.member(index).freeze().unwrap());
        let both = [running, location(&addresses).backend(env)];
        let tries =
            both.iter().map(async |it| tokio::join!(it.get("key"), it.swap("new", None, Some("x".into()))));
        for (read, written) in join_all(tries).await {
            assert!(!read.unwrap_err().is_refusal() && !written.unwrap_err().is_refusal());
        }
        (0..2).for_each(|index| etcd.member(index).resume().unwrap());

        for backend in &both {
            assert_eq!(value(env, &**backend).await, Some("shared".into()));
            let is_named = |(at, fault): &(_, anabranch_registry::RegistryFault)| {
                (at, fault.kind) == (&addresses[2], RegistryFaultKind::Foreign)
            };
            while !backend.health().members.iter().any(is_named) {
                env.sleep(Duration::from_millis(50)).await;
            }
        }
        assert_eq!(settle(env, || stray.get("new")).await, None);
    };
    env.timeout(HUNG_AFTER, test).await.expect("the test hung");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_etcd_at_a_members_address_is_never_used() {
    replace_a_member("empty", &[], false).await;
}

/// It has the cluster's id, and all its keys.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_was_forced_into_a_cluster_of_its_own_is_never_used() {
    replace_a_member("etcd-2", &["--force-new-cluster"], false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_forced_cluster_that_has_been_given_a_second_member_is_never_used() {
    replace_a_member("etcd-2", &["--force-new-cluster"], true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_process_does_not_move_to_another_etcd_at_its_only_address() {
    let (env, folder, port) = (&Env::real(), TempDir::new().unwrap(), Port::reserve().unwrap());
    let mut first = LoneEtcd::start(env, &folder.path().join("first"), &port.address(), &[]).await;
    let backend = location([&port.address()]).backend(env);
    set(env, &*backend, "key", Some("value")).await;
    first.process.kill().unwrap();
    let _second = LoneEtcd::start(env, &folder.path().join("second"), &port.address(), &[]).await;
    while !backend.get("key").await.unwrap_err().to_string().contains("another etcd cluster") {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_members_that_answer_a_probe_count_towards_the_quorum_that_etcd_itself_needs() {
    let (env, folder) = (&Env::real(), TempDir::new().unwrap());
    let mut etcd = Etcd::start(folder.path()).unwrap();
    let backend = location(&etcd.addresses()[..2]).backend(env);
    set(env, &*backend, "key", Some("value")).await;
    let mut members = backend.probe_members().await;
    while members.serving.len() < 3 {
        env.sleep(std::time::Duration::from_millis(50)).await;
        members = backend.probe_members().await;
    }
    assert_eq!(members.size, 3);

    // The first still takes connections, and lists the members.
    (1..3).for_each(|index| etcd.member(index).freeze().unwrap());
    let members = backend.probe_members().await;
    assert_eq!((members.serving.len(), members.faults.len()), (0, 3));
}
