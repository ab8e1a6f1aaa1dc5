//! Damage is told apart from a torn write, reported, and served around.

use std::time::Duration;

use anabranch_model::Lsn;
use anabranch_platform::{AlignedBuffer, Disk};
use anabranch_wire::calls::log_server::{Entry, GetReplicaStatus, Stored};

use crate::rig::{FILE_BYTES, PEN, Pen, Rig, runs, with_server};

const IN_BATCH_HEADER: isize = -8;
const IN_BODY: isize = 100;

/// Whether it says that it is damaged, what it holds, and its end.
async fn account(rig: &Rig) -> (bool, Vec<(u64, u64)>, u64) {
    let tail = rig.fence(PEN).await;
    (tail.damaged, runs(&tail.held), tail.end.0)
}

#[test]
fn a_torn_record_is_not_damage_and_does_not_break_the_second_recovery() {
    for appended_between in [0, 1, 20] {
        with_server(1, async |rig| {
            rig.store(PEN, 0..2).await;
            rig.idle().await;
            rig.registry_node.pause();
            rig.store(Pen { body_bytes: 6000, ..PEN }, 2..3).await;
            rig.node.lose_power();
            rig.registry_node.resume();
            rig.flip_near(PEN, 2, IN_BODY);
            assert!(rig.power_cycle().await);
            assert_eq!(account(rig).await, (false, vec![(0, 2)], 2));
            assert_eq!(rig.world.count("journal_batch_torn"), 1);

            let end = 2 + appended_between;
            rig.store(PEN, 2..end).await;
            assert!(rig.power_cycle().await);
            assert_eq!(account(rig).await, (false, vec![(0, end)], end));
            assert_eq!(rig.read(PEN, 0..99).await, PEN.entries(0..end));
        });
    }
}

#[test]
fn a_damaged_batch_is_not_taken_for_the_end_of_the_journal() {
    for distance in [IN_BATCH_HEADER, IN_BODY, PEN.entry(2).bytes() as isize + 3] {
        with_server(2, async |rig| {
            rig.store(PEN, 0..5).await;
            rig.flip_near(PEN, 2, distance);
            for keeps_lineage in [false, true] {
                assert_eq!(rig.power_cycle().await, keeps_lineage);
                assert_eq!(account(rig).await, (true, vec![(0, 2), (3, 5)], 5));
            }
            assert_eq!(rig.read(PEN, 3..5).await, PEN.entries(3..5));
            rig.write_back(PEN, &PEN.entries(0..5)).await;
            rig.power_cycle().await;
            assert_eq!(rig.read(PEN, 0..5).await, PEN.entries(0..5));
        });
    }
}

#[test]
fn the_mark_shows_that_a_bad_last_batch_is_damaged_and_not_torn() {
    for (distance, end) in [(IN_BATCH_HEADER, 2), (IN_BODY, 3)] {
        with_server(3, async |rig| {
            rig.store(PEN, 0..3).await;
            rig.idle().await;
            rig.flip_near(PEN, 2, distance);
            assert!(!rig.power_cycle().await);
            assert_eq!(account(rig).await, (true, vec![(0, 2)], end));
        });
    }
}

#[test]
fn a_flipped_bit_is_never_served_and_a_repair_replaces_the_entry() {
    with_server(4, async |rig| {
        rig.store(PEN, 0..30).await;
        rig.flip_near(PEN, 3, IN_BODY);
        assert_eq!(rig.read(PEN, 0..30).await, PEN.entries(0..3));
        assert_eq!(account(rig).await, (false, vec![(0, 3), (4, 30)], 30));
        assert_eq!(rig.append(PEN, 30).await, Stored::Gap);

        rig.write_back(PEN, &PEN.entries(3..4)).await;
        rig.power_cycle().await;
        assert_eq!(rig.read(PEN, 0..30).await, PEN.entries(0..30));
    });
}

