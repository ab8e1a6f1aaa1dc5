//! Which stream a segment is in, and whose a transaction is. Neither ever changes, so an answer is kept.
//! Only a changelog's name can change, when its group passes to another client, so that is asked for again.
//!
//! An append needs only its container, and so must the check of its rights. So a segment's stream is asked of that
//! container first, and of the controller only if the container cannot say. Segments' ids are unique in the cluster, so
//! a caller that names the wrong container can get no wrong answer.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anabranch_container_state::unchecked;
use anabranch_model::{ClientId, ClientName, ContainerId, Error, Result, SegmentId, StreamName, TxnId};
use anabranch_platform::Env;
use anabranch_wire::calls::control::{GetOwner, Identified, Identify};
use anabranch_wire::calls::events::IdentifySegment;
use anabranch_wire::voucher::{VoucherKey, WritePermit};
use futures::future::{Either, ready, select};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::fair_lock::FairLock;
use crate::route::Router;
use crate::tuning::{CHANGELOG_NAME_LIFETIME, DIRECTORY_ENTRIES};

/// The controller is asked too if a container takes longer than this.
const HEDGE_AFTER: Duration = Duration::from_millis(100);
/// A lookup that fails after this long has met silence.
const SILENT_AFTER: Duration = Duration::from_millis(500);

pub(super) struct Directory {
    env: Env,
    /// A retry in the background does not keep it.
    router: Weak<Router>,
    /// Each with when it expires, if it does.
    names: Mutex<FxHashMap<Identify, (StreamName, Option<Instant>)>>,
    /// One for each container, and with `None` for the controller, so that a dead one holds up no other's.
    lookups: Mutex<BTreeMap<Option<ContainerId>, Arc<Lookups>>>,
    owners: Mutex<BTreeMap<TxnId, Option<ClientName>>>,
}

#[derive(Default)]
struct Lookups {
    /// After a scale every client comes with a new segment at once, and one answer serves them all.
    asking: FairLock,
    /// Callers then fail at once, since their connections' other calls wait behind them. A retry runs in the background.
    is_silent: AtomicBool,
    is_retrying: AtomicBool,
}

impl Directory {
    pub fn new(env: &Env, router: Weak<Router>) -> Arc<Self> {
        let (names, lookups, owners) = Default::default();
        Arc::new(Self { env: env.clone(), router, names, lookups, owners })
    }

    pub fn knows(&self, part: Identify) -> bool {
        self.with_known(part, |_| ()).is_some()
    }

    pub fn knows_for_good(&self, part: Identify) -> bool {
        self.names.lock().get(&part).is_some_and(|(_, expiry)| expiry.is_none())
    }

    /// Holds the stream's name against `rule`. `container` is where the caller says that the segment is.
    pub async fn require(
        self: &Arc<Self>,
        asker: ClientId,
        container: Option<ContainerId>,
        part: Identify,
        rule: impl Fn(&StreamName) -> Result<()>,
    ) -> Result<()> {
        if self.with_known(part, &rule).is_some_and(|judged| judged.is_ok()) {
            return Ok(());
        }
        // It is boxed, or every append's check would be as large as a lookup.
        Box::pin(self.look_up_and_require(asker, container, part, rule)).await
    }

    async fn look_up_and_require(
        self: &Arc<Self>,
        asker: ClientId,
        container: Option<ContainerId>,
        part: Identify,
        rule: impl Fn(&StreamName) -> Result<()>,
    ) -> Result<()> {
        let name = self.stream(asker, container, part).await?;
        match rule(&name) {
            // The caller may have just inherited it.
            Err(_) if name.as_changelog().is_some() => {
                self.names.lock().remove(&part);
                rule(&self.ask(asker, None, part).await?)
            }
            judged => judged,
        }
    }

    async fn stream(
        self: &Arc<Self>,
        asker: ClientId,
        container: Option<ContainerId>,
        part: Identify,
    ) -> Result<StreamName> {
        if let Some(name) = self.known(part) {
            return Ok(name);
        }
        let (Some(container), Identify::Segment(segment)) = (container, part) else {
            return self.ask(asker, None, part).await;
        };
        let (router, from_controller) = (self.router()?, pin!(self.ask(asker, None, part)));
        match identify_segment(&router, container, segment) {
            Ok(found) => Ok(self.note(part, found)),
            Err(Error::NotOwner(_)) if router.others.has_route(container) => {
                self.hedge(pin!(self.ask(asker, Some(container), part)), from_controller).await
            }
            Err(error) => self.hedge(ready(Err(error)), from_controller).await,
        }
    }

    fn known(&self, part: Identify) -> Option<StreamName> {
        self.with_known(part, StreamName::clone)
    }

    fn with_known<T>(&self, part: Identify, look: impl FnOnce(&StreamName) -> T) -> Option<T> {
        let names = self.names.lock();
        let (name, expiry) = names.get(&part)?;
        expiry.is_none_or(|expiry| self.env.now() < expiry).then(|| look(name))
    }

    /// Asks a container's owner, or for `None` the controller. It is done by a task of its own, since the caller may
    /// wait long for a slice of time, and must not hold the lock meanwhile.
    async fn ask(
        self: &Arc<Self>,
        asker: ClientId,
        whom: Option<ContainerId>,
        part: Identify,
    ) -> Result<StreamName> {
        self.env.spawn(self.clone().ask_in_turn(asker, whom, part)).await
    }

