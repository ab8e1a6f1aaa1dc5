//! The `redelivery` scenario: `pipeline`, with administrators who race the load, while any call may arrive again.
//!
//! A third of the clusters are secure. Each is inspected throughout, and must always be as its administrators were told. Copies go on arriving
//! after the storm, and each arrives once more after the actors have stopped, after the hosts have restarted, and
//! after the store has been emptied.

use std::sync::Arc;
use std::time::Duration;

use anabranch_client::Client;
use anabranch_registry::Registry;
use anabranch_world::World;
use futures::FutureExt;

use super::administration::Administration;
use super::{Trial, paths};
use crate::credential::Credential;
use crate::redelivery::Redelivery;
use crate::{Chance, Scenario};

const INSPECT_EVERY: Duration = Duration::from_millis(200);

pub const REDELIVERY: Scenario = Scenario {
    name: "redelivery",
    run: |world| run(world).boxed_local(),
    must_reach: paths::REDELIVERED,
    must_reach_in_a_soak: &[],
};

async fn run(world: World) {
    let mut rng = world.rng();
    if rng.one_in(3) {
        world.set_tls(Credential::node());
    }
    let redelivery = Redelivery::install(&world);
    let trial = Trial::start(&world, Some(super::Extra::Administrators), &mut rng).await;
    let (cluster, administration) = (&trial.deployment.cluster, &trial.play.administration);
    let registry = Registry::new(&world.env(), cluster.registry.sound_path());
    let inspect =
        inspect_for_ever(world.clone(), administration.clone(), trial.client.clone(), registry.clone());
    let (inspecting, delivering) = (world.env().spawn(inspect), redelivery.start(cluster));

    // In a heavy storm, few administrators get as far as changing their minds.
    world.sleep(Duration::from_secs(rng.pick(&[0, 5, 10]))).await;
    trial.weather_storm(&mut rng).await;
    redelivery.stop_copying();
    trial.await_actors().await;
    redelivery.deliver_all(cluster).await;
    let trimmed_until = trial.end_retention().await;
    let cut = trial.await_stages().await;
    trial.performers.iter().for_each(|performer| performer.crash());
    trial.restart_hosts().await;
    drop(delivering);
    redelivery.deliver_all(cluster).await;
    drop(inspecting);
    trial.deployment.finish("the last inspection", administration.inspect(&trial.client, &registry)).await;
    trial.judge(cut, trimmed_until).await;

    trial.empty_the_store(&mut rng).await;
    redelivery.deliver_all(cluster).await;
    trial.await_empty_store().await;
    trial.drop_old_numbers().await;
}

async fn inspect_for_ever(
    world: World,
    administration: Arc<Administration>,
    client: Client,
    registry: Registry,
) {
    loop {
        if let Err(error) = administration.inspect(&client, &registry).await {
            assert!(!error.is_refusal(), "an inspection was refused: {error}");
        }
        world.sleep(INSPECT_EVERY).await;
    }
}
