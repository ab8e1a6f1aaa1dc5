//! Long-term storage after an upgrade. A fixture is a copy on other machines, so it puts nothing until it is claimed.

use std::fs;

use anabranch_client::Client;
use anabranch_processes::{Role, wait_for};
use anabranch_wire::calls::orders::{ContainerReport, Phase};

use crate::upgrade::checks::Expected;
use crate::upgrade::fixture::Deployment;

/// Waits until all containers serve, and `amount` comes to `total` over them.
fn await_total(
    deployment: &Deployment,
    admin: &Client,
    what: &str,
    amount: fn(&ContainerReport) -> u64,
    total: u64,
) {
    let is_reached = || {
        let hosts = deployment.runtime.block_on(admin.status())?.hosts;
        let serving = hosts.iter().flat_map(|host| &host.containers).filter(|it| it.phase == Phase::Serving);
        let amounts = Vec::from_iter(serving.map(amount));
        Ok((amounts.len() == deployment.containers() && amounts.iter().sum::<u64>() == total).then_some(()))
    };
    wait_for(what, is_reached).unwrap();
}

/// No cache and no log has the events then.
fn check_once_tiered(mut deployment: Deployment, admin: Client, expected: &Expected) {
    await_total(&deployment, &admin, "the logs to be tiered", |it| it.backlog_bytes, 0);
    drop(admin);
    deployment.restart_stores();
    let hosts = deployment.start_nodes();
    deployment.runtime.block_on(expected.check(&hosts));
}

#[test]
fn an_index_that_the_release_paged_out_to_its_log_is_read_and_tiered() {
    Deployment::both("paged-log").for_each(read_and_tier);
}

fn read_and_tier(mut deployment: Deployment) {
    deployment.upgrade().unwrap();
    let (hosts, expected) = (deployment.start_nodes(), deployment.expected());
    deployment.runtime.block_on(expected.check(&hosts));
    deployment.run(&["node", "claim-storage"]).unwrap();
    let admin = deployment.runtime.block_on(expected.connect(&hosts, "admin")).unwrap();
    check_once_tiered(deployment, admin, &expected);
}

/// Nothing is tiered before the claim, so each takeover until then finds the pages in the log.
#[test]
fn an_index_that_the_release_paged_out_outlasts_merges_takeovers_and_kills_of_everything() {
    Deployment::both("paged-log").for_each(merge_take_over_and_kill);
}

fn merge_take_over_and_kill(mut deployment: Deployment) {
    deployment.upgrade().unwrap();
    let (hosts, mut expected) = (deployment.start_nodes(), deployment.expected());
    deployment.runtime.block_on(expected.commit_to_every_key(&hosts, "shop-crowded", "before a takeover"));
    deployment.nodes.retain(|node| node.role != Role::Host);
    let hosts = deployment.start(Role::Host, 2);
    deployment.runtime.block_on(expected.commit_to_every_key(&hosts, "shop-crowded", "before a kill"));
    deployment.restart_stores();
    let hosts = deployment.start_nodes();
    deployment.runtime.block_on(expected.check(&hosts));

    let before = deployment.objects("+stream-").len();
    deployment.run(&["node", "claim-storage"]).unwrap();
    wait_for("a first object", || Ok((deployment.objects("+stream-").len() > before).then_some(()))).unwrap();
    deployment.restart_stores();
    let hosts = deployment.start_nodes();
    deployment.runtime.block_on(expected.check(&hosts));
    deployment.run(&["node", "claim-storage"]).unwrap();
    let admin = deployment.runtime.block_on(expected.connect(&hosts, "admin")).unwrap();
    check_once_tiered(deployment, admin, &expected);
}

#[test]
fn the_releases_objects_are_held_until_a_claim_and_then_only_its_garbage_goes() {
    Deployment::both("cluster").for_each(hold_and_claim);
}

fn hold_and_claim(mut deployment: Deployment) {
    deployment.upgrade().unwrap();
    let (hosts, mut expected) = (deployment.start_nodes(), deployment.expected());
    deployment.runtime.block_on(expected.check_and_go_on(&hosts));
    let admin = deployment.runtime.block_on(expected.connect(&hosts, "admin")).unwrap();
    let deleted = deployment.runtime.block_on(expected.delete_stream(&admin, "shop-filler"));
    // Stream 0 has the detours, whose transactions have now ended.
    let garbage = [deleted.0, 0].map(|stream| deployment.objects(&format!("+stream-{stream}+"))).concat();
    let garbage_bytes = garbage.iter().map(|file| file.metadata().unwrap().len()).sum();
    await_total(&deployment, &admin, "the garbage to be held", |it| it.held_bytes, garbage_bytes);
    assert!(garbage.len() == 3 && garbage.iter().all(|file| file.exists()));

    deployment.run(&["node", "claim-storage"]).unwrap();
    wait_for("the garbage to go", || Ok(garbage.iter().all(|file| !file.exists()).then_some(()))).unwrap();
    // A copy that runs the release stops at this.
    assert_eq!(fs::read(&deployment.objects("receipt")[0]).unwrap(), u64::MAX.to_le_bytes().repeat(2));
    check_once_tiered(deployment, admin, &expected);
}
