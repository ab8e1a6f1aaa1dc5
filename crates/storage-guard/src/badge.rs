//! A cluster's own part of long-term storage, which is all that its hosts can reach.
//!
//! Every name is put under `cluster-ID/` here, and nowhere else is storage called. So a cluster cannot read, list,
//! overwrite or delete another's objects, whatever storage they share.
//!
//! A host that was given another folder, or whose mount has gone, would still put objects where no other host looks, and
//! then truncate the log. So the storage has a badge, which is a small object in each of its places and is named in the
//! registry. Every object is put beside the badge or not at all. A host that does not find the badge as it starts stops.
//! One that loses it later takes the storage to be unavailable, and the events stay in the log.
//!
//! A copy of the storage has the badge too, so the badge is replaced as objects are added (`renewal`). That also
//! shows a copy of the registry to be one (`ahead`). A copy that is swapped in under a running host is on another volume (`volumes`).
//!
//! A copy of the *cluster* may make badges in the same folder, and may stop halfway through one. So the registry only ever
//! names a badge that one of its own hosts has put in every place, and no unclaimed copy deletes that (`retirement`).

mod ahead;
mod challenge;
mod failed_puts;
mod renewal;
mod retirement;
mod volumes;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use anabranch_container_state::object::CLUSTER_FOLDER_PREFIX;
use anabranch_model::{Checksum, ClusterId, Error, Result};
use anabranch_platform::{Backoff, Env};
use anabranch_registry::records::Badge;
use anabranch_registry::{Registry, Swap};
use anabranch_storage::{Listing, LongTerm, VolumeId};
use anabranch_wire::calls::orders::CheckStorage;
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join, join_all, try_join_all};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, watch};

pub use self::challenge::{Answer, Challenge};
use self::failed_puts::FailedPuts;
use super::probe_schedule::ProbeSchedule;
use crate::tuning::{LONGEST_STORAGE_RETRY_PAUSE, POLL_INTERVAL, STORAGE_PROBE_INTERVAL};

const BADGES: &str = "badges/";
/// It has the objects by which clusters find each other.
pub(super) const SLOT_PLACE: usize = 0;
/// Only a badge's name counts.
const CONTENTS: Bytes = Bytes::from_static(b"anabranch badge\n");

pub struct Badged {
    env: Env,
    storage: Arc<dyn LongTerm>,
    folder: String,
    /// The latest that the registry is known to have named.
    latest: watch::Sender<Badge>,
    /// Those that this process has begun to put, and has not deleted.
    made: Mutex<BTreeSet<Badge>>,
    /// Whether the badge has ever been found. By place, so that one which is down holds up no other.
    is_found: Vec<SetOnce<()>>,
    /// Tells the renewal that an object has been put.
    has_grown: Notify,
    /// By place.
    failed_puts: Vec<FailedPuts>,
    /// By place.
    volumes: Vec<Mutex<Option<VolumeId>>>,
    swaps: watch::Sender<u64>,
    /// See the host's setting `looks_for_copies`.
    pub looks_for_copies: bool,
    pub probe_schedule: Arc<ProbeSchedule>,
}

impl Badged {
    pub fn new(env: &Env, storage: Arc<dyn LongTerm>, cluster: ClusterId) -> Self {
        let places = storage.name_in_each_place("");
        Self {
            env: env.clone(),
            is_found: places.iter().map(|_| SetOnce::new()).collect(),
            failed_puts: places.iter().map(|_| FailedPuts::new(env)).collect(),
            volumes: places.iter().map(|_| Mutex::default()).collect(),
            swaps: watch::Sender::default(),
            storage,
            folder: format!("{CLUSTER_FOLDER_PREFIX}{cluster}/"),
            latest: watch::Sender::new(Badge { generation: 0, nonce: 0 }),
            made: Mutex::default(),
            has_grown: Notify::new(),
            looks_for_copies: true,
            probe_schedule: Arc::default(),
        }
    }

    pub fn looking_for_copies(self, looks_for_copies: bool) -> Self {
        Self { looks_for_copies, ..self }
    }

    /// Waits for the storage and the registry for as long as it takes.
    pub async fn find_badge(&self, registry: &Registry) -> Result<()> {
        let own = Badge { generation: 0, nonce: self.env.random() };
        self.learn_of(persist(&self.env, || self.agree_on_badge(registry, own)).await?);
        let find = async |place: usize| {
            persist(&self.env, || async {
                let badge = self.badge_in(place).await?;
                // It may have been replaced and deleted just now.
                self.follow_volume(place, badge).await.map_err(|error| Error::Unavailable(error.to_string()))
            })
            .await?;
            self.require_not_ahead(registry, place).await?;
            self.is_found[place].set(()).expect("it is looked for once");
            Ok::<_, Error>(())
        };
        try_join_all(self.places().map(find)).await?;
        self.delete_own_retired_badges().await;
        Ok(())
    }

