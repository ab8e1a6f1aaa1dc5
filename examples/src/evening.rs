//! One evening in a minute: a rush, a crash in the middle of a commit, a quiet night, and the audit.

use std::path::Path;
use std::time::Duration;

use anabranch_client::{
    Client, CommitMode, ScalePlan, Stream, StreamSettings, TxnId, TxnStatus, WorkerOptions,
};
use anabranch_processes::{Cluster, Node, Plan, Role};
use anyhow::{Context, Result};
use futures::future::try_join_all;
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

use crate::balances::Balances;
use crate::progress::Progress;
use crate::stages::{CARDS, STAGES, STREAMS};
use crate::terminals::{self, TERMINALS};

const WORKERS_PER_STAGE: usize = 4;
const QUIET_SEGMENTS: u32 = 16;
const RUSH_SEGMENTS: u32 = 64;

/// Long enough that only a hang reaches it.
const GIVE_UP_AFTER: Duration = Duration::from_secs(300);

/// A question that takes longer than this is probably going through the frozen host.
const ANSWER_WITHIN: Duration = Duration::from_millis(200);

#[derive(Clone, Copy)]
pub struct Pace {
    pub commit_every: Duration,
    /// How many commits come out of the last stage before the next thing happens.
    pub commits_per_scene: u32,
    pub quiet_events_per_s: u32,
}

/// Runs on a cluster of its own, made from the `anabranch` program, and leaves nothing behind unless it fails.
pub async fn demo(anabranch: &Path, pace: Pace) -> Result<()> {
    let folder = tempfile::Builder::new().prefix("anabranch-demo-").tempdir()?;
    let outcome = run(Plan::new(anabranch, folder.path()), pace).await;
    outcome.with_context(|| format!("the demo failed; its data and logs are in {}", folder.keep().display()))
}

async fn run(plan: Plan, pace: Pace) -> Result<()> {
    let mut cluster =
        Plan { http: Some([].into()), ..plan }.flag(Role::LogServer, "--budget=512MiB").start()?;
    let hosts = cluster.hosts();
    println!(
        "Started {} processes: 3 hosts, 3 log servers, 3 controllers, a registry and a file store.",
        cluster.nodes.len()
    );
    println!("To look around meanwhile: {} status --connect {hosts}", cluster.launcher.binary.display());
    println!(
        "Or watch its status page: http://{}",
        cluster.node(Role::Controller, 0).http.as_ref().context("no HTTP")?
    );
    println!(
        "{TERMINALS} terminals feed three stages. Each commits one transaction every {:?}.\n",
        pace.commit_every
    );

    let client = Client::connect(&hosts).await?;
    let create = |name| client.create_stream(name, QUIET_SEGMENTS, StreamSettings::default());
    let streams = try_join_all(STREAMS.map(create)).await?;
    let (cards, progress) = (create(CARDS).await?, Progress::new());
    let (mut background, mut workers) = (JoinSet::new(), Vec::new());
    background.spawn(progress.clone().follow(streams.clone()));
    for (stage, output) in STAGES.iter().zip(&streams[1..]) {
        for _ in 0..WORKERS_PER_STAGE {
            let options = WorkerOptions {
                commit_every: pace.commit_every,
                mode: CommitMode::Stage,
                ..Default::default()
            };
            workers.push(background.spawn(stage.work(client.clone(), output.clone(), options)));
        }
    }

    let mut evening = Evening { cluster, client, streams, cards, workers, progress, pace };
    let failure = async {
        loop {
            match background.join_next().await.context("nothing is running")? {
                Err(killed) if killed.is_cancelled() => {}
                failed => return failed?,
            }
        }
    };
    let expected = tokio::select! {
        expected = timeout(GIVE_UP_AFTER, evening.unfold()) => expected.context("the pipeline is stuck")??,
        failed = failure => return failed,
    };
    background.shutdown().await;
    audit(&evening.streams[STREAMS.len() - 1], &expected).await
}

async fn audit(settled: &Stream, expected: &Balances) -> Result<()> {
    println!(
        "\nAudit: reading `{}` again from its start, and comparing it with the terminals' own books.",
        settled.name()
    );
    let found = Balances::read(settled).await?;
    for (whose, books) in [("terminals", expected), ("pipeline", &found)] {
        let (payments, cards, cents) = (books.payments(), books.cards(), books.cents());
        println!(
            "  {whose:<10} {payments} payments on {cards} cards, {}.{:02} charged",
            cents / 100,
            cents % 100
        );
    }
    found.audit(expected)?;
    println!("Passed: no payment was lost, repeated or reordered, and every balance is right to the cent.");
    Ok(())
}

