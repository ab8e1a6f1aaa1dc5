//! Finds objects that another history of this container has put: a copy's, or the original's if this is the copy.
//!
//! An object that the log does not record is *foreign* if the log does not know its maker, or if its header names a position
//! past the end of that maker's part of this log. A crash causes neither, since a maker is durable before its first put, and
//! no takeover shortens what was acknowledged.
//!
//! This is only an alarm. No object is overwritten or wrongly deleted if it stays silent (`own_makers`).

use std::collections::{BTreeMap, BTreeSet};

use anabranch_container_state::object::ObjectName;
use anabranch_container_state::{Acceptance, Provenance, Record, Series, State};
use anabranch_ledger::{Replicated, SpaceClass, Stopped};
use anabranch_model::{ContainerId, Error, Lsn, Result, StreamId};
use anabranch_platform::Backoff;
use anabranch_storage::LongTerm;
use anabranch_storage_guard::sizes::{Listed, header_if_whole, list_objects, list_objects_under};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};

use crate::tuning::{BLOCK_FETCHES, LONGEST_WAIT_FOR_CHECK};
use crate::{Container, ContainerContext};

#[derive(Default)]
pub(crate) struct ForeignObjects {
    /// One that the last listing had, and that no operator has accepted.
    pub found: watch::Sender<Option<ObjectName>>,
    found_at_first: SetOnce<Option<ObjectName>>,
    /// The last objects of the series that have proved to be this history's leftovers. They may be held for long.
    cleared: Mutex<BTreeSet<ObjectName>>,
}

/// Unrecorded objects that only their headers can tell from foreign ones.
struct Suspects {
    /// In order.
    objects: Vec<Listed>,
    /// Their maker's, if the log knows it.
    end: Option<Lsn>,
}

impl ForeignObjects {
    /// Nothing may be put or deleted otherwise.
    pub fn require_none(&self) -> Result<()> {
        self.found.borrow().map_or(Ok(()), |name| Err(Error::Unavailable(explain(name))))
    }

    /// Lists the container's objects in the order of their names, and leaves out all that are not known to be this history's.
    pub async fn list_own(&self, container: &Container) -> Result<Vec<Listed>> {
        let acceptance = container.claim.acceptance();
        let mut listed = list_objects(&*container.storage, container.id).await?;
        let mut foreign = Vec::new();
        if container.settings.looks_for_copies {
            let all = container.inspect(|state| suspects(state, &listed, None));
            let lasts = BTreeSet::from_iter(all.values().filter_map(|it| Some(it.objects.last()?.0)));
            self.cleared.lock().retain(|it| lasts.contains(it));
            foreign = self.examine(&*container.storage, all).await?;
        }
        // A later owner's objects look the same, until the log shows that there is no such owner.
        if !foreign.is_empty() && self.found.borrow().is_none() {
            container.durably(SpaceClass::Reclaim, |_| Ok(())).await?;
        }
        if let Some(id) = acceptance.filter(|it| Some(*it) == pending_acceptance(container)) {
            let series = foreign.iter().map(|first| (first.series(), first.number)).collect();
            container
                .serving()?
                .propose(Record::AcceptForeign(Acceptance { id, series }), SpaceClass::Control);
            container.work.notify_one();
        }
        let foreign_series = BTreeSet::from_iter(foreign.iter().map(ObjectName::series));
        container.inspect(|state| {
            let is_accepted = |name: &ObjectName| state.makers().is_accepted(name.series(), name.number);
            listed.retain(|(name, _)| {
                let is_known = matches!(state.makers().provenance(name.maker), Provenance::Known { .. });
                name.is_recorded(state)
                    || (is_known && !is_accepted(name) && !foreign_series.contains(&name.series()))
            });
            foreign.retain(|name| !is_accepted(name));
        });
        self.report(container, foreign.first().copied());
        Ok(listed)
    }

    /// The objects of one stream that is gone. `None` unless all are this history's, which [`Self::list_own`] then settles.
    pub async fn list_if_all_own(
        &self,
        container: &Container,
        stream: StreamId,
    ) -> Result<Option<Vec<ObjectName>>> {
        let listed = list_objects_under(
            &*container.storage,
            container.id,
            &ObjectName::stream_folder(container.id, stream),
        )
        .await?;
        let (are_known, all) = container.inspect(|state| {
            let is_known = |(name, _): &Listed| {
                matches!(state.makers().provenance(name.maker), Provenance::Known { .. })
                    && !state.makers().is_accepted(name.series(), name.number)
            };
            (listed.iter().all(is_known), suspects(state, &listed, None))
        });
        let are_own = are_known && self.examine(&*container.storage, all).await?.is_empty();
        Ok(are_own.then(|| listed.into_iter().map(|(name, _)| name).collect()))
    }

