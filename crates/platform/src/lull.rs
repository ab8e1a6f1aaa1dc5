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
    looks: u64,
    /// How many [`LullReader`]s are waiting for the next look.
    resting: usize,
    /// How many of those, and of the sleepers, a look has woken, and have not yet come back to wait.
    reading: usize,
    has_read: Arc<Notify>,
}

impl State {
    fn note_read(&mut self) {
        self.reading -= 1;
        if self.reading == 0 {
            self.has_read.notify_waiters();
        }
    }

    fn wake_readers(&mut self) {
        self.looks += 1;
        self.reading += std::mem::take(&mut self.resting);
        self.looked.notify_waiters();
    }
}

#[derive(Default)]
struct Sleeper {
    has_news: bool,
    /// A look has woken it, and it has not waited since.
    is_reading: bool,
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

    /// Lets those sockets be read that have something now.
    pub fn look(&self) {
        let state = &mut *self.0.lock();
        state.wake_readers();
        let State { epoll: Some(epoll), sleepers, reading, .. } = state else { return };
        let mut events = Vec::with_capacity(sleepers.len().max(1));
        if let Err(error) = epoll::wait(epoll, spare_capacity(&mut events), Some(&Timespec::default())) {
            tracing::debug!(%error, "cannot look at the sockets this time");
        }
        for event in events {
            let sleeper = &mut sleepers[event.data.u64() as usize];
            if sleeper.reader.is_some() && !std::mem::replace(&mut sleeper.is_reading, true) {
                *reading += 1;
            }
            sleeper.wake();
        }
    }

    /// Ends once all whom looks have woken, on whichever threads, have read what there was. `None` if they have.
    pub fn all_read(&self) -> Option<OwnedNotified> {
        let state = self.0.lock();
        (state.reading > 0).then(|| state.has_read.clone().notified_owned())
    }

    /// Has [`Lull::all_read`] wait no more for the connections that are still reading, since a caller can keep one at that.
    pub fn give_up_on_connections(&self) {
        let state = &mut *self.0.lock();
        let late =
            state.sleepers.iter_mut().filter_map(|(_, it)| std::mem::take(&mut it.is_reading).then_some(()));
        (0..late.count()).for_each(|_| state.note_read());
    }

    /// Has every socket read as usual again.
    pub fn end(&self) {
        let mut state = self.0.lock();
        state.is_on = false;
        state.wake_readers();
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
        let state = &mut *self.lull.0.lock();
        let sleeper = &mut state.sleepers[self.key];
        let has_news = std::mem::take(&mut sleeper.has_news) || !state.is_on;
        if !has_news {
            sleeper.reader = Some(reader.clone());
            if std::mem::take(&mut sleeper.is_reading) {
                state.note_read();
            }
        }
        has_news
    }

    /// Wakes its reader, which must then wait in some other way.
    pub fn leave(self, socket: impl AsFd) {
        let state = &mut *self.lull.0.lock();
        epoll::delete(state.epoll.as_ref().expect("it has had a socket"), socket)
            .expect("the socket is in the set");
        let mut sleeper = state.sleepers.remove(self.key);
        sleeper.wake();
        if sleeper.is_reading {
            state.note_read();
        }
    }
}

/// For a task that empties a socket of its own at each look.
pub struct LullReader {
    lull: Arc<Lull>,
    /// How many looks there had been when it last began to wait, unless it has since said that it has read.
    waited_after: Option<u64>,
}

impl LullReader {
    pub fn new(lull: &Arc<Lull>) -> Self {
        Self { lull: lull.clone(), waited_after: None }
    }

    /// Says that it has read all that there was. It must then wait for this, unless the lull is off.
    pub fn next_look(&mut self) -> Option<OwnedNotified> {
        let state = &mut *self.lull.0.lock();
        Self::finish(state, self.waited_after.take());
        state.is_on.then(|| {
            (state.resting, self.waited_after) = (state.resting + 1, Some(state.looks));
            state.looked.clone().notified_owned()
        })
    }

    fn finish(state: &mut State, waited_after: Option<u64>) {
        match waited_after {
            Some(looks) if looks == state.looks => state.resting -= 1,
            Some(_) => state.note_read(),
            None => {}
        }
    }
}

impl Drop for LullReader {
    fn drop(&mut self) {
        Self::finish(&mut self.lull.0.lock(), self.waited_after);
    }
}
