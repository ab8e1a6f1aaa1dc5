//! Tells every container when any has missed an object, so that none goes on in an incomplete copy of the storage.
//!
//! Each owner writes the outcome of its check of objects (the container's `object_check`) to the registry, and every host
//! follows those records. No put waits for a write. A new owner waits a while for the verdicts of the other owners.
//! A verdict also says whether the owner has found another cluster's objects (`foreign`), which stops deletions too.
//!
//! No host has to rely on an owner, though. Unless a container's present owner says that all is well, every host looks for
//! that container's objects itself (`outside_check`), and goes by what it finds.
//! When its storage has been replaced, no owner's word holds, so it looks for every container's.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::pin::pin;
use std::time::Instant;

use anabranch_ledger::LogClient;
use anabranch_model::{ContainerId, Error, NodeName, OwnerEpoch, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::records::{ObjectManifest, StorageVerdict};
use anabranch_registry::{Registry, Swap, Versioned};
use anabranch_wire::calls::orders::Assign;
use futures::future::select;
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{SetOnce, watch};

use super::badge::Badged;
use crate::outside_check::{Finding, Occasion, OutsideCheck};
use crate::tuning::{
    CONTAINERS_CHECKED_AT_ONCE, LISTING_SHARE, LONGEST_WAIT_FOR_CHECK, POLL_INTERVAL, STAND_IN_INTERVAL,
    SWAP_GRACE,
};

pub struct StorageChecks {
    registry: Registry,
    view: watch::Sender<View>,
    /// How often the storage has been replaced.
    pub swaps: watch::Receiver<u64>,
    /// This host has taken a container over.
    has_owner: SetOnce<()>,
    /// The leader has left this host without a container, so the cluster has been running without it.
    is_spare: SetOnce<()>,
}

#[derive(Default)]
struct View {
    /// `None` until the registry has been read.
    verdicts: Option<BTreeMap<ContainerId, StorageVerdict>>,
    owners: BTreeMap<ContainerId, OwnerEpoch>,
    /// What this host has found since each container's last verdict, and when it may look again.
    findings: BTreeMap<ContainerId, (Finding, Instant)>,
    /// After how many swaps the storage was last found whole, and what it has been found to lack since.
    checked_swaps: u64,
    lack_since_swap: Option<String>,
    is_start_checked: bool,
}

impl View {
    fn verdict(&self, id: ContainerId) -> Option<StorageVerdict> {
        self.verdicts.as_ref()?.get(&id).copied()
    }

    /// Some come twice.
    fn containers(&self) -> impl Iterator<Item = ContainerId> {
        self.verdicts.iter().flat_map(BTreeMap::keys).chain(self.owners.keys()).copied()
    }

    /// A container that has no owner just now is about to have a new one.
    fn is_current(&self, id: ContainerId) -> bool {
        self.verdict(id).zip(self.owners.get(&id)).is_some_and(|(it, owner)| it.epoch >= *owner)
    }

    fn has_all_but(&self, own: ContainerId) -> bool {
        self.is_start_checked && self.containers().all(|id| id == own || self.is_current(id))
    }

    fn is_vouched_for(&self, id: ContainerId) -> bool {
        self.is_current(id) && self.verdict(id).is_some_and(|it| !it.lacks_objects)
    }

    /// Each with its last verdict.
    fn in_doubt(&self) -> BTreeMap<ContainerId, Option<StorageVerdict>> {
        self.containers().filter(|id| !self.is_vouched_for(*id)).map(|id| (id, self.verdict(id))).collect()
    }

    /// What a container lacks, if anything.
    fn lack(&self, id: ContainerId) -> Option<String> {
        match self.findings.get(&id) {
            _ if self.is_vouched_for(id) => None,
            Some((Finding::Whole, _)) => None,
            Some((Finding::Lacks(object), _)) => Some(object.clone()),
            Some((Finding::Inconclusive, _)) | None => {
                self.verdict(id)?.lacks_objects.then(|| format!("objects of container {id}"))
            }
        }
    }
}

impl StorageChecks {
    pub fn new(registry: &Registry, storage: &Badged) -> Self {
        Self {
            registry: registry.clone(),
            view: watch::Sender::default(),
            swaps: storage.swaps(),
            has_owner: SetOnce::new(),
            is_spare: SetOnce::new(),
        }
    }

    pub fn note_owners(&self, assign: &Assign, own: &NodeName) {
        if assign.hosts.iter().any(|it| it.host == *own && it.containers.is_empty()) {
            self.is_spare.set(()).ok();
        }
        let owners = assign.hosts.iter().flat_map(|host| host.containers.iter().copied());
        self.view.send_modify(|view| view.owners = owners.collect());
    }

    /// How many containers have an owner, in the whole cluster.
    pub fn owned_containers(&self) -> usize {
        self.view.borrow().owners.len()
    }

    /// Fails if the storage has been replaced, and has not been found whole since.
    pub fn require_checked(&self) -> Result<()> {
        let view = self.view.borrow();
        if view.checked_swaps == *self.swaps.borrow() {
            return Ok(());
        }
        let lack =
            view.lack_since_swap.as_ref().map_or("has yet to be checked".into(), |it| format!("lacks {it}"));
        Err(Error::Unavailable(format!("long-term storage has been replaced by a copy, which {lack}")))
    }

    /// Also fails if another container than `own` lacks objects.
    pub fn require_no_objection(&self, own: ContainerId) -> Result<()> {
        self.require_checked()?;
        let view = self.view.borrow();
        view.containers().filter(|id| *id != own).find_map(|id| view.lack(id)).map_or(Ok(()), |what| {
            Err(Error::Unavailable(format!(
                "long-term storage lacks {what}, so it may be an old or unfinished copy"
            )))
        })
    }

    /// Fails if the present owner of another container than `own` has found foreign objects.
    pub fn require_none_foreign(&self, own: ContainerId) -> Result<()> {
        let view = self.view.borrow();
        let mut verdicts = view.verdicts.iter().flatten();
        verdicts.find(|&(&id, it)| it.has_foreign && id != own && view.is_current(id)).map_or(Ok(()), |(id, _)| {
            Err(Error::Unavailable(format!(
                "container {id} has found objects that this cluster never made; see \"Storage that is newer than the \
                 registry\" in the runbook"
            )))
        })
    }

    pub async fn run(&self, env: &Env, storage: &Badged, logs: &LogClient) -> Infallible {
        let check = &OutsideCheck { env, registry: &self.registry, logs, storage, hung: Default::default() };
        let (at_start, after_swaps) = (self.check_at_start(env, check), self.check_after_swaps(env, check));
        futures::future::join4(self.follow(), at_start, self.stand_in(env, check), after_swaps).await.0
    }

    async fn check_after_swaps(&self, env: &Env, check: &OutsideCheck<'_>) -> Infallible {
        let (mut swaps, mut backoff) = (self.swaps.clone(), Backoff::new(POLL_INTERVAL, STAND_IN_INTERVAL));
        let mut awaited = 0;
        loop {
            let checked = self.view.borrow().checked_swaps;
            let count = *swaps.wait_for(|it| *it != checked).await.expect("the storage has the sender");
            // What has landed in the old storage has been listed by then, or does not count.
            if std::mem::replace(&mut awaited, count) != count {
                env.sleep(SWAP_GRACE).await;
                check.hung.lock().clear();
            }
            match self.first_lack_of_any(check).await {
                Ok(None) => {
                    self.view.send_modify(|view| (view.checked_swaps, view.lack_since_swap) = (count, None));
                    backoff.reset();
                    continue;
                }
                Ok(lack) => self.view.send_modify(|view| view.lack_since_swap = lack),
                Err(error) => tracing::warn!(%error, "cannot check the new long-term storage yet"),
            }
            backoff.wait(env).await;
        }
    }

    /// The verdicts that a host finds as it starts may be about other storage. Their owners may have stopped with it, and
    /// the controller learns that only as each comes back. So new owners here wait until it has looked for itself, or each
    /// of those verdicts has been outdated. Hosts that start together therefore do not all list every container.
    /// One that joins a running cluster looks at once, so that a busy container's puts need not wait when that comes back.
    async fn check_at_start(&self, env: &Env, check: &OutsideCheck<'_>) -> Infallible {
        let mut changes = self.view.subscribe();
        let read = changes.wait_for(|view| view.verdicts.is_some());
        let at_start = read.await.expect("this has the sender").verdicts.clone().unwrap_or_default();
        let find_whole = async {
            if !at_start.is_empty() {
                select(pin!(self.has_owner.wait()), pin!(self.is_spare.wait())).await;
            }
            let still_counts = |id: &ContainerId| {
                let view = self.view.borrow();
                view.is_current(*id) && view.verdict(*id).as_ref() == at_start.get(id)
            };
            let mut backoff = Backoff::new(POLL_INTERVAL, STAND_IN_INTERVAL);
            while self
                .first_lack(check, Occasion::HostStarted, at_start.keys().copied().collect(), still_counts)
                .await
                != Ok(None)
            {
                backoff.wait(env).await;
            }
        };
        env.timeout(LONGEST_WAIT_FOR_CHECK, find_whole).await;
        self.view.send_modify(|view| view.is_start_checked = true);
        std::future::pending().await
    }

    /// Looks for every container's objects.
    async fn first_lack_of_any(&self, check: &OutsideCheck<'_>) -> Result<Option<String>> {
        let keys = self.registry.list::<ObjectManifest>().await?.entries.into_iter();
        let mut ids = BTreeSet::from_iter(keys.filter_map(|(id, _)| id.parse().ok().map(ContainerId)));
        // An owner may have listed objects before its first manifest.
        ids.extend(self.view.borrow().containers());
        self.first_lack(check, Occasion::StorageReplaced, Vec::from_iter(ids), |_| true).await
    }

    /// Looks for the objects of each of these containers that still `is_wanted` when its turn comes.
    async fn first_lack(
        &self,
        check: &OutsideCheck<'_>,
        occasion: Occasion,
        ids: Vec<ContainerId>,
        is_wanted: impl Fn(&ContainerId) -> bool + Sync,
    ) -> Result<Option<String>> {
        let look = async |id| match is_wanted(&id) {
            true => check.look_for_objects(id, occasion).await,
            false => Ok(Finding::Inconclusive),
        };
        let looks = Vec::from_iter(ids.into_iter().map(look));
        let mut findings = futures::stream::iter(looks).buffered(CONTAINERS_CHECKED_AT_ONCE);
        while let Some(finding) = findings.try_next().await? {
            if let Finding::Lacks(object) = finding {
                return Ok(Some(object));
            }
        }
        Ok(None)
    }

    /// Looks for the objects of each container that stays in doubt.
    async fn stand_in(&self, env: &Env, check: &OutsideCheck<'_>) -> Infallible {
        let mut changes = self.view.subscribe();
        loop {
            let doubts = changes
                .wait_for(|view| !view.in_doubt().is_empty())
                .await
                .expect("this has the sender")
                .in_doubt();
            env.sleep(STAND_IN_INTERVAL).await;
            let look = async |(id, verdict): (ContainerId, Option<StorageVerdict>)| {
                let began = env.now();
                let is_due = |view: &View| {
                    let is_in_doubt = view.verdict(id) == verdict && !view.is_vouched_for(id);
                    is_in_doubt && view.findings.get(&id).is_none_or(|(_, due)| *due <= began)
                };
                if is_due(&self.view.borrow())
                    && let Ok(finding) = check.look_for_objects(id, Occasion::OwnerInDoubt).await
                    && is_due(&self.view.borrow())
                {
                    // While an object is missing, no put competes for the storage, and every put waits for the next look.
                    let share = if matches!(finding, Finding::Lacks(_)) { 1 } else { LISTING_SHARE };
                    let due = began + (env.now() - began) * share;
                    self.view.send_modify(|view| drop(view.findings.insert(id, (finding, due))));
                }
            };
            futures::stream::iter(doubts).for_each_concurrent(CONTAINERS_CHECKED_AT_ONCE, look).await;
        }
    }

    /// Returns once every other container's present owner has given a verdict, and `check_at_start` is over.
    pub async fn await_others(&self, own: ContainerId) {
        self.has_owner.set(()).ok();
        self.view.subscribe().wait_for(|view| view.has_all_but(own)).await.expect("this has the sender");
    }

    /// Waits for the registry for as long as it takes. A later owner's verdict stands.
    pub async fn publish(&self, id: ContainerId, verdict: StorageVerdict) {
        let write = async {
            let mut found = self.registry.get_patiently::<StorageVerdict>(&id).await?;
            while found.as_ref().is_none_or(|it| it.value.epoch <= verdict.epoch) {
                match self.registry.swap(&id, found.map(|it| it.revision), &verdict).await? {
                    Swap::Written(_) => break,
                    Swap::Conflict(later) => found = later,
                }
            }
            Ok::<_, Error>(())
        };
        if let Err(error) = write.await {
            tracing::error!(container = %id, %error, "cannot tell other containers whether objects are missing");
        }
    }

    async fn follow(&self) -> Infallible {
        let mut records = self.registry.follow::<StorageVerdict>();
        loop {
            let parse = |(id, it): (&String, &Versioned<_>)| Some((ContainerId(id.parse().ok()?), it.value));
            let verdicts = BTreeMap::from_iter(records.next().await.records.iter().filter_map(parse));
            self.view.send_modify(|view| {
                let before = view.verdicts.take().unwrap_or_default();
                view.findings.retain(|id, _| before.get(id) == verdicts.get(id));
                view.verdicts = Some(verdicts);
            });
        }
    }
}
