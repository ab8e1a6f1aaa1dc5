//! Moves that nothing forces: writers hardly notice them.

use std::time::Duration;

use anabranch_client::NodeRole;

use super::trial::{Trial, at_seeds, ms};
use super::waits::WRITES;
use crate::rig::SECOND;

const LONGEST_WRITE: Duration = ms(50);

/// Waits until `moving` has ended and the cluster is whole, by when some container must have moved.
async fn require_painless(trial: &Trial, moving: impl Future<Output = anabranch_model::Result<()>>) {
    let (Trial { rig, world, .. }, before) = (trial, trial.takeovers().await);
    let began = world.elapsed();
    rig.deployment.finish("a move", moving).await;
    rig.deployment.finish("a whole cluster", rig.client.wait_until_whole(3, |_| {})).await;
    world.sleep(3 * SECOND).await;
    trial.require_waits_under(&WRITES, LONGEST_WRITE, &(began..world.elapsed()));
    trial.require(trial.takeovers().await > before, || "nothing moved".into());
}

#[test]
fn no_write_waits_over_50_ms_while_a_host_is_drained_stopped_and_brought_back() {
    at_seeds(6, async |trial| {
        let (host, client) = (trial.host(trial.victim()), &trial.rig.client);
        let drain = async {
            client.drain_node(NodeRole::Host, host.node.name(), |_| {}).await?;
            host.crash();
            Ok(())
        };
        require_painless(trial, drain).await;
        host.start();
        require_painless(trial, client.undrain_node(NodeRole::Host, host.node.name())).await;
    });
}

#[test]
fn no_write_waits_over_50_ms_when_a_host_that_crashed_gets_its_container_back() {
    at_seeds(6, async |trial| {
        let host = trial.host(trial.victim());
        host.crash();
        trial.world.sleep(4 * SECOND).await;
        host.start();
        require_painless(trial, async { Ok(()) }).await;
    });
}
