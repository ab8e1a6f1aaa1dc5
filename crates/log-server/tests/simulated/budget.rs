//! The folder stays within its budget, and what frees room always has room.

use std::time::Duration;

use anabranch_model::{LedgerNumber, Lsn};
use anabranch_wire::calls::log_server::{Entry, GetReplicaStatus, LogStart, SpaceClass, Stored};
use anabranch_world::World;

use crate::rig::{BUDGET_BYTES, FILE_BYTES, PEN, Pen, QUIET, Rig, start_registry, with_server};

const CONTROL: Pen = Pen { space_class: SpaceClass::Control, ..PEN };
const RECLAIM: Pen = Pen { space_class: SpaceClass::Reclaim, ..PEN };

#[test]
fn each_urgency_goes_deeper_into_the_reserve_and_truncation_frees_it_all() {
    for (budget_bytes, file_bytes) in
        [(BUDGET_BYTES, Some(FILE_BYTES)), (140 << 10, Some(32 << 10)), (128 << 10, None)]
    {
        with_server(1, async |rig| {
            rig.node.crash();
            rig.disk.wipe();
            (rig.settings.budget_bytes, rig.settings.file_bytes) = (budget_bytes, file_bytes);
            rig.start().await;
            let mut start = 0;
            for _ in 0..3 {
                let data = rig.fill(PEN, start).await;
                assert!(rig.survey(PEN, start).await.room.free_bytes < 3000);
                let control = rig.fill(CONTROL, data).await;
                assert!(rig.power_cycle().await);
                let reclaim = rig.fill(RECLAIM, control).await;
                assert!(
                    start + 15 < data && data < control && control < reclaim,
                    "{start} {data} {control} {reclaim}"
                );
                assert!(reclaim - data < (data - start) / 2);
                assert_eq!(rig.read(PEN, start..reclaim).await, PEN.entries(start..reclaim));
                start = reclaim;
                rig.truncate(PEN, start).await;
            }
        });
    }
}

#[test]
fn room_is_kept_for_a_snapshot_that_is_larger_than_the_usual_reserve() {
    with_server(4, async |rig| {
        let snapshot_bytes = BUDGET_BYTES / 5;
        rig.append(PEN, 0).await;
        let usual = rig.survey(PEN, 0).await.room;
        let survey = GetReplicaStatus { snapshot_bytes, ..GetReplicaStatus::of(PEN.log) };
        assert_eq!(
            rig.peer.call(&survey).await.unwrap().room.total_bytes,
            usual.total_bytes - snapshot_bytes
        );

        let control = rig.fill(CONTROL, 1).await;
        let reclaim = rig.fill(RECLAIM, control).await;
        let written_bytes: usize = PEN.entries(control..reclaim).iter().map(Entry::bytes).sum();
        assert!(written_bytes as u64 > BUDGET_BYTES / 4, "{written_bytes}");
    });
}

#[test]
fn copies_that_a_roll_has_left_behind_take_no_room_once_the_owner_says_so() {
    with_server(10, async |rig| {
        let rolled = Pen { ledger: LedgerNumber(2), first: Lsn(5), ..PEN };
        rig.store(PEN, 0..60).await;
        let once_bytes = rig.survey(PEN, 0).await.room.free_bytes;
        rig.store(rolled, 5..60).await;
        let later_ledgers = vec![LogStart { ledger: rolled.ledger, lsn: rolled.first }];
        let room = rig
            .peer
            .call(&GetReplicaStatus { later_ledgers, ..GetReplicaStatus::of(PEN.log) })
            .await
            .unwrap()
            .room;
        assert!(room.free_bytes + 2 * FILE_BYTES >= once_bytes, "{room:?} of {once_bytes}");

        let end = rig.fill(rolled, 60).await;
        assert!(rig.power_cycle().await);
        assert_eq!(rig.read(PEN, 0..5).await, PEN.entries(0..5));
        assert_eq!(rig.read(rolled, 5..end).await, rolled.entries(5..end));
    });
}

