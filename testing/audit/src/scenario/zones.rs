//! A zone that stays away. A storm heals one too soon to show that the other two go on, and have all that was saved.

use anyhow::Result;

use super::rig::Rig;
use crate::chore::Step;
use crate::cluster::{Role, Shape};
use crate::record::Rule;
use crate::schedule::Harm;

/// Each zone is lost in turn: one is frozen, one cut off, and one killed. Each then loses all its log servers' disks.
pub fn lost(rig: &mut Rig) -> Result<()> {
    let first = rig.rng.usize(..Shape::ZONES);
    for turn in 0..Shape::ZONES {
        let in_zone =
            |role| rig.all(&[role]).into_iter().skip((first + turn) % Shape::ZONES).step_by(Shape::ZONES);
        let roles = [Role::Etcd, Role::LogServer, Role::Controller, Role::Host];
        let (servers, zone) =
            (Vec::from_iter(in_zone(Role::LogServer)), Vec::from_iter(roles.into_iter().flat_map(in_zone)));
        let others = Vec::from_iter(rig.all(&roles).into_iter().filter(|node| !zone.contains(node)));
        let require_spread = |rig: &mut Rig| {
            rig.operate(&[Step::Wait])?;
            let status = rig.must("the status", rig.client()?.status())?;
            rig.recorder().compare(Rule::Placement, "the number of zones", Shape::ZONES, status.zones.len());
            for log in status.logs {
                let there = log.servers.iter().filter(|name| servers.contains(&rig.named(&name.to_string())));
                let what = format!("whether {:?} are in different zones", log.servers);
                rig.recorder().compare(Rule::Placement, &what, true, there.count() < 2);
            }
            anyhow::Ok(())
        };

        require_spread(rig)?;
        match turn {
            0 => rig.freeze(&zone),
            1 => rig.cut(&zone, &others),
            _ => rig.kill(&zone),
        }?;
        rig.progress()?;
        rig.pass_ms(5000)?;
        rig.progress()?;
        if turn == 1 { rig.mend() } else { rig.start(&zone) }?;

        // With storage out and every owner dead, only the other zones' copies have the newest events.
        require_spread(rig)?;
        rig.fail_storage()?;
        rig.pass_ms(1500)?;
        rig.kill(&[&rig.owners()[..], &servers].concat())?;
        servers.iter().try_for_each(|&server| rig.inflict(&Harm::Wipe(server)))?;
        rig.start(&rig.everything())?;
        rig.mend_storage()?;
        rig.progress()?;
    }
    rig.recover()
}
