//! A power cut from which one log server does not return, and the step that the runbook gives for it.

use std::collections::BTreeMap;
use std::process::{Command, Output};

use anabranch_drills::Site;
use anabranch_processes::{Plan, Role, wait_for};
use anyhow::{Result, ensure};

use crate::BINARY;
use crate::operators::rig::{fill, stop_all};

const STEP: &str = "anabranch node declare-lost";

fn run(site: &Site, words: &str) -> Result<Output> {
    let mut command = Command::new(BINARY);
    command.args(words.split(' ')).env("ANABRANCH_CONNECT", site.cluster.hosts());
    command.envs(site.cluster.certs.iter().map(|certs| ("ANABRANCH_CERTS", certs)));
    Ok(command.output()?)
}

fn declare_lost(site: &Site, server: &str) -> Result<Output> {
    run(site, &format!("node declare-lost {server} --registry {}", site.cluster.launcher.registry))
}

fn lose_a_machine(secure: bool) -> Result<()> {
    let mut site = Site::start(BINARY, |plan| {
        Plan { secure, http: Some(BTreeMap::new()), ..plan }.flag(Role::LogServer, "--budget=256MB")
    })?;
    let (written, lost) = (fill(&site, "events")?, Role::LogServer.node_name(2));
    for refused in [&lost, "misspelt"] {
        ensure!(declare_lost(&site, refused)?.status.code() == Some(1), "{refused} was declared lost");
    }

    stop_all(&mut site)?;
    site.cluster.nodes.iter_mut().filter(|node| node.name != lost).try_for_each(|node| node.restart())?;
    wait_for("a controller to name the step", || {
        let mut logs = site.nodes(Role::Controller).flat_map(|node| std::fs::read_to_string(&node.log));
        Ok(logs.any(|log| log.contains(STEP)).then_some(()))
    })?;
    wait_for("the status to name the step", || {
        let said = String::from_utf8(run(&site, "status --wait 2s")?.stderr)?;
        ensure!(said.contains(STEP) || said.contains("not heard from a controller yet"), "{said}");
        Ok(said.contains(STEP).then_some(()))
    })?;

    let declared = declare_lost(&site, &lost)?;
    ensure!(declared.status.success(), "{declared:?}");
    written.check(&site)
}

#[test]
fn one_command_ends_the_wait_for_a_lost_log_server_while_no_controller_leads() -> Result<()> {
    lose_a_machine(false)
}

#[test]
fn the_command_works_in_a_secure_cluster() -> Result<()> {
    lose_a_machine(true)
}
