//! Machines that carry only so many packets, and enough terminals to overload them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use anabranch_client::{Client, Settings, Writer};
use anabranch_platform::{Env, Task};
use anabranch_world::Machine;

use super::trial::{MACHINES, Trial, ms};
use crate::rig::SECOND;

pub const PACKETS_PER_S: u32 = 2500;
/// About what a machine has room for, beside the nodes' own traffic.
pub const HOST_CAPACITY_PER_S: u32 = 1000;
const TERMINALS: usize = 600;

impl Trial {
    pub fn machine(&self, number: usize) -> Machine {
        self.world.machine(&format!("machine-{}", number % MACHINES))
    }

    /// Each machine has a host, and the first three have a controller too.
    pub fn limit_machines(&self, packets_per_s: u32) {
        for (role, lead_packets_per_s) in [("host", 0), ("controller", 700)] {
            for (number, node) in self.all(role).iter().enumerate() {
                self.machine(number).add(node).limit_packets(packets_per_s + lead_packets_per_s);
            }
        }
    }

    pub fn dropped_packets(&self) -> u64 {
        self.all("host").iter().map(|host| host.received().dropped).sum()
    }
}

/// Its terminals write to a stream of their own, at a rate that does not depend on the answers.
pub struct Crowd {
    events_per_s: Arc<AtomicU32>,
    _task: Task,
}

impl Crowd {
    /// Returns once the hosts have carried `events_per_s` for some seconds, on limited machines.
    pub async fn gather(trial: &Trial, segments: u32, events_per_s: u32) -> Self {
        let crowd = Self::without_limits(trial, segments, events_per_s).await;
        trial.limit_machines(PACKETS_PER_S);
        trial.world.sleep(4 * SECOND).await;
        assert_eq!(trial.dropped_packets(), 0, "the usual load is too much already");
        crowd
    }

    pub async fn without_limits(trial: &Trial, segments: u32, events_per_s: u32) -> Self {
        trial.rig.client.create_stream("crowd", segments, Default::default()).await.unwrap();
        let (env, hosts) = (trial.world.node("crowd").env(), trial.rig.deployment.host_addresses());
        let mut writers = Vec::new();
        for _ in 0..TERMINALS {
            let client = Client::connect_with(&env, &hosts, Settings::default()).await.unwrap();
            writers.push(client.stream("crowd").await.unwrap().writer());
        }
        let events_per_s = Arc::new(AtomicU32::new(events_per_s));
        let _task = env.spawn(offer(env.clone(), writers, events_per_s.clone()));
        trial.world.sleep(3 * SECOND).await;
        Self { events_per_s, _task }
    }

    pub fn offer(&self, events_per_s: u32) {
        self.events_per_s.store(events_per_s, Relaxed);
    }
}

async fn offer(env: Env, mut writers: Vec<Writer>, events_per_s: Arc<AtomicU32>) {
    let (mut thousandths, mut due) = (0, env.now());
    loop {
        due += ms(1);
        env.sleep_until(due).await;
        thousandths += events_per_s.load(Relaxed);
        for _ in 0..thousandths / 1000 {
            let writer = &mut writers[env.random() as usize % TERMINALS];
            drop(writer.write(env.random().to_le_bytes(), "12.50").await.unwrap());
        }
        thousandths %= 1000;
    }
}
