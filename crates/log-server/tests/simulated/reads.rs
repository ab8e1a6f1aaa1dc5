//! What a read gives, and where it stops.

use std::time::Duration;

use anabranch_wire::calls::log_server::{Entry, Parts};
use bytes::Bytes;
use futures::future::join_all;

use crate::rig::{PEN, Pen, QUIET, with_server};

fn heads(entries: Vec<Entry>) -> Vec<Entry> {
    entries.into_iter().map(|entry| Entry { body: Bytes::new(), ..entry }).collect()
}

#[test]
fn a_read_stops_at_its_range_at_what_is_held_and_after_max_bytes() {
    with_server(1, async |rig| {
        for lsn in 0..30 {
            join_all([rig.append(PEN, lsn), rig.append(QUIET, lsn)]).await;
        }
        rig.truncate(PEN, 3).await;
        assert_eq!(rig.read(PEN, 3..99).await, PEN.entries(3..30));
        assert_eq!(rig.read(QUIET, 5..9).await, QUIET.entries(5..9));
        assert_eq!(rig.read(PEN, 2..9).await, []);
        assert_eq!(rig.read(PEN, 30..31).await, []);
        assert_eq!(rig.read_parts(PEN, 3..30, Parts::Whole, 0).await, PEN.entries(3..4));
        assert_eq!(rig.read_parts(PEN, 3..30, Parts::Whole, 2000).await, PEN.entries(3..5));
        assert_eq!(rig.read_parts(PEN, 3..30, Parts::Heads, 2000).await, heads(PEN.entries(3..30)));
    });
}

#[test]
fn the_heads_of_many_entries_take_few_trips_to_the_disk() {
    with_server(2, async |rig| {
        let pen = Pen { body_bytes: 100, ..PEN };
        join_all((0..1200).map(|lsn| rig.append(pen, lsn))).await;
        let began = rig.world.elapsed();
        assert_eq!(rig.read_parts(pen, 0..1200, Parts::Heads, u32::MAX).await, heads(pen.entries(0..1200)));
        assert!(
            rig.world.elapsed() - began < Duration::from_millis(60),
            "a read each would take 50 µs or more"
        );
    });
}

#[test]
fn a_read_that_races_truncation_gives_only_the_right_bytes_and_harms_nothing() {
    for seed in 0..30 {
        with_server(seed, async |rig| {
            rig.store(PEN, 0..150).await;
            let overwrite = async {
                rig.survey(PEN, 150).await;
                join_all((150..300).map(|lsn| rig.append(PEN, lsn))).await
            };
            let (reads, _) =
                tokio::join!(biased; join_all((0..40).map(|_| rig.read(PEN, 0..150))), overwrite);
            for read in reads {
                assert_eq!(read, PEN.entries(0..read.len() as u64));
            }
            assert_eq!(rig.read(PEN, 150..300).await, PEN.entries(150..300));
            assert_eq!(rig.world.count("log_server_read_damaged_entry"), 0);
        });
    }
}

#[test]
fn an_entry_that_cannot_be_read_is_held_until_the_failure_has_lasted() {
    with_server(1, async |rig| {
        rig.store(PEN, 0..5).await;
        let disk = rig.node.disk();
        for _ in 0..2 {
            disk.fail_reads(true);
            assert_eq!(rig.read(PEN, 0..5).await, []);
            disk.fail_reads(false);
            assert_eq!(rig.read(PEN, 0..5).await, PEN.entries(0..5));
            rig.world.sleep(Duration::from_secs(61)).await;
        }
        disk.fail_reads(true);
        for held_runs in [1, 0] {
            assert_eq!(rig.read(PEN, 0..5).await, []);
            assert_eq!(rig.survey(PEN, 0).await.held.len(), held_runs);
            rig.world.sleep(Duration::from_secs(61)).await;
        }
    });
}
