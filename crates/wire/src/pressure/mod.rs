//! How a host or a leader lets it be known that it is overloaded, and not dead.
//!
//! When clients fill a machine's packet queue, all its connections stall, since each needs packets in both directions.
//! To its observers it is then as silent as a frozen one. But it can still send. So for as long as it is in trouble, it
//! sends the controller that judges it a [`Beacon`], which needs no answer. A node that is well sends none.

mod beacon;
mod meter;
#[cfg(test)]
mod tests;
mod tuning;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anabranch_model::{Address, BootId};
use anabranch_platform::{DatagramRole, DatagramSocket, Env};
use bytes::Bytes;
use parking_lot::Mutex;

use self::meter::{LoadMeter, Work};
use self::tuning::{IDLE_TICK, TICK};
use crate::calls::health::{Component, Load, PROBE_PADDING, Pressure, ProbeReply, RoutesSummary, TimedProbe};
use crate::rpc::Inbound;

pub use beacon::{Beacon, BeaconKey, MAX_BEACON_BYTES};

/// Measures one node's pressure, and sends its beacons.
#[derive(Clone, Default)]
pub struct PressureGauge(Arc<Shared>);

#[derive(Default)]
struct Shared {
    requests: AtomicU64,
    containers: AtomicU32,
    beacons: AtomicU64,
    meter: Mutex<LoadMeter>,
}

impl PressureGauge {
    /// For each request that brings work from a client, directly or through another host.
    pub fn count_request(&self) {
        self.0.requests.fetch_add(1, Relaxed);
    }

    pub fn set_containers(&self, containers: usize) {
        self.0.containers.store(containers as u32, Relaxed);
    }

    /// For a leader, whose machine may be overloaded along with most hosts' although it has little to do itself.
    pub fn set_common_delay(&self, up_to: Duration) {
        self.0.meter.lock().common_delay = up_to;
    }

    pub fn record_peer(&self, proven: Load) {
        self.0.meter.lock().record_peer(proven);
    }

    pub fn is_idle(&self) -> bool {
        self.0.meter.lock().is_idle()
    }

    pub fn pressure(&self) -> Option<Pressure> {
        self.0.meter.lock().pressure()
    }

    /// A node that is replaced for being busy only makes the others busier, so the reply goes ahead of its backlog.
    pub fn answer_probe(&self, env: &Env, routes: Option<RoutesSummary>, probe: Inbound<TimedProbe>) {
        let (proven, is_idle) = {
            let mut meter = self.0.meter.lock();
            meter.record_probe(&probe.request, env.now());
            (meter.proven(), meter.is_idle())
        };
        probe.responder.hasten();
        probe.responder.reply_with(
            &ProbeReply { cpu_time: env.cpu_time(), awake_for: env.awake_for(), proven, is_idle, routes },
            &[Bytes::from_static(&PROBE_PADDING)],
        );
    }

    /// Measures afresh, and sends beacons to the controllers that `receivers` names. Spawn it ahead of the node's backlog.
    pub async fn run(
        self,
        env: Env,
        (sender, boot): (Component, BootId),
        receivers: impl Fn() -> Vec<(Address, BeaconKey)>,
    ) -> Infallible {
        let (Shared { requests, containers, beacons, meter }, mut sockets) = (&*self.0, BTreeMap::new());
        *meter.lock() = LoadMeter::default();
        loop {
            env.sleep_roughly(if self.is_idle() { IDLE_TICK } else { TICK }).await;
            let (pressure, is_missed) = {
                let (requests, containers) = (requests.load(Relaxed), containers.load(Relaxed));
                let mut meter = meter.lock();
                meter.tick(Work { requests, cpu_time: env.cpu_time(), containers }, env.now());
                (meter.pressure(), meter.is_missed(env.now()))
            };
            if pressure.is_none() && !is_missed {
                // A name may stand for another address by the next time.
                sockets.clear();
                continue;
            }
            let beacon =
                Beacon { sender: sender.clone(), boot, number: beacons.fetch_add(1, Relaxed), pressure };
            for (address, key) in receivers() {
                if !sockets.contains_key(&address) {
                    sockets.extend(open_socket(&env, &address).await.map(|it| (address.clone(), it)));
                }
                if let Some((to, socket)) = sockets.get(&address) {
                    socket.send(*to, &key.seal_at(env.level().get(), &beacon));
                }
            }
        }
    }
}

async fn open_socket(env: &Env, address: &Address) -> Option<(SocketAddr, Box<dyn DatagramSocket>)> {
    let to = env.timeout(TICK, env.resolve(address)).await?.ok()?;
    Some((to, env.open_datagram_socket(DatagramRole::Calling(to)).ok()?))
}
