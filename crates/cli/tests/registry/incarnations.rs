//! An incarnation lasts while most of the servers that gave it run, and never outlasts a restart of them all.

use std::time::Duration;

use anabranch_platform::Backoff;
use anabranch_processes::{Process, wait_for};
use anabranch_registry::{Incarnation, Location, Registry};
use serde_json::json;

use crate::registry::deployment::Deployment;
use crate::registry::etcd_errors::{administer, try_to_administer};

async fn learn(deployment: &Deployment, registry: &Registry, wanted: usize) -> Vec<Incarnation> {
    let (mut all, mut backoff) = (Vec::new(), Backoff::default());
    while all.len() < wanted {
        all.extend(registry.incarnations().await);
        all.sort();
        all.dedup();
        backoff.wait(&deployment.env).await;
    }
    all
}

async fn await_still_in(deployment: &Deployment, registry: &Registry, incarnations: &[Incarnation]) {
    let mut backoff = Backoff::default();
    while !registry.is_still_in_any(incarnations).await {
        backoff.wait(&deployment.env).await;
    }
}

async fn a_restart_ends_every_incarnation(deployment: &mut Deployment, members: usize) {
    let registry = Registry::new(&deployment.env, deployment.connect());
    let before = learn(deployment, &registry, members).await;
    await_still_in(deployment, &registry, &before).await;
    deployment.for_each_process(Process::kill);
    assert!(!registry.is_still_in_any(&before).await);
    deployment.for_each_process(Process::restart);
    let after = learn(deployment, &registry, members).await;
    await_still_in(deployment, &registry, &after).await;
    assert!(!registry.is_still_in_any(&before).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_ends_the_incarnation_of_the_embedded_registry() {
    let test = async |it: &mut Deployment| a_restart_ends_every_incarnation(it, 1).await;
    Deployment::embedded().within_reason(test).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restart_of_all_members_ends_every_incarnation_of_etcd() {
    let test = async |it: &mut Deployment| {
        a_restart_ends_every_incarnation(it, anabranch_processes::Etcd::MEMBERS).await
    };
    Deployment::etcd().within_reason(test).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_incarnation_of_etcd_outlasts_its_leader() {
    let test = async |deployment: &mut Deployment| {
        let registry = Registry::new(&deployment.env, deployment.connect());
        let before = learn(deployment, &registry, anabranch_processes::Etcd::MEMBERS).await;
        let leader = deployment.cluster().leader().unwrap();
        deployment.cluster().member(leader).kill().unwrap();
        await_still_in(deployment, &registry, &before).await;
    };
    Deployment::etcd().within_reason(test).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_has_replaced_another_vouches_for_etcd_with_the_leader() {
    replace_a_follower_and_lose_the_other(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_has_replaced_another_at_a_new_address_vouches_for_etcd_with_the_leader() {
    replace_a_follower_and_lose_the_other(true).await;
}

/// No election follows the replacement.
async fn replace_a_follower_and_lose_the_other(has_new_address: bool) {
    let test = async |deployment: &mut Deployment| {
        let registry = Registry::new(&deployment.env, deployment.connect());
        learn(deployment, &registry, anabranch_processes::Etcd::MEMBERS).await;
        let etcd = deployment.cluster();
        let (leader, addresses) = (etcd.leader().unwrap(), etcd.addresses());
        let [replaced, other] = [1, 2].map(|it| (leader + it) % anabranch_processes::Etcd::MEMBERS);
        let status = administer(&addresses[replaced], "maintenance/status", json!({}));
        etcd.member(replaced).kill().unwrap();
        for (call, request) in [
            ("cluster/member/remove", json!({ "ID": status["header"]["member_id"] })),
            (
                "cluster/member/add",
                json!({ "peerURLs": [format!("http://{}", etcd.peer_addresses()[replaced])] }),
            ),
        ] {
            // It refuses until its members have been in touch for some seconds.
            wait_for(call, || Ok(try_to_administer(&addresses[leader], call, &request).ok())).unwrap();
        }
        if has_new_address {
            etcd.change_client_port(replaced).unwrap();
        }
        etcd.start_successor(replaced).unwrap();
        let before = learn(deployment, &registry, anabranch_processes::Etcd::MEMBERS).await;
        deployment.cluster().member(other).kill().unwrap();
        await_still_in(deployment, &registry, &before).await;
    };
    Deployment::etcd().within_reason(test).await;
}

/// As after members have been replaced at new addresses, which no running node has been told.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn members_that_a_process_was_not_told_of_serve_it_and_vouch_for_etcd() {
    let test = async |deployment: &mut Deployment| {
        let location = format!("etcd://{}", deployment.cluster().addresses()[0]);
        let registry = location.parse::<Location>().unwrap().connect(&deployment.env);
        let before = learn(deployment, &registry, anabranch_processes::Etcd::MEMBERS).await;
        deployment.cluster().member(0).kill().unwrap();
        await_still_in(deployment, &registry, &before).await;
    };
    Deployment::etcd().within_reason(test).await;
}

/// Those two may have taken writes that the third never had, and one of them may have returned without its disk.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_member_of_etcd_does_not_vouch_for_a_leader_and_a_follower_that_have_restarted() {
    let test = async |deployment: &mut Deployment| {
        let registry = Registry::new(&deployment.env, deployment.connect());
        let before = learn(deployment, &registry, anabranch_processes::Etcd::MEMBERS).await;
        let leader = deployment.cluster().leader().unwrap();
        for member in [leader, (leader + 1) % anabranch_processes::Etcd::MEMBERS] {
            deployment.cluster().member(member).kill().unwrap();
            deployment.cluster().member(member).restart().unwrap();
        }
        deployment.cluster().wait_until_healthy().unwrap();
        while !registry.is_still_in_any(&learn(deployment, &registry, 1).await).await {}
        assert!(!registry.is_still_in_any(&before).await);
    };
    Deployment::etcd().within_reason(test).await;
}

/// The leader sees the same as if it had been suspended, and they had gone on without it and returned with old disks.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_of_etcd_does_not_vouch_for_followers_that_have_restarted_in_its_term() {
    let test = async |deployment: &mut Deployment| {
        // Each picks its member at random, and some should pick the leader.
        let mut clients = Vec::new();
        for _ in 0..16 {
            let registry = Registry::new(&deployment.env, deployment.connect());
            let before = learn(deployment, &registry, anabranch_processes::Etcd::MEMBERS).await;
            await_still_in(deployment, &registry, &before).await;
            clients.push((registry, before));
        }
        let leader = deployment.cluster().leader().unwrap();
        for follower in (0..anabranch_processes::Etcd::MEMBERS).filter(|it| *it != leader) {
            deployment.cluster().member(follower).kill().unwrap();
            deployment.cluster().member(follower).restart().unwrap();
            deployment.cluster().wait_until_healthy().unwrap();
        }
        for (registry, before) in &clients {
            while !registry.is_still_in_any(&learn(deployment, registry, 1).await).await {}
            assert!(!registry.is_still_in_any(before).await);
        }
    };
    Deployment::etcd().within_reason(test).await;
}

/// A log server that has not run since the upgrade never writes its mark again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn etcd_has_incarnations_while_it_holds_a_journal_mark_of_an_earlier_release() {
    let test = async |deployment: &mut Deployment| {
        let (backend, mark_of_release_0_1) = (deployment.connect(), vec![6, 1, 2, 3, 4]);
        backend.swap("journal-marks/gone", None, Some(mark_of_release_0_1.into())).await.unwrap();
        learn(deployment, &Registry::new(&deployment.env, backend), 1).await;
    };
    Deployment::etcd().within_reason(test).await;
}

/// A takeover asks this about other processes' incarnations, and cannot try again until it has the answer.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_frozen_member_is_not_awaited_for_the_incarnations_of_another_process() {
    let test = async |deployment: &mut Deployment| {
        let [own, other] = [(); 2].map(|()| Registry::new(&deployment.env, deployment.connect()));
        let mine = learn(deployment, &own, anabranch_processes::Etcd::MEMBERS).await;
        let theirs = learn(deployment, &other, 1).await;
        let follower = (deployment.cluster().leader().unwrap() + 1) % anabranch_processes::Etcd::MEMBERS;
        deployment.cluster().member(follower).freeze().unwrap();
        await_still_in(deployment, &own, &mine).await;
        let answer = deployment.env.timeout(Duration::from_millis(4500), own.is_still_in_any(&theirs)).await;
        assert_eq!(answer, Some(false));
    };
    Deployment::etcd().within_reason(test).await;
}
