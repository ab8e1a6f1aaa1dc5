//! Who a server says it is, and whose disk it will use.

use std::time::Duration;

use anabranch_model::{Checksum, Error, LedgerNumber, OwnerEpoch, formats};
use anabranch_platform::{AlignedBuffer, Disk};
use anabranch_registry::Revision;
use anabranch_registry::records::{JournalMark, LogRecord};

use crate::rig::{PEN, Pen, Rig, start_registry, with_server};

async fn registry_revision(rig: &Rig) -> Revision {
    rig.registry().list::<LogRecord>().await.unwrap().revision
}

#[test]
fn a_wiped_disk_does_not_get_its_lineage_back_by_restarting() {
    with_server(1, async |rig| {
        let first = rig.identity.lineage;
        rig.store(PEN, 0..3).await;
        rig.node.crash();
        rig.disk.wipe();
        assert!(!rig.power_cycle().await);
        assert!(rig.power_cycle().await);
        assert_ne!(rig.identity.lineage, first);
    });
}

/// A takeover that never believes would otherwise wait for ever, though every member lacks the entry.
#[test]
fn an_empty_disk_is_not_a_damaged_one() {
    with_server(1, async |rig| {
        rig.store(PEN, 0..3).await;
        rig.node.crash();
        rig.disk.wipe();
        assert!(!rig.power_cycle().await);
        assert!(!rig.fence(PEN).await.damaged);
    });
}

#[test]
fn a_copy_from_before_the_mark_gets_a_new_lineage() {
    with_server(2, async |rig| {
        rig.store(PEN, 0..3).await;
        let old = rig.disk.copy();
        rig.store(PEN, 3..4).await;
        rig.idle().await;
        rig.node.crash();
        rig.disk.restore(&old);
        assert!(!rig.power_cycle().await);
        assert_eq!(rig.read(PEN, 0..9).await, PEN.entries(0..3));
    });
}

#[test]
fn a_copy_that_missed_a_boot_gets_a_new_lineage_however_long_it_is() {
    with_server(3, async |rig| {
        rig.store(PEN, 0..30).await;
        let long = rig.disk.copy();
        assert!(rig.power_cycle().await);
        rig.node.crash();
        rig.disk.restore(&long);
        assert!(!rig.power_cycle().await);

        rig.node.crash();
        rig.disk.wipe();
        rig.start().await;
        rig.node.crash();
        rig.disk.restore(&long);
        assert!(!rig.power_cycle().await);
    });
}

#[test]
fn a_crash_at_any_moment_of_a_start_neither_costs_a_lineage_nor_restores_one() {
    for micros in (0..20_000).step_by(250) {
        with_server(micros, async |rig| {
            rig.store(PEN, 0..3).await;
            let (name, _) = rig.place(PEN, 0);
            for lose_file in [false, true] {
                rig.node.crash();
                if lose_file {
                    rig.disk.lose_file(&name);
                }
                let _start = rig.launch();
                rig.world.sleep(Duration::from_micros(micros)).await;
                assert_eq!(rig.power_cycle().await, !lose_file);
            }
        });
    }
}

#[test]
fn it_serves_while_the_registry_is_away_and_notes_its_mark_afterwards() {
    with_server(4, async |rig| {
        let old = rig.disk.copy();
        rig.world.cut(&rig.node, &rig.registry_node);
        for lsn in 0..20 {
            rig.store(PEN, lsn..lsn + 1).await;
            rig.idle().await;
        }
        rig.world.heal();
        rig.world.sleep(Duration::from_secs(10)).await;
        rig.node.crash();
        rig.disk.restore(&old);
        assert!(!rig.power_cycle().await);
    });
}

#[test]
fn an_idle_server_writes_nothing_to_the_registry() {
    with_server(5, async |rig| {
        rig.store(PEN, 0..1).await;
        rig.idle().await;
        let before = registry_revision(rig).await;
        rig.idle().await;
        assert_eq!(registry_revision(rig).await, before);
    });
}

#[test]
fn it_stops_when_another_process_takes_its_name() {
    with_server(6, async |rig| {
        let mut usurper = Rig::new(&rig.world, "usurper", "registry");
        usurper.settings.name = rig.settings.name.clone();
        rig.world.cut(&usurper.node, &rig.node);
        usurper.start().await;
        assert!(rig.stopped().await.to_string().contains("another process has started"));
        assert_ne!(usurper.identity.lineage, rig.identity.lineage);
        usurper.store(PEN, 0..1).await;
    });
}

async fn refusal(rig: &mut Rig) -> Error {
    rig.node.crash();
    let before = rig.disk.copy();
    let error = rig.launch().await.unwrap().unwrap_err();
    assert!(rig.disk.copy() == before, "the disk is left as it was");
    error
}

