//! What happens at a location while a standby uses it.

use std::fs;

use anabranch_processes::{Plan, Role, wait_for};
use anabranch_tls::Authority;
use anyhow::Result;

use crate::backups::rig::Desk;

#[test]
fn a_promotion_stops_a_standby_that_still_runs_and_cannot_be_made_twice() -> Result<()> {
    let desk = Desk::new(false)?;
    let old = desk.first_site()?;
    let mut standby = old.start("anabranch backup --follow --interval 50ms --to standby")?;
    wait_for("a backup", || Ok(old.run("anabranch backup verify standby").ok()))?;
    let (new, rival) = (desk.waiting_site(1, "standby")?, desk.waiting_site(1, "standby")?);
    let promote = "anabranch restore standby --in-place --registry $NEW_REGISTRY";
    new.run(promote)?;
    assert!(!wait_for("the standby to stop", || standby.ended())?.success());
    assert!(fs::read_to_string(desk.path("background.log"))?.contains("has been promoted"));

    rival.refuses(promote, "has been promoted");
    for command in ["--to standby", "prune standby --keep-last 1", "list standby"] {
        old.refuses(&format!("anabranch backup {command}"), "has been promoted");
    }
    assert_eq!(new.payments()?, 1000);
    Ok(())
}

#[test]
fn a_backup_copies_only_what_is_new_and_a_prune_frees_what_is_gone() -> Result<()> {
    let desk = Desk::new(false)?;
    let site = desk.first_site()?;
    let back_up =
        || anyhow::Ok(site.run("anabranch backup --to backups --json | jq .copied_bytes")?.parse::<u64>()?);
    assert!(back_up()? > 10_000);
    assert_eq!(back_up()?, 0);
    site.run("echo 1001 | anabranch write payments")?;
    assert!((1..100).contains(&back_up()?));

    site.run("anabranch stream delete payments; anabranch backup --to backups")?;
    site.run("anabranch backup prune backups --keep-last 2; anabranch backup verify backups --number 3")?;
    site.run("anabranch backup prune backups --keep-last 1")?;
    assert_eq!(site.run("find backups/cluster-* -type f")?, "");
    Ok(())
}

#[test]
fn a_standby_whose_location_is_emptied_stops_and_leaves_no_hollow_backup() -> Result<()> {
    let desk = Desk::new(false)?;
    let site = desk.first_site()?;
    let mut standby = site.start("anabranch backup --follow --interval 50ms --to standby")?;
    wait_for("a backup", || Ok(site.run("anabranch backup verify standby").ok()))?;
    standby.freeze()?;
    site.run("find standby -type f -delete")?;
    standby.resume()?;
    assert!(!wait_for("the standby to stop", || standby.ended())?.success());
    assert!(fs::read_to_string(desk.path("background.log"))?.contains("emptied or unmounted"));
    site.refuses("anabranch backup verify standby", "holds no backups");
    Ok(())
}

#[test]
fn no_backup_goes_to_the_empty_folder_beneath_a_location_until_the_operator_says_so() -> Result<()> {
    let desk = Desk::new(false)?;
    let site = desk.first_site()?;
    site.run("anabranch backup --to standby; mv standby unmounted")?;
    for flags in ["--to standby", "--to ./standby/", "--follow --to standby"] {
        site.refuses(&format!("anabranch backup {flags}"), "emptied or unmounted");
    }
    site.run("anabranch backup --to standby --afresh; anabranch backup --to standby")?;
    Ok(())
}

#[test]
fn a_standby_goes_on_through_a_change_of_authority_and_a_restart_of_its_host() -> Result<()> {
    let desk = Desk::new(true)?;
    let mut site = desk.site(|plan| Plan { hosts: 1, ..plan })?;
    let _standby = site.start("anabranch backup --follow --to standby")?;
    wait_for("a backup", || Ok(site.run("anabranch backup verify standby").ok()))?;
    Authority::open(desk.path("new").as_ref())?.issue(&["localhost"])?;
    let steps =
        ["cat ca.pem >> $ANABRANCH_CERTS/ca.pem", "cp node.* $ANABRANCH_CERTS", "cp ca.pem $ANABRANCH_CERTS"];
    for (step, renewals) in steps.into_iter().zip(1..) {
        site.run(&format!("cd new/localhost; {step}"))?;
        for log in
            site.cluster.nodes.iter().map(|it| it.log.clone()).chain([desk.path("background.log").into()])
        {
            let count = || anyhow::Ok(fs::read_to_string(&log)?.matches("have been renewed").count());
            wait_for("a renewal", || Ok((count()? >= renewals).then_some(())))?;
        }
    }
    site.cluster.node(Role::Host, 0).restart()?;
    site.run("anabranch stream create payments")?;
    let has_it = "anabranch backup verify standby --json | jq -e '.streams == 1'";
    wait_for("a later backup", || Ok(site.run(has_it).ok())).map(drop)
}
