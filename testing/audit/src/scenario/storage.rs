//! Long-term storage that seems to work and is wrong, or that is away for long. It never loses an object.

use anyhow::Result;

use super::rig::Rig;
use crate::cluster::{Cover, Role, ShortObjects, copy};

/// Long enough for objects to be put, and for the logs to be truncated behind them.
const WRONG_FOR_MS: u64 = 12_000;

/// The share goes from under running hosts, and leaves its mount point.
pub fn unmounted(rig: &mut Rig) -> Result<()> {
    let hosts = rig.all(&[Role::Host]);
    rig.note("unmount the storage");
    rig.allow_to_stop(&hosts);
    rig.storm.load.excuse_refused_reads(true);
    let cover = Cover::new(&rig.storm.cluster.storage(), &rig.storm.cluster.aside("mount-point"))?;
    rig.pass_ms(WRONG_FOR_MS)?;
    drop(cover);
    recover(rig)
}

/// The file store starts once before its volume is mounted, while the hosts go on.
pub fn empty_file_store(rig: &mut Rig) -> Result<()> {
    let store = rig.all(&[Role::FileStore]);
    rig.kill(&store)?;
    rig.allow_to_stop(&rig.all(&[Role::FileStore, Role::Host]));
    rig.storm.load.excuse_refused_reads(true);
    let cover = Cover::new(&rig.storm.cluster.storage(), &rig.storm.cluster.aside("mount-point"))?;
    rig.start(&store)?;
    rig.pass_ms(WRONG_FOR_MS)?;
    rig.kill(&store)?;
    drop(cover);
    rig.start(&store)?;
    recover(rig)
}

/// The hosts are started on a copy that was made some seconds before they stopped, and then on the original again.
pub fn old_copy(rig: &mut Rig) -> Result<()> {
    let hosts = rig.all(&[Role::Host]);
    let (storage, old) = (rig.storm.cluster.storage(), rig.storm.cluster.aside("old-storage"));
    rig.freeze(&hosts)?;
    copy(&storage, &old)?;
    rig.start(&hosts)?;
    rig.progress()?;
    rig.pass_ms(6000)?;
    rig.kill(&hosts)?;
    rig.note("an old copy of the storage");
    rig.allow_to_stop(&hosts);
    rig.storm.load.excuse_refused_reads(true);
    let cover = Cover::new(&storage, &old)?;
    rig.start(&hosts)?;
    rig.pass_ms(WRONG_FOR_MS)?;
    rig.kill(&hosts)?;
    drop(cover);
    rig.start(&hosts)?;
    recover(rig)
}

/// Every object is short for a few seconds at a time. Hosts are restarted, so that pulls have to read them.
pub fn short_reads(rig: &mut Rig) -> Result<()> {
    let storage = rig.storm.cluster.storage();
    rig.storm.load.excuse_refused_reads(true);
    for host in rig.three(Role::Host).repeat(2) {
        rig.note("short objects");
        let mut objects = ShortObjects::default();
        for step in 0..30 {
            objects.shorten_all_in(&storage);
            if step == 10 {
                rig.restart(&[host])?;
            }
            rig.pass_ms(150)?;
        }
        drop(objects);
        rig.pass_ms(2000)?;
    }
    recover(rig)
}

/// The logs are full for most of two minutes, while clients go on asking and hosts restart.
pub fn long_outage(rig: &mut Rig) -> Result<()> {
    rig.fail_storage()?;
    for host in rig.three(Role::Host).repeat(2) {
        rig.pass_ms(18_000)?;
        rig.restart(&[host])?;
    }
    rig.mend_storage()?;
    rig.recover()
}

/// The pause lets the refusals that are on their way arrive.
fn recover(rig: &mut Rig) -> Result<()> {
    rig.pass_ms(5000)?;
    rig.storm.load.excuse_refused_reads(false);
    rig.recover()
}

/// Hosts die or pause with their calls to S3 under way, while it is frozen or out of reach.
pub fn s3(rig: &mut Rig) -> Result<()> {
    let store = rig.all(&[Role::FileStore]);
    for round in 0..6 {
        let [one, other, _] = rig.three(Role::Host);
        rig.pass_ms(3000)?;
        if round % 2 == 0 { rig.freeze(&store) } else { rig.cut(&store, &[one, other]) }?;
        rig.pass_ms(2000)?;
        if round % 3 == 0 { rig.freeze(&[one]) } else { rig.kill(&[one]) }?;
        rig.pass_ms(3000)?;
        if round % 2 == 0 { rig.start(&store) } else { rig.mend() }?;
        rig.pass_ms(1000)?;
        rig.start(&[one])?;
        rig.progress()?;
    }
    rig.recover()
}

/// A real S3 server is frozen or killed with puts under way, while hosts die or pause.
pub fn minio(rig: &mut Rig) -> Result<()> {
    let store = rig.all(&[Role::FileStore]);
    for round in 0..6 {
        let [host, ..] = rig.three(Role::Host);
        rig.pass_ms(3000)?;
        if round % 2 == 0 { rig.freeze(&store) } else { rig.kill(&store) }?;
        rig.pass_ms(2000)?;
        if round % 3 == 0 { rig.freeze(&[host]) } else { rig.kill(&[host]) }?;
        rig.pass_ms(3000)?;
        rig.start(&store)?;
        rig.pass_ms(1000)?;
        rig.start(&[host])?;
        rig.progress()?;
    }
    rig.recover()
}
