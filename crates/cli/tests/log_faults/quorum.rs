//! Appends need a quorum of log servers, and nothing else.

use anabranch_processes::Etcd;
use anyhow::{Result, ensure};

use crate::log_faults::rig::{Fault, NEVER, Rig, SOME};

/// The writer's patience never runs out, so appends that go on cannot have waited for the server.
async fn appends_go_on_in_bounded_memory_with_a_server(fault: Fault) -> Result<()> {
    const ENTRY_BYTES: usize = 256 << 10;
    const MAX_MEMORY_BYTES: u64 = 128 << 20;
    let mut rig = Rig::start(3).await?;
    rig.orders.patience = NEVER;
    rig.orders.body_bytes = ENTRY_BYTES..ENTRY_BYTES + 1;
    rig.take_over()?;
    rig.wait_until_whole()?;

    rig.inflict(fault, 0)?;
    rig.writer().advance(3 * MAX_MEMORY_BYTES / ENTRY_BYTES as u64)?;
    let peak_bytes = rig.writer().process.peak_memory_bytes()?;
    ensure!(peak_bytes < MAX_MEMORY_BYTES, "the writer took {peak_bytes} bytes");
    rig.check().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_server_neither_stalls_appends_nor_fills_memory() -> Result<()> {
    appends_go_on_in_bounded_memory_with_a_server(Fault::Frozen).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_server_neither_stalls_appends_nor_fills_memory() -> Result<()> {
    appends_go_on_in_bounded_memory_with_a_server(Fault::Killed).await
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_quorum_appends_wait_and_then_resume_unaided() -> Result<()> {
    let mut rig = Rig::start(3).await?;
    rig.take_over()?;
    for (fault, lost) in [(Fault::Frozen, 0..2), (Fault::Killed, 1..3), (Fault::Killed, 0..3)] {
        lost.clone().try_for_each(|server| rig.inflict(fault, server))?;
        rig.writer().require_waiting()?;
        (lost.start + 1..lost.end).try_for_each(|server| rig.mend(fault, server))?;
        rig.writer().advance(SOME)?;
        rig.mend(fault, lost.start)?;
        rig.wait_until_whole()?;
    }
    rig.check().await
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_go_on_while_etcd_is_down_even_if_a_server_dies_too() -> Result<()> {
    let mut rig = Rig::start(3).await?;
    rig.take_over()?;
    rig.wait_until_whole()?;
    (0..Etcd::MEMBERS).try_for_each(|member| rig.etcd.member(member).kill())?;
    rig.writer().advance(10 * SOME)?;
    rig.inflict(Fault::Killed, 1)?;
    rig.writer().advance(20 * SOME)?;

    (0..Etcd::MEMBERS).try_for_each(|member| rig.etcd.member(member).restart())?;
    rig.mend(Fault::Killed, 1)?;
    rig.wait_until_whole()?;
    rig.check().await
}
