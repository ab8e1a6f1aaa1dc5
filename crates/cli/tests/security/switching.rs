//! Security is turned on or off only on purpose.

use std::process::Command;

use anabranch_processes::{Plan, Role};
use anyhow::{Result, ensure};

const BINARY: &str = env!("CARGO_BIN_EXE_anabranch");

#[test]
fn nodes_refuse_a_change_of_security_until_an_operator_has_asked_for_it() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let plan =
        |secure| Plan { secure, ..Plan::new(BINARY, folder.path()) }.flag(Role::LogServer, "--budget=256MiB");
    drop(plan(false).start()?);
    for (secure, word) in [(true, "on"), (false, "off")] {
        let refusal = format!("{:#}", plan(secure).start().err().expect("the nodes have started"));
        assert!(refusal.contains(&format!("node set-security {word}")), "{refusal}");
        plan(secure).start_with(|launcher, certs| {
            let mut command = Command::new(BINARY);
            command.args(["node", "set-security", word, "--registry", &launcher.registry]);
            ensure!(command.envs(certs.map(|it| ("ANABRANCH_CERTS", it))).status()?.success());
            Ok(())
        })?;
    }
    Ok(())
}
