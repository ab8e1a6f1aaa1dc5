//! What the bank keeps outside the store, beyond the reach of any disaster.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anabranch_client::{Client, Settings};
use anabranch_model::{
    Address, Error, EventId, GenerationInStream, Place, Position, Result, Sequence, StreamId,
};
use anabranch_platform::Env;
use anabranch_world::World;
use fastrand::Rng;
use parking_lot::Mutex;

use crate::pipeline::tuning::millis;
use crate::{Chance, Credential};

pub struct Books {
    pub world: World,
    pub accounts: u32,
    /// Uneven steps between a teller's numbers make its history spill into pages.
    pub longest_step: u64,
    pub longest_rest: Duration,
    /// By teller.
    pub outboxes: Mutex<BTreeMap<u8, Vec<Entry>>>,
    /// When each transfer was known to have committed.
    pub transfers: Mutex<Vec<Option<Duration>>>,
    /// At any site.
    pub ids: Mutex<BTreeMap<EventId, Deposit>>,
    pub sighted: Mutex<Sighted>,
    /// Where the receipts ended in the last backup that was restored, and what had been acknowledged before it.
    pub last_restore: Mutex<(Vec<Place>, BTreeSet<Deposit>)>,
    /// The scribblers' notes that this site was restored with, each as its stream and its text.
    pub restored_notes: Mutex<BTreeSet<(StreamId, Vec<u8>)>>,
    /// By teller, the generation of its name at each site. Only the first branch keeps them.
    pub generations: Mutex<BTreeMap<u8, BTreeSet<GenerationInStream>>>,
    credential: Option<Credential>,
    is_closed: AtomicBool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Deposit {
    pub teller: u8,
    pub number: Sequence,
}

#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub deposit: Deposit,
    pub account: u32,
    pub acknowledged_at: Option<Duration>,
}

/// What one reader of the deposits has seen at the present site.
#[derive(Default)]
pub struct Sighted {
    pub deposits: Vec<Deposit>,
    /// Each with how many deposits lie before it, and when it was reached.
    pub positions: Vec<(Position, usize, Duration)>,
}

impl Deposit {
    pub fn encode(self) -> Vec<u8> {
        [&[self.teller][..], &self.number.0.to_le_bytes()].concat()
    }

    /// Gives the rest too.
    pub fn decode(bytes: &[u8]) -> (Self, &[u8]) {
        let (number, rest) = bytes[1..].split_first_chunk().expect("a deposit has a number");
        (Self { teller: bytes[0], number: Sequence(u64::from_le_bytes(*number)) }, rest)
    }

    /// A balance is a digest of its account's deposits, in order.
    pub fn added_to(self, balance: u64) -> u64 {
        (balance ^ self.number.0 << 8 ^ u64::from(self.teller)).wrapping_mul(0x0100_0000_01b3)
    }
}

pub fn balance_in(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(bytes.try_into().expect("a balance has 8 bytes"))
}

impl Books {
    pub fn new(world: &World, credential: Option<Credential>, rng: &mut Rng) -> Arc<Self> {
        let (outboxes, transfers, ids, sighted, last_restore, is_closed) = Default::default();
        let (accounts, longest_step) = (rng.pick(&[1, 5, 40]), rng.pick(&[1, 3, 1000, 1000]));
        let (world, longest_rest) = (world.clone(), millis(rng, &[500, 2000, 5000]));
        Arc::new(Self {
            world,
            accounts,
            longest_step,
            longest_rest,
            outboxes,
            transfers,
            ids,
            sighted,
            last_restore,
            restored_notes: Mutex::default(),
            generations: Mutex::default(),
            credential,
            is_closed,
        })
    }

    /// With the token that the first site has issued.
    pub async fn connect(&self, env: &Env, hosts: &[Address], rng: &mut Rng) -> Client {
        let settings = Settings {
            patience: millis(rng, &[500, 1000]),
            datagrams: rng.bool(),
            linger: millis(rng, &[0, 2, 50]),
            call_deadline: rng.bool().then(|| millis(rng, &[1500, 5000])),
            ..Settings::default()
        };
        loop {
            match Client::connect_with(&env.with_tls(self.credential.clone()), hosts, settings.clone()).await
            {
                Ok(client) => return client,
                Err(error) => assert!(!error.is_refusal(), "the bank was refused: {error}"),
            }
        }
    }

    pub async fn is_refused(&self, hosts: &[Address]) -> Result<bool> {
        let env = self.world.env().with_tls(self.credential.clone());
        match Client::connect_with(&env, hosts, Settings::default()).await {
            Err(Error::Denied(_)) => Ok(true),
            connected => connected.map(|_| false),
        }
    }

    /// As the runbook says: all that was acknowledged since the backup's time is sent again, and it does no harm to send more.
    pub fn rewind_to(&self, time: Duration, rng: &mut Rng) {
        for outbox in self.outboxes.lock().values_mut() {
            let since = rng.pick(&[Duration::ZERO, time]);
            outbox.iter_mut().for_each(|it| _ = it.acknowledged_at.take_if(|at| *at >= since));
        }
        self.transfers.lock().iter_mut().for_each(|it| _ = it.take_if(|at| *at >= time));
    }

    /// From now on nothing new is written.
    pub fn close(&self) {
        self.is_closed.store(true, Relaxed);
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }
}