#[test]
fn one_read_finds_all_the_damage_in_its_range() {
    with_server(4, async |rig| {
        rig.store(PEN, 0..30).await;
        rig.flip_near(PEN, 3, IN_BODY);
        rig.flip_near(PEN, 20, IN_BODY);
        assert_eq!(rig.read(PEN, 0..30).await, PEN.entries(0..3));
        assert_eq!(account(rig).await, (false, vec![(0, 3), (4, 20), (21, 30)], 30));
    });
}

#[test]
fn a_missing_file_is_damage_whether_old_or_newest() {
    for lost in [0, 12, 29] {
        with_server(5, async |rig| {
            rig.store(PEN, 0..30).await;
            rig.node.crash();
            rig.disk.lose_file(&rig.place(PEN, lost).0);
            assert!(!rig.power_cycle().await);
            let (damaged, held, _) = account(rig).await;
            assert!(damaged && held.iter().map(|(start, end)| end - start).sum::<u64>() >= 20, "{held:?}");
            assert_eq!(rig.read(PEN, lost..30).await, []);

            rig.write_back(PEN, &PEN.entries(0..30)).await;
            assert!(rig.power_cycle().await);
            assert_eq!(rig.read(PEN, 0..30).await, PEN.entries(0..30));
        });
    }
}

#[test]
fn a_file_with_a_damaged_summary_loses_no_entry() {
    with_server(6, async |rig| {
        rig.store(PEN, 0..30).await;
        let (name, _) = rig.place(PEN, 0);
        let summary_offset = FILE_BYTES as usize - 1024;
        rig.disk.flip_bit(&name, summary_offset + 5);
        assert!(!rig.power_cycle().await);
        assert_eq!(rig.world.count("journal_summary_damaged"), 1);
        assert!(rig.power_cycle().await);
        assert_eq!(rig.read(PEN, 0..30).await, PEN.entries(0..30));
    });
}

#[test]
fn a_read_that_fails_once_at_a_start_costs_nothing() {
    with_server(6, async |rig| {
        rig.store(PEN, 0..30).await;
        for read in 0..12 {
            rig.disk.fail_coming_reads(read..read + 1);
            assert!(rig.power_cycle().await, "read {read} cost the lineage");
            rig.disk.fail_reads(false);
            assert_eq!(account(rig).await, (false, vec![(0, 30)], 30), "read {read}");
        }
    });
}

#[test]
fn a_server_that_cannot_read_its_files_does_not_start_and_changes_none() {
    with_server(6, async |rig| {
        rig.store(PEN, 0..30).await;
        rig.idle().await;
        rig.node.lose_power();
        let before = rig.disk.copy();
        // Two manifests, the mark, and at least four journal files.
        for first in 0..7 {
            rig.disk.fail_coming_reads(first..u64::MAX);
            let refusal = rig.world.env().timeout(Duration::from_secs(60), rig.launch()).await;
            let refusal = refusal.expect("it ends").unwrap().expect_err("it does not start").to_string();
            assert!(refusal.contains("cannot read"), "{refusal}");
            assert!(rig.disk.copy() == before);
        }
        rig.disk.fail_reads(false);
        assert!(rig.power_cycle().await);
        assert_eq!(rig.read(PEN, 0..30).await, PEN.entries(0..30));
    });
}

#[test]
fn either_copy_of_the_manifest_is_enough() {
    with_server(7, async |rig| {
        rig.store(PEN, 0..30).await;
        for name in ["manifest-a", "manifest-b"] {
            rig.disk.flip_bit(name, 4);
            assert!(rig.power_cycle().await);
            rig.node.crash();
            rig.disk.lose_file(name);
            assert!(rig.power_cycle().await);
        }
        assert_eq!(rig.read(PEN, 0..30).await, PEN.entries(0..30));
    });
}

