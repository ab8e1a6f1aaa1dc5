//! Streams share the leader's time for beginning passes, and the room for their bases.

use anabranch_client::{Compaction, Stream};
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::control::Cause;
use anabranch_world::World;

use crate::compaction::table::*;
use crate::rig::{Rig, SECOND};

async fn start_with_tables(world: &World, tuning: Tuning, segments: u32) -> (Rig, Vec<Stream>) {
    let (rig, mut tables) = (Rig::start(world, tuning, 1).await, Vec::new());
    add_compactors(&rig, "compactor", 1000);
    for number in 10..40 {
        let table =
            rig.client.create_stream(&format!("table-{number}"), segments, Default::default()).await.unwrap();
        table.set_compaction(Some(Compaction::default())).await.unwrap();
        tables.push(table);
    }
    (rig, tables)
}

/// Keeps all of them due for a pass for so many seconds. Gives how many have had one.
async fn count_compacted_while_busy(rig: &Rig, tables: &[Stream], seconds: u32) -> usize {
    let cuts =
        async || futures::future::try_join_all(tables.iter().map(Stream::compacted_until)).await.unwrap();
    let before = cuts().await;
    for _ in 0..4 * seconds {
        for table in tables {
            drop(table.writer().write("key", "value").await.unwrap());
        }
        rig.world.sleep(SECOND / 4).await;
    }
    cuts().await.iter().zip(&before).filter(|(now, before)| now != before).count()
}

#[test]
fn a_leader_that_is_always_out_of_time_begins_passes_for_every_stream() {
    World::run(0, async |world| {
        let mut tuning = hasty();
        (tuning.controller.time_slice, tuning.controller.sample_interval) = (ms(0), SECOND);
        let (rig, tables) = start_with_tables(&world, tuning, 1).await;
        assert_eq!(count_compacted_while_busy(&rig, &tables, 40).await, tables.len());
    });
}

/// The streams take about 30 KB, and a base of each would take as much again.
#[test]
fn bases_stay_within_the_room_for_metadata_and_those_that_fit_keep_being_replaced() {
    World::run(0, async |world| {
        let mut tuning = hasty();
        tuning.controller.limits.metadata_bytes = 56_000;
        let (rig, tables) = start_with_tables(&world, tuning, 8).await;
        let with_bases = count_compacted_while_busy(&rig, &tables, 20).await;
        assert!((5..15).contains(&with_bases), "{with_bases} streams have bases");
        assert_eq!(count_compacted_while_busy(&rig, &tables, 40).await, with_bases);
        let mut problems = rig.client.status().await.unwrap().problems;
        problems.retain(|it| it.cause == Cause::CannotCompact);
        assert!(
            !problems.is_empty() && problems.iter().all(|it| format!("{it:?}").contains("metadata-bytes"))
        );

        for table in &tables[..20] {
            table.delete().await.unwrap();
        }
        assert_eq!(count_compacted_while_busy(&rig, &tables[20..], 10).await, 10);
        assert!(
            rig.client.status().await.unwrap().problems.iter().all(|it| it.cause != Cause::CannotCompact)
        );
    });
}
