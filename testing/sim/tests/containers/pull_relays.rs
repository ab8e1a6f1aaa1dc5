//! A pull that has once gone through a third host does not depend on that host from then on.

use anabranch_sim::pipeline::Tuning;
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;

use crate::raw::{Part, RawTransaction};
use crate::rig::{Rig, SECOND, tiering_soon};

const SEEDS: u64 = 20;

async fn is_merged_within_five_minutes(rig: &Rig, transaction: &RawTransaction<'_>) -> bool {
    let is_merged = rig.world.env().timeout(300 * SECOND, rig.await_merges(transaction.txn)).await.is_some();
    if is_merged {
        assert_eq!(rig.audit().await, 20);
    }
    is_merged
}

/// The first host pulls from the second. Storage is down for a while, and meanwhile the third host may fail.
async fn with_an_outage(world: World, loses_the_third: bool) -> bool {
    let rig = Rig::start(&world, tiering_soon(), 3).await;
    let (mut transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
    let third = rig.owner_of(all[2].container).await;
    transaction.write(Part::first(all[0]).then(all[1].container), 20).await;
    rig.stop_pulls().await;
    rig.deployment.finish("a commit", transaction.commit()).await;
    world.sleep(2 * SECOND).await;
    if loses_the_third {
        third.lose_for_good();
    }
    world.sleep(3 * SECOND).await;
    rig.deployment.set_storage(Conditions::default()).await;
    is_merged_within_five_minutes(&rig, &transaction).await
}

#[test]
fn a_pull_goes_on_after_an_outage_of_storage() {
    assert!((0..SEEDS).all(|seed| World::run(seed, |world| with_an_outage(world, false))));
}

#[test]
fn a_pull_goes_on_after_an_outage_of_storage_in_which_an_uninvolved_host_has_failed() {
    let stuck = (0..SEEDS).filter(|&seed| !World::run(seed, |world| with_an_outage(world, true)));
    assert_eq!(Vec::from_iter(stuck), [0; 0], "with these seeds of {SEEDS}, the commit was never merged");
}

/// Nothing fails but hosts, and the one that is left has both the segment and its piece.
#[test]
fn a_pull_goes_on_when_only_its_own_host_is_left() {
    let merges = async |world: World| {
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        let (mut transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
        let (holder, third) = (rig.owner_of(all[1].container).await, rig.owner_of(all[2].container).await);
        transaction.write(Part::first(all[0]).then(all[1].container), 20).await;
        holder.crash();
        rig.deployment.finish("a commit", transaction.commit()).await;
        third.lose_for_good();
        is_merged_within_five_minutes(&rig, &transaction).await
    };
    let stuck = (0..SEEDS).filter(|&seed| !World::run(seed, merges));
    assert_eq!(Vec::from_iter(stuck), [0; 0], "with these seeds of {SEEDS}, the commit was never merged");
}

/// Both hosts reach the controllers, the registry, the log servers and storage, and either could serve every container.
#[test]
fn a_pull_goes_on_when_the_link_between_the_last_two_hosts_is_broken() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 2, ..Tuning::default() }, 2).await;
        let (mut transaction, all) = (RawTransaction::begin(&rig).await, rig.segments().await);
        transaction.write(Part::first(all[0]).then(all[1].container), 20).await;
        let hosts = rig.deployment.hosts();
        world.cut(&hosts[0].node, &hosts[1].node);
        rig.deployment.finish("a commit", transaction.commit()).await;
        let is_merged = world.env().timeout(300 * SECOND, rig.await_merges(transaction.txn)).await.is_some();
        assert!(is_merged, "the commit was never merged");
    });
}

/// The objects of more pieces than fit in one call are missing. A later commit to another segment of the stream needs none of them.
#[test]
fn a_pull_goes_on_behind_more_unreadable_pieces_than_one_call_holds() {
    World::run(0, async |world| {
        let rig = Rig::start(&world, Tuning { hosts: 2, ..tiering_soon() }, 4).await;
        let all = rig.segments().await;
        let twin = *all[1..].iter().find(|it| it.container == all[0].container).unwrap();
        let holder = all.iter().find(|it| it.container != twin.container).unwrap().container;
        let mut stuck = Vec::new();
        for _ in 0..520 {
            let mut transaction = RawTransaction::begin(&rig).await;
            transaction.write(Part::first(all[0]).then(holder), 1).await;
            stuck.push(transaction);
        }
        rig.await_tiering().await;
        rig.deployment.objects().keys().for_each(|name| rig.deployment.backend.lose(name));
        for transaction in &mut stuck {
            rig.deployment.finish("a commit", transaction.commit()).await;
        }
        let mut later = RawTransaction::begin(&rig).await;
        later.write(Part::first(twin).then(holder), 1).await;
        rig.deployment.finish("a commit", later.commit()).await;
        rig.deployment.finish("its merge", rig.await_merges(later.txn)).await;
    });
}