#[test]
fn what_an_earlier_turn_left_in_a_file_is_not_taken_for_new() {
    with_server(8, async |rig| {
        rig.store(PEN, 0..30).await;
        rig.survey(PEN, 30).await;
        let mut end = 30;
        while (0..20).all(|lsn| rig.disk.find(&PEN.entry(lsn).head).is_some()) {
            rig.store(PEN, end..end + 1).await;
            end += 1;
        }
        assert!(rig.power_cycle().await);
        let (damaged, held, _) = account(rig).await;
        assert!(!damaged && held.len() == 1 && held[0].0 > 20 && held[0].1 == end, "{held:?}");
    });
}

#[test]
fn a_payload_cannot_pose_as_a_batch() {
    with_server(9, async |rig| {
        // Another server's journal has well-formed batches, at just the positions where these will lie.
        let mut other = Rig::new(&rig.world, "other", "registry");
        other.start().await;
        other.store(PEN, 0..5).await;
        let (name, entry_offset) = other.place(PEN, 0);
        let file = other.disk.open(&name).await.unwrap();
        let head = PEN.entry(0).head;
        let forged = file.read((entry_offset + head.len()) as u64, 12_000).await.unwrap();

        rig.send(PEN, Entry::new(Lsn(0), head, forged)).await.unwrap();
        rig.flip_near(PEN, 0, IN_BATCH_HEADER);
        assert_eq!(rig.place(PEN, 3), other.place(PEN, 3));
        rig.power_cycle().await;
        assert_eq!(rig.fence(PEN).await.held, []);
    });
}

#[test]
fn a_failed_sync_stops_the_server_and_what_it_left_in_the_cache_is_not_believed() {
    for seed in 0..20 {
        with_server(seed, async |rig| {
            rig.store(PEN, 0..2).await;
            rig.disk.fail_next_sync();
            assert!(rig.send(PEN, PEN.entry(2)).await.is_err());
            assert!(rig.stopped().await.to_string().contains("the disk failed"));

            rig.start().await;
            let told = account(rig).await;
            assert!(rig.power_cycle().await);
            assert_eq!(account(rig).await, told);
        });
    }
}

#[test]
fn a_server_whose_disk_fails_notes_a_last_mark() {
    with_server(10, async |rig| {
        rig.store(PEN, 0..2).await;
        rig.disk.fail_next_sync();
        assert!(rig.send(PEN, PEN.entry(2)).await.is_err());
        rig.stopped().await;
        // With the failed batch's header gone too, nothing on the disk shows that entry 1 was ever durable.
        let (name, offset) = rig.place(PEN, 1);
        let file = rig.disk.open(&name).await.unwrap();
        let rest = AlignedBuffer::padded(&[0; 4096], rig.disk.block_bytes());
        file.write_synced(offset.next_multiple_of(rig.disk.block_bytes()) as u64, rest).await.unwrap();
        assert!(!rig.power_cycle().await);
    });
}

#[test]
fn old_damage_costs_one_lineage_and_new_damage_another() {
    for distance in [IN_BATCH_HEADER, IN_BODY, PEN.entry(2).bytes() as isize + 3] {
        for (old, new) in [(0, 3), (2, 3), (2, 4)] {
            with_server(11, async |rig| {
                rig.store(PEN, 0..3).await;
                rig.idle().await;
                rig.flip_near(PEN, old, distance);
                assert!(!rig.power_cycle().await);
                assert!(rig.power_cycle().await);
                rig.write_back(PEN, &PEN.entries(3..4)).await;
                rig.write_back(PEN, &PEN.entries(4..5)).await;
                assert!(rig.power_cycle().await);
                rig.flip_near(PEN, new, distance);
                assert!(!rig.power_cycle().await);
                assert!(rig.power_cycle().await);
            });
        }
    }
}

#[test]
fn an_idle_disk_that_hangs_fails_its_check() {
    with_server(1, async |rig| {
        let check = GetReplicaStatus { checks_files: true, ..GetReplicaStatus::of(PEN.log) };
        rig.peer.call(&check).await.unwrap();
        rig.idle().await;
        rig.disk.stall(true);
        let error = rig.peer.call(&check).await.unwrap_err();
        assert!(error.to_string().contains("the disk fails its check"), "{error}");
    });
}
