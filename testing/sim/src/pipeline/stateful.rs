//! The `stateful` scenario: the pipeline's storm, with every stage keeping a balance for each key, and setting timers.
//!
//! A balance here is a digest of all its key's events, in order. Each output that was committed must have been made from
//! exactly the balance of the events before it. Each timer that was committed must fire in exactly one commit.

use std::collections::BTreeMap;

use anabranch_client::Compactor;
use anabranch_model::Timestamp;
use anabranch_world::World;
use futures::FutureExt;

use super::Trial;
use super::history::{EventId, Notes, TakenCut};
use super::workload::Extra;
use crate::Scenario;

pub const STATEFUL: Scenario = Scenario {
    name: "stateful",
    run: |world| run(world).boxed_local(),
    must_reach: &[
        "client_entered_base",
        "state_restored",
        "timer_fired",
        "worker_released_keys",
        "worker_rewound",
    ],
    must_reach_in_a_soak: &["state_settled_as_committed"],
};

/// How a worker used its state to make one output.
#[derive(Clone, Copy, Debug)]
pub(super) enum StateUse {
    Event { found: Balance, set_timer: Option<Timestamp> },
    Timer { key: u32, time: Timestamp },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Balance(Option<u64>);

impl Balance {
    pub fn decode(value: Option<Vec<u8>>) -> Self {
        Self(value.map(|bytes| u64::from_le_bytes(bytes.try_into().expect("a balance has 8 bytes"))))
    }

    pub fn encode(self) -> Option<[u8; 8]> {
        self.0.map(u64::to_le_bytes)
    }

    /// Some events close the account, so that deletions are tested too.
    pub fn after(self, event: EventId) -> Self {
        let digest = self.0.unwrap_or(1).wrapping_mul(0x0100_0000_01b3) ^ event.0 as u64;
        Self((!event.0.is_multiple_of(7)).then_some(digest))
    }
}

impl Notes {
    /// How many more timers were set than were fired in making these events.
    pub(super) fn timers_added(&self, events: &[EventId]) -> isize {
        let added = |event| match self.state_uses.get(event) {
            Some(StateUse::Event { set_timer: Some(_), .. }) => 1,
            Some(StateUse::Timer { .. }) => -1,
            _ => 0,
        };
        events.iter().map(added).sum()
    }
}

async fn run(world: World) {
    let mut rng = world.rng();
    let trial = Trial::start(&world, Some(Extra::State), &mut rng).await;
    for (number, address) in trial.deployment.host_addresses().into_iter().enumerate() {
        trial.deployment.cluster.add(&format!("compactor-{number}"), move |env, _| {
            let (host, address) = (format!("host-{number}").parse().expect("it is a name"), address.clone());
            async move { match (Compactor { host, address, max_keys: 1000 }).run(env).await {} }
        });
    }
    trial.weather_storm(&mut rng).await;
    // A timer waits for its worker's clock, which the storm may have set back by hours.
    for node in trial.performers.iter().map(|performer| &performer.node) {
        node.jump_clock_forward(world.env().wall_clock().since(node.env().wall_clock()));
    }
    trial.await_actors().await;
    let trimmed_until = trial.end_retention().await;
    let cut = trial.await_stages().await;
    trial.performers.iter().for_each(|performer| performer.crash());
    trial.restart_hosts().await;
    trial.judge(cut.clone(), trimmed_until).await;
    judge_state(&trial, cut).await;
    // A changelog goes with its group, and that with its source.
    for stream in &trial.streams[..trial.play.workload.stages.len()] {
        trial.deployment.finish("deleting a source", stream.delete_with(anabranch_client::Force::Yes)).await;
    }
    trial.empty_the_store(&mut rng).await;
    trial.drop_old_numbers().await;
}

async fn judge_state(trial: &Trial, cut: TakenCut) {
    let (history, workload) = (&trial.play.history, &trial.play.workload);
    let truth = trial.deployment.finish("a reading", history.truth_at(&trial.streams, cut)).await;
    for (stage, outputs) in workload.stages.iter().zip(&truth.streams[1..]) {
        let balances = replay(&history.notes(), &outputs.events);
        for key in 0..workload.keys {
            let found = trial
                .deployment
                .finish("a look-up", trial.client.state_of(stage.sink, key.to_le_bytes()))
                .await;
            assert!(found.as_ref().is_none_or(|it| it.timers.is_empty()), "a timer is left over: {found:?}");
            let (found, due) = (Balance::decode(found.and_then(|it| it.value)), balances.get(&key).copied());
            assert_eq!(found, due.unwrap_or_default(), "the last balance of key {key} in {}", stage.sink);
        }
    }
}

/// Checks each of a stage's committed outputs, and gives every key's last balance.
fn replay(notes: &Notes, outputs: &[EventId]) -> BTreeMap<u32, Balance> {
    let (mut balances, mut set, mut fired) = (BTreeMap::<_, Balance>::new(), Vec::new(), Vec::new());
    for output in outputs {
        match (notes.state_uses.get(output), notes.events[output.0].input) {
            (Some(&StateUse::Event { found, set_timer }), Some(input)) => {
                let key = notes.events[input.0].key;
                let balance = balances.entry(key).or_default();
                assert_eq!(found, *balance, "the balance of key {key} has drifted at {input:?}");
                *balance = balance.after(input);
                set.extend(set_timer.map(|time| (key, time)));
            }
            (Some(&StateUse::Timer { key, time }), None) => fired.push((key, time)),
            (None, None) => {}
            other => panic!("{output:?} was made in no known way: {other:?}"),
        }
    }
    set.sort_unstable();
    fired.sort_unstable();
    assert_eq!(fired, set, "timers did not fire once each");
    balances
}
