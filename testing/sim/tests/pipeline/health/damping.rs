//! Troubles in which a verdict or a move must not go on for ever.

use anabranch_model::ContainerId;
use anabranch_world::{Impairment, Node};
use futures::future::join_all;

use super::trial::{Trial, at_seeds, ms};
use crate::rig::SECOND;

async fn away(trial: &Trial) -> Vec<String> {
    let hosts = trial.status().await.hosts;
    hosts.iter().filter(|it| it.containers.is_empty()).map(|it| format!("{it:?}")).collect()
}

#[test]
fn the_leader_stays_when_every_controller_is_equally_far_from_the_hosts() {
    at_seeds(3, async |trial| {
        let late =
            Impairment { delay: ms([8, 15, 40][trial.world.seed() as usize]), ..Impairment::default() };
        trial.all("controller").iter().for_each(|it| trial.impair_sending(it, late));
        let before = trial.world.count("controller_took_over");
        trial.world.sleep(60 * SECOND).await;
        let changes = trial.world.count("controller_took_over") - before;
        trial.require(changes <= 3, || format!("{changes} changes of leader in 60 s"));
    });
}

#[test]
fn the_leader_stays_when_whichever_leads_works_in_bursts() {
    at_seeds(2, async |trial| {
        let before = trial.world.count("controller_took_over");
        let (stop, period) = [(40, 100), (100, 400)][trial.world.seed() as usize];
        trial.stutter(&trial.all("controller"), ms(stop), ms(period), 60 * SECOND).await;
        let changes = trial.world.count("controller_took_over") - before;
        trial.require(changes <= 3, || format!("{changes} changes of leader in 60 s"));
    });
}

#[test]
fn a_restarted_host_gets_its_container_back_in_a_cluster_where_all_hiccup() {
    at_seeds(4, async |trial| {
        let host = trial.host(trial.victim());
        host.node.pause();
        trial.world.sleep(3 * SECOND).await;
        host.crash();
        host.node.resume();
        host.start();
        let (stop, period) =
            [(100, 4000), (100, 10_000), (60, 1000), (150, 20_000)][trial.world.seed() as usize];
        let stutter = async |host: Node| {
            trial.world.sleep(ms(trial.world.rng().u64(..period))).await;
            trial.stutter(&[host], ms(stop), ms(period), 180 * SECOND).await;
        };
        join_all(trial.all("host").into_iter().map(stutter)).await;
        let (away, moved) = (away(trial).await, trial.world.count("container_moved"));
        trial.require(away.is_empty(), || format!("{moved} moves; after 180 s without containers: {away:?}"));
    });
}

#[test]
fn a_slow_host_is_relieved_though_the_first_successor_cannot_reach_the_registry() {
    at_seeds(2, async |trial| {
        let registry = trial.world.node("registry");
        (1..6).for_each(|it| trial.world.cut(&trial.host(it).node, &registry));
        trial.impair_sending(&trial.host(0).node, Impairment { delay: ms(50), ..Impairment::default() });
        trial.world.sleep(10 * SECOND).await;
        // From now on one of the hosts could take anything over.
        trial.world.mend(&trial.host(1 + trial.world.seed() as usize).node, &registry);
        trial.world.sleep(60 * SECOND).await;
        let kept = trial.status().await.hosts[0].containers.len();
        trial.require(kept == 0, || "the slow host has its container after 60 s".into());
    });
}

#[test]
fn a_container_whose_load_makes_its_owner_slow_does_not_move_for_ever() {
    at_seeds(1, async |trial| {
        let before = trial.world.count("container_moved");
        for _ in 0..600 {
            let owner = trial
                .status()
                .await
                .logs
                .iter()
                .find(|it| it.log == anabranch_model::LogId::Container(ContainerId(0)))
                .unwrap()
                .owner
                .clone();
            trial.stutter(&[trial.world.node(owner.as_str())], ms(40), ms(100), ms(300)).await;
        }
        let moves = trial.world.count("container_moved") - before;
        trial.require(moves <= 6, || format!("{moves} moves in {:?}", trial.world.elapsed() - trial.began));
    });
}

#[test]
fn a_container_stays_away_from_a_host_whose_large_packets_to_log_servers_are_lost() {
    at_seeds(1, async |trial| {
        let small = Impairment { largest_packet_bytes: Some(1000), ..Impairment::default() };
        trial.all("log").iter().for_each(|log| trial.world.impair(&trial.host(0).node, log, small));
        trial.world.sleep(30 * SECOND).await;
        let before = trial.world.count("container_moved");
        trial.world.sleep(120 * SECOND).await;
        let moves = trial.world.count("container_moved") - before;
        trial.require(moves == 0, || format!("{moves} more moves in 120 s"));
        trial.require_waits_under(&[super::waits::Kind::Write], ms(100), &trial.since(30 * SECOND));
    });
}

#[test]
fn a_container_returns_though_the_registry_is_slow() {
    at_seeds(1, async |trial| {
        let host = trial.host(0);
        host.crash();
        trial.world.sleep(3 * SECOND).await;
        host.start();
        trial.world.sleep(SECOND).await;
        trial.impair_sending(
            &trial.world.node("registry"),
            Impairment { delay: ms(300), ..Impairment::default() },
        );
        trial.world.sleep(60 * SECOND).await;
        let away = away(trial).await;
        trial.require(away.is_empty(), || format!("after 60 s without containers: {away:?}"));
    });
}