    /// Gives the first object of each series that is foreign.
    async fn examine(
        &self,
        storage: &dyn LongTerm,
        all: BTreeMap<Series, Suspects>,
    ) -> Result<Vec<ObjectName>> {
        let examine = async |Suspects { objects, end }: Suspects| {
            // Positions never fall within a series, so its last whole object speaks for it.
            for object in objects.iter().rev() {
                if self.cleared.lock().contains(&object.0) {
                    break;
                }
                match header_if_whole(storage, object).await? {
                    Some(header) if end.is_none_or(|end| header.position > end) => {
                        return Ok(Some(objects[0].0));
                    }
                    Some(_) => {
                        self.cleared.lock().insert(object.0);
                        break;
                    }
                    None => {}
                }
            }
            Ok(None)
        };
        let findings =
            futures::stream::iter(Vec::from_iter(all.into_values().map(examine))).buffered(BLOCK_FETCHES);
        findings.try_filter_map(|it| std::future::ready(Ok(it))).try_collect().await
    }

    fn report(&self, container: &Container, found: Option<ObjectName>) {
        self.found_at_first.set(found).ok();
        if self.found.send_if_modified(|it| std::mem::replace(it, found) != found)
            && let Some(name) = found
        {
            tracing::error!("{}", explain(name));
            container.env.count("foreign_objects_found");
        }
    }

    /// Stops the host if this owner's first listing suggests that the cluster has started from old disks. It would otherwise
    /// serve streams that lack events. A cluster that has gone on since its last break only stops changing the storage.
    pub async fn stop_host_if_behind(&self, container: &Container) {
        let Some(name) = *self.found_at_first.wait().await else { return };
        container.claim.await_informed().await;
        let is_excused = pending_acceptance(container).is_some() || self.require_none().is_ok();
        if !is_excused
            && !container.inspect(|state| container.makers.has_resumed(state))
            && !container.is_halted()
        {
            container.claim.stop_host(Error::Damaged(explain(name)));
        }
    }
}

/// An operator's `--accept-foreign` that the container has yet to log.
pub(crate) fn pending_acceptance(container: &Container) -> Option<u64> {
    container
        .claim
        .acceptance()
        .filter(|id| container.inspect(|state| state.makers().last_acceptance()) != Some(*id))
}

/// Stops the host, and never returns, if the storage shows that a log which [may have gone back](anabranch_ledger::Log::may_have_gone_back) has.
///
/// Nothing may have been logged since the takeover, so that a host which restarts finds the same. Progress must not rest on the
/// storage, so one that does not answer is waited for only so long.
pub async fn check_log_against_storage(
    context: &ContainerContext,
    id: ContainerId,
    machine: &Replicated<State>,
) -> Result<(), Stopped> {
    let (ContainerContext { env, settings, storage, claim, .. }, log) = (context, machine.log());
    if !log.may_have_gone_back() || log.salvage().is_some() || !settings.looks_for_copies {
        return Ok(());
    }
    let look = async || {
        let all = suspects(machine.state(), &list_objects(&**storage, id).await?, Some(log.acknowledged()));
        ForeignObjects::default().examine(&**storage, all).await
    };
    let keep_looking = async {
        let mut backoff = Backoff::default();
        loop {
            match look().await {
                Ok(foreign) => return foreign,
                Err(_) => backoff.wait(env).await,
            }
        }
    };
    let Some(foreign) = env.timeout(LONGEST_WAIT_FOR_CHECK, keep_looking).await else {
        tracing::warn!(container = %id, "serving, though long-term storage has yet to show that it is not newer than the log");
        return Ok(());
    };
    let Some(&name) = foreign.first() else { return Ok(()) };
    claim.await_informed().await;
    if claim.acceptance().is_some_and(|it| Some(it) != machine.state().makers().last_acceptance()) {
        return Ok(());
    }
    // A later owner's objects look the same, until the log shows that there is no such owner.
    let (wanted, mut progress) = (log.confirm_ownership(), log.watch());
    let settled = progress.wait_for(|it| it.confirmed >= wanted || it.stopped.is_some());
    settled.await.expect("the log has the sender").stopped.clone().map_or(Ok(()), Err)?;
    env.count("foreign_objects_found");
    claim.stop_host(Error::Damaged(explain(name)));
    std::future::pending().await
}

/// The last maker has no end in the log. It has the `log_end` if that is given.
fn suspects(state: &State, listed: &[Listed], log_end: Option<Lsn>) -> BTreeMap<Series, Suspects> {
    let mut all = BTreeMap::new();
    for &(name, bytes) in listed {
        if name.is_recorded(state) || state.makers().is_accepted(name.series(), name.number) {
            continue;
        }
        let end = match state.makers().provenance(name.maker) {
            Provenance::Known { end, .. } if end.or(log_end).is_some() => end.or(log_end),
            Provenance::Known { .. } | Provenance::Forgotten => continue,
            Provenance::Unknown => None,
        };
        all.entry(name.series()).or_insert(Suspects { objects: Vec::new(), end }).objects.push((name, bytes));
    }
    all
}

fn explain(name: ObjectName) -> String {
    format!(
        "long-term storage is newer than the registry and the logs: this cluster never made {name}. Either it has been \
         restored from a backup or its log servers from snapshots, or it and a copy of it have been given the same storage; see \"Storage that is newer \
         than the registry\" in the runbook"
    )
}
