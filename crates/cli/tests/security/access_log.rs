//! What a host's log says of administrative calls and denials.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use anabranch_client::{Error, Right, Secret};
use anabranch_processes::{Plan, Role, runbook, wait_for};
use anabranch_wire::access_log::{LINES_PER_CALLER, PERIOD};
use anabranch_wire::calls::control::GetStatus;
use anabranch_wire::calls::tokens::GetQuotas;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anyhow::{Result, bail};
use futures::future::join_all;
use serde_json::{Value, json};

use crate::security::raw::Request;
use crate::security::rig::{AN_HOUR, Rig, connect};

fn in_json(plan: Plan) -> Plan {
    Plan { secure: true, http: Some(BTreeMap::new()), ..plan }
        .flag(Role::Host, "--log-format=json")
        .flag(Role::Controller, "--log-format=json")
}

fn logs_of(rig: &Rig, role: Role) -> String {
    let nodes = rig.cluster.nodes.iter().filter(|node| node.role == role);
    nodes.map(|node| fs::read_to_string(&node.log).unwrap()).collect()
}

/// Those about one token.
fn lines(rig: &Rig, token: &Secret) -> Vec<Value> {
    let (logs, id) = (logs_of(rig, Role::Host), token.hash().id().to_string());
    assert!(!logs.contains(&token.reveal()[4..]), "a secret is in the log");
    let lines = logs.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    lines.filter(|line| line["target"] == "access" && line["token"] == id).collect()
}

fn gist(line: &Value) -> String {
    let request = line["request"].as_str().unwrap().split(" {").next().unwrap();
    format!(
        "{} {}: {request} from {}",
        line["client"],
        line["message"].as_str().unwrap(),
        line["address"].as_str().unwrap()
    )
}

#[test]
fn administrative_calls_are_logged_with_who_made_them_and_the_runbook_finds_a_deletion() -> Result<()> {
    Rig::run(in_json, async |rig| {
        let token = rig.token("ops", &[(Right::Admin, "")]).await?;
        let ops = connect(&rig.bearing(&token), &rig.hosts()).await?;
        let stream = ops.create_stream("payments", 1, Default::default()).await?;
        assert!(ops.create_stream("payments", 1, Default::default()).await.is_err());
        stream.writer().write("card", "no administrative call").await?.await?;
        stream.delete().await?;
        let expected = [
            ("requested", "Create"),
            ("done", "Create"),
            ("requested", "Create"),
            ("failed", "Create"),
            ("requested", "Delete"),
            ("done", "Delete"),
        ];
        let expected =
            expected.map(|(outcome, call)| format!("\"ops\" {outcome}: {call}Stream from 127.0.0.1"));
        assert_eq!(Vec::from_iter(lines(rig, &token).iter().map(gist)), expected);
        let (logs, id) = (logs_of(rig, Role::Host), token.hash().id().to_string());
        let is_creation = |line: &str| {
            ["CreateToken", &id, r#""certificate":true"#, "done"].iter().all(|it| line.contains(it))
        };
        assert!(logs.lines().any(is_creation), "{logs}");

        fs::write(rig.cluster.launcher.folder.join("nodes.log"), logs_of(rig, Role::Controller) + &logs)?;
        let [search] = runbook::blocks("Who did what")?;
        let found = runbook::run(&mut rig.shell(&search), |_, _| bail!("it needs no other machine"))?;
        let fields = |line: Value| ["message", "client", "token", "stream"].map(|field| line[field].clone());
        let found = Vec::from_iter(found.lines().map(|line| fields(line.parse().unwrap())));
        assert_eq!(json!(found), json!([["allowed", "ops", id, "payments"], ["done", "ops", id, null]]));
        Ok(())
    })
}

#[test]
fn denials_by_a_host_by_the_controller_and_over_http_are_logged_with_who_was_denied() -> Result<()> {
    Rig::run(in_json, async |rig| {
        let (till, unknown, host) =
            (rig.token("tills", &[(Right::Write, "p")]).await?, Secret::draw(), rig.hosts().remove(0));
        Request::of(GetQuotas).ask(&rig.bearing(&till), &host).await?;
        Request::of(GetStatus).ask(&rig.bearing(&till), &host).await?;
        let url =
            format!("https://{}/metrics?secret", rig.cluster.node(Role::Host, 0).http.as_ref().unwrap());
        Command::new("curl")
            .args(["-sk", "--noproxy", "*", "--oauth2-bearer", &till.reveal(), &url])
            .output()?;
        rig.root.revoke_token(till.hash().id()).await?;
        for token in [&till, &unknown] {
            Request::of(GetStatus).ask(&rig.bearing(token), &host).await?;
        }
        let expected = ["GetQuotas", "GetStatus", "GET /metrics", "a connection"];
        let gists = |token| Vec::from_iter(lines(rig, token).iter().map(gist));
        assert_eq!(gists(&till), expected.map(|what| format!("\"tills\" denied: {what} from 127.0.0.1")));
        assert_eq!(gists(&unknown), ["null denied: a connection from 127.0.0.1"]);
        Ok(())
    })
}

#[test]
fn a_flood_of_denials_takes_few_lines_is_counted_exactly_and_hides_no_other_callers() -> Result<()> {
    const FLOOD: u64 = 20_000;
    Rig::run(in_json, async |rig| {
        // The host's first period begins with its first line, which is about a token's creation.
        let (began, rights) = (rig.env.now(), &[(Right::Write, "p")]);
        let (noisy, quiet, host) =
            (rig.token("noisy", rights).await?, rig.token("quiet", rights).await?, rig.hosts().remove(0));
        let peer = Peer::new(
            &rig.bearing(&noisy),
            host.clone(),
            PeerSettings { cluster: None, rpc_timeout: AN_HOUR },
        );
        let answers = join_all((0..FLOOD).map(|_| peer.call(&GetQuotas))).await;
        let periods = 1 + (rig.env.now() - began).as_secs() / PERIOD.as_secs();
        assert!(answers.iter().all(|it| matches!(it, Err(Error::Denied(_)))));
        Request::of(GetQuotas).ask(&rig.bearing(&quiet), &host).await?;
        assert_eq!(lines(rig, &quiet).len(), 1);
        let denials =
            || lines(rig, &noisy).iter().map(|line| line["left_out"].as_u64().unwrap_or(1)).sum::<u64>();
        wait_for("every denial to be counted", || Ok((denials() == FLOOD).then_some(())))?;
        assert!(lines(rig, &noisy).len() as u64 <= periods * (LINES_PER_CALLER + 1));
        Ok(())
    })
}

#[test]
fn a_command_that_goes_straight_to_the_registry_is_logged_once_and_its_users_name_stays_text() -> Result<()> {
    Rig::secure(async |rig| {
        let mut shell = rig.shell("anabranch node claim-storage; anabranch token revoke-all");
        runbook::run(shell.env("SUDO_USER", "ann\n\" request=\"forged"), |_, _| {
            bail!("it needs no other machine")
        })?;
        let log = rig.cluster.node(Role::Controller, 0).log.clone();
        let log = wait_for("the line", || {
            Ok(Some(fs::read_to_string(&log)?).filter(|it| it.contains("revoke-all")))
        })?;
        let lines = Vec::from_iter(log.lines().filter(|line| line.contains("forged")));
        assert_eq!(lines.len(), 2, "{log}");
        for (line, request) in lines.iter().zip(["\"node claim-storage", "\"token revoke-all\""]) {
            assert!(
                line.contains(r#"done at the registry user="ann\n\" request=\"forged@"#)
                    && line.contains(request),
                "{line}"
            );
        }
        Ok(())
    })
}
