//! What the parts of a run and its director tell each other, as lines of JSON.
//!
//! A cue carries no instructions. It says only how far the run has got, or whom a fault has fallen on. What each part
//! does about that is in its own copy of the workload.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

use crate::history::{Moment, Part, Target};
use crate::store::{Address, Cut};
use crate::workload::Source;

/// How long the parts of a run wait for each other to be started.
pub const GATHER_WITHIN: Duration = Duration::from_secs(600);

/// From the director, to every part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Cue {
    /// The streams exist, so clients can connect.
    Prepare,
    Start {
        zero: SystemTime,
    },
    /// The workload's fault of this index starts now.
    Fault {
        index: usize,
        targets: Vec<Target>,
    },
    /// The drain is over. Measuring and writing stop, and any fault that remains is undone.
    Stop,
    /// Readers go on to this cut, if the store could give one.
    Inspect(Option<Cut>),
    Done,
}

/// From a part, to the director.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum News {
    Here(Part, Source),
    Progress(Progress),
    /// The member of etcd with this index says that it leads.
    EtcdLeader(u32),
    /// A worker is sending a commit request, which the director may be waiting for.
    Committing {
        at: Moment,
        segments: Vec<u64>,
    },
}

/// Counts of what has been done, and of what is still going on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    pub sent: u64,
    pub acknowledged: u64,
    /// Acknowledged in stream 0, so due to each tail reader.
    pub entered: u64,
    pub tail_events: u64,
    pub final_events: u64,
    pub commits: u64,
    pub connecting: u64,
    pub producing: u64,
    pub catching_up: u64,
    pub working: u64,
    pub reading: u64,
    pub workers_with_input: Vec<u32>,
}

pub struct Incoming(Lines<BufReader<OwnedReadHalf>>);
pub struct Outgoing(OwnedWriteHalf);

pub fn split(socket: TcpStream) -> Result<(Incoming, Outgoing)> {
    socket.set_nodelay(true)?;
    let (reader, writer) = socket.into_split();
    Ok((Incoming(BufReader::new(reader).lines()), Outgoing(writer)))
}

/// Waits for the director to listen.
pub async fn join(director: &Address, part: Part, source: &Source) -> Result<(Incoming, Outgoing)> {
    let start = Instant::now();
    let socket = loop {
        match TcpStream::connect(director.as_str()).await {
            Ok(socket) => break socket,
            Err(error) => ensure!(start.elapsed() < GATHER_WITHIN, "no director at {director}: {error}"),
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    let (incoming, mut outgoing) = split(socket)?;
    outgoing.send(&News::Here(part, source.clone())).await?;
    Ok((incoming, outgoing))
}

impl Incoming {
    /// Safe to cancel.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let line = self.0.next_line().await.ok().flatten();
        Ok(serde_json::from_str(&line.context("another part of the run has ended early")?)?)
    }
}

impl Outgoing {
    pub async fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(message)? + "\n";
        self.0.write_all(line.as_bytes()).await.context("another part of the run has ended early")
    }
}
