//! The fault by which any call, of any service, is delivered again at any later time.
//!
//! Requests are copied from the wire, and sent again on new connections: to the node that they were meant for, or to
//! every node of its role, as a gateway that has been frozen might. That goes on for the rest of the run, from a
//! millisecond later until long after every memory that the scenario's settings give the store.

mod frames;
mod tap;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anabranch_platform::Task;
use anabranch_wire::calls::{
    control, events, file_store, health, log_server, orders, registry, standby, tokens,
};
use anabranch_wire::rpc::{Method, Service};
use anabranch_world::{Node, World};
use fastrand::Rng;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;

use self::frames::{Frames, Kind};
use self::tap::{Chooser, CopiedCall, Tap};
use crate::cluster::address_of;
use crate::credential::Credential;
use crate::{Chance, Cluster};

const LONGEST_DELAY: Duration = Duration::from_secs(16);
/// How long a copy's connection stays open, unless it is answered.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// What is counted when a server answers a copy, by service and call.
static ANSWERED: LazyLock<BTreeMap<(u8, u8), String>> = LazyLock::new(|| {
    let services = [
        ("registry", registry::RegistryCall::CALLS),
        ("log_server", log_server::LogServerCall::CALLS),
        ("file_store", file_store::FileStoreCall::CALLS),
        ("events", events::EventsCall::CALLS),
        ("control", control::ControlCall::CALLS),
        ("orders", orders::OrdersCall::CALLS),
        ("standby", standby::StandbyCall::CALLS),
        ("health", health::HealthCall::CALLS),
        ("tokens", tokens::TokensCall::CALLS),
    ];
    let calls =
        services.into_iter().flat_map(|(service, calls)| calls.iter().map(move |call| (service, call)));
    calls
        .map(|(service, (it, name))| ((it.service, it.call), format!("redelivered_{service}_{name}")))
        .collect()
});

pub struct Redelivery {
    chooser: Arc<Mutex<Chooser>>,
    copies: Mutex<Option<mpsc::UnboundedReceiver<CopiedCall>>>,
    kept: Arc<Mutex<Vec<CopiedCall>>>,
}

impl Redelivery {
    /// Call it before any node connects. The scenario's own connections are left alone.
    pub fn install(world: &World) -> Self {
        let (sender, copies) = mpsc::unbounded_channel();
        let chooser = Arc::new(Mutex::new(Chooser::new(world.rng(), sender)));
        let (shared, credential_bytes) =
            (chooser.clone(), if world.env().is_secure() { Credential::BYTES } else { 0 });
        world.tap_connections(move |caller, server| {
            (caller != World::SCENARIO_NODE)
                .then(|| Box::new(Tap::new(&shared, caller, server, credential_bytes)) as _)
        });
        Self { chooser, copies: Mutex::new(Some(copies)), kept: Arc::default() }
    }

    /// Begins to copy calls. The copies are delivered, again and again, until the task is dropped.
    pub fn start(&self, cluster: &Arc<Cluster>) -> Task {
        let (cluster, kept, mut rng) = (cluster.clone(), self.kept.clone(), cluster.world.rng());
        let mut copies = self.copies.lock().take().expect("it is started once");
        self.chooser.lock().longest_gap = Some(Duration::from_secs(rng.pick(&[2, 8, 30])));
        cluster.world.env().spawn(async move {
            let (env, mut under_way) = (cluster.world.env(), Vec::new());
            while let Some(copy) = copies.recv().await {
                tracing::debug!(call = name_of(copy.method), copy.server, copy.was_held_up, "copied");
                env.count(if copy.was_held_up { "fault_call_held_up" } else { "fault_call_copied" });
                kept.lock().push(copy.clone());
                under_way.push(env.spawn(deliver_now_and_then(cluster.clone(), copy, rng.fork())));
            }
        })
    }

    pub fn stop_copying(&self) {
        self.chooser.lock().longest_gap = None;
    }

    /// Delivers every copy that was ever made once more, in any order.
    pub async fn deliver_all(&self, cluster: &Arc<Cluster>) {
        let (env, mut rng, copies) = (cluster.world.env(), cluster.world.rng(), self.kept.lock().clone());
        let deliveries = copies.into_iter().map(|copy| {
            let (cluster, mut rng) = (cluster.clone(), rng.fork());
            env.spawn(async move {
                cluster.world.sleep(ANSWER_TIMEOUT.mul_f64(rng.f64())).await;
                deliver(&cluster, &copy, &mut rng).await;
            })
        });
        join_all(deliveries).await;
    }
}

/// A node is named for its role, and then numbered.
fn role_of(node: &str) -> &str {
    node.split_once('-').map_or(node, |(role, _)| role)
}

fn name_of(Method { service, call }: Method) -> &'static str {
    ANSWERED.get(&(service, call)).unwrap_or_else(|| panic!("service {service} is not listed"))
}

async fn deliver_now_and_then(cluster: Arc<Cluster>, copy: CopiedCall, mut rng: Rng) {
    loop {
        // Half of the delays are about as long as an administrator takes to change its mind.
        let octaves = rng.pick(&[5, 14]);
        cluster
            .world
            .sleep(Duration::from_micros(rng.up_to(LONGEST_DELAY.as_micros() as u64, octaves)))
            .await;
        deliver(&cluster, &copy, &mut rng).await;
        if rng.bool() {
            return;
        }
    }
}

async fn deliver(cluster: &Cluster, copy: &CopiedCall, rng: &mut Rng) {
    let (env, is_to_all) = (cluster.world.env(), rng.bool());
    let mut servers = cluster.processes();
    servers.retain(|it| match is_to_all {
        true => role_of(it.node.name()) == role_of(&copy.server),
        false => it.node.name() == copy.server,
    });
    let calls =
        servers.iter().map(|server| env.timeout(ANSWER_TIMEOUT, call(&cluster.world, &server.node, copy)));
    join_all(calls).await;
}

async fn call(world: &World, server: &Node, copy: &CopiedCall) -> std::io::Result<()> {
    let (env, name) = (world.env().with_tls(Some(Credential::NONE)), name_of(copy.method));
    let mut socket = env.connect(&address_of(server)).await?;
    tracing::debug!(call = name, %server, "delivering a copy");
    socket.writer.write_all(&copy.bytes).await?;
    let (mut answers, mut bytes) = (Frames::default(), [0; 512]);
    while let read @ 1.. = socket.reader.read(&mut bytes).await? {
        answers.push(&bytes[..read]);
        if std::iter::from_fn(|| answers.pop()).any(|frame| frame.kind != Kind::Other) {
            env.count(name);
            break;
        }
    }
    Ok(())
}
