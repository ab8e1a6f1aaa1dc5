//! Writers that race to add their turns to one list. Any lost or doubled compare-and-set shows in it.

use anabranch_platform::Task;
use anabranch_registry::{Record, Registry, Swap};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::registry::deployment::Deployment;

const WRITERS: usize = 4;
const KEY: &str = "race";

/// Each entry is a writer and its turn.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roll(pub Vec<(usize, usize)>);

impl Record for Roll {
    const FOLDER: &str = "rolls/";
    type Key = str;
}

pub struct Race {
    registry: Registry,
    writers: Vec<Task<usize>>,
    /// How many turns have been taken. The writers stop when this is dropped.
    turns: watch::Receiver<usize>,
}

impl Race {
    pub fn start(deployment: &Deployment) -> Self {
        let (taken, turns) = watch::channel(0);
        let connect = || Registry::new(&deployment.env, deployment.connect());
        let writers =
            (0..WRITERS).map(|writer| deployment.env.spawn(write(connect(), writer, taken.clone())));
        Self { registry: connect(), writers: writers.collect(), turns }
    }

    /// Waits for more turns than can have been in flight.
    pub async fn advance(&mut self) {
        let goal = *self.turns.borrow() + 5 * WRITERS;
        self.turns.wait_for(|turns| *turns >= goal).await.unwrap();
    }

    pub async fn finish_and_check(self) {
        drop(self.turns);
        let turns = join_all(self.writers).await;
        let Roll(roll) = self.registry.get_patiently(KEY).await.unwrap().unwrap().value;
        for (writer, turns) in turns.into_iter().enumerate() {
            let found: Vec<_> = roll.iter().filter(|entry| entry.0 == writer).map(|entry| entry.1).collect();
            assert_eq!(found, (0..turns).collect::<Vec<_>>(), "writer {writer}");
        }
    }
}

/// Gives how many of its turns the registry has told it of.
async fn write(registry: Registry, writer: usize, taken: watch::Sender<usize>) -> usize {
    let mut turn = 0;
    while !taken.is_closed() {
        take_turn(&registry, (writer, turn)).await;
        taken.send_modify(|turns| *turns += 1);
        turn += 1;
    }
    turn
}

async fn take_turn(registry: &Registry, entry: (usize, usize)) {
    let mut found = registry.get_patiently::<Roll>(KEY).await.unwrap();
    loop {
        let (expected, roll) = found.map(|found| (found.revision, found.value)).unzip();
        let mut roll = roll.unwrap_or_default();
        if roll.0.contains(&entry) {
            return;
        }
        roll.0.push(entry);
        match registry.swap(KEY, expected, &roll).await.unwrap() {
            Swap::Written(_) => return,
            Swap::Conflict(current) => found = current,
        }
    }
}