#[test]
fn another_clusters_disk_and_another_servers_are_refused() {
    with_server(7, async |rig| {
        rig.store(PEN, 0..30).await;
        let mut stranger = Rig::new(&rig.world, "server", "elsewhere");
        start_registry(&stranger.registry_node);
        assert!(matches!(refusal(&mut stranger).await, Error::WrongCluster { .. }));

        let mut neighbour = Rig::new(&rig.world, "server", "registry");
        neighbour.settings.name = "neighbour".parse().unwrap();
        assert!(refusal(&mut neighbour).await.to_string().contains("belongs to log server server"));
        assert!(rig.power_cycle().await);
    });
}

#[test]
fn a_registry_that_has_lost_a_mark_is_refused_until_it_has_it_again() {
    with_server(11, async |rig| {
        let (registry, name) = (rig.registry(), rig.settings.name.clone());
        let mark = async || registry.get_patiently::<JournalMark>(&name).await.unwrap().unwrap();
        let old = mark().await;
        // A server that stores nothing is a witness too, once it has seen a takeover.
        rig.fence(PEN).await;
        rig.idle().await;
        let newest = mark().await;
        registry.swap(&name, Some(newest.revision), &old.value).await.unwrap();
        assert!(refusal(rig).await.to_string().contains("the registry is older than the cluster"));

        registry.swap(&name, Some(mark().await.revision), &newest.value).await.unwrap();
        assert!(rig.power_cycle().await);
    });
}

#[test]
fn a_registry_that_lacks_a_later_owners_ledger_is_refused_though_it_may_lack_a_rolls() {
    with_server(12, async |rig| {
        rig.record_start(PEN, 0).await;
        rig.store(Pen { ledger: LedgerNumber(2), ..PEN }, 0..1).await;
        assert!(rig.power_cycle().await);
        rig.store(Pen { ledger: LedgerNumber::new(OwnerEpoch(2), 1), ..PEN }, 0..1).await;
        assert!(refusal(rig).await.to_string().contains("does not know of ledger"));
    });
}

#[test]
fn a_journal_of_an_unknown_version_is_refused() {
    with_server(8, async |rig| {
        let (ours, later) = (formats::JOURNAL.version, formats::JOURNAL.version + 1);
        let covered = [later, 0, 0, 0, 1, 0, 0, 0, 42];
        let manifest = [&Checksum::of(&covered).0.to_le_bytes()[..], &covered].concat();
        let file = rig.disk.open("manifest-b").await.unwrap();
        file.write_synced(0, AlignedBuffer::padded(&manifest, rig.disk.block_bytes())).await.unwrap();
        assert!(
            matches!(refusal(rig).await, Error::WrongVersion { found, supported, .. } if (found, supported) == (later.into(), ours.into()))
        );
    });
}

/// Starts the server on a slow disk, where it takes two writes to size the manifests, and returns in the middle
/// of its writing the first copy.
async fn start_as_far_as_the_manifest(rig: &mut Rig) {
    rig.disk.slow_writes(Duration::from_secs(1));
    drop(rig.launch());
    rig.world.sleep(Duration::from_millis(2500)).await;
    rig.disk.slow_writes(Duration::ZERO);
}

#[test]
fn starts_that_are_cut_short_never_tear_both_copies_of_the_manifest() {
    with_server(9, async |rig| {
        rig.store(PEN, 0..3).await;
        for round in 0..600 {
            start_as_far_as_the_manifest(rig).await;
            if round % 2 == 0 {
                rig.node.lose_power();
            }
            start_as_far_as_the_manifest(rig).await;
            assert!(rig.power_cycle().await);
        }
    });
}

#[test]
fn a_start_that_finds_damage_and_dies_before_its_mark_has_still_lost_the_lineage() {
    with_server(10, async |rig| {
        rig.store(PEN, 0..30).await;
        rig.node.crash();
        rig.disk.lose_file(&rig.place(PEN, 0).0);
        start_as_far_as_the_manifest(rig).await;
        let before = registry_revision(rig).await;
        // A cut alone would only hold the mark up in the connection.
        rig.world.reset(&rig.node, &rig.registry_node);
        rig.world.sleep(Duration::from_millis(200)).await;
        rig.world.cut(&rig.node, &rig.registry_node);
        rig.idle().await;
        rig.node.lose_power();
        rig.world.heal();
        rig.idle().await;
        assert_eq!(registry_revision(rig).await, before, "the mark never arrived");
        assert!(!rig.power_cycle().await);
        assert!(rig.fence(PEN).await.damaged);
    });
}
