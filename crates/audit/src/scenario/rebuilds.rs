//! etcd's disks are destroyed under load, and the registry is rebuilt.

use std::fs;

use anyhow::Result;

use super::rig::Rig;
use crate::cluster::{Cover, Role};
use crate::storm::disk;

#[derive(Clone, Copy, PartialEq)]
enum Twist {
    /// No one stops or restarts any other node.
    None,
    /// Every node dies at the same moment as etcd.
    AllDie,
    /// One log server's disk is destroyed too.
    LostDisk,
    /// The command is killed again and again, each time with a log server.
    Interruptions,
    /// The old etcd's disks turn up afterwards, and it runs in place of the new one for a while.
    OldOneReturns,
}

pub fn lost_registry(rig: &mut Rig) -> Result<()> {
    let mut twists =
        [Twist::None, Twist::AllDie, Twist::LostDisk, Twist::Interruptions, Twist::OldOneReturns];
    rig.rng.shuffle(&mut twists);
    twists.into_iter().try_for_each(|twist| lose_and_rebuild(rig, twist))
}

fn lose_and_rebuild(rig: &mut Rig, twist: Twist) -> Result<()> {
    let (members, [server, ..]) = (rig.all(&[Role::Etcd]), rig.three(Role::LogServer));
    let busy_ms = rig.rng.u64(2000..5000);
    rig.pass_ms(busy_ms)?;
    rig.kill(&match twist {
        Twist::AllDie => rig.everything(),
        Twist::LostDisk => [&members[..], &[server]].concat(),
        _ => members.clone(),
    })?;
    let mut flags = Vec::new();
    if twist == Twist::LostDisk {
        let node = &rig.storm.cluster.nodes[server];
        disk(node).wipe()?;
        flags.push(format!("--lost={}", node.name));
    }
    empty_etcd(rig)?;
    if twist == Twist::Interruptions {
        for _ in 0..4 {
            let (mut command, span_ms) = (rig.storm.cluster.rebuild(&flags)?, rig.rng.u64(..1500));
            rig.pass_ms(span_ms)?;
            command.kill()?;
            rig.restart(&[server])?;
        }
    }
    rebuild(rig, &flags)?;
    if twist == Twist::OldOneReturns {
        rig.progress()?;
        bring_back_the_old_etcd(rig)?;
    }
    rig.recover()
}

/// Sets the dead members' folders aside, and starts every node.
pub fn empty_etcd(rig: &mut Rig) -> Result<()> {
    rig.note("etcd's disks are destroyed");
    for member in rig.all(&[Role::Etcd]) {
        let (data, old) =
            (rig.storm.cluster.data(member), rig.storm.cluster.aside(&format!("lost-{member}")));
        fs::remove_dir_all(&old).ok();
        fs::rename(data, old)?;
    }
    rig.start(&rig.everything())
}

pub fn rebuild(rig: &mut Rig, flags: &[String]) -> Result<()> {
    let mut command = rig.storm.cluster.rebuild(flags)?;
    loop {
        match command.ended()? {
            None => rig.pass_ms(50)?,
            Some(status) if status.success() => break,
            Some(status) => return rig.stalled(format!("the rebuild, which failed ({status})")),
        }
    }
    rig.storm.say("  done: rebuild".to_owned());
    Ok(())
}

fn bring_back_the_old_etcd(rig: &mut Rig) -> Result<()> {
    let (members, nodes) =
        (rig.all(&[Role::Etcd]), rig.all(&[Role::LogServer, Role::Controller, Role::Host]));
    let some = Vec::from_iter(nodes.iter().copied().filter(|_| rig.rng.bool()));
    rig.kill(&[&members[..], &some].concat())?;
    rig.note("the old etcd returns");
    let cluster = &*rig.storm.cluster;
    let cover =
        |member: &usize| Cover::new(&cluster.data(*member), &cluster.aside(&format!("lost-{member}")));
    let covers: Vec<_> = members.iter().map(cover).collect::<Result<_>>()?;
    rig.allow_to_stop(&nodes);
    rig.start(&rig.everything())?;
    rig.pass_ms(8000)?;
    rig.kill(&members)?;
    drop(covers);
    rig.start(&rig.everything())
}