/// Its file may be used again, so it must not be found there.
#[test]
fn a_copy_that_is_left_behind_on_its_way_to_the_disk_is_never_held() {
    with_server(11, async |rig| {
        rig.store(PEN, 0..1).await;
        rig.disk.stall(true);
        let late = rig.append(PEN, 1);
        let later_ledgers = vec![LogStart { ledger: LedgerNumber(2), lsn: Lsn(1) }];
        rig.peer.call(&GetReplicaStatus { later_ledgers, ..GetReplicaStatus::of(PEN.log) }).await.unwrap();
        rig.disk.stall(false);
        late.await;
        assert_eq!(rig.read(PEN, 0..2).await, PEN.entries(0..1));
    });
}

#[test]
fn room_counts_writes_that_are_still_queued() {
    with_server(2, async |rig| {
        let empty = rig.survey(PEN, 0).await.room;
        assert_eq!(empty.free_bytes, empty.total_bytes);
        assert!((BUDGET_BYTES * 65 / 100..BUDGET_BYTES * 75 / 100).contains(&empty.total_bytes));
        rig.disk.stall(true);
        let queued: Vec<_> = (0..100).map(|lsn| rig.append(PEN, lsn)).collect();
        let taken_bytes = empty.free_bytes - rig.survey(PEN, 0).await.room.free_bytes;
        assert!((150_000..180_000).contains(&taken_bytes), "{taken_bytes}");
        rig.disk.stall(false);
        let last = futures::future::join_all(queued).await.pop();
        assert_eq!(last, Some(Stored::Durable(rig.survey(PEN, 0).await.room)));
    });
}

#[test]
fn a_full_file_system_is_only_a_smaller_budget_with_its_own_reserve() {
    with_server(3, async |rig| {
        rig.disk.set_capacity(Some(BUDGET_BYTES / 2));
        let data = rig.fill(PEN, 0).await;
        assert!(rig.power_cycle().await);
        let reclaim = rig.fill(RECLAIM, data).await;
        assert!(reclaim > data + 5 && rig.world.count("log_server_disk_full") > 0);

        rig.disk.set_capacity(None);
        rig.idle().await;
        let end = rig.fill(PEN, reclaim).await;
        assert!(end > data * 3 / 2);
        assert_eq!(rig.read(PEN, 0..end).await, PEN.entries(0..end));
    });
}

#[test]
fn a_server_stops_if_its_disk_is_too_full_for_a_file_ever_to_be_finished() {
    for (files, stops) in [(1, true), (2, true), (3, false)] {
        World::run(3, |world| async move {
            let mut rig = Rig::new(&world, "server", "registry");
            start_registry(&rig.registry_node);
            rig.disk.set_capacity(Some(files * FILE_BYTES + FILE_BYTES / 2));
            rig.start().await;
            rig.send(QUIET, QUIET.entry(0)).await.ok();
            let survey = GetReplicaStatus { snapshot_bytes: 100, ..GetReplicaStatus::of(QUIET.log) };
            rig.peer.call(&survey).await.ok();
            let reason = world.env().timeout(Duration::from_secs(10), rig.stopped()).await;
            assert_eq!(reason.is_some(), stops, "with {files} files");
            assert!(reason.is_none_or(|it| it.to_string().contains("too full")));
        });
    }
}

#[test]
fn a_default_budget_that_has_shrunk_still_fits_the_journal() {
    with_server(8, async |rig| {
        rig.store(PEN, 0..5).await;
        (rig.settings.budget_bytes, rig.settings.is_budget_default) = (3 * FILE_BYTES, true);
        assert!(rig.power_cycle().await);
        rig.store(PEN, 5..10).await;
        assert_eq!(rig.survey(PEN, 0).await.room.budget_bytes, rig.settings.least_files * FILE_BYTES);
    });
}

#[test]
fn a_log_that_is_truncated_promptly_goes_round_a_few_files_and_is_left_alone() {
    with_server(4, async |rig| {
        for start in (0..1000).step_by(10) {
            rig.store(PEN, start..start + 10).await;
            assert_eq!(rig.survey(PEN, start).await.pinned_before, None);
        }
        assert!(rig.disk.used_bytes() < 8 * FILE_BYTES, "{}", rig.disk.used_bytes());
    });
}

