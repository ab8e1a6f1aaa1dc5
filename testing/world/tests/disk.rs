//! The simulated disk really has the faults that its model lists.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anabranch_platform::{AlignedBuffer, Disk, DiskFile};
use anabranch_world::{Node, World};

const SECTOR_BYTES: usize = 512;

fn sectors(count: usize, byte: u8) -> AlignedBuffer {
    AlignedBuffer::padded(&vec![byte; count * SECTOR_BYTES], SECTOR_BYTES)
}

/// A file of five sectors, each durably full of ones.
async fn file_of_ones(node: &Node) -> Arc<dyn DiskFile> {
    let file = node.disk().allocate("file", 5 * SECTOR_BYTES as u64).await.unwrap();
    file.write_synced(0, sectors(5, 1)).await.unwrap();
    file
}

/// One character for each sector: `1` or `2` for what fills it, and `?` for anything else.
async fn picture(file: &dyn DiskFile) -> String {
    let bytes = file.read(0, 1 << 20).await.unwrap();
    let character = |sector: &[u8]| match sector {
        _ if sector == [1; SECTOR_BYTES] => '1',
        _ if sector == [2; SECTOR_BYTES] => '2',
        _ => '?',
    };
    bytes.chunks(SECTOR_BYTES).map(character).collect()
}

#[test]
fn an_unsynced_write_survives_a_crash_but_a_later_power_loss_may_drop_tear_or_reorder_it() {
    let outcome = |seed| {
        World::run(seed, |world| async move {
            let node = world.node("a");
            let file = file_of_ones(&node).await;
            node.disk().stall(true);
            let writing = file.clone();
            node.start(
                |_| async move { drop(writing.write_synced(SECTOR_BYTES as u64, sectors(3, 2)).await) },
            );
            world.sleep(Duration::from_secs(1)).await;
            node.crash();
            assert_eq!(picture(&*file).await, "12221");
            node.lose_power();
            picture(&*file).await
        })
    };
    let outcomes: BTreeSet<_> = (0..300).map(outcome).collect();
    assert!(
        outcomes.iter().all(|picture| picture.starts_with('1') && picture.ends_with('1')),
        "{outcomes:?}"
    );
    for expected in ["11111", "12221", "12111", "11221", "122?1"] {
        assert!(outcomes.contains(expected), "{expected} is not among {outcomes:?}");
    }
}

#[test]
fn after_a_failed_sync_the_cache_shows_what_no_later_sync_writes() {
    World::run(1, |world| async move {
        let node = world.node("a");
        let file = file_of_ones(&node).await;
        node.disk().fail_next_sync();
        assert!(file.write_synced(0, sectors(5, 2)).await.is_err());
        file.write_synced(0, sectors(1, 2)).await.unwrap();
        assert_eq!(picture(&*file).await, "22222");

        file.settle().await.unwrap();
        let durable = picture(&*file).await;
        assert!(durable.starts_with('2') && durable.contains('1'), "{durable}");
        node.lose_power();
        assert_eq!(picture(&*file).await, durable);
    });
}

#[test]
fn a_disk_can_rot_fill_and_be_replaced_by_an_old_copy() {
    World::run(2, |world| async move {
        let (node, disk) = (world.node("a"), world.node("a").disk());
        let file = file_of_ones(&node).await;
        let copy = disk.copy();
        disk.flip_any_bit();
        assert_eq!(picture(&*file).await.matches('?').count(), 1);

        disk.set_capacity(Some(disk.used_bytes()));
        let refusal = disk.allocate("more", 512).await.err().map(|error| error.kind());
        assert_eq!(refusal, Some(std::io::ErrorKind::StorageFull));

        disk.wipe();
        assert!(disk.list().await.unwrap().is_empty());
        disk.restore(&copy);
        assert_eq!(picture(&*file).await, "11111");
    });
}
