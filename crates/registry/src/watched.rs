//! A copy in memory of some of the registry's records, which a watch keeps up to date.
//!
//! It costs no request while nothing changes, and a change brings only the records that changed. It is read whole again
//! whenever the watch has broken, since the registry that answers next may have been restored from a backup.
//!
//! A copy may lag by any amount. So a decision that must be right takes a read or a compare-and-set.

use std::any::Any;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anabranch_model::Result;
use anabranch_platform::{Backoff, Env, Task};
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::registry::{decode_all, path};
use crate::tuning::{REFUSAL_PAUSE, REQUEST_TIMEOUT, REWATCH_PAUSE};
use crate::{Backend, Record, Registry, Revision, Update, Versioned};

/// The watch ends when the last of these that shares it is dropped.
pub struct Watched<R> {
    views: watch::Receiver<View<R>>,
    watch: Arc<Watch<R>>,
}

pub struct View<R> {
    /// By key, without the folder.
    pub records: BTreeMap<String, Versioned<R>>,
    /// It has every write up to this one.
    pub revision: Revision,
    pub state: WatchState,
    is_read: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WatchState {
    /// The records are being read, for the first time or since the watch broke.
    Reading,
    Watching,
    /// The last try to read them has failed.
    Failed,
}

struct Watch<R> {
    env: Env,
    views: watch::Receiver<View<R>>,
    _task: Task<Infallible>,
}

/// A process's watches, by their prefixes.
pub(crate) type Watches = Mutex<BTreeMap<String, Weak<dyn Any + Send + Sync>>>;

impl Registry {
    /// Follows every record of one kind. All who do so through this registry or its clones share one watch.
    pub fn follow<R: Record>(&self) -> Watched<R> {
        self.share_watch(R::FOLDER.into())
    }

    /// As [`Registry::follow`], for one record.
    pub fn follow_one<R: Record>(&self, key: &R::Key) -> Watched<R> {
        self.share_watch(path::<R>(key))
    }

    fn share_watch<R: Record>(&self, prefix: String) -> Watched<R> {
        let mut watches = self.watches.lock();
        let shared = watches.get(&prefix).and_then(|it| it.upgrade()?.downcast::<Watch<R>>().ok());
        let watch = shared.unwrap_or_else(|| {
            let (records, revision) = Default::default();
            let (sender, views) =
                watch::channel(View { records, revision, state: WatchState::Reading, is_read: false });
            let keep = keep_up_to_date(self.env.clone(), self.backend.clone(), prefix.clone(), sender);
            Arc::new(Watch { env: self.env.clone(), views, _task: self.env.spawn(keep) })
        });
        watches.insert(prefix, Arc::<Watch<R>>::downgrade(&watch));
        Watched { views: watch.views.clone(), watch }
    }
}

impl<R> Clone for Watched<R> {
    fn clone(&self) -> Self {
        Self { views: self.views.clone(), watch: self.watch.clone() }
    }
}

impl<R> Watched<R> {
    /// The records as last heard of. Changes wait while this is held.
    pub fn view(&self) -> watch::Ref<'_, View<R>> {
        self.views.borrow()
    }

    /// Waits for the first read, and after that for the next change. It may also return when nothing has changed.
    pub async fn next(&mut self) -> watch::Ref<'_, View<R>> {
        while self.next_state().await == WatchState::Failed {}
        self.view()
    }

    /// As [`Watched::next`], but it also returns when the watch breaks, and when the registry cannot be read. A read that
    /// takes over `timeout` counts as failed, though it goes on.
    pub async fn next_or_outage(&mut self, timeout: Duration) -> WatchState {
        if self.view().state != WatchState::Reading {
            return self.next_state().await;
        }
        self.watch.env.clone().timeout(timeout, self.next_state()).await.unwrap_or(WatchState::Failed)
    }

    async fn next_state(&mut self) -> WatchState {
        self.views.changed().await.expect("this keeps the watch running");
        self.views.borrow_and_update().state
    }
}

impl<R: Record> View<R> {
    /// Until the registry has been read once, a record's absence here says nothing.
    pub fn is_read(&self) -> bool {
        self.is_read
    }

    /// Whether the watch is working, as far as this process knows.
    pub fn is_current(&self) -> bool {
        self.state == WatchState::Watching
    }

    pub fn get(&self, key: &R::Key) -> Option<&Versioned<R>> {
        self.records.get(&key.to_string())
    }

    /// The record that [`Registry::follow_one`] follows.
    pub fn only(&self) -> Option<&Versioned<R>> {
        self.records.values().next()
    }

    pub fn values(&self) -> impl Iterator<Item = &R> {
        self.records.values().map(|record| &record.value)
    }
}

async fn keep_up_to_date<R: Record>(
    env: Env,
    backend: Arc<dyn Backend>,
    prefix: String,
    view: watch::Sender<View<R>>,
) -> Infallible {
    let apply = |update| std::future::ready(apply(&view, &prefix, update));
    let broken = || {
        view.send_modify(|view| {
            view.state =
                if view.state == WatchState::Watching { WatchState::Reading } else { WatchState::Failed }
        })
    };
    keep_following(&env, &*backend, &prefix, apply, broken).await
}

/// Gives `apply` each update of the keys under `prefix`. After any failure it calls `broken`, and starts afresh.
pub(crate) async fn keep_following<F: Future<Output = Result<()>>>(
    env: &Env,
    backend: &dyn Backend,
    prefix: &str,
    apply: impl Fn(Update) -> F,
    broken: impl Fn(),
) -> Infallible {
    let mut backoff = Backoff::new(REWATCH_PAUSE.0, REWATCH_PAUSE.1);
    loop {
        let began = env.now();
        let ended = backend.follow(prefix).try_for_each(&apply).await;
        broken();
        if env.now() > began + REQUEST_TIMEOUT {
            backoff.reset();
        }
        match ended {
            Err(error) if error.is_refusal() => env.sleep(REFUSAL_PAUSE).await,
            _ => backoff.wait(env).await,
        }
    }
}

fn apply<R: Record>(view: &watch::Sender<View<R>>, prefix: &str, update: Update) -> Result<()> {
    let Update { is_whole, mut listing } = update;
    // One record's key may be the beginning of another's.
    listing.entries.retain(|(key, _)| prefix == R::FOLDER || key == prefix);
    let written = Vec::from_iter(listing.entries.iter().map(|(key, _)| key[R::FOLDER.len()..].to_owned()));
    // This leaves out the tombstones.
    let listing = decode_all::<R>(listing)?;
    view.send_modify(|view| {
        if is_whole {
            view.records.clear();
        }
        written.iter().for_each(|key| drop(view.records.remove(key)));
        view.records.extend(listing.entries);
        (view.revision, view.state, view.is_read) = (listing.revision, WatchState::Watching, true);
    });
    Ok(())
}
