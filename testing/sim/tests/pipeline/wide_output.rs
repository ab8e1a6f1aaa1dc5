//! A stage's output bypasses the log, in one call for each host, however many containers it is spread over.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anabranch_client::{Client, Step, WorkerOptions};
use anabranch_model::Address;
use anabranch_platform::Env;
use anabranch_sim::pipeline::{Deployment, Tuning};
use anabranch_world::World;

use crate::rig::{Rig, SECOND};

const WORKERS: u32 = 36;
const COMMIT_EVERY: Duration = Duration::from_secs(10);
/// Each worker writes as much as one of Fenwick's: 300 events of this size in a second.
const EVENT_BYTES: usize = 1000;
const INPUTS_PER_S: u32 = 5;
const OUTPUTS_PER_INPUT: u32 = 60;

#[derive(Debug)]
struct Cost {
    /// All that the log servers receive counts, whatever it is for.
    log_bytes_per_byte: f64,
    calls_per_transaction: u64,
}

async fn work(env: Env, hosts: Vec<Address>, committed_bytes: Arc<AtomicU64>) {
    let client = Client::connect_with(&env, &hosts, Default::default()).await.unwrap();
    let (input, output) = (client.stream("payments").await.unwrap(), client.stream("output").await.unwrap());
    let options = WorkerOptions { commit_every: COMMIT_EVERY, ..Default::default() };
    let (mut worker, mut bytes) = (input.worker("stage", options).await.unwrap(), 0);
    loop {
        match worker.step().await.unwrap() {
            Step::Events(batch) => {
                for _ in batch.into_iter().flat_map(|_| 0..OUTPUTS_PER_INPUT) {
                    worker.write(&output, env.random().to_le_bytes(), [0; EVENT_BYTES]).await.unwrap();
                    bytes += EVENT_BYTES as u64;
                }
            }
            Step::Tick(_) => {
                worker.commit().await.unwrap();
                committed_bytes.fetch_add(std::mem::take(&mut bytes), Relaxed);
            }
        }
    }
}

fn cost(hosts: usize, containers: u32) -> Cost {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts, ..Tuning::default() };
        // There are few workers, so objects are made smaller to match.
        (tuning.host.containers, tuning.host.object_bytes) = (containers, 128 << 10);
        tuning.shape.log_servers = hosts.min(30);
        let deployment = Deployment::start(&world, tuning).await;
        // All nodes share one clock, so their computing must take no time.
        world.set_longest_poll(Duration::ZERO);
        let rig = Rig::on(&world, deployment, WORKERS).await;
        let output = rig.client.create_stream("output", hosts as u32 * containers, Default::default());
        rig.deployment.finish("a stream", output).await;
        let committed_bytes = Arc::new(AtomicU64::new(0));
        for env in (0..WORKERS).map(|it| world.node(&format!("worker-{it}")).env()) {
            env.spawn(work(env.clone(), rig.deployment.host_addresses(), committed_bytes.clone())).detach();
        }
        world.sleep(SECOND).await;
        let (mut writer, env) = (rig.stream.writer(), world.env());
        let _feed = world.env().spawn::<()>(async move {
            loop {
                drop(writer.write(env.random().to_le_bytes(), "input").await.unwrap());
                env.sleep(SECOND / (WORKERS * INPUTS_PER_S)).await;
            }
        });
        let servers = &rig.deployment.cluster.log_servers;
        let logged_bytes = || servers.iter().map(|it| it.node.received().bytes).sum();
        let counts = || [committed_bytes.load(Relaxed), logged_bytes(), world.count("shadows_sent")];
        // The first transactions are short, and open the connections.
        while committed_bytes.load(Relaxed) == 0 {
            world.sleep(SECOND / 10).await;
        }
        world.sleep(2 * SECOND).await;
        let before = counts();
        world.sleep(COMMIT_EVERY).await;
        let [output_bytes, log_bytes, calls] = [0, 1, 2].map(|it| counts()[it] - before[it]);
        Cost {
            log_bytes_per_byte: log_bytes as f64 / output_bytes as f64,
            calls_per_transaction: calls / u64::from(WORKERS),
        }
    })
}

#[test]
fn output_for_300_containers_on_ten_hosts_bypasses_the_log_in_a_call_or_two_to_each() {
    let cost = cost(10, 30);
    assert!(cost.log_bytes_per_byte < 0.3 && cost.calls_per_transaction < 20, "{cost:?}");
}

#[test]
fn output_for_300_hosts_bypasses_the_log() {
    let cost = cost(300, 1);
    assert!(cost.log_bytes_per_byte < 0.3 && cost.calls_per_transaction < 330, "{cost:?}");
}
