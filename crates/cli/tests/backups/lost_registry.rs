//! The runbook's way out of a cluster whose registry is gone for good.

use anabranch_processes::{Plan, Role, runbook, wait_for};
use anyhow::Result;

use crate::backups::rig::Desk;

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
    new.run("anabranch restore $BACKUPS --registry $NEW_REGISTRY --long-term $NEW_STORAGE --names-never-reused --keep-tokens")?;
    assert_eq!(new.payments()?, 2000);
    new.run(&write(2500))?;
    assert_eq!(new.payments()?, 2500);
    Ok(())
}

#[test]
fn events_and_commits_are_got_back_after_every_node_has_stopped_and_the_registry_is_lost() -> Result<()> {
    move_after_a_stop(false)
}

#[test]
fn a_secure_cluster_is_got_back_after_every_node_has_stopped_and_the_registry_is_lost() -> Result<()> {
    move_after_a_stop(true)
}

fn move_after_a_stop(is_secure: bool) -> Result<()> {
    let (desk, [back_up]) = (Desk::new(is_secure)?, runbook::blocks("An offline backup")?);
    let back_up =
        back_up.replace("--security off", if is_secure { "--security on" } else { "--security off" });
    let write = |last: u32| format!("seq {last} | anabranch write payments --writer till-7 --resume");
    let sign_in = match is_secure {
        true => {
            "unset ANABRANCH_TOKEN_FILE; anabranch token create ops --admin '*' > new.token; mv new.token ops.token"
        }
        false => "true",
    };
    let mut old = desk.site(|plan| {
        Plan { long_term: Some(desk.path("old-storage")), ..plan }.flag(Role::Host, "--tier-after=200ms")
    })?;
    let back_up = format!("OLD_STORAGE={}; rm -rf scratch; {back_up}", old.cluster.launcher.long_term);
    old.run(sign_in)?;
    old.run("anabranch stream create payments --segments 3; anabranch stream create committed --segments 3")?;
    old.run(&write(1000))?;
    wait_for("tiering", || Ok(old.run("find $NEW_STORAGE -type f | grep /stream-").ok()))?;
    old.run(
        "txn=$(anabranch txn begin); seq 100 | anabranch write committed --txn $txn
         anabranch stream scale committed 4; anabranch txn commit $txn --writes 1",
    )?;
    old.run(&write(2000))?;
    for node in old.cluster.nodes.iter().filter(|it| it.role == Role::LogServer) {
        old.run(&format!("mkdir -p old-logs; ln -s {} old-logs/{}", node.folder.display(), node.index))?;
    }
    old.refuses(&back_up, "already in use");
    old.cluster.nodes.iter_mut().try_for_each(|node| node.process.kill())?;
    std::fs::remove_dir_all(&old.cluster.node(Role::Registry, 0).folder)?;

    let checksums = "find -L old-logs $NEW_STORAGE -type f | sort | xargs cksum";
    let before = old.run(checksums)?;
    old.refuses(&back_up.replace("old-logs/*", "old-logs/0"), "a loss cannot be ruled out");
    old.run(&back_up)?;
    old.refuses(&back_up, "needs an empty one");
    assert_eq!(old.run(checksums)?, before);

    let new = desk.waiting_site(1, "storage")?;
    new.run(
        "anabranch restore $BACKUPS --registry $NEW_REGISTRY --long-term $NEW_STORAGE --names-never-reused",
    )?;
    new.run(sign_in)?;
    assert_eq!(new.payments()?, 2000);
    assert_eq!(new.run("anabranch read committed | sort -n")?, new.run("seq 100")?);
    new.run(&write(2500))?;
    assert_eq!(new.payments()?, 2500);
    Ok(())
}