#[test]
fn a_quiet_log_is_asked_to_truncate_once_it_keeps_many_files_alive() {
    with_server(5, async |rig| {
        let mut round = 0;
        let asked = loop {
            rig.store(QUIET, round..round + 1).await;
            rig.store(PEN, round * 7..(round + 1) * 7).await;
            round += 1;
            assert_eq!(rig.survey(PEN, round * 7).await.pinned_before, None);
            if let Some(asked) = rig.survey(QUIET, 0).await.pinned_before {
                break asked;
            }
        };
        assert!((3..10).contains(&round) && asked <= Lsn(round), "{round} {asked}");
        let after = rig.survey(QUIET, asked.0).await;
        assert_eq!(after.pinned_before, None);
        assert!(after.room.total_bytes - after.room.free_bytes <= FILE_BYTES);
    });
}

#[test]
fn the_smaller_its_snapshot_the_fewer_files_a_quiet_log_may_keep_alive() {
    for (snapshot_bytes, files) in [(100, 3), (FILE_BYTES, 17)] {
        with_server(5, async |rig| {
            rig.settings.budget_bytes = 200 * FILE_BYTES;
            assert!(rig.power_cycle().await);
            let start = LogStart { ledger: QUIET.ledger, lsn: Lsn(0) };
            let (survey, mut round) =
                (GetReplicaStatus { start, snapshot_bytes, ..GetReplicaStatus::of(QUIET.log) }, 0);
            while rig.peer.call(&survey).await.unwrap().pinned_before.is_none() {
                rig.store(QUIET, round..round + 1).await;
                rig.store(PEN, round * 7..(round + 1) * 7).await;
                round += 1;
                rig.truncate(PEN, round * 7).await;
            }
            let room = rig.peer.call(&survey).await.unwrap().room;
            assert_eq!((room.total_bytes - room.free_bytes) / FILE_BYTES, files);
        });
    }
}

#[test]
fn whoever_pins_the_oldest_files_of_a_filling_server_is_asked_to_truncate() {
    with_server(6, async |rig| {
        rig.store(QUIET, 0..1).await;
        rig.store(PEN, 0..50).await;
        assert_eq!(rig.survey(QUIET, 0).await.pinned_before, None);
        let end = rig.fill(PEN, 50).await;
        rig.store(Pen { space_class: SpaceClass::Reclaim, ..QUIET }, 1..2).await;
        assert_eq!(rig.survey(QUIET, 0).await.pinned_before, Some(Lsn(1)));
        assert_eq!(rig.survey(QUIET, 1).await.pinned_before, None);
        let asked = rig.survey(PEN, 0).await.pinned_before.unwrap();
        assert!((end / 3..end * 2 / 3).contains(&asked.0));
    });
}

#[test]
fn a_log_that_no_one_surveys_is_truncated_from_the_registry() {
    with_server(7, async |rig| {
        let end = rig.fill(PEN, 0).await;
        rig.record_start(PEN, end).await;
        rig.world.sleep(Duration::from_secs(15)).await;
        let room = rig.survey(QUIET, 0).await.room;
        assert!(room.total_bytes - room.free_bytes <= FILE_BYTES);
    });
}

#[test]
fn a_lower_budget_applies_once_the_journal_fits_in_it() {
    with_server(8, async |rig| {
        let end = rig.fill(PEN, 0).await;
        rig.settings.budget_bytes = BUDGET_BYTES / 2;
        assert!(rig.power_cycle().await);
        rig.store(RECLAIM, end..end + 5).await;
        rig.truncate(PEN, end).await;
        assert!(rig.power_cycle().await);
        assert!(rig.disk.used_bytes() <= BUDGET_BYTES / 2);
        assert!(rig.fill(PEN, end + 5).await > end + 50);

        rig.settings.budget_bytes = 3 * FILE_BYTES;
        assert!(rig.launch().await.unwrap().unwrap_err().to_string().contains("too small"));
    });
}

