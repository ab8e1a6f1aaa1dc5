//! A crash at any step of an upgrade loses nothing.

use std::iter::repeat;

use anabranch_model::formats::REGISTRY;
use anabranch_processes::{Role, wait_for};
use anabranch_registry::Registry;
use anabranch_registry::records::LogRecord;

use crate::upgrade::fixture::{Deployment, NODES};

/// It first names the keepers, under a key that the release never reads. So it has no step between "not begun" and "done".
#[test]
fn the_command_takes_effect_by_one_write_which_the_release_cannot_read() {
    let deployment = Deployment::new();
    let objects = || Vec::from_iter(deployment.objects("").iter().map(|it| std::fs::read(it).unwrap()));
    let (rows, stored) = (deployment.rows(), objects());
    deployment.upgrade().unwrap();
    let mut changed = deployment.rows();
    assert!(changed.len() == rows.len() + 1 && objects() == stored);
    changed.retain(|row| !rows.contains(row));
    let [(key, written), (keepers, named)] = &changed[..] else { panic!("{changed:?}") };
    assert!(keepers.starts_with("keepers/") && rows.iter().all(|(key, _)| !key.starts_with("keepers/")));
    let last_write = rows.iter().map(|(_, row)| row.revision.0).max().unwrap();
    assert_eq!(named.revision.0, last_write + 1);
    assert_eq!((key.as_str(), written.revision.0), ("cluster/id", last_write + 2));
    // Every node of the release reads this first, and stops at a version other than 6.
    assert!(written.value[0] == REGISTRY.version && REGISTRY.version > 6);
}

/// The rest of an upgrade is the first takeover of each log. Everything is killed as soon as a log's record shows each of
/// its steps: the claim, the new ledger, and the first snapshot in today's format.
#[test]
fn nothing_is_lost_when_everything_is_killed_after_each_step_of_the_first_start() {
    let steps: [fn(&LogRecord) -> u64; 3] =
        [|log| log.owner.epoch.0, |log| log.ledgers.last().unwrap().number.0, |log| log.checkpoint.0];
    for (step, mut deployment) in steps.into_iter().flat_map(|it| repeat(it).zip(Deployment::both("cluster")))
    {
        let released = Vec::from_iter(deployment.rows().into_iter().map(|(key, _)| key));
        let is_released = |log: &str| released.contains(&format!("logs/{log}"));
        deployment.restart_stores();
        deployment.upgrade().unwrap();
        deployment.restart_stores();
        deployment.start(Role::LogServer, 3);
        deployment.restart_stores();
        for (nodes, name) in [(&NODES[..2], "controller"), (&NODES[..], "container")] {
            let registry = Registry::new(&deployment.env(), deployment.backend());
            let progress = |deployment: &Deployment| {
                let logs =
                    deployment.runtime.block_on(registry.list_patiently::<LogRecord>()).unwrap().entries;
                Vec::from_iter(
                    logs.iter()
                        .filter(|(key, _)| key.starts_with(name) && is_released(key))
                        .map(|(_, it)| step(&it.value)),
                )
            };
            let before = progress(&deployment);
            nodes.iter().for_each(|&(role, count)| _ = deployment.launch(role, count));
            wait_for("the step", || Ok((progress(&deployment) != before).then_some(()))).unwrap();
            deployment.restart_stores();
        }
        let (hosts, mut expected) = (deployment.start_nodes(), deployment.expected());
        deployment.runtime.block_on(expected.check_and_go_on(&hosts));
        deployment.restart_stores();
        let hosts = deployment.start_nodes();
        deployment.runtime.block_on(expected.check(&hosts));
    }
}
