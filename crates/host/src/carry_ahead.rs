//! Carries open transactions' shadows before their commits ask for it, from a scale's plan until they stop growing.
//!
//! It begins with little in flight, so that terminals hardly notice, and doubles that for each second that it is
//! behind. The newest transactions go first, since the oldest may well commit before the seals. What is so little
//! that commits could carry it themselves goes at an easy pace, and the seals do not wait for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{ContainerId, Offset, Result, SegmentId, ShadowId, StreamId, StreamMap};
use anabranch_platform::Task;
use anabranch_wire::calls::orders::CarryAhead;
use anabranch_wire::rpc::{Inbound, Responder};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Semaphore;

use crate::carry::{Cargo, SHADOWS_AT_ONCE};
use crate::container::{Container, Origin};
use crate::host::Host;
use crate::state::{SegmentState, State};

const FIRST_WINDOW_BYTES: u64 = 512 << 10;
const EASY_BYTES_PER_S: f64 = 4e6;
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
        let mut let_it_seal = || caller.take().into_iter().for_each(|caller| caller.reply(&()));
        let (mut worked_at, mut caught_up_at, mut followed) = (self.env.now(), self.env.now(), None);
        while self.env.now() < worked_at + QUIET_FOR {
            let (container, began) = (self.container(request.container)?, self.env.now());
            let appends = container
                .inspect(|state| replaced(state, &request.map).map(|(_, it)| it.shadow_appends).sum::<u64>());
            let (mut rest, mut is_easy) = (LOOK_EVERY, false);
            if followed != Some(appends) {
                let cargoes = self.left_to_carry(&container, &request.map);
                is_easy = self.is_easy(&container, &cargoes);
                rest = rest.max((self.env.now() - began) * LOOKING_ONE_IN);
                if is_easy {
                    let_it_seal();
                }
                let bytes_per_s = if is_easy { EASY_BYTES_PER_S } else { f64::INFINITY };
                followed =
                    self.carry_all(&container, cargoes, bytes_per_s, caught_up_at).await?.then_some(appends);
                worked_at = self.env.now();
            }
            if followed.is_some() && (is_easy || self.env.now() <= began + LOOK_EVERY) {
                caught_up_at = self.env.now();
                let_it_seal();
            }
            self.env.sleep_until(began + rest).await;
        }
        Ok(())
    }

    /// Each with the bytes of it that are left.
    fn left_to_carry<'a>(&self, container: &Container, map: &'a StreamMap) -> Vec<(Cargo<'a>, u64)> {
        let cargoes = container.inspect(|state| stranded(state, map)).into_iter();
        let with_rest = |cargo: Cargo<'a>| {
            self.carries.rest_of(&cargo).map(|from| cargo.length - from).map(|bytes| (cargo, bytes))
        };
        cargoes.filter(|cargo| !self.carries.is_committing(cargo.shadow.txn)).filter_map(with_rest).collect()
    }

    /// Whether commits could carry this themselves, and hardly notice.
    fn is_easy(&self, container: &Container, cargoes: &[(Cargo, u64)]) -> bool {
        let is_at_hand = |(Cargo { shadow, length, .. }, bytes): &(Cargo, u64)| {
            container.has_at_hand(Origin::Shadow(*shadow), Offset(length.0 - bytes)..*length)
        };
        cargoes.iter().map(|(_, bytes)| bytes).sum::<u64>() <= self.settings.carry_bytes()
            && cargoes.iter().all(is_at_hand)
    }

    /// Gives whether all went well.
    async fn carry_all(
        self: &Arc<Self>,
        container: &Arc<Container>,
        cargoes: Vec<(Cargo<'_>, u64)>,
        bytes_per_s: f64,
        since: Instant,
    ) -> Result<bool> {
        if !cargoes.is_empty() {
            self.env.count("shadows_carried_ahead");
            container.settle().await?;
        }
        let (shadows, mut next_at) = (cargoes.len() as u64, self.env.now());
        let in_its_time = |(cargo, bytes)| {
            let at = next_at;
            next_at += Duration::from_secs_f64(bytes as f64 / bytes_per_s);
            async move {
                if at > self.env.now() {
                    self.env.sleep_until(at).await;
                }
                self.carry_gently(container, cargo, shadows, since).await
            }
        };
        let carries = stream::iter(cargoes).map(in_its_time).boxed();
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
