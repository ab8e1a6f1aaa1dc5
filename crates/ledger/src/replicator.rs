//! Sends an open ledger's entries to one of its members, in order, without waiting for each answer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use anabranch_model::{LedgerNumber, Lsn, Result};
use anabranch_platform::{Backoff, Priority, Task};
use anabranch_registry::records::{Ledger, Member, stale_registry};
use anabranch_wire::calls::health::Component;
use anabranch_wire::calls::log_server::{Append, Stored};
use anabranch_wire::links::Sample;
use anabranch_wire::rpc::{Peer, Reply};
use futures::future::Either;

use crate::Stopped;
use crate::coalescing::Coalescing;
use crate::shared::Shared;
use crate::window::{Follower, Health};

/// Feeds every member of `ledger` for as long as the tasks are kept.
pub(crate) fn start(log: &Arc<Shared>, ledger: &Ledger) -> Vec<Task> {
    let feed = |member: &Member| Replicator {
        log: log.clone(),
        ledger: ledger.number,
        first: ledger.first,
        member: member.clone(),
    };
    let shard = log.client.env.shard(Priority::Urgent);
    ledger.members.iter().map(|member| shard.spawn(feed(member).run())).collect()
}

struct Replicator {
    log: Arc<Shared>,
    ledger: LedgerNumber,
    first: Lsn,
    member: Member,
}

impl Replicator {
    async fn run(self) {
        let env = &self.log.client.env;
        let mut backoff = Backoff::default();
        let mut probing = false;
        while let Some(from) = self.with_follower(|follower| follower.durable) {
            match self.stream(from, probing).await {
                Ok(Stored::Fenced) => return self.log.stop(Stopped::Superseded(self.log.epoch.next())),
                Ok(Stored::Conflict) => {
                    let (server, ledger, log) = (&self.member.server, self.ledger, self.log.id);
                    let evidence =
                        format!("{server} has another owner's entries in ledger {ledger} of log {log}");
                    return self.log.stop(stale_registry(evidence).into());
                }
                Ok(Stored::Restarted | Stored::Gap) => {
                    env.count("ledger_member_restarted");
                    self.with_follower(|follower| follower.set_health(Health::Broken));
                }
                Ok(Stored::Full(room)) => {
                    env.count("ledger_member_full");
                    self.with_follower(|follower| follower.room = room);
                }
                Ok(Stored::Durable(_)) => unreachable!("a stream goes on after a success"),
                Err(error) => {
                    tracing::debug!(log = %self.log.id, server = %self.member.server, %error, "an append failed");
                    self.with_follower(|follower| follower.set_health(Health::OutOfTouch));
                }
            }
            if self.with_follower(|follower| follower.durable) > Some(from) {
                backoff.reset();
            }
            probing = true;
            backoff.wait(env).await;
        }
    }

    /// Sends entries from `next` on, and gives the first answer that is not a success. While `probing`, there is
    /// only one in flight, so that a server which is full or gone is not sent the whole window at each try.
    async fn stream(&self, mut next: Lsn, mut probing: bool) -> Result<Stored> {
        let peer = self.log.client.prompt_peer(&self.member.server)?;
        let (client, server) = (&self.log.client, Component::LogServer(self.member.server.clone()));
        let mut in_flight: VecDeque<(Lsn, Reply<Append>, Option<Sample>, Instant)> = VecDeque::new();
        let mut coalescing = Coalescing::new();
        loop {
            let appended = self.log.appended.notified();
            let (now, mut sent_bytes) = (client.env.now(), 0);
            while (in_flight.is_empty() || !probing)
                && coalescing.paused_until(now).is_none()
                && let Some((reply, bytes)) = self.send(&peer, next)
            {
                in_flight.push_back((next, reply, client.links.sample(&server), now));
                (next, sent_bytes) = (next.next(), sent_bytes + bytes.max(1));
            }
            let Some((lsn, oldest, sample, sent)) = in_flight.front_mut() else {
                appended.await;
                continue;
            };
            let sent = *sent;
            if sent_bytes > 0 {
                coalescing.on_sent(sent_bytes, sent, now);
            }
            let may_send_more = match coalescing.paused_until(now) {
                Some(until) => Either::Left(client.env.sleep_until(until)),
                None => Either::Right(appended),
            };
            tokio::select! {
                biased;
                reply = oldest => {
                    let (stored, _) = reply.inspect_err(|_| client.links.record(&server, client.env.now(), false))?;
                    if let Some(sample) = sample.take() {
                        sample.finish(matches!(stored, Stored::Full(_)));
                    }
                    let Stored::Durable(room) = stored else { return Ok(stored) };
                    self.log.change_window(|window| window.note_durable(self.ledger, &self.member.server, *lsn, room));
                    in_flight.pop_front();
                    coalescing.on_answered(sent, in_flight.front().map(|(.., sent)| *sent), client.env.now());
                    probing = false;
                }
                () = may_send_more => {}
            }
        }
    }

    fn send(&self, peer: &Peer, lsn: Lsn) -> Option<(Reply<Append>, usize)> {
        let mut window = self.log.window.lock();
        window.follower(self.ledger, &self.member.server).filter(|follower| !follower.health.is_final())?;
        let (entry, space_class) = window.entry(lsn)?;
        let append = Append {
            log: self.log.id,
            owner: self.log.epoch,
            ledger: self.ledger,
            boot: self.member.identity.boot,
            first: self.first,
            acknowledged: window.acknowledged(),
            space_class,
            entry: entry.info,
        };
        Some((
            peer.call_with(&append, &[entry.head.clone(), entry.body.clone()]),
            entry.head.len() + entry.body.len(),
        ))
    }

    /// `None` once this member will take no more.
    fn with_follower<T>(&self, change: impl FnOnce(&mut Follower) -> T) -> Option<T> {
        self.log.change_window(|window| {
            window
                .follower(self.ledger, &self.member.server)
                .filter(|follower| !follower.health.is_final())
                .map(change)
        })
    }
}
