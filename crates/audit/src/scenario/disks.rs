//! Log servers that come back with the wrong disk.

use anyhow::{Result, ensure};

use super::rig::Rig;
use crate::cluster::{Cover, End, Role};
use crate::schedule::Harm;
use crate::storm::{disk, keep_copy};

/// Long enough for the controller, and then the hosts, each to give up on a server after 30 s.
const PAUSE_MS: u64 = 70_000;

#[derive(Clone, Copy, Debug)]
pub enum Loss {
    Old,
    Empty,
    Damaged,
}

/// Two servers acknowledge the newest entries. One then loses them, and the other is paused during the takeovers.
pub fn bad_disk_and_pause(rig: &mut Rig, loss: Loss) -> Result<()> {
    let [bad, paused, behind] = rig.three(Role::LogServer);
    // Otherwise the entries would soon be in long-term storage as well.
    rig.fail_storage()?;
    rig.kill(&[behind])?;
    rig.pass_ms(3000)?;
    // So the registry cannot tell how far the disk had got.
    rig.cut(&[bad], &rig.all(&[Role::Etcd]))?;
    keep_copy(&mut rig.storm.cluster.nodes[bad])?;
    rig.pass_ms(2000)?;
    // The last thing on the disk is then an append whose acknowledgement has reached its writer.
    rig.kill(&rig.all(&[Role::Controller]))?;
    rig.pass_ms(500)?;
    let hosts = rig.all(&[Role::Host]);
    let to = hosts.iter().copied().map(End::Node).collect();
    let no_more_writes = Harm::Cut { from: vec![End::Clients], to, both_ways: false };
    rig.storm.inflict(1, &no_more_writes)?;
    rig.pass_ms(20)?;
    rig.kill(&hosts)?;
    rig.storm.heal(1, &no_more_writes)?;
    rig.kill(&[bad])?;
    rig.freeze(&[paused])?;

    rig.note(&format!("{loss:?} disk"));
    let disk = disk(&rig.storm.cluster.nodes[bad]);
    match loss {
        Loss::Old => disk.restore_copy()?,
        Loss::Empty => disk.wipe()?,
        Loss::Damaged => ensure!(disk.damage_newest()?, "nothing was written to the disk"),
    }
    rig.mend()?;
    rig.mend_storage()?;
    rig.start(&[&[bad, behind], &rig.owners()[..]].concat())?;
    rig.pass_ms(PAUSE_MS)?;
    rig.start(&[paused])?;
    rig.recover()
}

/// Everything starts once before the log servers' volumes are mounted. No disk loses anything.
pub fn empty_folders(rig: &mut Rig) -> Result<()> {
    let (servers, nodes) =
        (rig.all(&[Role::LogServer]), rig.all(&[Role::LogServer, Role::Controller, Role::Host]));
    rig.pass_ms(3000)?;
    rig.kill(&nodes)?;
    rig.note("empty folders");
    let cluster = &*rig.storm.cluster;
    let cover = |&server: &usize| Cover::new(&cluster.data(server), &cluster.aside(&server.to_string()));
    let covers = servers.iter().map(cover).collect::<Result<Vec<_>>>()?;
    rig.allow_to_stop(&servers);
    rig.start(&nodes)?;
    rig.pass_ms(15_000)?;
    rig.kill(&nodes)?;
    drop(covers);
    rig.start(&nodes)?;
    rig.recover()
}
