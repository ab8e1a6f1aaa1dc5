//! Follows the four streams, and prints how far each has got.

use std::time::{Duration, Instant};

use anabranch_client::{CommitNumber, ReadOptions, Stream};
use anyhow::Result;
use futures::future::try_join_all;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use crate::stages::STREAMS;

#[derive(Clone, Copy, Default)]
pub struct Seen {
    pub events: u64,
    pub commits: u32,
    newest_commit: Option<CommitNumber>,
}

#[derive(Clone)]
pub struct Progress {
    began: Instant,
    seen: watch::Sender<[Seen; STREAMS.len()]>,
}

impl Progress {
    pub fn new() -> Self {
        Self { began: Instant::now(), seen: watch::Sender::default() }
    }

    /// Ends only if it fails.
    pub async fn follow(self, streams: Vec<Stream>) -> Result<()> {
        let counts =
            try_join_all(streams.iter().enumerate().map(|(index, stream)| self.count(index, stream)));
        tokio::select! {
            failed = counts => failed.map(drop),
            () = self.print_rows() => Ok(()),
        }
    }

    pub fn say(&self, news: &str) {
        println!("{:>4}s  * {news}", self.began.elapsed().as_secs());
    }

    /// What has come out of the last stage.
    pub fn settled(&self) -> Seen {
        self.seen.borrow()[STREAMS.len() - 1]
    }

    pub async fn until_settled(&self, enough: impl Fn(Seen) -> bool) -> Result<()> {
        self.seen.subscribe().wait_for(|[.., settled]| enough(*settled)).await?;
        Ok(())
    }

    async fn count(&self, index: usize, stream: &Stream) -> Result<()> {
        let options = ReadOptions { linger: Duration::from_millis(100), ..ReadOptions::default() };
        let mut reader = stream.reader(options).await?;
        while let Some(events) = reader.next_batch().await? {
            let commit = events.last().and_then(|event| event.commit);
            self.seen.send_modify(|seen| {
                let seen = &mut seen[index];
                seen.events += events.len() as u64;
                seen.commits += u32::from(commit > seen.newest_commit);
                seen.newest_commit = commit.max(seen.newest_commit);
            });
        }
        Ok(())
    }

    async fn print_rows(&self) {
        println!("{:5}{}", "", STREAMS.map(|name| format!("{name:>11}")).concat());
        let mut seconds = interval(Duration::from_secs(1));
        seconds.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            seconds.tick().await;
            let counts = self.seen.borrow().map(|seen| format!("{:>11}", seen.events));
            println!("{:>4}s{}", self.began.elapsed().as_secs(), counts.concat());
        }
    }
}
