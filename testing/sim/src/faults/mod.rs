//! A spell of overlapping faults, after which everything that can be is put right.
//!
//! Each seed leaves out about half of the kinds, since a bug that needs two kinds many times over is hidden by
//! the other ten. Half of the faults are aimed: they strike just after some node has counted an event, and the
//! rarer the event, the likelier.

mod loss;
mod passing;
mod zones;

use std::sync::Arc;
use std::time::Duration;

use anabranch_platform::Task;
use anabranch_world::{Node, World};
use fastrand::Rng;
use futures::FutureExt;
use futures::future::BoxFuture;

use self::loss::Losses;
pub(crate) use self::loss::Victims;
pub(crate) use self::passing::put_right;
use crate::{Chance, Cluster, Process};

const LONGEST_AIM: Duration = Duration::from_millis(500);
/// Even the commonest event draws one fault in this many.
const COMMON_AFTER: u64 = 30;

/// Its name is counted each time that it strikes.
type Fault = (&'static str, fn(Strike) -> BoxFuture<'static, ()>);

macro_rules! faults {
    ($($module:ident::$fault:ident),* $(,)?) => {
        &[$((concat!("fault_", stringify!($fault)), |strike| $module::$fault(strike).boxed())),*]
    };
}

const FAULTS: &[Fault] = faults![
    passing::crash,
    passing::power_loss,
    passing::power_cut,
    passing::pause,
    passing::stutter,
    passing::sleeping_through_a_restart,
    passing::clock_jump,
    passing::reset,
    passing::isolation,
    passing::isolation_from_a_role,
    passing::impairment,
    passing::frayed_links,
    passing::partition,
    passing::delays,
    passing::registry_outage,
    passing::registry_writes_astray,
    passing::slow_disk,
    passing::stalled_disk,
    passing::full_disk,
    passing::failed_sync,
    loss::wipe,
    loss::old_copy,
    loss::flipped_bits,
    loss::lost_machine,
    loss::bad_disk_and_long_pause,
    loss::empty_folders,
];

/// In a cluster that has zones, one fault in [`ZONE_FAULT_ONE_IN`] is one of these instead.
const ZONE_FAULTS: &[Fault] = faults![zones::zone_power_loss, zones::zone_pause, zones::zone_cut_off];
const ZONE_FAULT_ONE_IN: u32 = 4;

#[derive(Clone, Debug)]
pub struct Storm {
    pub length: Duration,
    longest_gap: Duration,
    longest_fault: Duration,
    /// Places in [`FAULTS`], each as often as its weight.
    mix: Vec<usize>,
    /// Where its faults come from, unless they share the world's one stream of chance with the product.
    own_chance: Option<Rng>,
}

impl Storm {
    /// A storm whose kinds of fault, their order and their lengths depend only on the seed and `name`.
    pub fn named(world: &World, name: &str) -> Self {
        let mut rng = world.rng_for(name);
        Self { own_chance: Some(rng.fork()), ..Self::draw(&mut rng) }
    }

    pub fn draw(rng: &mut Rng) -> Self {
        let mut mix = vec![rng.usize(..FAULTS.len())];
        for fault in 0..FAULTS.len() {
            mix.extend(std::iter::repeat_n(fault, rng.pick(&[0, 0, 1, 5])));
        }
        Self {
            length: Duration::from_secs(rng.pick(&[2, 5, 10, 15])),
            longest_gap: Duration::from_millis(rng.pick(&[300, 1000, 4000])),
            longest_fault: Duration::from_secs(rng.pick(&[1, 5, 20])),
            mix,
            own_chance: None,
        }
    }

    pub async fn run(&self, cluster: &Arc<Cluster>) {
        self.run_with(cluster, Victims::default()).await;
    }

    /// Storms that share their `victims` together destroy no more than one may.
    pub(crate) async fn run_with(&self, cluster: &Arc<Cluster>, victims: Victims) {
        let (mut under_way, losses) = (Vec::new(), Arc::new(Losses::new(cluster, self.length, victims)));
        let strikes = self.strike_again_and_again(cluster, &losses, &mut under_way);
        cluster.world.env().timeout(self.length, strikes).await;
        let _finished = losses.must_finish.lock().await;
        drop(under_way);
        passing::put_right(cluster);
        tracing::info!("the storm is over");
    }

    async fn strike_again_and_again(
        &self,
        cluster: &Arc<Cluster>,
        losses: &Arc<Losses>,
        under_way: &mut Vec<Task>,
    ) {
        let (world, env) = (&cluster.world, cluster.world.env());
        let mut rng = self.own_chance.clone().unwrap_or_else(|| world.rng());
        // Aiming draws once for each event that the product counts.
        let mut for_aiming = self.own_chance.is_some().then(|| rng.fork());
        loop {
            world.sleep(Duration::from_micros(rng.up_to(self.longest_gap.as_micros() as u64, 6))).await;
            let aim = if rng.bool() {
                env.timeout(LONGEST_AIM, aim(cluster, for_aiming.as_mut().unwrap_or(&mut rng))).await
            } else {
                None
            };
            let span = Duration::from_micros(rng.up_to(self.longest_fault.as_micros() as u64, 7));
            let is_of_a_zone = cluster.shape.zones > 1 && rng.one_in(ZONE_FAULT_ONE_IN);
            let (name, fault) =
                if is_of_a_zone { rng.pick(ZONE_FAULTS) } else { FAULTS[rng.pick(&self.mix)] };
            let strike =
                Strike { cluster: cluster.clone(), losses: losses.clone(), rng: rng.fork(), aim, span };
            env.count(name);
            under_way.push(env.spawn(fault(strike)));
            cluster.check_disk_budgets();
        }
    }
}

async fn aim(cluster: &Cluster, rng: &mut Rng) -> Node {
    let world = &cluster.world;
    loop {
        let (node, event) = world.next_count().await;
        if rng.u64(..world.count(event).min(COMMON_AFTER)) == 0 {
            world.sleep(rng.span(cluster.conditions.latency * 8)).await;
            return node;
        }
    }
}

/// What one fault has to work with.
struct Strike {
    cluster: Arc<Cluster>,
    losses: Arc<Losses>,
    rng: Rng,
    aim: Option<Node>,
    span: Duration,
}

impl Strike {
    fn process(&mut self) -> Arc<Process> {
        self.victim_among(&self.cluster.processes())
    }

    fn log_server(&mut self) -> Arc<Process> {
        self.victim_among(&self.cluster.clone().log_servers)
    }

    fn victim_among(&mut self, processes: &[Arc<Process>]) -> Arc<Process> {
        let aimed = processes.iter().find(|process| Some(&process.node) == self.aim.as_ref());
        aimed.filter(|_| self.rng.bool()).cloned().unwrap_or_else(|| self.rng.pick(processes))
    }

    /// Waits for as long as this fault lasts.
    async fn last(&self) {
        self.cluster.world.sleep(self.span).await;
    }
}
