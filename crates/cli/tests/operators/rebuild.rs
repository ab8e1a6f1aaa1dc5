//! etcd is lost under load, and the operator runs the runbook's commands.

use std::fs;
use std::process::Command;

use anabranch_client::{Client, Grant, Principal, Right, Settings, StreamSettings};
use anabranch_drills::{Load, Site};
use anabranch_processes::{Plan, Role, runbook};
use anabranch_tls::NodeCerts;
use anyhow::{Context, Result, ensure};

use crate::BINARY;
use crate::rig::{SHAPE, fill, wait_until_tiered};

const SECTION: &str = "Rebuilding a lost registry";

fn start(secure: bool) -> Result<Site> {
    Site::start(BINARY, |plan| {
        Plan { etcd: true, secure, ..plan }
            .flag(Role::Host, "--tier-after=200ms")
            .flag(Role::LogServer, "--budget=256MB")
    })
}

fn destroy_etcd(site: &mut Site) -> Result<()> {
    let etcd = site.cluster.etcd.as_mut().expect("the plan has it");
    (0..3).try_for_each(|member| etcd.member(member).kill())?;
    for member in 0..3 {
        fs::remove_dir_all(site.cluster.launcher.folder.join(format!("etcd/etcd-{member}")))?;
        etcd.member(member).restart()?;
    }
    etcd.wait_until_healthy()
}

fn shell(site: &Site, script: &str) -> Command {
    let (cluster, mut shell) = (&site.cluster, runbook::shell(BINARY.as_ref(), script));
    shell
        .envs(cluster.certs.iter().map(|it| ("ANABRANCH_CERTS", it)))
        .env("ANABRANCH_CONNECT", cluster.hosts());
    shell.env("ANABRANCH_REGISTRY", &cluster.launcher.registry).env("LONG_TERM", &cluster.launcher.long_term);
    shell
}

fn follow(site: &mut Site, script: &str) -> Result<String> {
    runbook::run(&mut shell(site, script), |machine, command| {
        let units = command.strip_prefix(&["sudo", "systemctl", "restart"]).context("it is no restart")?;
        let index = runbook::machine_index(machine)?;
        let is_named = |role: Role| units.contains(&&*format!("anabranch@{}", role.subcommand()));
        let mut named = site.cluster.nodes.iter_mut().filter(|it| it.index == index && is_named(it.role));
        named.try_for_each(|node| node.restart())
    })
}

fn refusal(site: &Site, script: &str) -> Result<String> {
    let output = shell(site, script).output()?;
    ensure!(!output.status.success(), "`{script}` succeeded");
    Ok(String::from_utf8(output.stderr)?)
}

#[test]
fn a_secure_cluster_is_rebuilt_with_its_events_its_writers_and_its_tokens() -> Result<()> {
    let (mut site, [restart, rebuild, claim]) = (start(true)?, runbook::blocks(SECTION)?);
    let tiered = fill(&site, "tiered")?;
    let grants = vec![Grant { right: Right::Write, prefix: "tills".into() }];
    let token = site.run(site.client.create_token(Principal { client: "till".parse()?, grants }))?;
    wait_until_tiered(&site)?;
    let [plain, committed, _] =
        ["plain", "committed", "tills"].map(|name| site.create_stream(name, StreamSettings::default()));
    let endless = anabranch_drills::Shape { events: u64::MAX, events_per_s: Some(2000), ..SHAPE };
    let loads = [Load::start(&site, &plain?, endless), Load::start_committing(&site, &committed?, endless)];
    loads.iter().try_for_each(|it| it.advance(500))?;

    destroy_etcd(&mut site)?;
    let printed = follow(&mut site, &[&*restart, &rebuild, &claim].concat())?;
    ensure!(printed.contains("Rebuilt the registry"), "{printed}");
    ensure!(follow(&mut site, &rebuild)?.contains("nothing was changed"));
    for load in loads {
        load.advance(500)?;
        load.stop(&site)?.check(&site)?;
    }
    wait_until_tiered(&site)?;
    tiered.check(&site)?;
    let certs = NodeCerts::load(site.cluster.certs.as_deref().expect("it is secure"))?;
    let settings = Settings { credentials: Some(certs.credentials_for(token)), ..Settings::default() };
    site.run(async {
        let till = Client::connect_with(&site.env, &site.cluster.addresses(Role::Host), settings).await?;
        till.stream("tills").await?.writer().write("card", "paid").await?.await.map(drop)
    })
}

#[test]
fn each_slip_is_named_and_the_rebuild_then_does_without_a_lost_disk() -> Result<()> {
    let (mut site, [restart, ..]) = (start(false)?, runbook::blocks::<3>(SECTION)?);
    let (written, rebuild) = (fill(&site, "payments")?, r#"anabranch rebuild --long-term "$LONG_TERM""#);
    let said = refusal(&site, rebuild)?;
    ensure!(said.contains("A rebuild needs an empty one"), "{said}");

    site.cluster.node(Role::LogServer, 1).wipe()?;
    destroy_etcd(&mut site)?;
    follow(&mut site, &restart)?;
    let said = refusal(&site, &format!("{rebuild} --wait 5s"))?;
    ensure!(said.contains("have not answered with their disks: log-server-1."), "{said}");
    let elsewhere = tempfile::tempdir()?;
    let said = refusal(
        &site,
        &format!("anabranch rebuild --lost log-server-1 --long-term {}", elsewhere.path().display()),
    )?;
    ensure!(said.contains("this is not the long-term storage of cluster"), "{said}");

    follow(&mut site, &format!("{rebuild} --lost log-server-1 && anabranch node wait"))?;
    written.check(&site)?;
    fill(&site, "later")?.check(&site)
}
