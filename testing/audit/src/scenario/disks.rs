//! Log servers that come back with the wrong disk, or without what they had not synced.

use anyhow::{Result, ensure};

use super::rig::Rig;
use crate::chore::Step;
use crate::cluster::{Cover, End, Role, Volume};
use crate::record::Rule;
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

/// Every machine loses power at once, and so does long-term storage.
pub fn power_cuts(rig: &mut Rig) -> Result<()> {
    for _ in 0..8 {
        let span_ms = rig.rng.u64(200..6000);
        rig.pass_ms(span_ms)?;
        rig.kill(&rig.everything())?;
        rig.storm.cluster.volumes.iter().try_for_each(Volume::fail)?;
        restore_power(rig, 0)?;
    }
    rig.recover()
}

/// For some seconds every write and sync fails on all the log servers, and every other time on long-term storage
/// too. Then the power goes, so whatever was acknowledged meanwhile is lost.
pub fn failing_disks(rig: &mut Rig) -> Result<()> {
    let nodes = rig.all(&[Role::LogServer, Role::Host]);
    for first in [1, 0, 1, 0] {
        rig.pass_ms(3000)?;
        rig.freeze(&nodes)?;
        rig.note("disks fail");
        rig.storm.cluster.volumes[first..].iter().try_for_each(Volume::fail)?;
        rig.allow_to_stop(&nodes);
        rig.storm.load.excuse_refused_reads(true);
        rig.start(&nodes)?;
        rig.pass_ms(4000)?;
        rig.kill(&rig.everything())?;
        restore_power(rig, first)?;
        rig.storm.load.excuse_refused_reads(false);
    }
    rig.recover()
}

/// The volumes from `first` on have failed.
fn restore_power(rig: &mut Rig, first: usize) -> Result<()> {
    rig.storm.cluster.volumes[first..].iter().try_for_each(Volume::come_back)?;
    rig.start(&rig.everything())?;
    rig.progress()
}

/// Two log servers change places, so each has the address by which running owners know the other. Then the third goes
/// down with every owner, while storage is out, so that the moved disks are needed.
pub fn moved_disks(rig: &mut Rig) -> Result<()> {
    for _ in 0..3 {
        let [one, other, third] = rig.three(Role::LogServer);
        rig.fail_storage()?;
        rig.pass_ms(1000)?;
        rig.kill(&[one, other])?;
        rig.note("they change places");
        rig.storm.cluster.swap_log_servers(one, other)?;
        rig.mend_storage()?;
        rig.progress()?;
        rig.operate(&[Step::Wait])?;
        rig.fail_storage()?;
        rig.pass_ms(1000)?;
        rig.inflict(&Harm::Wipe(third))?;
        rig.restart(&rig.owners())?;
        rig.start(&[third])?;
        rig.mend_storage()?;
        rig.progress()?;
        rig.operate(&[Step::Wait])?;
    }
    rig.recover()
}

/// Each machine has two log servers. One after another loses both disks, while storage is out and every owner dies.
pub fn lost_machines(rig: &mut Rig) -> Result<()> {
    let servers = rig.all(&[Role::LogServer]);
    for machine in 0..6 {
        let lost = [0, 1].map(|second| servers[machine % 3 * 2 + second]);
        rig.operate(&[Step::Wait])?;
        for log in rig.must("the status", rig.client()?.status())?.logs {
            let there = log.servers.iter().filter(|name| lost.contains(&rig.named(&name.to_string())));
            let what = format!("whether {:?} are on different machines", log.servers);
            rig.recorder().compare(Rule::Placement, &what, true, there.count() < 2);
        }
        rig.fail_storage()?;
        rig.pass_ms(1500)?;
        rig.kill(&[&rig.owners()[..], &lost].concat())?;
        lost.iter().try_for_each(|&server| rig.inflict(&Harm::Wipe(server)))?;
        rig.start(&rig.everything())?;
        rig.mend_storage()?;
        rig.progress()?;
    }
    rig.recover()
}

/// Three of five servers acknowledge the newest entries. Two of them lose those, and the third is paused during the takeovers.
pub fn five_copies(rig: &mut Rig) -> Result<()> {
    let mut servers = rig.all(&[Role::LogServer]);
    for _ in 0..3 {
        rig.rng.shuffle(&mut servers);
        let (&[old, wiped, paused], behind) = servers.split_first_chunk().expect("there are five");
        rig.operate(&[Step::Wait])?;
        rig.fail_storage()?;
        rig.kill(behind)?;
        rig.pass_ms(2000)?;
        keep_copy(&mut rig.storm.cluster.nodes[old])?;
        rig.pass_ms(2000)?;
        rig.kill(&rig.owners())?;
        rig.freeze(&[paused])?;
        rig.inflict(&Harm::Restore(old))?;
        rig.inflict(&Harm::Wipe(wiped))?;
        rig.mend_storage()?;
        rig.start(&[&[old, wiped], behind, &rig.owners()].concat())?;
        rig.pass_ms(15_000)?;
        rig.start(&[paused])?;
        rig.progress()?;
    }
    rig.recover()
}
