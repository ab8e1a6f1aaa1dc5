//! A registry that is restored from a backup, after the logs have been taken over or moved to other servers.

use std::path::PathBuf;

use anabranch_processes::wait_for;
use anyhow::Result;

use super::probe::{EVENTS, Tags};
use super::rig::Rig;
use crate::cluster::{Cover, Role, copy};
use crate::record::{Fact, Rule};

/// Each etcd member's folder, and its old copy.
struct Backup(Vec<(PathBuf, PathBuf)>);

impl Backup {
    /// The nodes in `dying` are killed at the same moment.
    fn take(rig: &mut Rig, dying: &[usize]) -> Result<Self> {
        let (members, cluster) = (rig.all(&[Role::Etcd]), &*rig.storm.cluster);
        let folders: Vec<_> =
            members.iter().map(|&it| (cluster.data(it), cluster.aside(&it.to_string()))).collect();
        rig.freeze(&members)?;
        if !dying.is_empty() {
            rig.kill(dying)?;
        }
        folders.iter().try_for_each(|(data, old)| copy(data, old))?;
        rig.start(&members)?;
        Ok(Self(folders))
    }

    /// The newest registry is back when the covers are dropped. Until then nodes may refuse to run.
    fn restore(&self, rig: &mut Rig) -> Result<Vec<Cover>> {
        let members = rig.all(&[Role::Etcd]);
        rig.kill(&members)?;
        rig.note("a stale registry");
        let covers = self.0.iter().map(|(data, old)| Cover::new(data, old)).collect();
        rig.allow_to_stop(&rig.all(&[Role::LogServer, Role::Controller, Role::Host]));
        rig.start(&members)?;
        covers
    }
}

pub fn put_the_newest_back(rig: &mut Rig, covers: Vec<Cover>) -> Result<()> {
    rig.kill(&rig.everything())?;
    drop(covers);
    rig.start(&rig.everything())?;
    rig.recover()
}

fn servers_in_use(rig: &Rig) -> Result<Vec<usize>> {
    let status = rig.must("the status", rig.client()?.status())?;
    Ok(status.logs.iter().flat_map(|log| &log.servers).map(|name| rig.named(&name.to_string())).collect())
}

/// Owners start on a stale registry. The logs' own servers cannot see it, and answer later than the idle ones.
pub fn takeover(rig: &mut Rig) -> Result<()> {
    let (mut tags, owners) = (Tags::create(rig, "probe")?, rig.owners());
    tags.must_write(rig, "before")?;
    let mut busy = servers_in_use(rig)?;
    busy.sort_unstable();
    busy.dedup();
    let (servers, members) = (rig.all(&[Role::LogServer]), rig.all(&[Role::Etcd]));
    let idle: Vec<_> = servers.iter().copied().filter(|server| !busy.contains(server)).collect();
    // So that they know of nothing that the backup lacks.
    rig.cut(&idle, &members)?;
    let backup = Backup::take(rig, &[])?;
    rig.restart(&owners)?;
    tags.must_write(rig, "since")?;
    rig.pass_ms(5000)?;

    rig.kill(&[&owners[..], &members].concat())?;
    rig.mend()?;
    rig.cut(&servers, &members)?;
    let covers = backup.restore(rig)?;
    rig.pass_ms(3000)?;
    rig.note("the logs' servers stutter");
    for step in 0..150 {
        busy.iter().try_for_each(|&server| rig.storm.cluster.nodes[server].freeze())?;
        if step == 0 {
            rig.start(&owners)?;
        }
        rig.pass_ms(60)?;
        rig.start(&busy)?;
        std::thread::sleep(std::time::Duration::from_millis(3));
    }
    tags.try_to_read(rig);
    tags.try_to_write(rig, "meanwhile");
    rig.kill(&rig.everything())?;
    rig.mend()?;
    put_the_newest_back(rig, covers)?;
    tags.must_read(rig)
}

