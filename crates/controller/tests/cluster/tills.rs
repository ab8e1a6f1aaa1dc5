//! A steady run of transactions, and an audit of them.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_client::{Client, ReadOptions, Stream};
use anabranch_model::{CommitNumber, Event, EventHeader, KeyHash, Offset, Participant, Segment, Timestamp};
use anabranch_platform::{Env, Task};
use anabranch_wire::calls::control::{Commit, Receipt};
use anabranch_wire::calls::events::{Append, Outcome, Source, Write};
use tokio::sync::watch;

use crate::cluster::{Cluster, SECOND};

const TILLS: usize = 3;
pub const KEYS: u8 = 24;
pub const ONE_EVENT_BYTES: u64 = (EventHeader::BYTES + b"key".len() + b"payment".len()) as u64;

pub struct Tills {
    pub stream: Stream,
    open: watch::Sender<bool>,
    tills: Vec<Task<Vec<(CommitNumber, Duration)>>>,
}

impl Tills {
    pub async fn open(cluster: &Cluster) -> Self {
        let stream = cluster.client.create_stream("payments", 6, Default::default()).await.unwrap();
        let (env, open) = (cluster.world.env(), watch::Sender::new(true));
        let till = |_| env.spawn(till(env.clone(), cluster.client.clone(), stream.clone(), open.subscribe()));
        let tills = (0..TILLS).map(till).collect();
        cluster.world.sleep(SECOND).await;
        Self { stream, open, tills }
    }

    /// Checks that the stream holds each commit whole and once, and nothing else. Gives the longest that one took to be readable.
    pub async fn audit(self) -> Duration {
        self.open.send_replace(false);
        let commits: Vec<_> = futures::future::join_all(self.tills).await.concat();
        assert_eq!(
            contents(&self.stream).await,
            commits.iter().map(|&(commit, _)| (commit, KEYS.into())).collect()
        );
        commits.into_iter().map(|(_, took)| took).max().expect("something was committed")
    }
}

async fn till(
    env: Env,
    client: Client,
    stream: Stream,
    open: watch::Receiver<bool>,
) -> Vec<(CommitNumber, Duration)> {
    let mut commits = Vec::new();
    while *open.borrow() {
        let began = env.now();
        let mut transaction = client.begin(60 * SECOND).await.unwrap();
        for key in 0..KEYS {
            transaction.write(&stream, [key], b"payment").await.unwrap();
        }
        let commit = transaction.commit().await.unwrap();
        assert_eq!(transaction.wait_until_readable().await, Ok(commit));
        commits.push((commit, env.now() - began));
        env.sleep(SECOND / 10).await;
    }
    commits
}

/// How many events each commit has. Each key's must be in the order of the commits.
pub async fn contents(stream: &Stream) -> BTreeMap<CommitNumber, usize> {
    contents_after(stream, 0).await
}

/// The same for a stream that also has so many plain events, each the first of its key.
pub async fn contents_after(stream: &Stream, plain_events: usize) -> BTreeMap<CommitNumber, usize> {
    let until = Some(stream.tail().await.unwrap());
    let mut reader = stream.reader(ReadOptions { until, ..ReadOptions::default() }).await.unwrap();
    let (mut contents, mut latest) = (BTreeMap::new(), BTreeMap::new());
    while let Some(event) = reader.next_event().await.unwrap() {
        assert!(latest.insert(event.key().to_vec(), event.commit) < Some(event.commit));
        *contents.entry(event.commit).or_default() += 1;
    }
    assert_eq!(contents.remove(&None).unwrap_or(0), plain_events);
    contents.into_iter().map(|(commit, events)| (commit.unwrap(), events)).collect()
}

/// Writes one event in a transaction, and gives a request to commit it whose receipt claims `length`.
pub async fn one_event(cluster @ Cluster { client, .. }: &Cluster, stream: &Stream, length: u64) -> Commit {
    let (txn, participant) = (client.begin(60 * SECOND).await.unwrap().id(), Participant(0));
    let &Segment { id: segment, container, .. } =
        stream.map().await.unwrap().segment_for(KeyHash::of(b"key"));
    let event = Event::encode(&mut Default::default(), b"key", b"payment", Timestamp(0)).unwrap();
    let source = Source::Shadow { txn, participant, offset: Offset(0), permit: Default::default() };
    let append =
        Append { container, segment, bytes: ONE_EVENT_BYTES as u32, source, caller: Default::default() };
    let write = Write { no_relay: false, from_relay: false, max_defer_ms: 0, appends: vec![append] };
    let owner = cluster.peer(&cluster.world.node(&cluster.host_of(container.0).await));
    let (written, _) = owner.call_with(&write, &[event.encoded().to_vec().into()]).await.unwrap();
    let Outcome::Shadow { voucher, .. } = written.outcomes[0] else { panic!("{written:?}") };
    let shadows = vec![(segment, Offset(length))];
    let receipt =
        Receipt { participant, shadows, detours: Vec::new(), advances: Vec::new(), obeyed: Vec::new() };
    Commit { txn, receipt: Some(receipt), voucher, participants: None }
}
