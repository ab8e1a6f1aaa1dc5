//! Keeps a copy of the cluster from acting on the original.
//!
//! A copy that is made from snapshots of running machines knows the present boots of the original's nodes. What sets it
//! apart is that its own nodes start later, and so are listed only in its own registry. Every process therefore lists
//! its boot before it calls a node, and a node takes calls only from boots that it finds listed.
//!
//! A node follows the list, so a takeover does not wait for a read, and no caller that it has seen there needs the
//! registry again. A node that cannot read the list cannot tell any other caller from a copy's. It refuses that caller,
//! unless a node that has seen it there vouches for it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anabranch_model::{Address, BootId, NodeName, Result};
use anabranch_platform::{Backoff, Env, Task};
use anabranch_wire::calls::log_server::Vouch;
use anabranch_wire::rpc::{Membership, Peer, Registration};
use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::{Notify, watch};

use crate::records::{Boots, ControllerRecord, HostRecord, LogServerRecord};
use crate::tuning::REWATCH_PAUSE;
use crate::{Listing, Registry, Revision, Swap, Versioned, WatchState};

/// A process that has been replaced may still own a log, until that is taken over.
const KEPT_BOOTS: usize = 8;
/// A copy's nodes call again and again. So once a node has refused one, unknown callers make it read the list only this often.
const READ_INTERVAL: Duration = Duration::from_secs(5);
/// A registry that takes longer over a read counts as out of reach.
const READ_PATIENCE: Duration = Duration::from_secs(2);

/// A machine's host, log server and controller may share a name.
pub(crate) fn key_of(name: &NodeName, at: &Address) -> String {
    format!("{name}@{at}")
}

impl Registry {
    /// Lists a process that is about to call nodes. Waits for the registry for as long as it takes.
    pub async fn register_boot(&self, name: &NodeName, at: &Address, boot: BootId) -> Result<Registration> {
        let key = key_of(name, at);
        let mut found = self.get_patiently::<Boots>(&key).await?;
        let revision = loop {
            let (earlier, expected) = match found {
                Some(Versioned { value, revision }) if value.0.contains(&boot) => break revision,
                Some(Versioned { value, revision }) => (value.0, Some(revision)),
                None => (Vec::new(), None),
            };
            let boots = Boots([boot].into_iter().chain(earlier).take(KEPT_BOOTS).collect());
            match self.swap(key.as_str(), expected, &boots).await? {
                Swap::Written(revision) => break revision,
                Swap::Conflict(later) => found = later,
            }
        };
        let registration = Registration { boot, revision };
        self.own.get_or_init(|| registration);
        Ok(registration)
    }

    /// For a process that may need this at several steps of its start. It is listed only once.
    pub async fn register_own_boot(&self, name: &NodeName, at: &Address) -> Result<Registration> {
        let boot = self.own.get().map_or_else(|| BootId(self.env.secret()), |own| own.boot);
        self.register_boot(name, at, boot).await
    }

    /// For a process that refuses to start, so that the next one finds the same [boot before it](Self::boot_before).
    pub async fn withdraw_boot(&self, name: &NodeName, at: &Address, boot: BootId) -> Result<()> {
        let key = key_of(name, at);
        while let Some(Versioned { mut value, revision }) = self.get_patiently::<Boots>(&key).await?
            && value.0.contains(&boot)
        {
            value.0.retain(|it| *it != boot);
            self.swap(key.as_str(), Some(revision), &value).await?;
        }
        Ok(())
    }

    /// The last process that had this name and address before the `own` one.
    pub async fn boot_before(
        &self,
        name: &NodeName,
        at: &Address,
        own: Registration,
    ) -> Result<Option<Registration>> {
        let listed = self.get_patiently::<Boots>(&key_of(name, at)).await?;
        let last = listed.into_iter().flat_map(|it| it.value.0).find(|it| *it != own.boot);
        Ok(last.map(|boot| Registration { boot, ..own }))
    }

    /// The addresses at which no node is registered any more, and whose names have started elsewhere `since` then.
    pub async fn addresses_left_since(&self, since: Option<Revision>) -> Result<BTreeSet<Address>> {
        let (boots, hosts, controllers, log_servers) = futures::try_join!(
            self.list_patiently::<Boots>(),
            self.list_patiently::<HostRecord>(),
            self.list_patiently::<ControllerRecord>(),
            self.list_patiently::<LogServerRecord>()
        )?;
        let mut in_use = BTreeSet::from_iter(hosts.entries.into_iter().map(|(_, it)| it.value.address));
        in_use.extend(controllers.entries.into_iter().map(|(_, it)| it.value.address));
        in_use.extend(log_servers.entries.into_iter().map(|(_, it)| it.value.address));
        let starts = boots.entries.iter().filter_map(|(key, it)| Some((key.split_once('@')?, it.revision)));
        let mut latest = BTreeMap::<_, Revision>::new();
        for ((name, _), started) in starts.clone().filter(|(_, started)| Some(*started) > since) {
            latest.entry(name).and_modify(|it| *it = started.max(*it)).or_insert(started);
        }
        // A node that is only starting has no record yet, and has not left.
        let left = starts.filter(|((name, _), started)| latest.get(name) > Some(started));
        let addresses = left.filter_map(|((_, at), _)| at.parse().ok());
        Ok(addresses.filter(|it| !in_use.contains(it)).collect())
    }
}

/// Every boot that a node has seen in its registry.
pub struct KnownBoots {
    shared: Arc<Shared>,
    _following: Task,
}

struct Shared {
    env: Env,
    view: watch::Sender<View>,
    reads_begun: AtomicU64,
    read_wanted: Notify,
    has_refused: AtomicBool,
}