    /// Shows that a place can be reached, and is the cluster's. One request to it is enough, if it has volumes.
    async fn read_badge_in(&self, place: usize) -> Result<()> {
        self.is_found[place].wait().await;
        match self.follow_volume(place, self.latest()).await {
            Ok(()) if self.volumes[place].lock().is_some() => Ok(()),
            Ok(()) | Err(Error::NotFound(_)) => self.require_badge_in(place).await.map(drop),
            Err(error) => Err(error),
        }
    }

    /// For the places whose turn it is.
    async fn read_badge(&self) -> Result<()> {
        let read = async |place: usize| {
            let found = self.read_badge_in(place).await;
            self.probe_schedule.on_outcome(place, found.is_ok(), self.env.now());
            found
        };
        try_join_all(self.probe_schedule.begin(self.places().len()).into_iter().map(read)).await.map(drop)
    }

    /// For this host's share of the places. The probes follow up any that fails or is slow.
    pub async fn check(&self, CheckStorage { host, hosts }: CheckStorage) -> Result<()> {
        let read = async |place: usize| {
            let mut read = pin!(self.read_badge_in(place));
            let prompt = self.env.timeout(STORAGE_PROBE_INTERVAL / 2, &mut read).await;
            if prompt != Some(Ok(())) {
                self.probe_schedule.suspect(place);
            }
            if let Some(found) = prompt { found } else { read.await }
        };
        let share = self.places().skip(host as usize % self.places().len()).step_by(hosts.max(1) as usize);
        try_join_all(share.map(read)).await.map(drop)
    }

    /// As [`Badged::read_badge`], and it also fails while any place refuses puts (`failed_puts`).
    pub async fn probe(&self) -> Result<()> {
        self.read_badge().await?;
        let probe = async |place: usize| {
            if let Some(bytes) = self.failed_puts[place].untried_bytes() {
                self.try_a_put(place, self.badge_in(place).await?, bytes);
            }
            self.failed_puts[place].verdict(STORAGE_PROBE_INTERVAL / 2).await
        };
        try_join_all(self.places().map(probe)).await.map(drop)
    }

    /// A host that has been relieved has no objects to put. It puts the badge again, with so many bytes for a moment,
    /// which leaves nothing else to delete. That may take longer than a probe.
    fn try_a_put(&self, place: usize, badge: Badge, bytes: usize) {
        let (storage, failed_puts) = (self.storage.clone(), self.failed_puts[place].clone());
        let name = self.object_of(badge, place);
        let trial = async move {
            let put = |contents: Bytes| storage.put_beside(&name, &name, vec![contents], &[]);
            failed_puts.observe(bytes, put(vec![0; bytes].into())).await?;
            put(CONTENTS).await
        };
        self.env.spawn(trial).detach();
    }

    /// Shows that the place of this object takes a put, by putting its badge again.
    pub async fn require_puts(&self, object: &str) -> Result<()> {
        let place = self.storage.place_of(&self.full_name(object));
        self.is_found[place].wait().await;
        let put = async {
            let name = self.object_of(self.require_badge_in(place).await?, place);
            self.storage.put_beside(&name, &name, vec![CONTENTS], &[]).await
        };
        let outcome = self.failed_puts[place].observe(CONTENTS.len(), put).await;
        outcome.inspect_err(|_| self.probe_schedule.suspect(place))
    }

    /// Gives the latest badge, or else a later one, since this host may be out of touch with the registry.
    /// With neither, it is `Error::NotFound`.
    async fn badge_in(&self, place: usize) -> Result<Badge> {
        let latest = self.latest();
        let missing = match self.storage.require(&self.object_of(latest, place)).await {
            Err(missing @ Error::NotFound(_)) => missing,
            found => return found.map(|()| latest),
        };
        let all = self.badges_in(place).await?.into_iter();
        let current = all.filter(|it| *it == latest || it.generation > latest.generation);
        current.max_by_key(|it| (*it == latest, it.generation)).ok_or(missing)
    }

    /// Another place's object does not count, though a listing may show it: two file stores can share a folder.
    async fn badges_in(&self, place: usize) -> Result<BTreeSet<Badge>> {
        let names = self.storage.list_place(place, &self.full_name(BADGES)).await?.into_keys();
        Ok(names
            .filter_map(|name| self.parse(&name).filter(|it| self.object_of(*it, place) == name))
            .collect())
    }

