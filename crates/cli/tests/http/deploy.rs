//! The files in deploy/, given to the programs that they are for.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};

use anabranch_model::Right;
use anabranch_processes::{Plan, Port, Process, Role};
use anabranch_wire::calls::control::Cause;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::BINARY;
use crate::curl::{curl, get};
use crate::http::monitoring::exercise;
use crate::http::security::token;
use crate::http::{in_repository, site, site_with, wait_until};

fn deployed(name: &str) -> String {
    fs::read_to_string(in_repository("deploy").join(name)).unwrap()
}

fn metrics_named_in(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with("anabranch_")).collect()
}

#[test]
fn prometheus_scrapes_every_role_and_has_all_that_the_rules_name() {
    let mut site = site_with(|plan| Plan { secure: true, ..plan });
    let (folder, port) = (TempDir::new().unwrap(), Port::reserve().unwrap());
    exercise(&site);
    let nodes = site.cluster.nodes.iter();
    let nodes =
        nodes.map(|node| json!({ "labels": { "role": node.role.subcommand() }, "targets": [node.http] }));
    let hasty_rules: Vec<_> =
        deployed("alerts.yml").lines().filter(|it| !it.contains(" for: ")).map(String::from).collect();
    for (name, text) in [
        ("nodes.yml", nodes.collect::<Value>().to_string()),
        ("prometheus.yml", deployed("prometheus.yml").replace("15s", "1s")),
        ("ca.pem", fs::read_to_string(site.cluster.certs.as_ref().unwrap().join("ca.pem")).unwrap()),
        ("anabranch.token", token(&site, "prometheus", Right::Admin, "").reveal()),
        ("alerts.yml", hasty_rules.join("\n")),
    ] {
        fs::write(folder.path().join(name), text).unwrap();
    }
    let mut command = Command::new("prometheus");
    command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=error"]);
    command.arg(format!("--web.listen-address={}", port.address())).current_dir(&folder);
    let _prometheus = Process::start(command).unwrap();
    let api = format!("http://{}/api/v1", port.address());
    let series = |query: &str| {
        let reply = curl(&[&format!("{api}/query"), "--data-urlencode", &format!("query={query}")], b"");
        if reply.status == 200 { reply.json()["data"]["result"].as_array().unwrap().len() } else { 0 }
    };

    wait_until("every node to be scraped", || series("anabranch_ready == 1") == site.cluster.nodes.len());
    let rules = deployed("alerts.yml");
    metrics_named_in(&rules).iter().for_each(|metric| wait_until(metric, || series(metric) > 0));
    let occurrences =
        rules.split("{what=").skip(1).flat_map(|rest| rest.split('"').nth(1).unwrap().split('|'));
    for what in occurrences {
        assert!(series(&format!("anabranch_occurrences_total{{what='{what}'}}")) > 0, "{what}");
    }
    wait_until("every rule to be evaluated", || {
        get(&format!("{api}/rules")).text.matches(r#""health":"ok""#).count()
            == rules.matches("- alert:").count()
    });
    wait_until("the pages to stop", || series("ALERTS{severity='page'}") == 0);

    site.host(1).kill().unwrap();
    wait_until("an alert", || series("ALERTS{alertname='AnabranchHostDown',host='host-1'}") == 1);
    (0..3).for_each(|index| site.cluster.node(Role::Controller, index).process.kill().unwrap());
    wait_until("a page", || series("ALERTS{alertname='AnabranchNoLeader'}") == 1);
}

#[test]
fn every_cause_of_a_problem_has_an_alert() {
    let rules = deployed("alerts.yml");
    let named = rules.split("{cause=").skip(1).flat_map(|rest| rest.split('"').nth(1).unwrap().split('|'));
    let named = BTreeSet::from_iter(named);
    for (cause, name) in Cause::all() {
        let by_own_metric = match cause {
            Cause::NodeDown => "NodeDown",
            Cause::NodeSick => "NodeSick",
            Cause::ObjectsMissing => "ObjectsMissing",
            Cause::ObjectsHeld => "ObjectsHeld",
            Cause::ContainerNotServed => "ContainerNotServed",
            Cause::MergesOverdue => "MergesOverdue",
            Cause::LogFilling => "LogFilling",
            Cause::Throttled => "Throttling",
            Cause::GroupWithoutWorkers => "GroupAbandoned",
            Cause::GroupBehind => "GroupBehind",
            _ => {
                assert!(named.contains(name), "no alert covers {name}");
                continue;
            }
        };
        assert!(rules.contains(&format!("alert: Anabranch{by_own_metric}\n")), "no alert covers {name}");
    }
}

#[test]
fn promtool_accepts_the_rules_and_the_metrics_and_each_metric_is_documented() {
    let promtool = |arguments: &[&str], input: Stdio| {
        let mut command = Command::new("promtool");
        let output =
            command.args(arguments).current_dir(in_repository("deploy")).stdin(input).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    promtool(&["check", "rules", "alerts.yml"], Stdio::null());
    let (site, scrape) = (site(), tempfile::NamedTempFile::new().unwrap());
    exercise(&site);
    let document = fs::read_to_string(in_repository("docs/operate/monitoring.md")).unwrap();
    for node in &site.cluster.nodes {
        let text = get(&format!("http://{}/metrics", node.http.as_ref().unwrap())).text;
        fs::write(&scrape, &text).unwrap();
        promtool(&["check", "metrics"], scrape.reopen().unwrap().into());
        for line in text.lines().filter_map(|line| line.strip_prefix("# TYPE anabranch_")) {
            assert!(document.contains(&format!("`{}`", line.split_once(' ').unwrap().0)), "{line}");
        }
    }
}

#[test]
fn the_unit_starts_each_role_with_the_sample_configuration() {
    let (folder, unit) = (TempDir::new().unwrap(), deployed("systemd/anabranch@.service"));
    let ports = [(); 2].map(|()| Port::reserve().unwrap());
    let [listen, http] = ports.each_ref().map(Port::address);
    let start =
        unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/anabranch ")).unwrap();
    let start = start.replace("/etc/anabranch", "deploy").replace("%l", "store-1").replace("%H", "localhost");
    let site = site_with(|plan| Plan { secure: true, ..plan });
    let certs = site.cluster.certs.clone().unwrap();
    for role in ["host", "controller", "log-server"] {
        // Only what would reach beyond the test is overridden.
        let mut command = Command::new(BINARY);
        command.args(start.replace("%i", role).split(' ')).current_dir(in_repository("."));
        command.args(["--listen", listen.as_str(), "--http", http.as_str(), "--registry=etcd://127.0.0.1:1"]);
        command.arg("--certs").arg(&certs);
        command.env("ANABRANCH_DATA_DIR", folder.path()).stdout(Stdio::null()).stderr(Stdio::null());
        let mut node = Process::start(command).unwrap();
        wait_until(role, || {
            assert_eq!(node.ended().unwrap(), None, "{role}");
            curl(&["--insecure", &format!("https://{http}/readyz")], b"")
                .text
                .contains("waiting for the registry")
        });
    }
}
