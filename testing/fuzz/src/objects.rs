//! Spoils long-term objects, which hold both events and index pages. A reader gets the right events, or an error.

use anabranch_model::Error;
use anabranch_sim::pipeline::{Deployment, Tuning};
use anabranch_world::World;

use crate::rig::{read_all, restart};
use crate::{Dice, SECOND};

const EVENTS: u8 = 12;

pub fn blocks_and_pages(dice: Dice) {
    spoil_and_read(Dice(dice.0), false, 40);
    spoil_and_read(dice, true, 300_000);
}

fn spoil_and_read(mut dice: Dice, compresses: bool, bytes: usize) {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: 1, ..Tuning::default() };
        (tuning.host.tier_after, tuning.host.page_extents) = (SECOND / 10, 2);
        tuning.host.compresses_objects = compresses;
        let deployment = Deployment::start(&world, tuning).await;
        let client = deployment.client().await;
        let stream = deployment.finish("a creation", client.create_stream("a", 1, Default::default())).await;
        for number in 0..EVENTS {
            let write = async { stream.writer().write("key", vec![number; bytes]).await?.await };
            deployment.finish("a write", write).await;
            world.sleep(SECOND / 2).await;
        }
        let (names, objects): (Vec<_>, Vec<_>) = deployment.objects().into_iter().unzip();
        for _ in 0..dice.below(3) {
            deployment.backend.damage(&dice.pick(&names), |bytes| match dice.below(5) {
                0 => bytes.truncate(dice.below(bytes.len())),
                1 => bytes.extend(dice.bytes(64)),
                2 => *bytes = dice.pick(&objects).to_vec(),
                _ => dice.spoil(bytes),
            });
        }
        restart(deployment.hosts().iter());
        match world.env().timeout(60 * SECOND, read_all(&stream)).await.expect("the reader hangs") {
            Ok(events) => {
                assert!(
                    events
                        .iter()
                        .map(|it| it.event.payload().to_vec())
                        .eq((0..EVENTS).map(|it| vec![it; bytes]))
                );
                assert!(world.count("index_page_read") > 0);
            }
            Err(error) => assert!(matches!(error, Error::Damaged(_)), "{error}"),
        }
    });
}
