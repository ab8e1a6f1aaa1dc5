//! The runbook's way out of a cluster whose registry is gone for good.

use anabranch_processes::{Plan, Role, runbook};
use anyhow::Result;

use crate::rig::Desk;

#[test]
fn a_cluster_that_has_lost_its_registry_is_backed_up_and_restored_whole() -> Result<()> {
    move_without_the_registry(&Desk::new(false)?)
}

#[test]
fn a_secure_cluster_that_has_lost_its_registry_is_backed_up_and_restored_whole() -> Result<()> {
    move_without_the_registry(&Desk::new(true)?)
}

fn move_without_the_registry(desk: &Desk) -> Result<()> {
    let [back_up] = runbook::blocks("A lost etcd")?;
    let write = |last: u32| format!("seq {last} | anabranch write payments --writer till-7 --resume");
    // With one host, no container can be in the middle of a move when the registry goes.
    let mut old = desk.site(|plan| Plan { hosts: 1, ..plan })?;
    old.run("anabranch stream create payments --segments 3")?;
    old.run(&write(1000))?;
    old.run("anabranch node wait")?;
    old.cluster.node(Role::Registry, 0).process.kill()?;
    old.run(&write(2000))?;
    assert_eq!(old.payments()?, 2000);
    old.run(&back_up)?;

    let new = desk.waiting_site(1, "storage")?;
    new.run("anabranch restore $BACKUPS --registry $NEW_REGISTRY --long-term $NEW_STORAGE")?;
    assert_eq!(new.payments()?, 2000);
    new.run(&write(2500))?;
    assert_eq!(new.payments()?, 2500);
    Ok(())
}
