//! Nodes whose certificates change while they run.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::Command;

use anabranch_client::{Credentials, Right, Secret};
use anabranch_processes::{Plan, Role, runbook, wait_for};
use anabranch_tls::{Authority, CA_FILE, CERTIFICATE_FILE, KEY_FILE};
use anyhow::Result;

use crate::security::rig::{AN_HOUR, Rig, connect, contents};

fn with_http(plan: Plan) -> Plan {
    Plan { secure: true, http: Some(BTreeMap::new()), ..plan }
}

fn until_every_node_has_logged(rig: &Rig, words: &str, times: usize) -> Result<()> {
    rig.cluster.nodes.iter().try_for_each(|node| {
        wait_for(words, || Ok((fs::read_to_string(&node.log)?.matches(words).count() >= times).then_some(())))
    })
}

fn copy(files: &[&str], from: &Path, to: &Path) -> Result<()> {
    Ok(files.iter().try_for_each(|file| fs::copy(from.join(file), to.join(file)).map(drop))?)
}

fn metric(rig: &mut Rig, token: &Secret, name: &str) -> Result<u64> {
    let url = format!("https://{}/metrics", rig.cluster.node(Role::Host, 0).http.as_ref().unwrap());
    let mut curl = Command::new("curl");
    curl.args(["-sf", "--noproxy", "*", "--oauth2-bearer", &token.reveal(), &url, "--cacert"]);
    let metrics =
        String::from_utf8(curl.arg(rig.cluster.certs.as_ref().unwrap().join(CA_FILE)).output()?.stdout)?;
    Ok(metrics.lines().find_map(|line| line.strip_prefix(&format!("anabranch_{name} "))).unwrap().parse()?)
}

#[test]
fn nodes_keep_their_certificate_while_the_files_are_bad_and_take_up_the_runbooks_renewal() -> Result<()> {
    Rig::run(with_http, async |rig| {
        let (token, own) =
            (rig.token("ops", &[(Right::Admin, "")]).await?, rig.cluster.certs.clone().unwrap());
        for (file, days) in [(CERTIFICATE_FILE, 824), (CA_FILE, 3649)] {
            let expiry =
                metric(rig, &token, &format!("certificate_expiry_timestamp_seconds{{file=\"{file}\"}}"))?;
            assert!(expiry.abs_diff((rig.env.wall_clock() + days * 24 * AN_HOUR).0 / 1_000_000) < 600);
        }
        fs::write(own.join(CERTIFICATE_FILE), &fs::read(own.join(CERTIFICATE_FILE))?[..300])?;
        until_every_node_has_logged(rig, "keeping the old certificates", 1)?;
        assert_eq!(metric(rig, &token, "certificate_renewal_failing")?, 1);

        let ([renew], made) =
            (runbook::blocks("Renewing certificates")?, rig.cluster.launcher.folder.join("certs"));
        let files = [KEY_FILE, CERTIFICATE_FILE, CA_FILE];
        runbook::run(&mut rig.shell(&renew), |machine, _| copy(&files, &made.join(machine), &own))?;
        until_every_node_has_logged(rig, "the certificates have been renewed", 1)?;
        assert_eq!(metric(rig, &token, "certificate_renewal_failing")?, 0);
        connect(&rig.bearing(&token), &rig.hosts()).await?.status().await?;
        Ok(())
    })
}

#[test]
fn the_authority_is_changed_in_the_runbooks_three_steps_without_a_restart() -> Result<()> {
    Rig::secure(async |rig| {
        let (token, own) =
            (rig.token("ops", &[(Right::Admin, "")]).await?, rig.cluster.certs.clone().unwrap());
        let new = Authority::open(&rig.cluster.launcher.folder.join("new"))?.issue(&["localhost"])?;
        fs::write(own.join(CA_FILE), [fs::read(own.join(CA_FILE))?, fs::read(new.join(CA_FILE))?].concat())?;
        for (files, step) in [&[][..], &[KEY_FILE, CERTIFICATE_FILE], &[CA_FILE]].into_iter().zip(1..) {
            copy(files, &new, &own)?;
            until_every_node_has_logged(rig, "the certificates have been renewed", step)?;
        }
        // These know only the new authority, and the running nodes must both call them and answer them.
        [Role::LogServer, Role::Host].into_iter().try_for_each(|role| rig.cluster.node(role, 0).restart())?;
        let env = rig.env.with_tls(Some(Credentials::new(new.join(CA_FILE), token)?));
        let client = connect(&env, &rig.hosts()[1..]).await?;
        client.wait_until_whole(3, |_| {}).await?;
        client.create_stream("s", 1, Default::default()).await?.writer().write("k", "event").await?.await?;
        assert_eq!(contents(&client, "s").await?, ["event"]);
        Ok(())
    })
}
