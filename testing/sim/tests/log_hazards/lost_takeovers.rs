//! The controller's log loses a takeover, and with `--believe-after` only the hosts can tell. No later takeover may hide it.

use anabranch_model::LogId;
use anabranch_registry::records::LogRecord;
use anabranch_sim::Process;
use anabranch_sim::pipeline::Tuning;
use anabranch_world::World;

use crate::rig::{AGES, Rig, SECOND};

/// Why the first leader after the loss does not make the cluster read-only.
#[derive(Clone, Copy, PartialEq)]
enum FirstLeader {
    ReachesNoHost,
    /// The hosts have had it for their leader by the time that the second asks them.
    CannotDeclare,
    /// The registry has also lost the claim, so it leads under the lost leader's epoch.
    HasTheLostEpoch,
}

/// Gives whether the second leader acknowledges a commit, while the one container that could show the loss is out of reach.
fn is_commit_acknowledged(first_leader: FirstLeader, goes_back: bool) -> bool {
    let mut tuning = Tuning::default();
    (tuning.controller.log.believe_after, tuning.controller.sweep_interval) = (Some(AGES), AGES);
    World::run(0, async |world| {
        let rig = Rig::start(&world, tuning, 1).await;
        let (deployment, registry) = (&rig.deployment, rig.deployment.registry());
        let (controller, owner) =
            (&deployment.controllers[0], rig.owner_of(rig.segments().await[0].container).await);
        let record = async || registry.get_patiently::<LogRecord>(&LogId::Controller).await.unwrap().unwrap();
        let commit = async || {
            let mut transaction = rig.client.begin(AGES).await?;
            transaction.write(&rig.stream, "key", "event").await?;
            transaction.commit().await
        };
        let take_over = async || {
            deployment.controllers.iter().for_each(|it| it.crash());
            Process::start(controller);
            while world.next_count().await.1 != "controller_took_over" {}
        };
        world.sleep(5 * SECOND).await;
        let old = record().await.value;
        take_over().await;
        commit().await.unwrap();
        world.sleep(5 * SECOND).await;

        controller.crash();
        let newest = record().await;
        let claim =
            if first_leader == FirstLeader::HasTheLostEpoch { &old } else { &newest.value }.owner.clone();
        if goes_back {
            deployment.cluster.make_keepers_forget().await;
            registry.put(&LogId::Controller, &LogRecord { owner: claim, ..old }).await.unwrap();
        }
        for host in deployment.hosts() {
            world.cut(&host.node, &world.node("registry"));
            if host.node == owner.node || first_leader != FirstLeader::CannotDeclare {
                world.cut(&host.node, &controller.node);
            }
        }
        take_over().await;
        deployment.cluster.lose_registry_writes_of(controller);
        world.sleep(SECOND / 2).await;
        controller.crash();
        deployment.cluster.mend_registry_writes();
        for host in deployment.hosts().iter().filter(|it| it.node != owner.node) {
            world.mend(&host.node, &controller.node);
        }
        take_over().await;
        world.sleep(20 * SECOND).await;
        world.env().timeout(60 * SECOND, commit()).await.is_some_and(|it| it.is_ok())
    })
}

#[test]
fn a_leader_that_reaches_no_host_does_not_hide_a_lost_takeover_from_the_next() {
    assert!(!is_commit_acknowledged(FirstLeader::ReachesNoHost, true));
}

#[test]
fn a_leader_that_is_deposed_before_it_can_declare_a_lost_takeover_does_not_hide_it_from_the_next() {
    assert!(!is_commit_acknowledged(FirstLeader::CannotDeclare, true));
}

#[test]
fn a_leader_that_has_the_epoch_of_a_lost_one_does_not_hide_it_from_the_next() {
    assert!(!is_commit_acknowledged(FirstLeader::HasTheLostEpoch, true));
}

#[test]
fn control_the_second_of_two_quick_leaders_commits_if_no_takeover_is_lost() {
    assert!(is_commit_acknowledged(FirstLeader::ReachesNoHost, false));
    assert!(is_commit_acknowledged(FirstLeader::CannotDeclare, false));
}
