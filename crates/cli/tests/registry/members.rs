//! A running process counts etcd's voters, wherever they are now, and nothing else.

use std::time::Duration;

use anabranch_platform::Env;
use anabranch_processes::{Etcd, Port};
use anabranch_registry::{Backend, Membership};
use tempfile::TempDir;

use crate::registry::deployment::set;
use crate::registry::lone_etcd::{LoneEtcd, location};

const HUNG_AFTER: Duration = Duration::from_secs(120);

async fn await_serving(env: &Env, backend: &dyn Backend, count: usize) -> Membership {
    let found = async {
        loop {
            let members = backend.probe_members().await;
            if members.serving.len() == count {
                return members;
            }
            env.sleep(Duration::from_millis(100)).await;
        }
    };
    env.timeout(HUNG_AFTER, found).await.unwrap_or_else(|| panic!("{count} members were never found"))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_learner_is_neither_counted_nor_missed() {
    let (env, folder, port) = (&Env::real(), TempDir::new().unwrap(), Port::reserve().unwrap());
    let etcd = Etcd::start(folder.path()).unwrap();
    let addresses = etcd.addresses();
    let _learner = LoneEtcd::join(&addresses[0], &folder.path().join("learner"), &port.address(), true);
    let backend = location(&addresses).backend(env);
    set(env, &*backend, "key", Some("value")).await;
    let members = await_serving(env, &*backend, 3).await;
    assert_eq!((members.size, members.faults), (3, Vec::new()));
}

/// No election and no broken connection tells of it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_is_added_is_found() {
    let (env, folder, port) = (&Env::real(), TempDir::new().unwrap(), Port::reserve().unwrap());
    let etcd = Etcd::start(folder.path()).unwrap();
    let backend = location(&etcd.addresses()).backend(env);
    set(env, &*backend, "key", Some("value")).await;
    await_serving(env, &*backend, 3).await;
    let _added = LoneEtcd::join(&etcd.addresses()[0], &folder.path().join("added"), &port.address(), false);
    assert_eq!(await_serving(env, &*backend, 4).await.size, 4);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_has_moved_with_its_data_is_found() {
    let (env, folder, port) = (&Env::real(), TempDir::new().unwrap(), Port::reserve().unwrap());
    let mut etcd = Etcd::start(folder.path()).unwrap();
    let backend = location(&etcd.addresses()).backend(env);
    set(env, &*backend, "key", Some("value")).await;
    await_serving(env, &*backend, 3).await;
    etcd.member(2).kill().unwrap();
    let flags = ["--name=etcd-2", &format!("--listen-peer-urls=http://{}", etcd.peer_addresses()[2])];
    let _moved = LoneEtcd::start(env, &folder.path().join("etcd-2"), &port.address(), &flags).await;
    assert_eq!(await_serving(env, &*backend, 3).await.size, 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_idle_process_outlives_its_only_member_once_others_have_been_added() {
    let (env, folder) = (&Env::real(), TempDir::new().unwrap());
    let ports = [(); 3].map(|()| Port::reserve().unwrap());
    let mut first = LoneEtcd::start(env, &folder.path().join("first"), &ports[0].address(), &[]).await;
    let backend = location([&ports[0].address()]).backend(env);
    set(env, &*backend, "key", Some("value")).await;
    let _added = [1, 2].map(|it| {
        LoneEtcd::join(&ports[0].address(), &folder.path().join(it.to_string()), &ports[it].address(), false)
    });
    let found = async {
        while backend.begun_incarnations().len() < 3 {
            env.sleep(Duration::from_millis(100)).await;
        }
    };
    env.timeout(HUNG_AFTER, found).await.expect("the new members were never found");
    first.process.kill().unwrap();
    set(env, &*backend, "key", Some("later")).await;
}