    /// For a host that has found the badge before. The storage may well come back.
    async fn require_badge_in(&self, place: usize) -> Result<Badge> {
        self.badge_in(place).await.map_err(|error| self.unavailable_if_missing(error))
    }

    /// After a call has not found the badge `tried`. Tells whether there is another to try.
    async fn find_another(&self, place: usize, tried: &mut Badge) -> Result<bool> {
        let found = self.require_badge_in(place).await?;
        if std::mem::replace(tried, found) != found {
            return Ok(true);
        }
        let swaps = *self.swaps.borrow();
        self.follow_volume(place, found).await.map_err(|error| self.unavailable_if_missing(error))?;
        Ok(*self.swaps.borrow() != swaps)
    }

    /// Only this shows that an object is missing. A mount can go and come back between any two calls.
    async fn list_beside_badge(&self, place: usize, prefix: &str) -> Result<Listing> {
        let mut badge = self.latest();
        loop {
            let listing = self.storage.list_beside(&self.object_of(badge, place), prefix).await;
            let Err(missing @ Error::NotFound(_)) = listing else { return listing };
            if !self.find_another(place, &mut badge).await? {
                return Err(self.unavailable_if_missing(missing));
            }
        }
    }

    /// Believes that the object is missing only if it is so beside the badge.
    async fn ask_for_object<T, F: Future<Output = Result<T>>>(
        &self,
        name: &str,
        ask: impl Fn() -> F,
    ) -> Result<T> {
        let place = self.storage.place_of(name);
        self.require_found(place)?;
        match ask().await {
            Err(missing @ Error::NotFound(_)) => {
                if self.list_beside_badge(place, name).await?.get(name).is_none_or(|bytes| *bytes == 0) {
                    return Err(missing);
                }
                // The storage has come back only just now, and may have gone again.
                ask().await.map_err(|error| self.unavailable_if_missing(error))
            }
            answer => answer,
        }
    }

    /// An object whose metadata cannot be read is there all the same, if its folder has its name.
    async fn require_unless_listed(&self, name: &str) -> Result<()> {
        let answer = self.storage.require(name).await;
        if matches!(answer, Ok(()) | Err(Error::NotFound(_))) {
            return answer;
        }
        let badge = self.object_of(self.latest(), self.storage.place_of(name));
        let listing = self.storage.list_beside(&badge, name).await;
        if listing.is_ok_and(|it| it.get(name) > Some(&0)) { Ok(()) } else { answer }
    }

    fn unavailable_if_missing(&self, error: Error) -> Error {
        let Error::NotFound(what) = error else { return error };
        self.env.count("storage_not_recognized");
        let reason = format!("long-term storage lacks {what}, so it is unmounted, empty or an old copy");
        tracing::error!("{reason}; see \"Other long-term storage\" in the runbook");
        Error::Unavailable(reason)
    }

    /// Gives the badge that counts, which is another host's if that was first.
    async fn agree_on_badge(&self, registry: &Registry, own: Badge) -> Result<Badge> {
        if let Some(first) = registry.get::<Badge>(Badge::KEY).await? {
            return Ok(first.value);
        }
        self.made.lock().insert(own);
        let put = async |place| self.storage.put(&self.object_of(own, place), vec![CONTENTS]).await;
        try_join_all(self.places().map(put)).await?;
        Ok(match registry.swap(Badge::KEY, None, &own).await? {
            Swap::Conflict(Some(first)) => first.value,
            Swap::Written(_) | Swap::Conflict(None) => own,
        })
    }

    fn latest(&self) -> Badge {
        *self.latest.borrow()
    }

    /// Answers from the registry may come in any order.
    fn learn_of(&self, badge: Badge) {
        self.latest.send_if_modified(|it| {
            badge.generation >= it.generation && std::mem::replace(it, badge) != badge
        });
    }

    fn object_of(&self, badge: Badge, place: usize) -> String {
        self.objects_of(badge).swap_remove(place)
    }

    /// By place.
    fn objects_of(&self, Badge { generation, nonce }: Badge) -> Vec<String> {
        self.storage.name_in_each_place(&self.full_name(&format!("{BADGES}{generation:012}-{nonce:016x}")))
    }

    fn parse(&self, object: &str) -> Option<Badge> {
        let mut parts = object.strip_prefix(&self.folder)?.strip_prefix(BADGES)?.split('-');
        let generation = parts.next()?.parse().ok()?;
        Some(Badge { generation, nonce: u64::from_str_radix(parts.next()?, 16).ok()? })
    }

    fn full_name(&self, name: &str) -> String {
        format!("{}{name}", self.folder)
    }

    pub fn places(&self) -> Range<usize> {
        0..self.is_found.len()
    }