struct Evening {
    cluster: Cluster,
    client: Client,
    streams: Vec<Stream>,
    cards: Stream,
    workers: Vec<AbortHandle>,
    progress: Progress,
    pace: Pace,
}

impl Evening {
    /// Gives what the balances should be, once all payments are through.
    async fn unfold(&mut self) -> Result<Balances> {
        let (events_per_s, rate) = watch::channel(self.pace.quiet_events_per_s);
        let terminals = tokio::spawn(terminals::run(self.streams[0].clone(), self.cards.clone(), rate));
        self.let_it_run().await?;

        self.scale("The evening rush", RUSH_SEGMENTS).await?;
        events_per_s.send_replace(self.pace.quiet_events_per_s * RUSH_SEGMENTS / QUIET_SEGMENTS);
        self.let_it_run().await?;

        let victim = self.kill_a_host_during_a_commit().await?;
        self.let_it_run().await?;
        self.host(victim).restart()?;
        self.progress.say(&format!("host-{victim} is back."));
        self.workers.iter().step_by(WORKERS_PER_STAGE).for_each(AbortHandle::abort);
        self.progress
            .say("A worker of each stage is killed. The others will take over its cards, with their state.");

        events_per_s.send_replace(self.pace.quiet_events_per_s);
        self.scale("Night falls", QUIET_SEGMENTS).await?;
        self.let_it_run().await?;

        self.progress.say("The terminals close, and the stages finish.");
        drop(events_per_s);
        let expected = terminals.await??;
        let payments = expected.payments();
        self.progress.until_settled(|settled| settled.events >= payments).await?;
        Ok(expected)
    }

    async fn let_it_run(&self) -> Result<()> {
        let goal = self.progress.settled().commits + self.pace.commits_per_scene;
        self.progress.until_settled(|settled| settled.commits >= goal).await
    }

    /// Waits for open transactions first, since a scale under them is the hard case.
    async fn scale(&self, why: &str, segments: u32) -> Result<()> {
        self.transaction_that(|status| status == TxnStatus::Open).await?;
        try_join_all(self.streams.iter().map(|stream| stream.scale(ScalePlan::To(segments)))).await?;
        self.progress.say(&format!("{why}: every stream now has {segments} segments."));
        Ok(())
    }

    /// A commit takes milliseconds. So the host is frozen first, and killed only if the commit is then unfinished.
    async fn kill_a_host_during_a_commit(&mut self) -> Result<usize> {
        let (victim, txn) = loop {
            let victim = fastrand::usize(..self.cluster.addresses(Role::Host).len());
            let txn = self.transaction_that(|status| status != TxnStatus::Open).await?;
            self.host(victim).process.freeze()?;
            // A commit is listed until its last merge, though it may have been answered before.
            if let Ok(Ok(unfinished)) = timeout(ANSWER_WITHIN, self.client.transactions()).await
                && unfinished.iter().any(|it| it.txn == txn)
            {
                break (victim, txn);
            }
            self.host(victim).process.resume()?;
        };
        self.host(victim).process.kill()?;
        self.progress.say(&format!("kill -9 host-{victim}, while transaction {txn} is committing."));

        let news = loop {
            match self.client.outcome(txn).await? {
                TxnStatus::Preparing | TxnStatus::Committing => sleep(Duration::from_millis(20)).await,
                TxnStatus::Committed(_) => {
                    self.client.wait_until_readable(txn).await?;
                    break "has committed, whole";
                }
                _ => break "was aborted, and its stage does the work again",
            }
        };
        self.progress.say(&format!("Transaction {txn} {news}."));
        Ok(victim)
    }

    async fn transaction_that(&self, is_wanted: impl Fn(TxnStatus) -> bool) -> Result<TxnId> {
        loop {
            if let Some(found) = self.client.transactions().await?.iter().find(|txn| is_wanted(txn.status)) {
                return Ok(found.txn);
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    fn host(&mut self, index: usize) -> &mut Node {
        self.cluster.node(Role::Host, index)
    }
}
