//! A worker that has passed only other workers' events commits that too, or retention would overtake its group.

use anabranch_client::{Stream, Worker, WorkerOptions};

use crate::SECOND;
use crate::rig::{Cluster, run};

async fn work_for(cluster: &Cluster, workers: &mut [Worker], seconds: u32) {
    let work = workers.iter_mut().map(async |worker| {
        loop {
            worker.next_batch().await.unwrap().into_iter().for_each(drop);
            worker.finish_batch();
        }
    });
    cluster.world.env().timeout(SECOND * seconds, futures::future::join_all(work)).await;
}

async fn join(input: &Stream, group: &str) -> Worker {
    input.worker(group, WorkerOptions { commit_every: SECOND / 2, ..Default::default() }).await.unwrap()
}

#[test]
fn an_idle_worker_commits_its_position_within_seconds_and_before_it_gives_up_keys() {
    run(1, async |cluster| {
        let admin = cluster.client("admin").await;
        for name in ["waits", "releases", "leaves"] {
            let input = cluster.stream(name, 1).await;
            let mut workers = vec![join(&input, name).await, join(&input, name).await];
            work_for(&cluster, &mut workers, 1).await;
            crate::events::write(&input, 0..1).await;
            work_for(&cluster, &mut workers, 2).await;
            let tail = input.tail().await.unwrap();
            assert_ne!(admin.group(name).await.unwrap().position, tail);
            match name {
                "waits" => work_for(&cluster, &mut workers, 3).await,
                "releases" => {
                    workers.extend([join(&input, name).await, join(&input, name).await]);
                    work_for(&cluster, &mut workers, 1).await;
                }
                _ => {
                    for worker in workers {
                        worker.leave().await.unwrap();
                    }
                }
            }
            assert_eq!(admin.group(name).await.unwrap().position, tail, "a worker that {name}");
        }
    });
}