    fn require_found(&self, place: usize) -> Result<()> {
        let not_yet =
            || Error::Unavailable("the host has not found its long-term storage's badge yet".into());
        self.is_found[place].initialized().then_some(()).ok_or_else(not_yet)
    }
}

/// Tries until there is an answer. "Not found" is one.
async fn persist<T, F: Future<Output = Result<T>>>(env: &Env, attempt: impl Fn() -> F) -> Result<T> {
    let mut backoff = Backoff::new(POLL_INTERVAL, LONGEST_STORAGE_RETRY_PAUSE);
    loop {
        match attempt().await {
            Ok(answer) => return Ok(answer),
            Err(Error::NotFound(what)) => {
                return Err(Error::Invalid(format!(
                    "this is not the cluster's long-term storage, or is an old copy of it, since it lacks {what}; \
                     give --long-term as the other hosts have it, or see \"Other long-term storage\" in the runbook"
                )));
            }
            Err(error @ Error::WrongVersion { .. }) => return Err(error),
            Err(error) => tracing::warn!(%error, "cannot look for the storage's badge yet"),
        }
        backoff.wait(env).await;
    }
}

#[async_trait]
impl LongTerm for Badged {
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        self.put_with_checksums(name, parts, &[]).await
    }

    async fn put_with_checksums(&self, name: &str, parts: Vec<Bytes>, checksums: &[Checksum]) -> Result<()> {
        self.probe_schedule.probe_soon();
        let name = &self.full_name(name);
        let place = self.storage.place_of(name);
        self.is_found[place].wait().await;
        let (mut badge, swaps) = (self.latest(), *self.swaps.borrow());
        let put = async {
            loop {
                self.require_no_swap_since(swaps)?;
                let witness = self.object_of(badge, place);
                let outcome = self.storage.put_beside(&witness, name, parts.clone(), checksums).await;
                // A badge can be replaced and deleted between any look for it and the put.
                let Err(Error::NotFound(_)) = outcome else { break outcome };
                if !self.find_another(place, &mut badge).await? {
                    break outcome;
                }
            }
        };
        let outcome = self.failed_puts[place].observe(parts.iter().map(Bytes::len).sum(), put).await;
        let outcome = outcome.inspect_err(|_| self.probe_schedule.suspect(place));
        outcome.map_err(|error| self.unavailable_if_missing(error))?;
        self.probe_schedule.on_put(self.env.now());
        self.has_grown.notify_one();
        Ok(())
    }

    /// This does not wait, since a read holds a turn that reads from other places need.
    ///
    /// What is found needs no badge, since every block's checksum covers its object's name.
    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        self.probe_schedule.probe_soon();
        let name = &self.full_name(name);
        self.ask_for_object(name, || self.storage.get(name, range.clone())).await
    }

    async fn require(&self, name: &str) -> Result<()> {
        let name = &self.full_name(name);
        self.ask_for_object(name, || self.require_unless_listed(name)).await
    }

    async fn list(&self, prefix: &str) -> Result<Listing> {
        self.places().try_for_each(|place| self.require_found(place))?;
        let prefix = &self.full_name(prefix);
        let mut objects =
            try_join_all(self.places().map(|place| self.list_beside_badge(place, prefix))).await?;
        // A read asks only an object's own place, so a copy in another does not count.
        for (place, listing) in objects.iter_mut().enumerate() {
            listing.retain(|name, _| self.storage.place_of(name) == place);
        }
        let within = |(name, bytes): (String, u64)| Some((name.strip_prefix(&self.folder)?.into(), bytes));
        Ok(objects.into_iter().flatten().filter_map(within).collect())
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.delete_all(&[name.into()]).await.remove(0)
    }

    /// Only garbage is deleted, so a deletion that reaches other storage does no harm. It must only not count as done.
    async fn delete_all(&self, names: &[String]) -> Vec<Result<()>> {
        self.probe_schedule.probe_soon();
        let names = Vec::from_iter(names.iter().map(|name| self.full_name(name)));
        let places = BTreeSet::from_iter(names.iter().map(|name| self.storage.place_of(name)));
        for &place in &places {
            self.is_found[place].wait().await;
        }
        let checks = join_all(places.iter().map(|&place| self.require_badge_in(place)));
        let (checks, outcomes) = join(checks, self.storage.delete_all(&names)).await;
        let checks = BTreeMap::from_iter(places.into_iter().zip(checks));
        let outcomes = names.iter().zip(outcomes);
        outcomes.map(|(name, outcome)| checks[&self.storage.place_of(name)].clone().and(outcome)).collect()
    }
}

#[cfg(test)]
mod tests;
