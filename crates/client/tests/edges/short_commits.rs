//! Workers whose commits begin their next transactions, and which go on working during a commit.

use anabranch_client::{
    AbortReason, Client, Error, PendingCommit, Settings, Step, Stream, TxnId, TxnStatus, Worker,
    WorkerOptions,
};
use anabranch_world::Node;
use futures::FutureExt;

use crate::edges::workers::{EVENTS, copy, join, require_all_copied};
use crate::events::{key, payload, read, require_exactly, write};
use crate::rig::{Cluster, run_with};
use crate::{MILLISECOND, SECOND};

/// A worker that has made enough commits to overlap them, and to hold a spare transaction.
struct Stage {
    worker: Worker,
    admin: Client,
    input: Stream,
    output: Stream,
    written: u64,
}

impl Stage {
    async fn start(cluster: &Cluster) -> Self {
        Self::start_with(cluster, Settings::default()).await
    }

    async fn start_with(cluster: &Cluster, settings: Settings) -> Self {
        let (input, _) = (cluster.stream("in", 2).await, cluster.stream("out", 3).await);
        let (worker, output) = join(cluster, settings, short()).await;
        let mut stage = Self { worker, admin: cluster.client("admin").await, input, output, written: 0 };
        stage.fill().await;
        for _ in 0..4 {
            stage.feed().await;
            drop(stage.worker.start_commit().await.unwrap());
            stage.work_until_tick().await;
        }
        stage.worker.commit().await.unwrap();
        stage
    }

    async fn feed(&mut self) {
        write(&self.input, self.written..self.written + 1).await;
        self.written += 1;
    }

    /// Copies one more event, and stops at the tick.
    async fn fill(&mut self) -> TxnId {
        self.feed().await;
        self.work_until_tick().await
    }

    async fn work_until_tick(&mut self) -> TxnId {
        while let Step::Events(events) = self.worker.step().await.unwrap() {
            for event in events {
                self.worker.write(&self.output, event.key(), event.payload()).await.unwrap();
            }
        }
        self.worker.transaction().unwrap().id()
    }

    async fn start_doomed_commit(&mut self) -> PendingCommit {
        self.admin.abort(self.worker.transaction().unwrap().id()).await.unwrap();
        self.worker.start_commit().await.unwrap()
    }

    async fn finish(mut self, cluster: &Cluster) {
        write(&self.input, self.written..EVENTS).await;
        assert_eq!(
            cluster.world.env().timeout(10 * SECOND, copy(&mut self.worker, &self.output)).await,
            None
        );
        require_all_copied(cluster, &self.input, &self.output).await;
    }
}

fn short() -> WorkerOptions {
    WorkerOptions { commit_every: 10 * MILLISECOND, ..WorkerOptions::default() }
}

fn controllers(cluster: &Cluster) -> Vec<Node> {
    (0..3).map(|machine| cluster.world.node(&format!("controller-{machine}"))).collect()
}

#[test]
fn a_worker_fills_its_next_transaction_while_no_controller_answers_the_last() {
    run_with(false, 3, 3, async |cluster| {
        let mut stage = Stage::start(&cluster).await;
        let first = stage.fill().await;
        stage.feed().await;
        controllers(&cluster).iter().for_each(Node::pause);
        let overlap = async { (stage.worker.start_commit().await.unwrap(), stage.work_until_tick().await) };
        let (mut pending, second) = cluster.world.env().timeout(SECOND / 5, overlap).await.unwrap();
        assert!(first != second && (&mut pending).now_or_never().is_none());

        controllers(&cluster).iter().for_each(Node::resume);
        let later = stage.worker.commit().await.unwrap().unwrap();
        let earlier = pending.now_or_never().unwrap().unwrap().unwrap();
        assert!(earlier < later);
        cluster.world.sleep(SECOND).await;
        assert_eq!(stage.admin.outcome(first).await, Ok(TxnStatus::Committed(earlier)));
        stage.finish(&cluster).await;
    });
}