#[derive(Default)]
struct View {
    boots: BTreeSet<BootId>,
    /// The number of the last read that succeeded.
    read: u64,
    /// It has every boot that was listed by this revision.
    revision: Revision,
    lacks_registry: bool,
}

impl View {
    /// Whether it is certain that the caller is listed, or that it is not. It came when so many reads had begun.
    fn lists(&self, caller: Registration, reads_begun: u64) -> Option<bool> {
        let is_listed = self.boots.contains(&caller.boot);
        (is_listed || self.read > reads_begun || self.revision >= caller.revision).then_some(is_listed)
    }
}

impl KnownBoots {
    pub fn follow(env: &Env, registry: &Registry) -> Arc<Self> {
        let shared = Arc::new(Shared {
            env: env.clone(),
            view: watch::Sender::default(),
            reads_begun: AtomicU64::new(0),
            read_wanted: Notify::new(),
            has_refused: AtomicBool::new(false),
        });
        let (following, registry) = (shared.clone(), registry.clone());
        let task = env.spawn(async move {
            match futures::join!(following.follow(&registry), following.read_when_wanted(&registry)).0 {}
        });
        Arc::new(Self { shared, _following: task })
    }

    /// Whether the caller is listed. Gives `None` if this node has not seen it, and cannot read the list.
    async fn look_up(&self, caller: Registration) -> Option<bool> {
        let Shared { view, reads_begun, read_wanted, .. } = &*self.shared;
        let reads_begun = reads_begun.load(SeqCst);
        if view.borrow().lists(caller, reads_begun).is_none() {
            read_wanted.notify_one();
        }
        let settled = |view: &View| {
            let is_listed = view.lists(caller, reads_begun);
            (is_listed.is_some() || view.lacks_registry).then_some(is_listed)
        };
        let is_listed = self.await_view(settled).await;
        match is_listed {
            Some(true) => {}
            Some(false) => self.note_refusal(),
            None => self.shared.env.count("caller_unknown_without_the_registry"),
        }
        is_listed
    }

    /// Without the registry, asks whether any of the `log_servers` has seen the caller listed. Each must be called by its boot.
    pub async fn admit_or_ask(&self, caller: Registration, log_servers: impl FnOnce() -> Vec<Peer>) -> bool {
        if let Some(is_listed) = self.look_up(caller).await {
            return is_listed;
        }
        let mut answers = FuturesUnordered::from_iter(log_servers().iter().map(|it| it.call(&Vouch(caller))));
        while let Some(answer) = answers.next().await {
            if answer == Ok(true) {
                self.shared.env.count("caller_vouched_for");
                self.shared.view.send_if_modified(|view| view.boots.insert(caller.boot));
                return true;
            }
        }
        false
    }

    /// Whether the registry has stopped answering this process.
    pub fn lacks_registry(&self) -> bool {
        self.shared.view.borrow().lacks_registry
    }

    async fn await_view<T>(&self, judge: impl Fn(&View) -> Option<T>) -> T {
        let mut views = self.shared.view.subscribe();
        loop {
            if let Some(verdict) = judge(&views.borrow_and_update()) {
                return verdict;
            }
            views.changed().await.expect("this holds the sender");
        }
    }

    fn note_refusal(&self) {
        self.shared.env.count("caller_of_a_copy_refused");
        if !self.shared.has_refused.swap(true, SeqCst) {
            tracing::warn!(
                "refusing a node that is not in the registry; a copy of this cluster may be running"
            );
        }
    }
}

#[async_trait]
impl Membership for KnownBoots {
    async fn admit(&self, caller: Registration) -> bool {
        self.look_up(caller).await == Some(true)
    }
}

impl Shared {
    async fn follow(&self, registry: &Registry) -> Infallible {
        let mut listed = registry.follow::<Boots>();
        loop {
            let lacks_registry = listed.next_or_outage(READ_PATIENCE).await == WatchState::Failed;
            let listed = listed.view();
            self.view.send_modify(|view| {
                view.boots.extend(listed.values().flat_map(|boots| &boots.0));
                view.revision = listed.revision;
                if lacks_registry || listed.state == WatchState::Watching {
                    view.lacks_registry = lacks_registry;
                }
            });
        }
    }

    /// The watch may lag, so a caller that it has not brought is looked for by a read.
    async fn read_when_wanted(&self, registry: &Registry) -> Infallible {
        loop {
            self.read_wanted.notified().await;
            let mut backoff = Backoff::new(REWATCH_PAUSE.0, REWATCH_PAUSE.1);
            while self.read(registry).await.is_err() {
                backoff.wait(&self.env).await;
            }
            if self.has_refused.load(SeqCst) {
                self.env.sleep(READ_INTERVAL).await;
            }
        }
    }

    async fn read(&self, registry: &Registry) -> Result<()> {
        let read = self.reads_begun.fetch_add(1, SeqCst) + 1;
        let note_lack = || self.view.send_modify(|view| view.lacks_registry = true);
        let mut listing = pin!(registry.list::<Boots>());
        let listing = match self.env.timeout(READ_PATIENCE, &mut listing).await {
            Some(listing) => listing,
            None => {
                note_lack();
                listing.await
            }
        };
        let Listing { entries, revision } = listing.inspect_err(|_| note_lack())?;
        self.view.send_modify(|view| {
            view.boots.extend(entries.into_iter().flat_map(|(_, stored)| stored.value.0));
            (view.read, view.revision, view.lacks_registry) = (read, revision, false);
        });
        Ok(())
    }
}
