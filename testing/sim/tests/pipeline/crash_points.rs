//! A node fails after its first step of an operation, then after its second, and so on until the operation is over
//! before the fault. A step is one poll of one task, so no two points have a message sent or received between them.
//! Every run starts from the same seed, and is the same up to its fault.

use std::pin::pin;

use anabranch_client::ScalePlan;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;
use futures::future::{Either, OptionFuture, select, try_join};

use crate::raw::{Part, RawTransaction};
use crate::rig::{AGES, Rig, SECOND};

const KEYS: u32 = 32;
const HOSTS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    Commit,
    Scale,
    /// The scale starts once the commit's receipt is on its way.
    CommitThenScale,
    /// The commit starts once the scale's request is on its way, and is decided before the seals.
    PlanThenCommit,
    /// The receipt is handed in before the seals, and the commit is asked for just after them.
    SealDuringCommit,
    /// The commit finds its segments sealed, and its pieces must be pulled.
    ScaleThenCommit,
    /// A shadow has parts in all three containers, and has been replaced by segments in all three.
    CommitWithDetours,
    /// The same in a stream that has had no writer. The first one starts when the commit is answered.
    CommitThenOpen,
}

#[derive(Clone, Copy, Debug)]
enum Victim {
    Host(usize),
    Controller,
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    /// It stays away until the operation is over.
    Crash,
    Restart,
    /// It wakes once it has been replaced, and goes on where it was.
    Freeze,
}

async fn write_with_detours(rig: &Rig) -> RawTransaction<'_> {
    let (mut transaction, all) = (RawTransaction::begin(rig).await, rig.segments().await);
    let first = Part::first(all[0]);
    for part in [first, first.then(all[1].container), first.then(all[1].container).then(all[2].container)] {
        transaction.write(part, KEYS as usize).await;
    }
    let plan = ScalePlan::Replace { seal: vec![all[0].id], ranges: all[0].range.divide(4).collect() };
    rig.deployment.finish("a scale", rig.stream.scale(plan)).await;
    transaction
}

/// Tells whether the fault struck before the operation was over.
async fn run(world: World, operation: Operation, victim: Victim, fault: Fault, steps: u64) -> bool {
    let rig = Rig::start(&world, Tuning { hosts: HOSTS, ..Tuning::default() }, 3).await;
    if operation != Operation::CommitThenOpen {
        rig.write(KEYS, 10).await.unwrap();
    }
    let detoured = matches!(operation, Operation::CommitWithDetours | Operation::CommitThenOpen);
    let detoured = OptionFuture::from(detoured.then(|| write_with_detours(&rig))).await;
    let (mut first, mut second) = (rig.begin_filled(AGES, KEYS).await, rig.begin_filled(AGES, KEYS).await);
    let victim = match victim {
        Victim::Host(number) => rig.deployment.hosts().swap_remove(number),
        Victim::Controller => rig.leader().await,
    };
    let lag = rig.deployment.cluster.conditions.latency * 2;
    let after = |is_second: bool| world.sleep(lag * u32::from(is_second));
    let must_pull = matches!(operation, Operation::SealDuringCommit | Operation::ScaleThenCommit);
    let commit = async {
        if let Some(detoured) = &detoured {
            let commit = detoured.commit().await?;
            return rig.write(KEYS, 10).await.map(|()| Some(commit));
        }
        after(operation == Operation::PlanThenCommit).await;
        if operation == Operation::SealDuringCommit {
            first.hand_in().await?;
        }
        while must_pull && world.count("scale_sealing") == 0 {
            world.sleep(lag / 8).await;
        }
        OptionFuture::from((operation != Operation::Scale).then(|| rig.commit(&mut first))).await.transpose()
    };
    let scale = async {
        after(operation == Operation::CommitThenScale).await;
        let scale = (operation != Operation::Commit && detoured.is_none())
            .then(|| rig.stream.scale(ScalePlan::To(6)));
        OptionFuture::from(scale).await.transpose()
    };
    let work = pin!(rig.deployment.finish("the operation", try_join(commit, scale)));
    let Either::Right(((), work)) = select(work, pin!(victim.node.pause_after(steps))).await else {
        let has_pulled = world.count("pieces_pulled") > 0;
        assert_eq!(
            has_pulled,
            must_pull || detoured.is_some(),
            "the commit was decided on the wrong side of the seals"
        );
        return false;
    };
    let strike = async {
        match fault {
            Fault::Crash => victim.crash(),
            Fault::Restart => {
                victim.crash();
                victim.start();
            }
            Fault::Freeze => {
                world.sleep(3 * SECOND).await;
                victim.node.resume();
            }
        }
    };
    let ((), (_, map)) = futures::future::join(strike, work).await;
    victim.start();

    assert!(
        map.is_none_or(|map| (map.epoch.0, map.segments.len()) == (1, 6)),
        "it scaled twice, or not at all"
    );
    rig.deployment.finish("a later commit", rig.commit(&mut second)).await;
    rig.deployment.finish("later writes", rig.write(KEYS, 10)).await;
    let rounds = match operation {
        Operation::Scale => 3,
        Operation::CommitWithDetours => 7,
        Operation::CommitThenOpen => 6,
        _ => 4,
    };
    assert_eq!(rig.audit().await as u32, rounds * KEYS);
    true
}

