//! A client's one datagram socket, and the answers that it is waiting for.

use std::net::SocketAddr;
use std::sync::Arc;

use anabranch_model::Address;
use anabranch_platform::{Env, Mailbox, MailboxFor, Task};
use anabranch_wire::datagram::{Answer, Datagram, DatagramId, MAX_DATAGRAM_BYTES};
use futures::StreamExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

/// Nothing else holds back a client that sends datagrams faster than they are answered.
const MOST_UNANSWERED: usize = 32;

type Awaited = Arc<Mutex<FxHashMap<DatagramId, oneshot::Sender<Answer>>>>;

#[derive(Default)]
pub struct Post {
    awaited: Awaited,
    endpoints: Mutex<FxHashMap<Address, SocketAddr>>,
    /// Opened for the first datagram, with the task that empties it.
    mailbox: Mutex<Option<(Arc<dyn Mailbox>, Task)>>,
}

/// A place among the answers that are awaited, which is given up when this is dropped.
pub struct Expected {
    pub id: DatagramId,
    answer: oneshot::Receiver<Answer>,
    awaited: Awaited,
}

impl Post {
    /// `None` if too many are unanswered.
    pub fn expect(&self, env: &Env) -> Option<Expected> {
        let (id, (sender, answer)) = (DatagramId(env.random()), oneshot::channel());
        let mut awaited = self.awaited.lock();
        (awaited.len() < MOST_UNANSWERED).then(|| {
            awaited.insert(id, sender);
            Expected { id, answer, awaited: self.awaited.clone() }
        })
    }

    /// Sends a datagram once, and waits for its answer, perhaps for ever. `None` means that none will come.
    pub async fn exchange(
        &self,
        env: &Env,
        host: &Address,
        datagram: &[u8],
        mut expected: Expected,
    ) -> Option<Answer> {
        let known = self.endpoints.lock().get(host).copied();
        let to = match known {
            Some(to) => to,
            None => env
                .resolve(host)
                .await
                .ok()
                .inspect(|&to| _ = self.endpoints.lock().insert(host.clone(), to))?,
        };
        // It may have been closed meanwhile.
        self.awaited.lock().get(&expected.id)?;
        self.open(env, to)?.send(to, datagram);
        (&mut expected.answer).await.ok()
    }

    /// Has a host's name looked up again.
    pub fn forget(&self, host: &Address) {
        self.endpoints.lock().remove(host);
    }

    /// Loses every answer that is on its way.
    pub fn close(&self) {
        self.awaited.lock().clear();
        self.mailbox.lock().take();
    }

    fn open(&self, env: &Env, to: SocketAddr) -> Option<Arc<dyn Mailbox>> {
        let mut open = self.mailbox.lock();
        if open.is_none() {
            let mailbox: Arc<dyn Mailbox> = env.open_mailbox(MailboxFor::Calling(to)).ok()?.into();
            *open = Some((mailbox.clone(), env.spawn(hand_out_answers(mailbox, self.awaited.clone()))));
        }
        open.as_ref().map(|(mailbox, _)| mailbox.clone())
    }
}

async fn hand_out_answers(mailbox: Arc<dyn Mailbox>, awaited: Awaited) {
    let Ok(mut arrivals) = mailbox.arrivals() else { return };
    while arrivals.next().await.is_some() {
        let mut room = [0; MAX_DATAGRAM_BYTES];
        while let Some((bytes, _)) = mailbox.take(&mut room) {
            if let Ok((Datagram::Answer(answer), _)) = Datagram::decode(&room[..bytes])
                && let Some(caller) = awaited.lock().remove(&answer.id)
            {
                _ = caller.send(answer);
            }
            // Anyone can send to this port, and must not be able to keep the application's thread here.
            tokio::task::coop::consume_budget().await;
        }
    }
}

impl Drop for Expected {
    fn drop(&mut self) {
        self.awaited.lock().remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::FutureExt;
    use futures::stream::{self, BoxStream};

    use super::*;

    const FLOOD: usize = 100_000;

    /// Counts the datagrams that are taken from it.
    struct Flooded(AtomicUsize);

    impl Mailbox for Flooded {
        fn send(&self, _: SocketAddr, _: &[u8]) {}

        fn take(&self, _: &mut [u8]) -> Option<(usize, SocketAddr)> {
            (self.0.fetch_add(1, Relaxed) < FLOOD).then(|| (1, ([0; 4], 1).into()))
        }

        fn arrivals(&self) -> std::io::Result<BoxStream<'static, ()>> {
            Ok(stream::iter([()]).boxed())
        }
    }

    #[tokio::test]
    async fn a_flood_of_datagrams_leaves_other_tasks_their_turns() {
        let mailbox = Arc::new(Flooded(AtomicUsize::new(0)));
        assert_eq!(hand_out_answers(mailbox.clone(), Awaited::default()).now_or_never(), None);
        assert!(mailbox.0.load(Relaxed) < FLOOD / 10);
    }
}
