//! A set of sockets whose arrivals wake no one, and are looked for only when a server wants them.
//!
//! A request that is going to wait for a batch anyway may as well wait in its socket. The thread sleeps on meanwhile,
//! several requests come in one read, and all are handled in one go, while the processor's caches are warm.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::task::Waker;

use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use slab::Slab;
use tokio::sync::Notify;
use tokio::sync::futures::OwnedNotified;

/// Chooses how a socket's next read waits. The default one has no effect.
#[derive(Clone)]
pub struct Damper(Arc<dyn Fn(Option<Arc<Lull>>) + Send + Sync>);

impl Damper {
    pub fn new(set: impl Fn(Option<Arc<Lull>>) + Send + Sync + 'static) -> Self {
        Self(Arc::new(set))
    }

    /// It holds until something has been read.
    pub fn set(&self, lull: Option<Arc<Lull>>) {
        (self.0)(lull);
    }
}

impl Default for Damper {
    fn default() -> Self {
        Self::new(drop)
    }
}

/// Between [`Lull::begin`] and [`Lull::end`], its owner must call [`Lull::look`] again and again.
#[derive(Default)]
pub struct Lull(Mutex<State>);

#[derive(Default)]
struct State {
    is_on: bool,
    /// Made for the first socket.
    epoll: Option<OwnedFd>,
    sleepers: Slab<Sleeper>,
    looked: Arc<Notify>,
}

#[derive(Default)]
struct Sleeper {
    has_news: bool,
    reader: Option<Waker>,
}

impl Sleeper {
    fn wake(&mut self) {
        self.has_news = true;
        self.reader.take().into_iter().for_each(Waker::wake);
    }
}

impl Lull {
    pub fn begin(&self) {
        self.0.lock().is_on = true;
    }

    /// Lets those sockets be read that have something now. Gives whether any of the operating system's has.
    pub fn look(&self) -> bool {
        let State { epoll, sleepers, looked, .. } = &mut *self.0.lock();
        looked.notify_waiters();
        let Some(epoll) = epoll else { return false };
        let mut events = Vec::with_capacity(sleepers.len().max(1));
        match epoll::wait(epoll, spare_capacity(&mut events), Some(&Timespec::default())) {
            Ok(_) => events.iter().for_each(|event| sleepers[event.data.u64() as usize].wake()),
            Err(error) => tracing::debug!(%error, "cannot look at the sockets this time"),
        }
        !events.is_empty()
    }

    /// Has every socket read as usual again.
    pub fn end(&self) {
        let mut state = self.0.lock();
        state.is_on = false;
        state.looked.notify_waiters();
        state.sleepers.iter_mut().for_each(|(_, sleeper)| sleeper.wake());
    }

    /// What a socket that is not the operating system's waits for, if anything.
    pub fn next_look(&self) -> Option<OwnedNotified> {
        let state = self.0.lock();
        state.is_on.then(|| state.looked.clone().notified_owned())
    }

    pub(crate) fn is_on(&self) -> bool {
        self.0.lock().is_on
    }

    pub(crate) fn admit(self: &Arc<Self>, socket: impl AsFd) -> io::Result<Berth> {
        let State { epoll, sleepers, .. } = &mut *self.0.lock();
        let epoll = match epoll {
            Some(epoll) => epoll,
            None => epoll.insert(epoll::create(CreateFlags::CLOEXEC)?),
        };
        epoll::add(epoll, socket, EventData::new_u64(sleepers.vacant_key() as u64), EventFlags::IN)?;
        Ok(Berth { lull: self.clone(), key: sleepers.insert(Sleeper::default()) })
    }
}

/// One socket's place in a lull. It must be left before the socket is closed.
pub(crate) struct Berth {
    lull: Arc<Lull>,
    key: usize,
}

impl Berth {
    /// Whether to try a read now. If not, `reader` is woken when it is.
    pub fn take_news(&self, reader: &Waker) -> bool {
        let State { is_on, sleepers, .. } = &mut *self.lull.0.lock();
        let sleeper = &mut sleepers[self.key];
        let has_news = std::mem::take(&mut sleeper.has_news) || !*is_on;
        if !has_news {
            sleeper.reader = Some(reader.clone());
        }
        has_news
    }

    /// Wakes its reader, which must then wait in some other way.
    pub fn leave(self, socket: impl AsFd) {
        let State { epoll, sleepers, .. } = &mut *self.lull.0.lock();
        epoll::delete(epoll.as_ref().expect("it has had a socket"), socket)
            .expect("the socket is in the set");
        sleepers.remove(self.key).wake();
    }
}
