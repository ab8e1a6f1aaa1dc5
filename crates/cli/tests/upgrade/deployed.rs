//! The steps in CHANGELOG.md.

use std::collections::BTreeMap;

use anabranch_processes::wait_for;
use anabranch_registry::Registry;
use anabranch_registry::records::LogRecord;

use crate::upgrade::fixture::Deployment;

/// Whether every log of `before` has a snapshot in a ledger that was opened since.
fn has_new_snapshots(before: &BTreeMap<String, LogRecord>, now: &BTreeMap<String, LogRecord>) -> bool {
    before.iter().all(|(log, before)| {
        let now = &now[log];
        let (ledger, _) = now.first_ledger_of(now.checkpoint..now.checkpoint.next());
        ledger.number > before.ledgers.last().unwrap().number
    })
}

fn upgrade_and_check(mut deployment: Deployment) {
    let registry = Registry::new(&deployment.env(), deployment.backend());
    let logs = |deployment: &Deployment| {
        let listing = deployment.runtime.block_on(registry.list_patiently::<LogRecord>()).unwrap();
        BTreeMap::from_iter(listing.entries.into_iter().map(|(key, log)| (key, log.value)))
    };
    let released = logs(&deployment);
    assert!(released.len() == 3 && released.values().all(|log| log.checkpoint.0 > 0), "each has a snapshot");

    assert!(deployment.upgrade().unwrap().contains("from release 0.1.0 to"));
    let (hosts, mut expected) = (deployment.start_nodes(), deployment.expected());
    let are_replaced = || Ok(has_new_snapshots(&released, &logs(&deployment)).then_some(()));
    wait_for("snapshots that replace the release's records", are_replaced).unwrap();
    deployment.runtime.block_on(expected.check_and_go_on(&hosts));
    assert!(deployment.upgrade().unwrap().contains("needs no upgrade"));
    if expected.may_have_moved {
        wait_for("a segment to move", || {
            Ok(deployment.runtime.block_on(expected.has_moved(&hosts)).then_some(()))
        })
        .unwrap();
        deployment.runtime.block_on(expected.check(&hosts));
    }
}

#[test]
fn all_that_the_release_stored_is_found_with_the_embedded_registry() {
    Deployment::both("cluster").for_each(upgrade_and_check);
}

#[test]
fn all_that_the_release_stored_is_found_with_etcd() {
    Deployment::both("cluster").map(Deployment::moved_to_etcd).for_each(upgrade_and_check);
}
