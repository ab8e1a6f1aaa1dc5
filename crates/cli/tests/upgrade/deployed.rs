//! The steps in CHANGELOG.md.

use anabranch_processes::wait_for;
use anabranch_registry::Registry;
use anabranch_registry::records::LogRecord;

use crate::upgrade::checks::Expected;
use crate::upgrade::fixture::Deployment;

/// Whether every log has a snapshot in a ledger that was opened after `before` was listed.
fn has_new_snapshots(before: &[LogRecord], now: &[LogRecord]) -> bool {
    before.iter().zip(now).all(|(before, now)| {
        let (ledger, _) = now.first_ledger_of(now.checkpoint..now.checkpoint.next());
        ledger.number > before.ledgers.last().unwrap().number
    })
}

fn upgrade_and_check(mut deployment: Deployment) {
    let registry = Registry::new(&deployment.env(), deployment.backend());
    let logs = |deployment: &Deployment| {
        let listing = deployment.runtime.block_on(registry.list_patiently::<LogRecord>()).unwrap();
        Vec::from_iter(listing.entries.into_iter().map(|(_, log)| log.value))
    };
    let released = logs(&deployment);
    assert!(released.len() == 3 && released.iter().all(|log| log.checkpoint.0 > 0), "each has a snapshot");

    assert!(deployment.upgrade().unwrap().contains("from release 0.1.0 to"));
    let (hosts, mut expected) = (deployment.start_nodes(), Expected::load(deployment.folder()));
    let are_replaced = || Ok(has_new_snapshots(&released, &logs(&deployment)).then_some(()));
    wait_for("snapshots that replace the release's records", are_replaced).unwrap();
    deployment.runtime.block_on(expected.check_and_go_on(&hosts));
    assert!(deployment.upgrade().unwrap().contains("needs no upgrade"));
}

#[test]
fn all_that_the_release_stored_is_found_with_the_embedded_registry() {
    upgrade_and_check(Deployment::new());
}

#[test]
fn all_that_the_release_stored_is_found_with_etcd() {
    upgrade_and_check(Deployment::new().moved_to_etcd());
}