#[test]
fn a_server_that_starts_above_its_budget_takes_no_data_until_it_fits_and_then_shrinks_without_a_restart() {
    for seed in 0..10 {
        with_server(seed, async |rig| {
            let end = rig.fill(PEN, 0).await;
            rig.truncate(PEN, end / 4).await;
            rig.settings.budget_bytes = BUDGET_BYTES / 2;
            assert!(rig.power_cycle().await);
            assert!(matches!(rig.append(PEN, end).await, Stored::Full(_)), "data was taken above the budget");
            rig.store(CONTROL, end..end + 5).await;
            assert_eq!(rig.read(PEN, end / 4..end + 5).await, PEN.entries(end / 4..end + 5));

            rig.truncate(PEN, end).await;
            // This comes after the deletions, and begins no file, so only they can have written a manifest.
            rig.store(PEN, end + 5..end + 6).await;
            assert!(rig.disk.used_bytes() <= BUDGET_BYTES / 2, "the folder is above its budget");
            assert!(rig.power_cycle().await, "a deleted file was taken for damage");
            let full = rig.fill(PEN, end + 6).await;
            assert!(full > end + 50);
            assert_eq!(rig.read(PEN, end..full).await, PEN.entries(end..full));
        });
    }
}

#[test]
fn tiny_entries_fill_the_budget_before_their_index_fills_memory() {
    with_server(9, async |rig| {
        rig.node.crash();
        rig.disk.wipe();
        (rig.settings.budget_bytes, rig.settings.file_bytes) = (25 << 20, Some(4 << 20));
        rig.start().await;
        let replies = futures::future::join_all((0..6000).map(|lsn| rig.append(QUIET, lsn))).await;
        let stored = replies.iter().take_while(|stored| matches!(stored, Stored::Durable(_))).count();
        assert!((4000..5120).contains(&stored) && matches!(replies[stored], Stored::Full(_)), "{stored}");
        assert!(rig.power_cycle().await);
        assert_eq!(rig.read(QUIET, 0..6000).await, QUIET.entries(0..stored as u64));
    });
}

#[test]
fn a_server_that_loses_power_while_it_deletes_surplus_files_keeps_its_entries_and_shrinks() {
    let mut partly = 0;
    for seed in 0..120 {
        with_server(seed, async |rig| {
            let end = rig.fill(PEN, 0).await;
            rig.truncate(PEN, end / 4).await;
            rig.settings.budget_bytes = BUDGET_BYTES / 2;
            assert!(rig.power_cycle().await);
            rig.store(CONTROL, end..end + 5).await;
            let (start, before) = (end - end / 8, rig.disk.used_bytes());
            let truncate = futures::future::join(rig.truncate(PEN, start), std::future::pending::<()>());
            rig.world.env().timeout(std::time::Duration::from_micros(seed * 150), truncate).await;
            partly += u32::from((BUDGET_BYTES / 2 + 1..before).contains(&rig.disk.used_bytes()));
            assert!(rig.power_cycle().await, "a deleted file was taken for damage");
            rig.truncate(PEN, start).await;
            let full = rig.fill(PEN, end + 5).await;
            assert!(full > end + 5 && rig.disk.used_bytes() <= BUDGET_BYTES / 2);
            assert!(rig.power_cycle().await);
            assert_eq!(rig.read(PEN, start..full).await, PEN.entries(start..full));
        });
    }
    assert!(partly > 0, "the power never failed between two deletions");
}

#[test]
fn a_budget_that_is_too_small_is_refused_with_the_least_that_would_do() {
    with_server(0, async |rig| {
        let refusal_of = async |rig: &mut crate::rig::Rig, budget_bytes| {
            rig.settings.budget_bytes = budget_bytes;
            rig.launch().await.unwrap().unwrap_err().to_string()
        };
        let refusal = refusal_of(rig, 3 * FILE_BYTES).await;
        let least: u64 = refusal.split_once("at least ").expect("it names a budget").1.parse().unwrap();
        assert!(refusal_of(rig, least - 1).await.ends_with(&format!("at least {least}")));
        rig.settings.budget_bytes = least;
        assert!(rig.power_cycle().await);
    });
}
