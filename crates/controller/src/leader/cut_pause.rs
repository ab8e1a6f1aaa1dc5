//! Makes a backup's cut one instant, so that a backup which has a write has all that was acknowledged before that was sent.
//!
//! Every container stops taking writes outside transactions before the cut is logged, and goes on as soon as it has itself
//! been measured. So whatever is in the cut was sent before anything that it lacks was stored. The instant is chosen
//! ahead, by each owner's steady clock, so a container waits only for its own calls, and not for the slowest host's.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anabranch_model::{ContainerId, Error, OrderNumber, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::orders::{EndPause, GetOwnersClock, PauseId, PauseWriters};
use anabranch_wire::rpc::{Call, Peer};
use futures::future::{join_all, try_join_all};

use super::ControllerContext;
use crate::state::State;
use crate::tuning::{CUT_PAUSE_LAPSES_AFTER, LONGEST_CUT_PAUSE};

/// How long each container may be paused. That grows while its pauses lapse, so that a slow one starves no backup.
#[derive(Default)]
pub struct Lapses(BTreeMap<ContainerId, Duration>);

impl Lapses {
    fn of(&self, container: ContainerId) -> Duration {
        self.0.get(&container).copied().unwrap_or(CUT_PAUSE_LAPSES_AFTER)
    }

    pub fn note(&mut self, lapsed: &[ContainerId]) {
        if lapsed.is_empty() {
            self.0
                .extract_if(.., |_, longest| {
                    *longest /= 2;
                    *longest <= CUT_PAUSE_LAPSES_AFTER
                })
                .for_each(drop);
        }
        for &container in lapsed {
            self.0.insert(container, (2 * self.of(container)).min(LONGEST_CUT_PAUSE));
        }
    }
}

pub struct CutPause {
    env: Env,
    owners: BTreeMap<ContainerId, Owner>,
}

struct Owner {
    id: PauseId,
    peer: Peer,
    longest: Duration,
    /// The order that measures it. Until there is one, this is one that it has done.
    order: OrderNumber,
}

impl Owner {
    async fn call<C: Call>(&self, request: C) -> Result<C::Reply> {
        self.peer.call(&request).await.map_err(|error| {
            Error::Unavailable(format!("container {} cannot take part in a cut: {error}", self.id.container))
        })
    }

    async fn end(&self) -> Result<bool> {
        self.call(EndPause { id: self.id, order: self.order }).await
    }
}

fn containers_written_to(state: &State) -> BTreeSet<ContainerId> {
    state.streams.iter().flat_map(|it| &it.latest.segments).map(|it| it.container).collect()
}

impl CutPause {
    pub fn plan(context: &ControllerContext, state: &State, lapses: &Lapses) -> Result<Self> {
        let nonce = context.env.random();
        let owner_of = |container| {
            let seat = &state.placement.seats[&container];
            let address = state.placement.hosts.get(&seat.host);
            let address =
                address.ok_or_else(|| Error::Unavailable(format!("container {container} has no host")))?;
            let (id, peer) =
                (PauseId { container, epoch: seat.epoch, nonce }, context.peers.node(&seat.host, address));
            Ok((container, Owner { id, peer, longest: lapses.of(container), order: OrderNumber(0) }))
        };
        let owners = containers_written_to(state).into_iter().map(owner_of).collect::<Result<_>>()?;
        Ok(Self { env: context.env.clone(), owners })
    }

    /// Returns once every container has paused.
    pub async fn begin(&self) -> Result<()> {
        let (env, asked) = (&self.env, self.env.now());
        let read_clock = async |owner: &Owner| {
            let clock =
                owner.call(GetOwnersClock { container: owner.id.container, epoch: owner.id.epoch }).await?;
            Ok::<(Duration, Instant), Error>((clock, env.now()))
        };
        let readings = try_join_all(self.owners.values().map(read_clock)).await?;
        // The next calls may take twice as long as those did.
        let instant = env.now() + 2 * (env.now() - asked);
        let pauses = self.owners.values().zip(readings).map(|(owner, (clock, heard))| {
            // The clock was read before it was heard, so this is early, if anything.
            let from = clock + (instant - heard);
            owner.call(PauseWriters { id: owner.id, from, lapses_at: from + owner.longest })
        });
        try_join_all(pauses).await?;
        env.sleep_exactly_until(instant).await;
        Ok(())
    }

    /// Whether those that are paused own all that a cut would measure now.
    pub fn covers(&self, state: &State) -> bool {
        containers_written_to(state).iter().all(|it| self.owners.contains_key(it))
            && self.has_same_owners(state)
    }

    pub fn has_same_owners(&self, state: &State) -> bool {
        self.owners.values().all(|it| {
            state.placement.seats.get(&it.id.container).is_some_and(|seat| seat.epoch == it.id.epoch)
        })
    }

    /// For the state that has just taken the cut's record.
    pub fn note_cut(&mut self, state: &State) {
        for (container, order) in state.cuts.orders_of(state.cuts.last()) {
            self.owners.entry(container).and_modify(|owner| owner.order = order);
        }
    }

    /// Lets writers go on once they are measured, or at once if there is no cut.
    pub async fn end(&self) {
        join_all(self.owners.values().map(Owner::end)).await;
    }

    /// For a cut that is complete: the containers that took a write too soon.
    pub async fn lapsed(&self) -> Result<Vec<ContainerId>> {
        let kept = try_join_all(self.owners.values().map(Owner::end)).await?;
        Ok(self.owners.keys().zip(kept).filter(|(_, is_kept)| !is_kept).map(|(it, _)| *it).collect())
    }
}
