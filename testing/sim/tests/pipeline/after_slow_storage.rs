//! Storage takes a fifth of the load for half a minute, on machines whose networks have little to spare.

use std::cell::Cell;
use std::time::Duration;

use anabranch_client::{Client, Settings, Step, WorkerOptions};
use anabranch_sim::Shape;
use anabranch_sim::pipeline::{Deployment, Tuning};
use anabranch_storage::file_store;
use anabranch_world::{Conditions, Node, World};
use futures::future::{join, join_all};

use crate::rig::SECOND;

const HOSTS: u64 = 9;
const EVENT_BYTES: usize = 1000;
const OUTPUTS_PER_INPUT: u64 = 3;
const COMMIT_EVERY: Duration = Duration::from_secs(10);
const TERMINALS_PER_HOST: u64 = 66;
const TERMINAL_EVENTS_PER_S: f64 = 7.5;

async fn connect(deployment: &Deployment, node: &Node) -> Client {
    let (env, mut hosts) = (node.env(), deployment.host_addresses());
    let first = env.random() as usize % hosts.len();
    hosts.rotate_left(first);
    Client::connect_with(&env, &hosts[..3], Settings { call_deadline: None, ..Default::default() })
        .await
        .unwrap()
}

async fn write(deployment: &Deployment, node: Node, written: &Cell<u64>) {
    let env = node.env();
    env.sleep(2 * SECOND + SECOND.mul_f64(env.random_fraction())).await;
    let mut writer = connect(deployment, &node).await.stream("input").await.unwrap().writer();
    loop {
        env.sleep(SECOND.mul_f64(2.0 * env.random_fraction() / TERMINAL_EVENTS_PER_S)).await;
        drop(writer.write(env.random().to_le_bytes(), vec![0; EVENT_BYTES]).await.unwrap());
        written.update(|it| it + 1);
    }
}

async fn work(deployment: &Deployment, node: Node, committed: &Cell<u64>) {
    let (env, client) = (node.env(), connect(deployment, &node).await);
    let output = client.stream("output").await.unwrap();
    let options = WorkerOptions { commit_every: COMMIT_EVERY, ..Default::default() };
    let mut worker = client.stream("input").await.unwrap().worker("stage", options).await.unwrap();
    loop {
        match worker.step().await.unwrap() {
            Step::Events(events) => {
                for _ in events.into_iter().flat_map(|_| 0..OUTPUTS_PER_INPUT) {
                    worker.write(&output, env.random().to_le_bytes(), [0; EVENT_BYTES]).await.ok();
                }
            }
            Step::Tick(tick) => {
                if let Ok(Some(_)) = worker.commit().await {
                    committed.update(|it| it + tick.events);
                }
            }
        }
    }
}

/// Tiering the backlog takes about 20 s of what the networks have to spare.
#[test]
fn the_stage_keeps_its_rate_and_the_logs_are_calm_once_the_backlog_is_tiered() {
    World::run(0, async |world| {
        let mut tuning = Tuning { hosts: HOSTS as usize, ..Tuning::default() };
        tuning.shape = Shape { log_servers: HOSTS as usize, zones: 3, file_bytes: 256 << 10, ..tuning.shape };
        (tuning.host.object_bytes, tuning.host.bulk_window_bytes) = (2_000_000, 140_000);
        let deployment = Deployment::start(&world, tuning).await;
        world.set_conditions(Conditions { latency: SECOND / 500, partial_chance: 0.0, ..Default::default() });
        world.set_longest_poll(Duration::ZERO);
        world.sleep(3 * SECOND).await;
        let client = deployment.client().await;
        for (name, segments) in [("input", 4 * HOSTS as u32), ("output", 28 * HOSTS as u32)] {
            deployment.finish("a stream", client.create_stream(name, segments, Default::default())).await;
        }
        let node = |role: &str, number| world.node(&format!("{role}-{number}"));
        for it in 0..HOSTS {
            let machine = world.machine(&format!("machine-{it}"));
            machine.add(&node("host", it)).add(&node("log", it)).limit_packets(10_000);
        }

        let (written, committed) = (Cell::new(0), Cell::new(0));
        let terminals =
            (0..HOSTS * TERMINALS_PER_HOST).map(|it| write(&deployment, node("terminal", it), &written));
        let workers = (0..HOSTS * 5).map(|it| work(&deployment, node("worker", it), &committed));
        let logged_bytes = || (0..HOSTS).map(|it| node("log", it).received().bytes).sum::<u64>();
        let measure = async {
            world.sleep(22 * SECOND).await;
            let mut periods = Vec::new();
            for period in 0..7 {
                let write_bytes_per_s = Some(400_000 * HOSTS).filter(|_| (1..4).contains(&period));
                deployment
                    .set_storage(file_store::Conditions { write_bytes_per_s, ..Default::default() })
                    .await;
                let before_bytes = logged_bytes();
                world.sleep(COMMIT_EVERY).await;
                periods.push((written.get() - committed.get(), (logged_bytes() - before_bytes) / 1_000_000));
            }
            println!("events not yet committed, and MB logged: {periods:?}");
            let (calm, last) = (periods[0], periods[6]);
            assert!(periods[1].1 > 2 * calm.1, "the storage was not slow");
            assert!(periods[5..].iter().all(|it| it.0 < calm.0 * 3 / 2) && last.1 < calm.1 * 2);
        };
        tokio::select! {
            biased;
            () = measure => {}
            _ = join(join_all(terminals), join_all(workers)) => unreachable!("the load never ends"),
        }
    });
}
