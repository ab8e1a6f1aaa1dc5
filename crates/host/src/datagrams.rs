//! Takes the small writes that clients send straight here as datagrams, and answers each with another.
//!
//! Anything doubtful is dropped without a word, since its sender will try a connection.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Address, ClusterId, OwnerEpoch};
use anabranch_platform::{Env, Mailbox, MailboxFor};
use anabranch_wire::calls::events::Append;
use anabranch_wire::datagram::{
    Answer, Datagram, DatagramId, MAX_DATAGRAM_BYTES, REPEATS_IGNORED_FOR, is_rejection, suits,
};
use bytes::Bytes;
use futures::StreamExt;
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use crate::host::Host;
use crate::write::{Relaying, record_latency, with_their_events};

/// So many are taken before other work gets a turn.
const DATAGRAMS_PER_TURN: usize = 1024;
/// Roughly what one costs until it is answered.
const HELD_BYTES: u64 = 2 * MAX_DATAGRAM_BYTES as u64;

pub(crate) struct Datagrams {
    mailbox: Box<dyn Mailbox>,
    cluster: ClusterId,
    seen: Mutex<Seen>,
    unanswered: Mutex<FxHashSet<DatagramId>>,
}

impl Datagrams {
    /// `None` in a secure cluster, and if the port cannot be had. Clients then use connections alone.
    pub fn open(env: &Env, address: &Address, cluster: ClusterId) -> Option<Arc<Self>> {
        let mailbox = (!env.is_shielded()).then(|| env.open_mailbox(MailboxFor::Serving(address)))?;
        let mailbox = mailbox.inspect_err(|error| tracing::warn!(%address, %error, "cannot take datagrams"));
        let seen = Seen::new(env.now()).into();
        Some(Arc::new(Self { mailbox: mailbox.ok()?, cluster, seen, unanswered: Mutex::default() }))
    }

    fn send(&self, to: SocketAddr, datagram: &Datagram) {
        datagram.encode(&[]).inspect(|bytes| self.mailbox.send(to, bytes));
    }
}

impl Host {
    /// Takes datagrams as they come, or just before each write to the log while the host is busy.
    pub async fn serve_datagrams(self: Arc<Self>) {
        let Some(datagrams) = &self.datagrams else { return };
        let mut arrivals = None;
        loop {
            while self.take_datagrams() {
                tokio::task::yield_now().await;
            }
            if let Some(look) = self.surroundings.rounds.lull.next_look() {
                arrivals = None;
                look.await;
                continue;
            }
            arrivals = arrivals.or_else(|| datagrams.mailbox.arrivals().ok());
            match &mut arrivals {
                Some(arrivals) => _ = arrivals.next().await,
                None => self.env.sleep(self.settings.patience).await,
            }
        }
    }

    /// Gives whether there may be more.
    pub fn take_datagrams(self: &Arc<Self>) -> bool {
        let Some(datagrams) = &self.datagrams else { return false };
        let mut room = [0; MAX_DATAGRAM_BYTES];
        for _ in 0..DATAGRAMS_PER_TURN {
            let Some((bytes, from)) = datagrams.mailbox.take(&mut room) else { return false };
            self.take_datagram(datagrams, from, &room[..bytes]);
        }
        true
    }

    fn take_datagram(self: &Arc<Self>, datagrams: &Arc<Datagrams>, from: SocketAddr, bytes: &[u8]) {
        match Datagram::decode(bytes) {
            Ok((Datagram::Probe(id), events)) => self.write_datagram(datagrams, from, id, Vec::new(), events),
            Ok((Datagram::Write { id, cluster, appends }, events))
                if cluster == datagrams.cluster && appends.iter().all(suits) =>
            {
                self.write_datagram(datagrams, from, id, appends, events)
            }
            Ok((Datagram::Enquiry(id), _)) if datagrams.unanswered.lock().contains(&id) => {
                self.env.count("datagram_held");
                datagrams.send(from, &Datagram::Held(id));
            }
            _ => {}
        }
    }

    /// A rejection is sent only for a datagram of which no earlier copy can have been stored.
    fn write_datagram(
        self: &Arc<Self>,
        datagrams: &Arc<Datagrams>,
        from: SocketAddr,
        id: DatagramId,
        appends: Vec<Append>,
        events: &[u8],
    ) {
        if datagrams.unanswered.lock().len() as u64 * HELD_BYTES > self.settings.queue_bytes() {
            return self.env.count("datagram_turned_away");
        }
        let arrived = self.env.now();
        let novelty = datagrams.seen.lock().note(id, arrived);
        let may_reject = match novelty {
            Novelty::First => true,
            Novelty::Unknown => appends.iter().all(|append| self.is_first_owner(append)),
            Novelty::Repeat => return self.env.count("datagram_repeated"),
        };
        let Ok(appends) = with_their_events(appends, Bytes::copy_from_slice(events)) else { return };
        datagrams.unanswered.lock().insert(id);
        let (env, datagrams, routes_version) = (self.env.clone(), datagrams.clone(), self.routes_version());
        self.write(appends, Relaying::Forbidden, Duration::ZERO, move |written| {
            datagrams.unanswered.lock().remove(&id);
            record_latency(&env, &written, arrived);
            if may_reject || !written.outcomes.iter().any(is_rejection) {
                let answer = Answer { id, cluster: datagrams.cluster, routes_version, written };
                datagrams.send(from, &Datagram::Answer(answer));
            }
        });
    }

    /// If so, no earlier process can have stored a copy.
    fn is_first_owner(&self, append: &Append) -> bool {
        self.container(append.container).is_ok_and(|container| container.epoch == OwnerEpoch(1))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Novelty {
    First,
    Repeat,
    /// The process that had this port a moment ago may have seen it.
    Unknown,
}

/// The datagrams of the last [`REPEATS_IGNORED_FOR`], and some earlier ones.
struct Seen {
    newer: FxHashSet<DatagramId>,
    newer_since: Instant,
    /// `None` until this process has run for that long.
    older: Option<FxHashSet<DatagramId>>,
}

impl Seen {
    fn new(now: Instant) -> Self {
        Self { newer: FxHashSet::default(), newer_since: now, older: None }
    }

    fn note(&mut self, id: DatagramId, now: Instant) -> Novelty {
        if now >= self.newer_since + REPEATS_IGNORED_FOR {
            let room = FxHashSet::with_capacity_and_hasher(self.newer.len(), Default::default());
            (self.older, self.newer_since) = (Some(std::mem::replace(&mut self.newer, room)), now);
        }
        match (self.newer.insert(id), &self.older) {
            (true, None) => Novelty::Unknown,
            (true, Some(older)) if !older.contains(&id) => Novelty::First,
            _ => Novelty::Repeat,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Novelty::{First, Repeat, Unknown};
    use super::*;

    #[test]
    #[expect(clippy::disallowed_methods, reason = "any instant will do")]
    fn a_datagram_is_known_to_be_the_first_only_if_none_like_it_can_have_come_in_the_last_second() {
        let start = Instant::now();
        let mut seen = Seen::new(start);
        let arrivals = [(1, 900), (1, 950), (2, 1000), (1, 1899), (2, 1999), (3, 2000), (3, 9000), (2, 9000)];
        let novelties = arrivals.map(|(id, ms)| seen.note(DatagramId(id), start + Duration::from_millis(ms)));
        assert_eq!(novelties, [Unknown, Repeat, First, Repeat, Repeat, First, Repeat, First]);
    }
}
