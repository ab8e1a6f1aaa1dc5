//! Bends registry records in the format of release 0.1.0, which are read through a migration as the logs' records are.
//!
//! What is read must be just what the release's own types would have made of those bytes.

use anabranch_model::{Address, BootId, Machine, NodeName, codec};
use anabranch_registry::records::{HostRecord, LogRecord, LogServerRecord, ObjectManifest};
use anabranch_registry::{Location, Record};
use anabranch_wire::calls::registry::CompareAndSet;
use anabranch_world::World;

use crate::caller::Caller;
use crate::rig::small_cluster;
use crate::{Dice, PORT};

const RELEASED_VERSION: u8 = 6;

type ReleasedHost = (NodeName, Machine, Address, BootId, u32, bool);

pub fn records(mut dice: Dice) {
    World::run(0, async |world| {
        // They would rightly stop at a record of theirs that cannot be read.
        small_cluster(&world).await.log_servers.iter().for_each(|it| it.lose_for_good());
        let registry = Location::Embedded(world.node("registry").address(PORT)).connect(&world.env());
        let peer = Caller::new(&world, "registry", Dice(&[])).peer;
        let store = async |key, record: &[u8]| {
            let value = Some([&[RELEASED_VERSION], record].concat().into());
            peer.call(&CompareAndSet { key, expected: None, value }).await.expect("the registry is up");
        };
        for number in 0..dice.below(50) {
            let name: NodeName = format!("host-{number}").parse().expect("it is valid");
            let mut bytes = codec::encode(&(&name, "b", "c:1", BootId(7), 1_u32, true));
            (0..dice.below(3)).for_each(|_| bytes = dice.bend_bytes(&bytes));
            store(format!("{}{name}", HostRecord::FOLDER), &bytes).await;
            let found = registry.get::<HostRecord>(&name).await.ok().flatten().map(|it| it.value);
            let found =
                found.map(|it| (it.name, it.machine, it.address, it.boot, it.containers, it.draining));
            assert_eq!(found, codec::decode::<ReleasedHost>(&bytes).ok());
        }
        for folder in [LogRecord::FOLDER, LogServerRecord::FOLDER, ObjectManifest::FOLDER] {
            store(format!("{folder}9"), dice.bytes(100)).await;
        }
        drop(futures::join!(
            registry.list::<LogRecord>(),
            registry.list::<LogServerRecord>(),
            registry.list::<ObjectManifest>()
        ));
    });
}