fn at_every_step(operation: Operation, victims: impl Iterator<Item = Victim>) {
    let enumerate = |victim, fault| {
        let strikes = |&steps: &u64| World::run(0, |world| run(world, operation, victim, fault, steps));
        let points = (1..).take_while(strikes).count();
        println!("{operation:?}, {victim:?}, {fault:?}: {points} points");
        assert!(points >= 10, "{victim:?} had no part in the {operation:?}");
    };
    std::thread::scope(|scope| {
        for victim in victims {
            for fault in [Fault::Crash, Fault::Restart, Fault::Freeze] {
                scope.spawn(move || enumerate(victim, fault));
            }
        }
    });
}

fn hosts() -> impl Iterator<Item = Victim> {
    (0..HOSTS).map(Victim::Host)
}

fn controller() -> impl Iterator<Item = Victim> {
    [Victim::Controller].into_iter()
}

#[test]
fn a_host_may_fail_at_every_step_of_a_commit() {
    at_every_step(Operation::Commit, hosts());
}

#[test]
fn the_controller_may_fail_at_every_step_of_a_commit() {
    at_every_step(Operation::Commit, controller());
}

#[test]
fn a_target_or_a_holder_may_fail_at_every_step_of_a_commit_with_detours() {
    at_every_step(Operation::CommitWithDetours, hosts());
    at_every_step(Operation::CommitThenOpen, hosts());
}

#[test]
fn the_controller_may_fail_at_every_step_of_a_commit_with_detours() {
    at_every_step(Operation::CommitWithDetours, controller());
    at_every_step(Operation::CommitThenOpen, controller());
}

#[test]
fn a_host_may_fail_at_every_step_of_a_scale() {
    at_every_step(Operation::Scale, hosts());
}

#[test]
fn the_controller_may_fail_at_every_step_of_a_scale() {
    at_every_step(Operation::Scale, controller());
}

#[test]
fn a_host_may_fail_at_every_step_of_a_commit_and_a_scale_at_once() {
    at_every_step(Operation::CommitThenScale, hosts());
    at_every_step(Operation::PlanThenCommit, hosts());
    at_every_step(Operation::SealDuringCommit, hosts());
    at_every_step(Operation::ScaleThenCommit, hosts());
}

#[test]
fn the_controller_may_fail_at_every_step_of_a_commit_and_a_scale_at_once() {
    at_every_step(Operation::CommitThenScale, controller());
    at_every_step(Operation::PlanThenCommit, controller());
    at_every_step(Operation::SealDuringCommit, controller());
    at_every_step(Operation::ScaleThenCommit, controller());
}