/// All of the logs' servers go down as the backup is taken, and the logs go on with others. After the restore only the
/// first ones run, so none has seen what the registry lacks.
pub fn unwitnessed(rig: &mut Rig) -> Result<()> {
    let (servers, controllers) = (rig.all(&[Role::LogServer]), rig.all(&[Role::Controller]));
    let ((first, others), owners) = (servers.split_at(3), [controllers[0], rig.all(&[Role::Host])[0]]);
    // Owners on the first machine keep their logs on the first three.
    rig.kill(&controllers[1..])?;
    let mut tags = Tags::create(rig, "probe")?;
    tags.must_write(rig, "before")?;
    wait_for("the logs to be on the first servers", || {
        Ok(servers_in_use(rig)?.iter().all(|server| first.contains(server)).then_some(()))
    })?;
    rig.pass_ms(5000)?;
    let backup = Backup::take(rig, first)?;
    tags.must_write(rig, "since")?;
    rig.pass_ms(5000)?;

    rig.kill(&[others, &owners].concat())?;
    let covers = backup.restore(rig)?;
    rig.start(&[first, &owners].concat())?;
    rig.pass_ms(15_000)?;
    tags.try_to_read(rig);
    tags.try_to_write(rig, "meanwhile");
    put_the_newest_back(rig, covers)?;
    tags.must_read(rig)
}

/// The nodes are tried on a stale registry, and then the runbook's last resort must save every event.
/// At the end a newer registry turns up, and is put back.
pub fn accepted(rig: &mut Rig) -> Result<()> {
    let (servers, owners) = (rig.all(&[Role::LogServer]), rig.owners());
    let (mut old, mut new) = (Tags::create(rig, "old")?, Tags::create(rig, "new")?);
    old.must_write(rig, "before")?;
    let backup = Backup::take(rig, &[])?;
    rig.restart(&owners)?;
    // So many that new entries would get the same numbers as these.
    (0..40).try_for_each(|number| old.must_write(rig, &format!("since {number}")))?;
    rig.pass_ms(5000)?;

    rig.kill(&[&servers[..], &owners].concat())?;
    let covers = backup.restore(rig)?;
    rig.start(&servers)?;
    rig.pass_ms(3000)?;
    rig.start(&owners)?;
    for tag in ["accepted", "taken over"] {
        let mut wait = rig.storm.cluster.operate(&["node", "wait"])?;
        rig.pass_ms(8000)?;
        if wait.ended()?.is_some_and(|status| status.success()) {
            rig.recorder().add(Fact::CalledWhole { despite: "the registry was stale".into() });
        }
        new.try_to_write(rig, tag);
        rig.restart(&owners)?;
    }
    rig.pass_ms(5000)?;
    new.try_to_read(rig);
    rig.kill(&[&servers[..], &owners].concat())?;
    let saved = rig.storm.cluster.back_up_offline()?;
    let events = rig.storm.cluster.read_restored(&saved, &old.name)?;
    for tag in (0..40).map(|number| format!("since {number}")).chain(["before".into()]) {
        let (what, found) =
            (format!("the number of events of {tag}"), events.lines().filter(|it| *it == tag));
        rig.recorder().compare(Rule::SalvageKeepsTheBackup, &what, EVENTS, found.count() as u64);
    }

    put_the_newest_back(rig, covers)?;
    old.must_read(rig)
}

/// The runbook's way to move etcd, three times, with clients waiting.
pub fn exact(rig: &mut Rig) -> Result<()> {
    for _ in 0..3 {
        rig.pass_ms(3000)?;
        rig.kill(&rig.all(&[Role::Host, Role::Controller, Role::LogServer]))?;
        // A write that a dead node had sent may still be on its way through etcd.
        rig.pass_ms(1000)?;
        rig.note("etcd is restored from a snapshot");
        rig.storm.cluster.restore_etcd_from_snapshot()?;
        rig.start(&rig.all(&[Role::Etcd, Role::LogServer]))?;
        rig.pass_ms(3000)?;
        rig.start(&rig.everything())?;
        rig.progress()?;
    }
    rig.recover()
}
