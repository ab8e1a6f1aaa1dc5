//! Faults that strike every host, log server and controller of one zone at the same moment.

use futures::future::join_all;

use super::{Strike, passing};
use crate::Chance;

impl Strike {
    fn zone(&mut self) -> usize {
        let aimed = self.aim.as_ref().and_then(|node| self.cluster.shape.zone_of(node.name()));
        aimed.unwrap_or_else(|| self.rng.usize(..self.cluster.shape.zones))
    }
}

/// Its servers come back one by one.
pub async fn zone_power_loss(mut strike: Strike) {
    let zone = strike.zone();
    let outages = strike.cluster.processes_in(zone).into_iter().map(|process| {
        process.lose_power();
        let outage = strike.cluster.world.sleep(strike.span + strike.rng.span(strike.span / 4));
        async move {
            outage.await;
            process.start();
        }
    });
    join_all(outages).await;
}

pub async fn zone_pause(mut strike: Strike) {
    let zone = strike.zone();
    let processes = strike.cluster.processes_in(zone);
    processes.iter().for_each(|process| process.node.pause());
    strike.last().await;
    processes.iter().for_each(|process| process.node.resume());
}

/// Half of the time it still reaches all that is in no zone, so that both sides can claim logs and have clients.
pub async fn zone_cut_off(mut strike: Strike) {
    let (zone, is_total, shape) = (Some(strike.zone()), strike.rng.bool(), strike.cluster.shape.clone());
    passing::cut(strike, |from, to| {
        let ends = [from, to].map(|node| shape.zone_of(node.name()));
        ends[0] != ends[1] && ends.contains(&zone) && (is_total || !ends.contains(&None))
    })
    .await;
}
