//! A busy host's shards are on different threads, and then pass appends and answers to each other.

use anabranch_sim::pipeline::SCENARIO;
use anabranch_world::World;

fn trace_of_a_storm(seed: u64) -> u64 {
    World::run(seed, async |world| {
        world.feign_threads(3);
        (SCENARIO.run)(world.clone()).await;
        world.trace()
    })
}

#[test]
fn the_whole_store_keeps_its_promises_while_shards_change_threads() {
    (0..24).for_each(|seed| _ = trace_of_a_storm(seed));
}

#[test]
fn a_seed_decides_on_which_threads_they_are() {
    assert_eq!(trace_of_a_storm(24), trace_of_a_storm(24));
}
