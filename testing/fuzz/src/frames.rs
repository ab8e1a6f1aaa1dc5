//! Hellos and frames with right checksums and wrong contents, sent to a server and to a caller.

use anabranch_model::{Checksum, codec};
use anabranch_platform::Socket;
use anabranch_wire::calls::registry::Get;
use anabranch_wire::rpc::PROTOCOL_VERSION;
use anabranch_world::World;
use futures::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::caller::Caller;
use crate::rig::small_cluster;
use crate::{Dice, PORT, SECOND};

pub fn frames(mut dice: Dice) {
    let heartbeat_ms = dice.edge() as u32;
    let mut bytes =
        [&b"anabrnch"[..], &PROTOCOL_VERSION.to_le_bytes(), &heartbeat_ms.to_le_bytes(), &[0; 8]].concat();
    let usual_kind = dice.pick(&[0, 3]);
    for number in 1..=dice.below(8) {
        bytes.extend(frame(&mut dice, usual_kind, number as u64));
    }
    if dice.one_in(4) {
        dice.spoil(&mut bytes);
    }
    World::run(0, async |world| {
        let (env, get) = (world.env(), Get { key: "key".into() });
        small_cluster(&world).await;
        let socket = env.connect(&world.node("registry").address(PORT)).await.expect("it is up");
        say(&world, socket, &bytes).await;
        assert_eq!(Caller::new(&world, "registry", Dice(&[])).peer.call(&get).await, Ok(None));

        let impostor = world.node("impostor");
        let mut listener = impostor.env().listen(&impostor.address(PORT)).await.expect("the port is free");
        let peer = Caller::new(&world, "impostor", Dice(&[])).peer;
        let (reply, replies) = (peer.call(&get), peer.subscribe(&get, 64));
        say(&world, listener.accept().await.expect("it is called"), &bytes).await;
        // The run's time limit ends it if either hangs.
        drop(futures::join!(reply, replies.count()));
    });
}

async fn say(world: &World, mut socket: Socket, bytes: &[u8]) {
    socket.writer.write_all(bytes).await.ok();
    world.env().timeout(SECOND, socket.reader.read_to_end(&mut Vec::new())).await;
}

fn frame(dice: &mut Dice, usual_kind: u8, usual_id: u64) -> Vec<u8> {
    let valid = dice.pick(&[codec::encode(&("key", 1000)), codec::encode("key"), vec![0], Vec::new()]);
    let (head, body) = (if dice.one_in(4) { dice.bend_bytes(&valid) } else { valid }, dice.bytes(4));
    let kind = if dice.one_in(3) { dice.below(9) as u8 } else { usual_kind };
    let method = [dice.pick(&[1, 1, 1, 9]), dice.pick(&[1, 2, 4, 9])];
    let id = if dice.one_in(4) { dice.pick(&[0, 1, 2, u64::MAX]) } else { usual_id };
    let mut size = |bytes: &[u8]| if dice.one_in(16) { dice.edge() as u32 } else { bytes.len() as u32 };
    let (head_bytes, body_bytes) = (size(&head), size(body));
    let numbers = [dice.edge() as u32, head_bytes, body_bytes, Checksum::of(&head).0].map(u32::to_le_bytes);
    let fields = [&[kind, method[0], method[1], 0][..], &id.to_le_bytes(), numbers.as_flattened()].concat();
    [&Checksum::of(&fields).0.to_le_bytes()[..], &fields, &head, body].concat()
}
