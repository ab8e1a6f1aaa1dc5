//! The director's side of its links: it gathers the parts, cues them, and adds up their progress.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, SetOnce, broadcast, watch};
use tokio::time::timeout;

use super::Occasion;
use crate::history::Part;
use crate::link::{self, Cue, GATHER_WITHIN, Incoming, News, Outgoing, Progress};
use crate::workload::{Source, Trigger};

pub struct Company {
    outgoing: Mutex<Vec<Outgoing>>,
    /// Of each load part, once it has told any.
    progress: watch::Sender<BTreeMap<Part, Option<Progress>>>,
    etcd_leader: watch::Sender<Option<u32>>,
    done: SetOnce<()>,
}

impl Company {
    pub async fn gather(
        listener: &TcpListener,
        mut absent: Vec<Part>,
        source: &Source,
    ) -> Result<(Self, Vec<(Part, Incoming)>)> {
        let loads =
            absent.iter().filter(|part| matches!(part, Part::Load(_))).map(|part| (*part, None)).collect();
        let (mut incoming, mut outgoing) = (Vec::new(), Vec::new());
        while !absent.is_empty() {
            let accepted = timeout(GATHER_WITHIN, listener.accept()).await;
            let (mut from, to) = link::split(accepted.with_context(|| format!("{absent:?} never came"))??.0)?;
            // Anything else is a stranger, such as a check that the port is open.
            let Ok(Ok(News::Here(part, its_source))) = timeout(Duration::from_secs(10), from.receive()).await
            else {
                continue;
            };
            ensure!(its_source == *source, "{part} has another workload, load factor or seed");
            let Some(index) = absent.iter().position(|other| *other == part) else {
                bail!("{part} is one too many")
            };
            incoming.push((absent.swap_remove(index), from));
            outgoing.push(to);
        }
        Ok((
            Self {
                outgoing: outgoing.into(),
                progress: watch::Sender::new(loads),
                etcd_leader: watch::Sender::default(),
                done: SetOnce::new(),
            },
            incoming,
        ))
    }

    /// Returns when every part has left, which is an error before the run is done.
    pub async fn listen(
        &self,
        parts: Vec<(Part, Incoming)>,
        occasions: &broadcast::Sender<Occasion>,
    ) -> Result<()> {
        let listen = async |(part, mut incoming): (Part, Incoming)| loop {
            match incoming.receive().await {
                Ok(News::Progress(progress)) => {
                    self.progress.send_modify(|all| _ = all.insert(part, Some(progress)))
                }
                Ok(News::Committing { at, segments }) => {
                    _ = occasions.send(Occasion { on: Trigger::Commit, at, segments })
                }
                Ok(News::EtcdLeader(member)) => _ = self.etcd_leader.send_replace(Some(member)),
                Ok(News::Here(..)) => {}
                Err(_) if self.done.initialized() => return Ok(()),
                Err(_) => bail!("{part} has ended early"),
            }
        };
        try_join_all(parts.into_iter().map(listen)).await.map(drop)
    }

    /// A part that cannot be reached is noticed by [`Company::listen`].
    pub async fn cue(&self, cue: Cue) {
        if matches!(cue, Cue::Done) {
            self.done.set(()).ok();
        }
        for part in self.outgoing.lock().await.iter_mut() {
            part.send(&cue).await.ok();
        }
    }

    /// The last member that said so.
    pub fn etcd_leader(&self) -> Option<u32> {
        *self.etcd_leader.borrow()
    }

    pub async fn until_etcd_leader_is_known(&self) {
        self.etcd_leader.subscribe().wait_for(Option::is_some).await.expect("the sender is here");
    }

    pub fn progress(&self) -> Progress {
        total(&self.progress.borrow()).unwrap_or_default()
    }

    pub async fn until(&self, reached: impl Fn(&Progress) -> bool) {
        let mut progress = self.progress.subscribe();
        progress
            .wait_for(|all| total(all).is_some_and(|total| reached(&total)))
            .await
            .expect("the sender is here");
    }
}

fn total(parts: &BTreeMap<Part, Option<Progress>>) -> Option<Progress> {
    parts.values().try_fold(Progress::default(), |mut sum, part| {
        let part = part.as_ref()?;
        sum.sent += part.sent;
        sum.acknowledged += part.acknowledged;
        sum.entered += part.entered;
        sum.tail_events += part.tail_events;
        sum.final_events += part.final_events;
        sum.commits += part.commits;
        sum.connecting += part.connecting;
        sum.producing += part.producing;
        sum.catching_up += part.catching_up;
        sum.working += part.working;
        sum.reading += part.reading;
        sum.workers_with_input.extend(&part.workers_with_input);
        Some(sum)
    })
}
