//! Nodes and commands that must refuse to run as they were started.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use super::rig::Rig;
use crate::cluster::Role;
use crate::record::Rule;
use crate::storm::disk;

const REFUSAL: &str = "run matching releases";

/// Another build gives a command, then runs one node of each role, and then runs them all.
pub fn other(rig: &mut Rig, other_build: &Path) -> Result<()> {
    let (ours, recorder) = (rig.storm.cluster.binary.clone(), rig.recorder());
    let compare = |what: &str, holds: bool| recorder.compare(Rule::BuildsRefuseEachOther, what, true, holds);

    rig.storm.cluster.binary = other_build.into();
    let output = rig.storm.cluster.ask(&["stream", "create", "probe"])?;
    let said = String::from_utf8_lossy(&output.stderr);
    compare(
        &format!("whether a command fails, and says why in {said:?},"),
        !output.status.success() && said.contains(REFUSAL),
    );
    let created = rig.must("a look for its stream", async {
        Ok(rig.connect(None, None, Default::default()).await?.stream("probe").await.is_ok())
    })?;
    compare("whether it changed nothing", !created);

    let roles = [Role::LogServer, Role::Controller, Role::Host];
    for nodes in [roles.map(|role| rig.three(role)[0]).to_vec(), rig.all(&roles)] {
        rig.kill(&nodes)?;
        let look = |rig: &Rig, node: usize| {
            let node = &rig.storm.cluster.nodes[node];
            let contents = (node.role == Role::LogServer).then(|| disk(node).contents()).transpose()?;
            anyhow::Ok((contents, std::fs::read_to_string(&node.log)?.matches(REFUSAL).count()))
        };
        let before = nodes.iter().map(|&node| look(rig, node)).collect::<Result<Vec<_>>>()?;
        rig.note("another build");
        rig.allow_to_stop(&nodes);
        rig.storm.cluster.binary = other_build.into();
        nodes.iter().try_for_each(|&node| rig.storm.cluster.relaunch(node))?;
        rig.pass_ms(10_000)?;
        rig.kill(&nodes)?;
        for (&node, (contents, refusals)) in nodes.iter().zip(before) {
            let (name, now) = (&rig.storm.cluster.nodes[node].name, look(rig, node)?);
            compare(&format!("whether {name} left its disk as it was"), now.0 == contents);
            compare(&format!("whether {name} said why it could not serve"), now.1 > refusals);
        }
        rig.storm.cluster.binary.clone_from(&ours);
        nodes.iter().try_for_each(|&node| rig.storm.cluster.relaunch(node))?;
        rig.progress()?;
    }
    rig.recover()
}

/// Each kind of node is told to listen on every address, with neither `--certs` nor `--insecure`.
pub fn exposed(rig: &mut Rig) -> Result<()> {
    let cluster = &*rig.storm.cluster;
    let member = format!("--name exposed --registry etcd://{}", cluster.addresses(0)[0]);
    let folder = cluster.aside("exposed").display().to_string();
    let members = [
        format!("log-server {member} --data-dir {folder}"),
        format!("controller {member}"),
        format!("host {member} --long-term {folder}"),
    ];
    let others = ["registry", "file-store"].map(|role| format!("{role} --data-dir {folder}"));
    let listens = members.iter().chain(&others).map(|words| format!("{words} --listen 0.0.0.0:7700"));
    let serves_http =
        members.iter().map(|words| format!("{words} --listen 127.0.0.1:7700 --http 0.0.0.0:7701"));
    for words in listens.chain(serves_http) {
        let output =
            Command::new("timeout").arg("20").arg(&cluster.binary).args(words.split(' ')).output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        let refuses =
            output.status.code() != Some(124) && !output.status.success() && said.contains("--insecure");
        rig.recorder().compare(
            Rule::OnlyLoopback,
            &format!("whether `{words}` refuses, with {said:?},"),
            true,
            refuses,
        );
    }
    Ok(())
}
