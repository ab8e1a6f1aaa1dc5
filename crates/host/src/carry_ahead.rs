//! Carries open transactions' shadows before their commits ask for it, from a scale's plan until they stop growing.
//!
//! It begins with little in flight, so that terminals hardly notice, and doubles that for each second that it is
//! behind. The newest transactions go first, since the oldest may well commit before the seals.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{ContainerId, Result, SegmentId, ShadowId, StreamId, StreamMap};
use anabranch_platform::Task;
use anabranch_wire::calls::orders::CarryAhead;
use anabranch_wire::rpc::{Inbound, Responder};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

use crate::carry::{Cargo, SHADOWS_AT_ONCE};
use crate::container::Container;
use crate::host::Host;
use crate::state::{SegmentState, State};

const FIRST_WINDOW_BYTES: u64 = 512 << 10;
const MOST_DOUBLINGS: u64 = 3;
/// Shadows are looked at this often. If what is new takes no longer than that to carry, it has caught up.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Looking through very many shadows may take one part in this many of the time.
const LOOKING_ONE_IN: u32 = 30;
/// Participants hear of a scale when they next send, which may be seconds after it.
const QUIET_FOR: Duration = Duration::from_secs(15);

pub(crate) struct Ahead {
    followers: Mutex<BTreeMap<(ContainerId, StreamId), Task>>,
    /// Each doubling halves what a byte takes of it.
    window: Semaphore,
}

impl Default for Ahead {
    fn default() -> Self {
        Self { followers: Mutex::default(), window: Semaphore::new(FIRST_WINDOW_BYTES as usize) }
    }
}

impl Host {
    pub fn carry_ahead(self: &Arc<Self>, Inbound { request, responder, .. }: Inbound<CarryAhead>) {
        let (host, key) = (self.clone(), (request.container, request.map.stream));
        let follower = self.env.spawn(async move {
            let mut caller = Some(responder);
            let ended = host.follow_shadows(&request, &mut caller).await;
            caller.into_iter().for_each(|caller| caller.finish(ended.clone()));
            host.ahead.followers.lock().remove(&key);
        });
        self.ahead.followers.lock().insert(key, follower);
    }

    async fn follow_shadows(
        self: &Arc<Self>,
        request: &CarryAhead,
        caller: &mut Option<Responder<CarryAhead>>,
    ) -> Result<()> {
        let (mut worked_at, mut caught_up_at, mut followed) = (self.env.now(), self.env.now(), None);
        while self.env.now() < worked_at + QUIET_FOR {
            let (container, next_look) = (self.container(request.container)?, self.env.now() + LOOK_EVERY);
            let appends = container
                .inspect(|state| replaced(state, &request.map).map(|(_, it)| it.shadow_appends).sum::<u64>());
            let mut rest_until = next_look;
            if followed != Some(appends) {
                let began = self.env.now();
                let cargoes = self.left_to_carry(&container, &request.map);
                rest_until = rest_until.max(began + (self.env.now() - began) * LOOKING_ONE_IN);
                followed = self.carry_all(&container, cargoes, caught_up_at).await?.then_some(appends);
                worked_at = self.env.now();
            }
            if followed.is_some() && self.env.now() <= next_look {
                caught_up_at = self.env.now();
                caller.take().into_iter().for_each(|caller| caller.reply(&()));
            }
            self.env.sleep_until(rest_until).await;
        }
        Ok(())
    }

    fn left_to_carry<'a>(&self, container: &Container, map: &'a StreamMap) -> Vec<Cargo<'a>> {
        let mut cargoes = container.inspect(|state| stranded(state, map));
        cargoes.retain(|it| self.carries.rest_of(it).is_some() && !self.carries.is_committing(it.shadow.txn));
        cargoes
    }

    /// Gives whether all went well.
    async fn carry_all(
        self: &Arc<Self>,
        container: &Arc<Container>,
        cargoes: Vec<Cargo<'_>>,
        since: Instant,
    ) -> Result<bool> {
        if !cargoes.is_empty() {
            self.env.count("shadows_carried_ahead");
            container.settle().await?;
        }
        let shadows = cargoes.len() as u64;
        let carries =
            stream::iter(cargoes).map(|cargo| self.carry_gently(container, cargo, shadows, since)).boxed();
        Ok(carries.buffer_unordered(SHADOWS_AT_ONCE).fold(true, async |all, one| all && one.is_ok()).await)
    }

    async fn carry_gently(
        self: &Arc<Self>,
        container: &Arc<Container>,
        mut cargo: Cargo<'_>,
        among: u64,
        since: Instant,
    ) -> Result<()> {
        while let Some(from) = self.carries.rest_of(&cargo) {
            let doublings = (self.env.now() - since).as_secs().min(MOST_DOUBLINGS);
            let step = cargo.step_within((FIRST_WINDOW_BYTES << doublings) / among, from);
            let _room = self.ahead.window.acquire_many((step.bytes >> doublings) as u32).await;
            if self.carries.is_committing(cargo.shadow.txn) {
                break;
            }
            self.carry_step(container, &mut cargo, step).await?;
        }
        Ok(())
    }
}

fn replaced<'a>(state: &'a State, map: &StreamMap) -> impl Iterator<Item = (SegmentId, &'a SegmentState)> {
    state.segments().filter(|(id, it)| it.stream == map.stream && map.overlapping(it.range)[0].id > *id)
}

/// The shadows of replaced segments, newest first.
fn stranded<'a>(state: &State, map: &'a StreamMap) -> Vec<Cargo<'a>> {
    let replaced: FxHashMap<_, _> = replaced(state, map).map(|(id, segment)| (id, segment.range)).collect();
    let cargo = |(shadow, length): (ShadowId, _)| {
        Some(Cargo::new(shadow, length, *replaced.get(&shadow.origin)?, &map.segments))
    };
    state.shadows().rev().filter_map(cargo).collect()
}