/// The first transaction moves no position, so the controller would let the second commit.
#[test]
fn a_failed_commit_takes_its_successor_with_it_though_it_moved_no_position() {
    run_with(false, 3, 3, async |cluster| {
        let mut stage = Stage::start(&cluster).await;
        stage.worker.commit().await.unwrap();
        stage.worker.write(&stage.output, "key", "first").await.unwrap();
        let pending = stage.start_doomed_commit().await;
        stage.worker.write(&stage.output, "key", "second").await.unwrap();
        assert!(matches!(stage.worker.commit().await, Err(Error::Aborted { .. })));
        assert!(matches!(pending.await, Err(Error::Aborted { reason: AbortReason::Requested, .. })));
        stage.finish(&cluster).await;
    });
}

#[test]
fn the_input_of_a_failed_commit_comes_again_though_no_more_follows() {
    run_with(false, 3, 3, async |cluster| {
        let mut stage = Stage::start(&cluster).await;
        stage.fill().await;
        drop(stage.start_doomed_commit().await);
        assert_eq!(cluster.world.env().timeout(SECOND, copy(&mut stage.worker, &stage.output)).await, None);
        require_exactly(&read(&stage.output).await, 0..stage.written);
        stage.worker.leave().await.unwrap();
    });
}

#[test]
fn leaving_fails_if_the_commit_in_flight_does() {
    run_with(false, 3, 3, async |cluster| {
        let mut stage = Stage::start(&cluster).await;
        stage.fill().await;
        drop(stage.start_doomed_commit().await);
        assert!(matches!(stage.worker.leave().await, Err(Error::Aborted { .. })));
    });
}

#[test]
fn an_abort_goes_back_only_as_far_as_the_commit_in_flight() {
    run_with(false, 3, 5, async |cluster| {
        let mut stage = Stage::start(&cluster).await;
        stage.fill().await;
        drop(stage.worker.start_commit().await.unwrap());
        stage.worker.abort().await.unwrap();
        assert!(cluster.world.env().timeout(SECOND, stage.worker.step()).await.is_none(), "input came again");
        stage.finish(&cluster).await;
    });
}

#[test]
fn a_commit_in_flight_that_outlasts_the_deadline_is_reported_and_tried_again() {
    run_with(false, 3, 3, async |cluster| {
        let settings = Settings { write_deadline: Some(2 * SECOND), ..Settings::default() };
        let mut stage = Stage::start_with(&cluster, settings).await;
        let txn = stage.fill().await;
        controllers(&cluster).iter().for_each(Node::pause);
        drop(stage.worker.start_commit().await.unwrap());
        assert!(!stage.worker.next_batch().await.err().unwrap().is_refusal());

        controllers(&cluster).iter().for_each(Node::resume);
        while stage.worker.commit().await.is_err() {}
        assert!(matches!(stage.admin.outcome(txn).await, Ok(TxnStatus::Committed(_))));
        stage.finish(&cluster).await;
    });
}

#[test]
fn an_idle_worker_soon_holds_no_transaction() {
    run_with(false, 3, 3, async |cluster| {
        let mut stage = Stage::start(&cluster).await;
        assert!(stage.admin.transactions().await.unwrap().iter().any(|it| it.status == TxnStatus::Open));
        assert!(cluster.world.env().timeout(2 * SECOND, stage.worker.step()).await.is_none());
        assert_eq!(stage.admin.transactions().await.unwrap(), []);
        stage.fill().await;
        stage.worker.commit().await.unwrap().unwrap();
    });
}

#[test]
fn a_stage_that_writes_again_for_a_failed_commit_in_flight_repeats_no_output() {
    run_with(false, 3, 1, async |cluster| {
        let mut stage = Stage::start(&cluster).await;
        stage.fill().await;
        stage.start_doomed_commit().await.await.unwrap_err();
        for _ in 0..3 {
            let last = stage.written - 1;
            stage.worker.write(&stage.output, key(last), payload(last)).await.unwrap();
            assert!(matches!(stage.worker.commit().await, Err(Error::Aborted { .. })));
        }
        stage.finish(&cluster).await;
    });
}
