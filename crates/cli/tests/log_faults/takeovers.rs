//! A writer is frozen under load, another takes over, and the first wakes, whatever the servers do meanwhile.

use anabranch_processes::Etcd;
use anyhow::{Context, Result, ensure};

use crate::log_faults::rig::{Fault, NEVER, Rig, SOME};

/// It never surveys the servers or times out, so only the fence can stop it.
#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_wakes_after_a_takeover_acknowledges_only_what_the_log_holds() -> Result<()> {
    let mut rig = Rig::start(3).await?;
    (rig.orders.patience, rig.orders.upkeep_interval) = (NEVER, NEVER);
    rig.take_over()?;
    for _ in 0..5 {
        rig.writer().process.freeze()?;
        rig.take_over()?;
        rig.wake_deposed()?;
    }
    rig.check().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_that_is_taken_over_at_full_speed_stops() -> Result<()> {
    let mut rig = Rig::start(3).await?;
    rig.take_over()?;
    for _ in 0..5 {
        rig.take_over()?;
        rig.wake_deposed()?;
    }
    rig.check().await
}

/// Nobody can tell it that it has been deposed: the servers have forgotten the fence, and etcd is down.
#[tokio::test(flavor = "multi_thread")]
async fn a_deposed_writer_that_nobody_can_tell_acknowledges_nothing() -> Result<()> {
    let mut rig = Rig::start(3).await?;
    rig.take_over()?;
    rig.writer().process.freeze()?;
    rig.take_over()?;
    rig.writer().process.kill()?;
    rig.servers.iter_mut().try_for_each(|server| server.restart())?;
    (0..Etcd::MEMBERS).try_for_each(|member| rig.etcd.member(member).kill())?;

    let successors_first = rig.writer().last_note().context("it has appended")?.acknowledged.start;
    let deposed = &mut rig.writers[0];
    deposed.process.resume()?;
    let note = deposed
        .wait_until("it to give up", |note| !note.is_ready || note.acknowledged.end > successors_first)?;
    ensure!(note.acknowledged.end <= successors_first, "{note:?} reaches past {successors_first}");
    (0..Etcd::MEMBERS).try_for_each(|member| rig.etcd.member(member).restart())?;
    rig.writers[0].wait_until("it to stop", |note| note.is_stopped)?;
    rig.check().await
}

/// Each server in turn suffers `fault` under load, and again while the writer is frozen. So the log survives only
/// if repair restores each copy before the next is lost.
async fn each_server_suffers(fault: Fault) -> Result<()> {
    let mut rig = Rig::start(3).await?;
    rig.take_over()?;
    for server in 0..rig.servers.len() {
        rig.back_up(server)?;
        rig.writer().advance(SOME)?;
        rig.inflict(fault, server)?;
        rig.writer().advance(SOME)?;
        rig.mend(fault, server)?;
        rig.wait_until_whole()?;

        rig.writer().advance(SOME)?;
        rig.writer().process.freeze()?;
        rig.inflict(fault, server)?;
        rig.take_over()?;
        rig.mend(fault, server)?;
        rig.wake_deposed()?;
        rig.wait_until_whole()?;
    }
    rig.check().await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_survives_each_server_being_killed() -> Result<()> {
    each_server_suffers(Fault::Killed).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_survives_each_server_being_frozen() -> Result<()> {
    each_server_suffers(Fault::Frozen).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_survives_each_server_being_wiped() -> Result<()> {
    each_server_suffers(Fault::Wiped).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_survives_each_server_being_restored_from_an_old_copy() -> Result<()> {
    each_server_suffers(Fault::Restored).await
}

#[tokio::test(flavor = "multi_thread")]
async fn five_copies_survive_two_faults_at_once_and_wait_at_three() -> Result<()> {
    let mut rig = Rig::start(5).await?;
    rig.take_over()?;
    for (one, other) in [((Fault::Killed, 0), (Fault::Frozen, 1)), ((Fault::Wiped, 2), (Fault::Restored, 3))]
    {
        rig.back_up(other.1)?;
        rig.writer().advance(SOME)?;
        rig.writer().process.freeze()?;
        [one, other].into_iter().try_for_each(|(fault, server)| rig.inflict(fault, server))?;
        rig.take_over()?;
        [one, other].into_iter().try_for_each(|(fault, server)| rig.mend(fault, server))?;
        rig.wake_deposed()?;
        rig.wait_until_whole()?;
    }
    (0..2).try_for_each(|server| rig.inflict(Fault::Killed, server))?;
    rig.writer().advance(SOME)?;
    rig.inflict(Fault::Killed, 4)?;
    rig.writer().require_waiting()?;
    rig.mend(Fault::Killed, 0)?;
    rig.writer().advance(SOME)?;
    rig.mend(Fault::Killed, 1)?;
    rig.check().await
}
