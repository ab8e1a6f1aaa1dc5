//! The commands in the runbook and in deployment.md, as they are written there.

use std::fs;
use std::process::Command;

use anabranch_drills::{Maintenance, Site};
use anabranch_processes::{Etcd, Plan, Port, Process, Role, runbook};
use anabranch_tls::Authority;
use anyhow::{Context, Result, bail};

use crate::BINARY;

/// Every release is this build here. `make test-upgrade` runs the same commands with two.
#[test]
fn the_runbooks_restart_upgrade_roll_back_and_finalising_run_under_load_and_lose_nothing() -> Result<()> {
    let plan = |plan| Plan { hosts: 4, ..plan }.flag(Role::LogServer, "--budget=1GB");
    let mut work = Maintenance::begin(Site::start(BINARY, plan)?)?;
    let [restart] = runbook::blocks("A rolling restart")?;
    let script = runbook::blocks::<4>("A rolling upgrade")?.concat() + &restart;
    work.step("the runbook", |site| {
        let (mut shell, mut restarted) = (runbook::shell(BINARY.as_ref(), &script), Vec::new());
        shell
            .env("ANABRANCH_CONNECT", site.cluster.hosts())
            .env("ANABRANCH_REGISTRY", &site.cluster.launcher.registry);
        let printed = runbook::run(&mut shell, |machine, command| {
            let ["sudo", "systemctl", "restart", unit] = command else { return Ok(()) };
            let role = Role::ALL
                .into_iter()
                .find(|role| unit.ends_with(role.subcommand()))
                .context("no such unit")?;
            let node = (role, runbook::machine_index(machine)?);
            // One real restart of each node is enough to show that the commands wait for it.
            if !restarted.contains(&node) {
                site.cluster.node(role, node.1).restart()?;
            }
            restarted.push(node);
            Ok(())
        })?;
        restarted.chunks_mut(11).for_each(<[_]>::sort_unstable);
        let counts = [(Role::LogServer, 4), (Role::Controller, 3), (Role::Host, 4)];
        let nodes = counts.map(|(role, count)| Vec::from_iter((0..count).map(|index| (role, index))));
        assert_eq!(restarted, nodes.concat().repeat(3), "an upgrade, a rollback and a restart");
        let is_row = |line: &&str| line.split_whitespace().take(2).eq([env!("CARGO_PKG_VERSION"), "11"]);
        assert_eq!(printed.lines().filter(is_row).count(), 3, "{printed}");
        assert!(printed.contains("The cluster already uses the formats of release"), "{printed}");
        Ok(())
    })?;
    work.finish().map(drop)
}

/// Each zone has one machine. Only the addresses and the folders are replaced.
#[test]
fn the_commands_for_three_zones_give_a_cluster_that_would_survive_the_loss_of_each() -> Result<()> {
    let document =
        fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/operate/deployment.md"))?;
    let lines = document.lines().skip_while(|line| *line != "# on a1").take_while(|line| *line != "```");
    let lines = Vec::from_iter(lines.filter_map(|line| line.strip_prefix("anabranch ")));
    let folder = tempfile::tempdir()?;
    let certs = Authority::open(&folder.path().join("certs"))?.issue(&["localhost"])?;
    let etcd = Etcd::start_with(&folder.path().join("etcd"), Some(&certs))?;
    let variables =
        [("ANABRANCH_REGISTRY", etcd.location()), ("ANABRANCH_CERTS", certs.display().to_string())];
    let (mut nodes, mut hosts) = (Vec::new(), Vec::new());
    for (zone, line) in
        ["a", "b", "c"].into_iter().flat_map(|zone| lines.iter().map(move |line| (zone, line)))
    {
        let (port, mut command) = (Port::reserve()?, Command::new(BINARY));
        command.current_dir(&folder).envs(variables.clone()).args(line.split(' ').map(|word| match word {
            "a" | "a1" => word.replace('a', zone),
            _ if word.starts_with("a1:") => port.address().to_string(),
            _ if word.starts_with("s3://") => "history".into(),
            _ if word.starts_with('/') => format!("log-{zone}"),
            _ => word.into(),
        }));
        hosts.extend(line.starts_with("host").then(|| port.address().to_string()));
        nodes.push((Process::start(command)?, port));
    }
    let script =
        "{ anabranch init; anabranch node wait --controllers 3 --wait 2m; } >&2; anabranch status --json";
    let mut shell = runbook::shell(BINARY.as_ref(), script);
    shell.envs(variables).env("ANABRANCH_CONNECT", hosts.join(","));
    let status: serde_json::Value =
        runbook::run(&mut shell, |_, _| bail!("it needs no other machine"))?.parse()?;
    let zones = status["zones"]
        .as_array()
        .context("no zones")?
        .iter()
        .map(|it| format!("{} {}", it["name"], it["risks"]));
    assert_eq!(Vec::from_iter(zones), [r#""a" []"#, r#""b" []"#, r#""c" []"#]);
    Ok(())
}
