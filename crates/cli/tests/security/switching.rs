//! Security is turned on or off only on purpose.

use std::path::Path;
use std::process::Command;

use anabranch_client::{Client, Settings};
use anabranch_model::Sequence;
use anabranch_platform::Env;
use anabranch_processes::{Launcher, Plan, Role};
use anabranch_tls::NodeCerts;
use anyhow::{Result, ensure};

const BINARY: &str = env!("CARGO_BIN_EXE_anabranch");

fn set_security(launcher: &Launcher, certs: Option<&Path>, word: &str) -> Result<()> {
    let mut command = Command::new(BINARY);
    command.args(["node", "set-security", word, "--registry", &launcher.registry]);
    ensure!(command.envs(certs.map(|it| ("ANABRANCH_CERTS", it))).status()?.success());
    Ok(())
}

#[test]
fn nodes_refuse_a_change_of_security_until_an_operator_has_asked_for_it() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let plan =
        |secure| Plan { secure, ..Plan::new(BINARY, folder.path()) }.flag(Role::LogServer, "--budget=256MiB");
    drop(plan(false).start()?);
    for (secure, word) in [(true, "on"), (false, "off")] {
        let refusal = format!("{:#}", plan(secure).start().err().expect("the nodes have started"));
        assert!(refusal.contains(&format!("node set-security {word}")), "{refusal}");
        plan(secure).start_with(|launcher, certs| set_security(launcher, certs, word))?;
    }
    Ok(())
}

#[test]
fn names_start_afresh_whenever_nodes_have_run_with_other_security_and_at_no_other_start() -> Result<()> {
    let (folder, runtime) = (tempfile::tempdir()?, tokio::runtime::Runtime::new()?);
    let starts: [(bool, &[&str], u64); 4] =
        [(false, &[], 1), (true, &["on"], 1), (false, &["off"], 1), (false, &["on", "off"], 0)];
    for (secure, words, stored) in starts {
        let plan =
            Plan { secure, ..Plan::new(BINARY, folder.path()) }.flag(Role::LogServer, "--budget=256MiB");
        let cluster = plan.start_with(|launcher, certs| {
            words.iter().try_for_each(|it| set_security(launcher, certs, it))
        })?;
        let credentials =
            cluster.certs.as_deref().map(NodeCerts::load).transpose()?.map(|it| it.credentials());
        let counts = runtime.block_on(async {
            let settings = Settings { credentials, call_deadline: None, ..Settings::default() };
            let client = Client::connect_with(&Env::real(), &cluster.addresses(Role::Host), settings).await?;
            if words.is_empty() {
                client.create_stream("payments", 4, Default::default()).await?;
            }
            let mut till = client.stream("payments").await?.named_writer("till").await?;
            till.write(Sequence(1), "key", "event").await?.await?;
            till.flush().await.map(|()| till.counts())
        })?;
        assert_eq!(counts.stored, stored, "{words:?}");
    }
    Ok(())
}
