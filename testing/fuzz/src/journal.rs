//! What a log leaves behind: a log server's files, and the batches in a state machine's entries.

use anabranch_ledger::{BodyPlace, Log, Parts, Replicated, SpaceClass, StateMachine};
use anabranch_model::{Lsn, codec};
use anabranch_platform::{AlignedBuffer, Disk};
use anabranch_world::World;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::rig::{restart, small_cluster, take_over};
use crate::{Dice, SECOND};

const ENTRIES: u8 = 20;

async fn append(log: &Log, head: Vec<u8>, body: Bytes) {
    log.acknowledgement(log.append(head.into(), body, SpaceClass::Data)).await.expect("there is no rival");
}

/// Spoils one server's journal and manifests. It must start, and the next owner must find every entry as it was.
pub fn files(mut dice: Dice) {
    World::run(0, async |world| {
        let cluster = small_cluster(&world).await;
        let (log, body) = (take_over(&cluster, 1).await, |number| vec![number; usize::from(number) * 100]);
        for number in 0..ENTRIES {
            append(&log, vec![number], body(number).into()).await;
        }
        world.sleep(dice.pick(&[0, 2]) * SECOND).await;
        drop(log);
        let victim = dice.pick(&cluster.log_servers);
        victim.crash();
        for _ in 0..=dice.below(8) {
            spoil_a_file(&victim.node.disk(), &mut dice).await.expect("the disk works");
        }
        restart(cluster.log_servers.iter());
        let log = take_over(&cluster, 2).await;
        assert_eq!(log.acknowledged(), Lsn(ENTRIES.into()));
        for number in 0..ENTRIES {
            let lsn = Lsn(number.into());
            let entries =
                log.reader().read(lsn..lsn.next(), Parts::Whole).await.expect("two copies are intact");
            assert!(entries[0].head == [number][..] && entries[0].body == body(number));
        }
    });
}

async fn spoil_a_file(disk: &dyn Disk, dice: &mut Dice<'_>) -> std::io::Result<()> {
    let names = disk.list().await?;
    let name = dice.pick(&names);
    let source = disk.open(&if dice.one_in(8) { dice.pick(&names) } else { name.clone() }).await?;
    let mut bytes = source.read(0, source.bytes() as usize).await?.to_vec();
    dice.spoil(&mut bytes);
    if dice.one_in(8) {
        bytes.truncate(dice.below(bytes.len()));
    }
    let buffer = AlignedBuffer::padded(&bytes, disk.block_bytes());
    disk.remove(&name).await?;
    disk.allocate(&name, buffer.len() as u64).await?.write_synced(0, buffer).await.map(drop)
}

#[derive(Default, Serialize, Deserialize)]
struct Names(Vec<String>);

impl StateMachine for Names {
    const VERSION: u8 = 1;
    type Record = String;

    fn apply(&mut self, name: String, _: BodyPlace) {
        self.0.push(name);
    }
}

/// Bends the entries of a state machine, and has another owner replay them. It may refuse to.
pub fn batches(mut dice: Dice) {
    World::run(0, async |world| {
        let cluster = small_cluster(&world).await;
        let log = take_over(&cluster, 1).await;
        let records = codec::encode(&(0_u8, true, true, [(1_u32, "a"), (2, "b")]));
        let snapshot = codec::encode(&(1_u8, true, true, vec!["a", "b"]));
        for _ in 0..=dice.below(3) {
            let mut head = [&[Names::VERSION][..], dice.pick(&[&records, &snapshot])].concat();
            for _ in 0..dice.below(3) {
                head = dice.bend_bytes(&head);
            }
            append(&log, head, Bytes::new()).await;
        }
        Replicated::<Names>::recover(take_over(&cluster, 2).await, &|_| ()).await.ok();
    });
}
