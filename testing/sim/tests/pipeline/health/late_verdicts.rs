//! A failure that no leader judged when it began is judged later.

use anabranch_world::Node;

use super::trial::at_seeds;
use crate::rig::SECOND;

#[test]
fn a_frozen_log_server_gets_its_verdict_though_every_log_has_left_it_already() {
    at_seeds(1, async |trial| {
        trial.all("controller").iter().for_each(Node::pause);
        trial.log_server(0).pause();
        trial.world.sleep(10 * SECOND).await;
        trial.all("controller").iter().for_each(Node::resume);
        trial.world.sleep(4 * SECOND).await;
        trial.require(trial.world.count("log_server_found_sick") > 0, || "it has no verdict".into());
    });
}