    async fn ask_in_turn(
        self: Arc<Self>,
        asker: ClientId,
        whom: Option<ContainerId>,
        part: Identify,
    ) -> Result<StreamName> {
        let lookups = self.lookups.lock().entry(whom).or_default().clone();
        if !lookups.is_silent.load(Relaxed) {
            let _turn = lookups.asking.lock(asker).await;
            if let Some(name) = self.known(part) {
                return Ok(name);
            }
            if !lookups.is_silent.load(Relaxed) {
                return self.call(&lookups, whom, part).await;
            }
        }
        if !lookups.is_retrying.swap(true, Relaxed) {
            let directory = self.clone();
            let retry = async move {
                directory.call(&lookups, whom, part).await.ok();
                lookups.is_retrying.store(false, Relaxed);
            };
            self.env.spawn(retry).detach();
        }
        Err(unchecked())
    }

    async fn call(&self, lookups: &Lookups, whom: Option<ContainerId>, part: Identify) -> Result<StreamName> {
        let (router, began) = (self.router()?, self.env.now());
        let found = match (whom, part) {
            (Some(container), Identify::Segment(segment)) => {
                router.others.owner(container, false)?.call(&IdentifySegment { container, segment }).await
            }
            _ => router.node.leader()?.call(&part).await,
        };
        let has_failed = found.as_ref().is_err_and(|error| !error.is_refusal());
        lookups.is_silent.store(has_failed && self.env.now() > began + SILENT_AFTER, Relaxed);
        found.map(|found| self.note(part, found))
    }

    /// Gives the first success, or else a refusal if either has one. `second` begins once `first` has failed or is late.
    async fn hedge<T>(
        &self,
        mut first: impl Future<Output = Result<T>> + Unpin,
        second: impl Future<Output = Result<T>> + Unpin,
    ) -> Result<T> {
        let (error, other) = match self.env.timeout(HEDGE_AFTER, &mut first).await {
            Some(Ok(found)) => return Ok(found),
            Some(Err(error)) => (error, second.await),
            None => match select(first, second).await {
                Either::Left((Ok(found), _)) | Either::Right((Ok(found), _)) => return Ok(found),
                Either::Left((Err(error), second)) => (error, second.await),
                Either::Right((Err(error), first)) => (error, first.await),
            },
        };
        other.map_err(|other| [other, error].into_iter().find(Error::is_refusal).unwrap_or_else(unchecked))
    }

    fn note(&self, part: Identify, Identified { name, segments }: Identified) -> StreamName {
        let mut names = self.names.lock();
        if names.len() >= DIRECTORY_ENTRIES {
            names.clear();
        }
        let parts = segments.into_iter().map(Identify::Segment).chain([part]);
        let expiry = name.as_changelog().map(|_| self.env.now() + CHANGELOG_NAME_LIFETIME);
        names.extend(parts.map(|part| (part, (name.clone(), expiry))));
        name
    }

    /// Whether the controller gave `permit` to this client, or for `None` to an administrator of the cluster.
    pub fn is_genuine(&self, permit: WritePermit, txn: TxnId, holder: Option<ClientId>) -> bool {
        let key = self.router().map(|router| router.node.voucher_key());
        // Anyone knows the key that a host has until its first assignment.
        key.is_ok_and(|key| key != VoucherKey::default() && key.permit(txn, holder) == permit)
    }

    pub async fn owner(&self, txn: TxnId) -> Result<Option<ClientName>> {
        if let Some(owner) = self.owners.lock().get(&txn) {
            return Ok(owner.clone());
        }
        let owner = self.router()?.node.leader()?.call(&GetOwner { txn }).await?;
        let mut owners = self.owners.lock();
        if owners.len() >= DIRECTORY_ENTRIES {
            owners.pop_first();
        }
        owners.insert(txn, owner.clone());
        Ok(owner)
    }

    fn router(&self) -> Result<Arc<Router>> {
        self.router.upgrade().ok_or_else(unchecked)
    }
}

/// The answer need not wait for the container's log, since the controller's has every order first.
pub(crate) fn identify_segment(
    router: &Router,
    container: ContainerId,
    segment: SegmentId,
) -> Result<Identified> {
    router.containers.container(container)?.inspect(|state| state.identify(segment))
}

#[cfg(test)]
mod tests {
    use anabranch_world::World;

    use super::*;

    /// A connection is not polled while it waits for a slice of time, behind all its client's others.
    #[test]
    fn a_caller_that_is_not_being_served_holds_up_no_other_clients_lookup() {
        World::run(0, async |world| {
            let (directory, part) =
                (Directory::new(&world.env(), Weak::new()), Identify::Segment(SegmentId(1)));
            let lookups = directory.lookups.lock().entry(None).or_default().clone();
            let earlier = lookups.asking.lock(ClientId(1)).await;
            let mut unserved = pin!(directory.ask(ClientId(2), None, part));
            assert!(futures::poll!(&mut unserved).is_pending());
            drop(earlier);
            let other = directory.ask(ClientId(3), None, part);
            assert!(world.env().timeout(Duration::from_secs(60), other).await.is_some());
        });
    }
}
