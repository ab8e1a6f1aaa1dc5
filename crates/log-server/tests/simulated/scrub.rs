//! The journal is read back, and the server then holds only what its next start will find.

use std::time::Duration;

use anabranch_wire::calls::log_server::{AwaitScrub, WaitId};

use crate::rig::{FILE_BYTES, PEN, Pen, Rig, runs, with_server};

const MINUTE: Duration = Duration::from_secs(60);
const IN_BODY: isize = 100;

async fn scrub(rig: &Rig, wait: u64) {
    while !rig.peer.call(&AwaitScrub(WaitId(wait))).await.unwrap() {}
}

async fn held(rig: &Rig) -> Vec<(u64, u64)> {
    runs(&rig.fence(PEN).await.held)
}

#[test]
fn whatever_bit_is_flipped_a_pass_and_a_repair_leave_every_entry_for_the_next_start() {
    let mut repairs = 0;
    for seed in 0..300 {
        with_server(seed, async |rig| {
            // Some entries lie in two files.
            let pen = Pen { body_bytes: [10, 1500, 9000][seed as usize % 3], ..PEN };
            rig.store(pen, 0..20).await;
            scrub(rig, 1).await;
            rig.disk.flip_any_bit();
            scrub(rig, 2).await;
            repairs += u32::from(held(rig).await != [(0, 20)]);
            // It takes only those that it no longer holds.
            rig.write_back(pen, &pen.entries(0..20)).await;
            rig.power_cycle().await;
            assert_eq!(rig.read(pen, 0..20).await, pen.entries(0..20), "seed {seed}");
        });
    }
    assert!(repairs > 100, "only {repairs} flips have hit anything");
}

#[test]
fn damage_is_found_unasked_and_the_status_says_so() {
    with_server(1, async |rig| {
        rig.store(PEN, 0..30).await;
        assert_eq!(rig.survey(PEN, 0).await.scrub.age, None);
        [3, 29].into_iter().for_each(|lsn| rig.flip_near(PEN, lsn, IN_BODY));
        rig.world.sleep(MINUTE).await;
        assert_eq!(held(rig).await, [(0, 3), (4, 29)]);
        let report = rig.survey(PEN, 0).await.scrub;
        assert!(report.damaged == 2 && report.age.is_some_and(|it| it < MINUTE), "{report:?}");
    });
}

#[test]
fn a_damaged_summary_and_damaged_manifests_are_written_again() {
    with_server(6, async |rig| {
        rig.store(PEN, 0..30).await;
        rig.disk.flip_bit(&rig.place(PEN, 0).0, FILE_BYTES as usize - 1024 + 5);
        ["manifest-a", "manifest-b"].into_iter().for_each(|name| rig.disk.flip_bit(name, 4));
        scrub(rig, 1).await;
        assert_eq!(held(rig).await, [(0, 30)]);
        assert!(rig.power_cycle().await);
        assert_eq!(rig.read(PEN, 0..30).await, PEN.entries(0..30));
    });
}

#[test]
fn a_pass_takes_nothing_for_damage_while_files_are_filled_freed_and_used_again() {
    for seed in 0..10 {
        with_server(seed, async |rig| {
            let write = async {
                for start in (0..1500).step_by(30) {
                    rig.store(PEN, start..start + 30).await;
                    rig.survey(PEN, start).await;
                }
            };
            let scrub_for_ever = async {
                for wait in 0.. {
                    scrub(rig, wait).await;
                }
            };
            tokio::select! {
                biased;
                () = write => {}
                () = scrub_for_ever => {}
            }
            assert_eq!(rig.survey(PEN, 0).await.scrub.damaged, 0, "seed {seed}");
        });
    }
}

#[test]
fn no_pass_ends_while_reads_fail_and_nothing_is_given_up_unless_that_lasts() {
    with_server(2, async |rig| {
        rig.store(PEN, 0..5).await;
        rig.disk.fail_reads(true);
        assert!(rig.world.env().timeout(MINUTE / 2, scrub(rig, 1)).await.is_none());
        rig.disk.fail_reads(false);
        scrub(rig, 1).await;
        assert_eq!(held(rig).await, [(0, 5)]);
        rig.disk.fail_reads(true);
        scrub(rig, 2).await;
        assert_eq!(held(rig).await, []);
    });
}
