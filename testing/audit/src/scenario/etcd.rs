//! One member of etcd that returns with an old disk, and so votes without what it had confirmed.

use std::path::PathBuf;

use anyhow::Result;

use super::restores::put_the_newest_back;
use super::rig::Rig;
use crate::cluster::{Cover, Role, copy};

fn keep_copy(rig: &mut Rig, member: usize, name: &str) -> Result<PathBuf> {
    let kept = rig.storm.cluster.aside(&format!("{name}-{member}"));
    rig.storm.cluster.nodes[member].freeze()?;
    copy(&rig.storm.cluster.data(member), &kept)?;
    rig.start(&[member]).map(|()| kept)
}

/// Every log gets a new owner, and some get other servers, so that an older registry is wrong about them.
fn change_the_logs(rig: &mut Rig) -> Result<()> {
    let servers = rig.all(&[Role::LogServer]);
    let server = servers[rig.rng.usize(..servers.len())];
    rig.restart(&rig.owners())?;
    rig.progress()?;
    rig.kill(&[server])?;
    rig.pass_ms(3000)?;
    rig.start(&[server])
}

/// The other two members have everything, so the cluster must go on. Each member has its turn.
pub fn old_disks(rig: &mut Rig) -> Result<()> {
    let members = rig.three(Role::Etcd);
    for member in members {
        let old = keep_copy(rig, member, "old")?;
        change_the_logs(rig)?;
        rig.kill(&[member])?;
        rig.note("a member of etcd has an old disk");
        copy(&old, &rig.storm.cluster.data(member))?;
        // It panics for as long as its leader remembers how far it had come.
        rig.allow_to_stop(&[member]);
        rig.start(&[member])?;
        rig.restart(&rig.owners())?;
        rig.pass_ms(5000)?;
        rig.kill(&members)?;
        // The other two elect a leader first, and the old one then catches up.
        rig.start(&Vec::from_iter(members.into_iter().filter(|&it| it != member)))?;
        rig.progress()?;
        rig.start(&[member])?;
        rig.pass_ms(3000)?;
    }
    rig.recover()
}

/// The old member elects one that had been cut off, and the third keeps running with the writes that those two lack.
/// The cluster may stop, and must mislead nobody. Then the newest data is put back, as the runbook says.
pub fn fork(rig: &mut Rig) -> Result<()> {
    let members @ [reverted, behind, ahead] = rig.three(Role::Etcd);
    rig.cut(&[behind], &[reverted, ahead])?;
    rig.progress()?;
    let old = keep_copy(rig, reverted, "old")?;
    change_the_logs(rig)?;
    rig.progress()?;

    rig.freeze(&members)?;
    let mut newest = Vec::new();
    for member in members {
        let (data, kept) = (rig.storm.cluster.data(member), rig.storm.cluster.aside(&member.to_string()));
        copy(&data, &kept)?;
        newest.push((data, kept));
    }
    rig.kill(&[reverted])?;
    rig.note("a member of etcd has an old disk");
    let cover = Cover::new(&rig.storm.cluster.data(reverted), &old)?;
    rig.allow_to_stop(&rig.everything());
    rig.mend()?;
    rig.start(&[reverted, behind])?;
    rig.pass_ms(4000)?;
    rig.start(&[ahead])?;
    for _ in 0..3 {
        rig.pass_ms(4000)?;
        let mut owners = rig.owners();
        owners.retain(|_| rig.rng.bool());
        rig.restart(&owners)?;
    }
    rig.pass_ms(6000)?;

    rig.kill(&rig.everything())?;
    drop(cover);
    newest.iter().try_for_each(|(data, kept)| copy(kept, data))?;
    put_the_newest_back(rig, Vec::new())
}
