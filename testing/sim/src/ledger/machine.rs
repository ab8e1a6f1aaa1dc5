//! The load on a state machine: records with bodies, which it keeps until it releases them, as a container does.
//!
//! Its items are digests of every record so far and of where each body lay, so recovering the right item proves
//! that the snapshot and the replay were right throughout.

use std::collections::VecDeque;
use std::convert::Infallible;

use anabranch_ledger::{BodyPlace, Log, Parts, Preload, Replicated, SpaceClass, StateMachine, Stopped};
use anabranch_model::Lsn;
use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::owner::{Owner, filling};
use crate::Chance;

/// Only the latest are remembered, which keeps a snapshot small.
const REMEMBERED_BODIES: usize = 24;

#[derive(Default, Serialize, Deserialize)]
pub struct Chain {
    length: u64,
    digest: u64,
    /// No body before this is needed.
    released: Lsn,
    bodies: VecDeque<Body>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Body {
    nonce: u64,
    lsn: Lsn,
    offset: u32,
    bytes: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Link {
    nonce: u64,
    releases: bool,
    /// Makes some records span several entries.
    padding: Vec<u8>,
}

impl StateMachine for Chain {
    const VERSION: u8 = 1;
    type Record = Link;

    fn apply(
        &mut self,
        Link { nonce, releases, padding }: Link,
        BodyPlace { lsn, offset, bytes }: BodyPlace,
    ) {
        let facts =
            [nonce, lsn.0, offset.into(), bytes.into()].into_iter().chain(padding.into_iter().map(u64::from));
        self.digest = facts.fold(self.digest, |digest, fact| Rng::with_seed(digest ^ fact).u64(..));
        self.length += 1;
        if releases {
            self.released = lsn;
            self.bodies.clear();
        } else if bytes > 0 {
            self.bodies.push_front(Body { nonce, lsn, offset, bytes });
            self.bodies.truncate(REMEMBERED_BODIES);
        }
    }
}

/// What the state will be once the entry `lsn` is durable.
#[derive(Clone, Copy)]
struct Pending {
    lsn: Lsn,
    length: u64,
    released: Lsn,
}

struct Load<'a> {
    owner: &'a Owner,
    chain: Replicated<Chain>,
    pending: VecDeque<Pending>,
    durably_released: Lsn,
    rng: Rng,
}

pub async fn work(owner: &Owner, preload: Preload<Chain>, log: Log) -> Result<Infallible, Stopped> {
    let chain = Replicated::recover_from(preload, log, &|what| owner.wait_for(what)).await?;
    let &Chain { length, digest, released, ref bodies } = chain.state();
    owner.contest.history.lock().took_over(owner.epoch, length);
    if let Some(last) = length.checked_sub(1) {
        owner.contest.history.lock().read(owner.epoch, last, digest);
    }
    let mut progress = chain.log().watch();
    assert!(chain.log().start() <= released, "bodies that are needed have been truncated");
    tokio::select! {
        biased;
        _ = progress.wait_for(|progress| progress.stopped.is_some()) => {}
        () = check_bodies(owner, chain.log(), bodies) => owner.note_inheritance_checked(),
    }
    let mut load =
        Load { owner, chain, pending: VecDeque::new(), durably_released: released, rng: owner.rng() };
    let mut gap = owner.env.sleep(owner.gap(&mut load.rng));
    loop {
        load.follow()?;
        tokio::select! {
            biased;
            _ = progress.changed() => {}
            () = &mut gap => {
                load.write();
                gap = owner.env.sleep(owner.gap(&mut load.rng));
            }
        }
    }
}

async fn check_bodies(owner: &Owner, log: &Log, bodies: &VecDeque<Body>) {
    let (Some(oldest), Some(newest)) = (bodies.back(), bodies.front()) else { return };
    let check = |entry: &anabranch_ledger::Entry| {
        for &Body { nonce, offset, bytes, .. } in bodies.iter().filter(|body| body.lsn == entry.info.lsn) {
            let found = &entry.body[offset as usize..][..bytes as usize];
            assert!(found == filling(nonce, bytes as usize), "a record's body has changed");
        }
    };
    owner.read(log, oldest.lsn..newest.lsn.next(), Parts::Whole, check).await;
}

impl Load<'_> {
    fn follow(&mut self) -> Result<(), Stopped> {
        let durable = self.pending.partition_point(|pending| pending.lsn < self.chain.durable());
        if let Some(Pending { length, released, .. }) = self.pending.drain(..durable).next_back() {
            self.owner.note_acknowledged(length);
            self.durably_released = released;
        }
        self.chain.compact_keeping(Some(self.durably_released));
        self.chain.take_bodies().for_each(drop);
        self.owner.check_memory(self.chain.log());
        self.chain.log().progress().stopped.map_or(Ok(()), Err)
    }

    fn write(&mut self) {
        for _ in 0..self.owner.burst(&mut self.rng) {
            if let Some(limit_bytes) = self.chain.allowance().filter(|_| self.chain.log().is_ready()) {
                let body_bytes = self.owner.body_bytes(&mut self.rng).min(limit_bytes as usize);
                self.propose(false, body_bytes, SpaceClass::Data);
            }
        }
        let is_releasing = self.chain.state().released > self.durably_released;
        let has_bodies = !self.chain.state().bodies.is_empty();
        let is_asked =
            self.chain.log().progress().pinned_before.is_some_and(|lsn| lsn > self.durably_released);
        if !is_releasing && (has_bodies || is_asked) && self.owner.lets_go(self.chain.log(), &mut self.rng) {
            self.propose(true, 0, SpaceClass::Reclaim);
        }
        self.chain.flush();
    }

    fn propose(&mut self, releases: bool, body_bytes: usize, space_class: SpaceClass) {
        let nonce = self.rng.u64(..);
        let link = Link { nonce, releases, padding: filling(nonce, self.rng.up_to(300, 8) as usize) };
        let lsn = self.chain.propose_with(link, &filling(nonce, body_bytes), space_class);
        let &Chain { length, digest, released, .. } = self.chain.state();
        assert_eq!(self.owner.contest.history.lock().proposed(self.owner.epoch, digest) + 1, length);
        self.pending.push_back(Pending { lsn, length, released });
    }
}
