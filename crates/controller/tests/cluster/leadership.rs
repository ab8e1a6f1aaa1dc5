use std::cell::Cell;
use std::time::Duration;

use anabranch_client::{Client, Stream, Transaction};
use anabranch_model::LogId;
use anabranch_wire::calls::control::{GetOutcome, ListStreams, ScalePlan, TxnStatus};
use anabranch_world::{Conditions, Impairment, Node};
use futures::FutureExt;
use futures::future::{join, join4};

use crate::cluster::*;
use crate::tills::{KEYS, ONE_EVENT_BYTES, Tills, contents, contents_after, one_event};

#[test]
fn run_without_faults_has_no_takeover_even_on_a_slow_network() {
    for seed in 0..4 {
        run(seed, 3, async |cluster @ Cluster { world, .. }| {
            let tills = Tills::open(cluster).await;
            world.set_conditions(Conditions {
                spike_chance: 0.01,
                longest_spike: SECOND / 2,
                ..Default::default()
            });
            world.sleep(60 * SECOND).await;
            assert_eq!(tills.stream.map().await.unwrap().epoch.0, 0);
            tills.audit().await;
            assert_eq!(
                (cluster.owner(LogId::Controller).await.epoch.0, world.count("container_moved")),
                (1, 0)
            );
        });
    }
}

#[test]
fn no_container_moves_in_a_thousand_runs_on_a_slow_network() {
    for seed in 0..1000 {
        run(seed, 3, async |cluster @ Cluster { world, .. }| {
            let _tills = Tills::open(cluster).await;
            world.set_conditions(Conditions {
                spike_chance: 0.01,
                longest_spike: SECOND / 2,
                ..Default::default()
            });
            world.sleep(10 * SECOND).await;
            assert_eq!(world.count("container_moved"), 0, "a container moved without a fault");
        });
    }
}

#[test]
fn one_host_of_three_that_loses_packets_is_always_found_sick_in_time() {
    for seed in 0..200 {
        run(seed, 3, async |cluster @ Cluster { world, .. }| {
            let _tills = Tills::open(cluster).await;
            let host = world.node("host-1");
            for other in world.nodes().iter().filter(|it| **it != host) {
                world.impair(&host, other, Impairment { loss_chance: 0.05, ..Default::default() });
            }
            world.sleep(5 * SECOND / 2).await;
            assert!(world.count("host_found_sick") > 0, "the host was not found sick within 2.5 s");
        });
    }
}

#[test]
fn commits_resume_within_two_seconds_however_the_leader_fails() {
    for (seed, fail) in (0..9).zip([Node::crash, Node::pause, Node::lose_power].into_iter().cycle()) {
        run(seed, 3, async |cluster @ Cluster { world, .. }| {
            let tills = Tills::open(cluster).await;
            fail(&cluster.leader().await);
            world.sleep(5 * SECOND).await;
            let stall = tills.audit().await;
            println!("seed {seed}: {stall:?}");
            assert!(stall < 2 * SECOND, "{stall:?}");
            assert_eq!(
                (cluster.owner(LogId::Controller).await.epoch.0, world.count("container_moved")),
                (2, 0)
            );
        });
    }
}

#[test]
fn deposed_leader_gives_no_stale_answer_and_then_stands_by() {
    run(1, 2, async |cluster @ Cluster { world, client }| {
        let (old, mut transaction) = (cluster.leader().await, client.begin(60 * SECOND).await.unwrap());
        let peer = cluster.peer(&old);
        assert_eq!(peer.call(&GetOutcome { txn: transaction.id() }).await, Ok(TxnStatus::Open));
        old.pause();
        let stale = join(peer.call(&GetOutcome { txn: transaction.id() }), peer.call(&ListStreams));
        transaction.commit().await.unwrap();
        let tills = Tills::open(cluster).await;
        cluster.cut(&old, &["registry"]);
        old.resume();
        assert!(matches!(stale.await, (Err(_), Err(_))));

        world.heal();
        world.sleep(SECOND).await;
        cluster.leader().await.crash();
        world.sleep(SECOND).await;
        assert!(tills.audit().await < 2 * SECOND);
        assert!(cluster.leader().await == old);
    });
}

#[test]
fn leader_that_cannot_know_it_is_deposed_answers_no_read() {
    run(1, 2, async |cluster @ Cluster { world, client }| {
        let (old, mut transaction) = (cluster.leader().await, client.begin(60 * SECOND).await.unwrap());
        world.sleep(SECOND).await;
        old.pause();
        cluster.cut(&old, &[&["registry"][..], &LOG_SERVERS].concat());
        // A commit that reached the old leader would give it a record to wait for, and so hide a missing barrier.
        cluster.until(async || cluster.leader().await != old).await;
        world.sleep(SECOND).await;
        transaction.commit().await.unwrap();
        old.resume();
        assert!(cluster.peer(&old).call(&GetOutcome { txn: transaction.id() }).await.is_err());
    });
}

#[test]
fn outcome_never_goes_back_from_committed_under_a_leader_that_has_not_heard_of_the_merges() {
    for is_open in [false, true] {
        run(1, 2, async |cluster @ Cluster { world, client }| {
            let stream = client.create_stream("payments", 3, Default::default()).await.unwrap();
            if is_open {
                stream.writer().write("key", "plain").await.unwrap().await.unwrap();
            }
            let (commit, old) = (one_event(cluster, &stream, ONE_EVENT_BYTES).await, cluster.leader().await);
            let number = cluster.peer(&old).call(&commit).await.unwrap();
            old.lose_power();
            let hosts = HOSTS.map(|name| world.node(name));
            hosts.iter().for_each(Node::pause);
            cluster.until(async || cluster.leader().await != old).await;
            let leader = cluster.peer(&cluster.leader().await);
            cluster.until(async || leader.call(&ListStreams).await.is_ok()).await;
            let outcome = leader.call(&GetOutcome { txn: commit.txn });
            world.sleep(SECOND / 4).await;
            hosts.iter().for_each(Node::resume);
            assert_eq!(outcome.await, Ok(TxnStatus::Committed(number)));
        });
    }
}

#[test]
fn decision_that_never_reached_the_log_reaches_no_container() {
    run(1, 2, async |cluster @ Cluster { world, client }| {
        let stream = client.create_stream("payments", 3, Default::default()).await.unwrap();
        let (commit, leader) = (one_event(cluster, &stream, ONE_EVENT_BYTES).await, cluster.leader().await);
        cluster.cut(&leader, &LOG_SERVERS);
        assert!(world.env().timeout(SECOND / 2, cluster.peer(&leader).call(&commit)).await.is_none());
        leader.lose_power();
        client.abort(commit.txn).await.unwrap();
        assert_eq!(contents(&stream).await, [].into());
    });
}

#[test]
fn restarted_controller_and_reset_connections_do_not_disturb_the_leader() {
    run(1, 3, async |cluster @ Cluster { world, .. }| {
        let first = cluster.leader().await;
        first.crash();
        cluster.until(async || cluster.leader().await != first).await;
        start(world, first.name());
        world.sleep(5 * SECOND).await;
        let leader = cluster.leader().await;
        [CONTROLLERS, HOSTS].concat().iter().for_each(|other| world.reset(&leader, &world.node(other)));
        world.sleep(5 * SECOND).await;
        assert_eq!((cluster.owner(LogId::Controller).await.epoch.0, world.count("container_moved")), (2, 0));
    });
}

#[test]
fn controllers_cut_off_from_each_other_duel_ever_more_seldom() {
    run(1, 2, async |cluster @ Cluster { world, .. }| {
        cluster.cut(&cluster.leader().await, &CONTROLLERS[..2]);
        world.sleep(300 * SECOND).await;
        let (settled, tills) = (cluster.owner(LogId::Controller).await.epoch.0, Tills::open(cluster).await);
        world.sleep(100 * SECOND).await;
        assert!(tills.audit().await < SECOND);
        assert!(cluster.owner(LogId::Controller).await.epoch.0 <= settled + 1);
    });
}

#[test]
fn dead_leader_is_soon_replaced_even_after_long_duels() {
    run(1, 2, async |cluster @ Cluster { world, .. }| {
        let [first, second] = [0, 1].map(|index| world.node(CONTROLLERS[index]));
        cluster.cut(&first, &[&CONTROLLERS[1..2], &HOSTS[..]].concat());
        cluster.cut(&second, &HOSTS);
        world.sleep(300 * SECOND).await;
        assert!(world.count("controller_deposed") > 8);

        world.heal();
        world.cut(&first, &second);
        world.sleep(5 * SECOND).await;
        let leader = cluster.leader().await;
        leader.lose_power();
        assert!(cluster.until(async || cluster.leader().await != leader).await < 2 * SECOND);
    });
}

#[test]
fn isolated_standby_does_not_depose_the_leader() {
    run(1, 2, async |cluster @ Cluster { world, .. }| {
        let leader = cluster.leader().await;
        let standby = CONTROLLERS.into_iter().find(|&name| name != leader.name()).unwrap();
        cluster.cut(&world.node(standby), &[CONTROLLERS, HOSTS, LOG_SERVERS].concat());
        world.sleep(30 * SECOND).await;
        assert_eq!(cluster.owner(LogId::Controller).await.epoch.0, 1);
    });
}

#[test]
fn leader_is_replaced_if_it_alone_lacks_log_servers_but_not_if_all_do() {
    run(1, 3, async |cluster @ Cluster { world, .. }| {
        let tills = Tills::open(cluster).await;
        LOG_SERVERS[..2].iter().for_each(|name| world.node(name).crash());
        world.sleep(20 * SECOND).await;
        LOG_SERVERS[..2].iter().for_each(|name| start(world, name));
        world.sleep(10 * SECOND).await;
        assert_eq!(cluster.owner(LogId::Controller).await.epoch.0, 1);

        cluster.cut(&cluster.leader().await, &LOG_SERVERS);
        world.sleep(10 * SECOND).await;
        assert_eq!(cluster.owner(LogId::Controller).await.epoch.0, 2);
        tills.audit().await;
    });
}

#[test]
fn commit_and_scale_survive_the_leaders_crash_at_any_moment() {
    require_commits_to_be_inherited(false);
}

#[test]
fn commit_and_scale_of_an_open_stream_survive_the_leaders_crash_at_any_moment() {
    require_commits_to_be_inherited(true);
}

fn require_commits_to_be_inherited(is_open: bool) {
    // A receipt is logged ahead of its decision only if the decision must wait, and another call needs the log meanwhile.
    crash_the_leader_at_any_moment(0, false, is_open);
    let [_, while_pulled] = crash_the_leader_at_any_moment(20, false, is_open);
    let undecided = crash_the_leader_at_any_moment(20, true, is_open);
    let inherited = [while_pulled, undecided[0], undecided[1]];
    println!("{inherited:?} commits were inherited");
    assert!(inherited.iter().all(|&count| count > 0), "{inherited:?}");
}

/// Gives how many commits the next leader inherited, when moments count from the plan and when from the seals. Those
/// are the undecided ones if another commit is `in_the_way`, and otherwise those that had yet to be pulled or,
/// if the stream `is_open`, those that were being merged and had yet to be answered.
fn crash_the_leader_at_any_moment(other_calls: usize, in_the_way: bool, is_open: bool) -> [u64; 2] {
    let mut inherited = [0, 0];
    for (moment, is_from_seals) in (0..80).flat_map(|moment| [(moment, false), (moment, true)]) {
        run(moment, 2, async |cluster @ Cluster { world, client }| {
            if in_the_way {
                cluster.allow_one_merge_at_a_time().await;
            }
            let stream = client.create_stream("payments", 3, Default::default()).await.unwrap();
            if is_open {
                stream.writer().write([0], "plain").await.unwrap().await.unwrap();
            }
            let prepare = async || write_every_key(client, &stream).await;
            let (mut transaction, mut other, mut other_commit) = (prepare().await, None, None);
            if in_the_way {
                other = Some(prepare().await);
                // Its vouchers must outlive it.
                world.node(HOSTS[0]).crash();
                start(world, HOSTS[0]);
                world.sleep(10 * SECOND).await;
            }
            let (leader, mut was_unpulled) = (cluster.leader().await, false);
            let (is_answered, mut was_unanswered) = (Cell::new(false), false);
            let crash = async {
                world.sleep(Duration::from_micros(250 * moment)).await;
                was_unpulled =
                    world.count("commit_answered_before_its_merges") > world.count("pieces_pulled");
                was_unanswered = world.count("pieces_pulled") > 0 && !is_answered.get();
                leader.crash();
            };
            let commit_and_crash = async {
                while is_from_seals && world.count("scale_sealing") == 0 {
                    world.sleep(Duration::from_micros(50)).await;
                }
                let others = async {
                    for _ in 0..other_calls {
                        stream.map().await.unwrap();
                    }
                };
                let slow_merging = async {
                    let Some(other) = &mut other else { return };
                    let pause = async {
                        world.node(HOSTS[0]).pause();
                        world.sleep(SECOND / 100).await;
                        world.node(HOSTS[0]).resume();
                    };
                    let (commit, ()) = join(other.commit(), pause).await;
                    other_commit = Some(commit.unwrap());
                };
                let commit = transaction.commit().inspect(|_| is_answered.set(true));
                join(join(commit, crash), join(others, slow_merging)).await.0
            };
            let (map, (commit, ())) = join(stream.scale(ScalePlan::To(7)), commit_and_crash).await;
            assert_eq!(map.map(|map| (map.epoch.0, map.segments.len())), Ok((1, 7)));
            let commits = other_commit.into_iter().chain([commit.unwrap()]);
            let contents = contents_after(&stream, is_open.into()).await;
            assert_eq!(contents, commits.map(|commit| (commit, KEYS.into())).collect());
            assert!(!is_open || world.count("commit_answered_before_its_merges") == 0);
            inherited[usize::from(is_from_seals)] += match in_the_way {
                true => world.count("commit_resumed"),
                false if is_open => was_unanswered.into(),
                false => u64::from(was_unpulled && world.count("pieces_pulled") > 0),
            };
        });
    }
    inherited
}

async fn write_every_key(client: &Client, stream: &Stream) -> Transaction {
    let mut transaction = client.begin(60 * SECOND).await.unwrap();
    for key in 0..KEYS {
        transaction.write(stream, [key], b"payment").await.unwrap();
    }
    transaction.flush().await.unwrap();
    transaction
}

#[test]
fn scale_that_waits_for_pulls_and_the_commit_that_it_holds_survive_the_leaders_crash_at_any_moment() {
    let mut crashes_before_the_seals = 0;
    for moment in 0..80 {
        run(moment, 2, async |cluster @ Cluster { world, client }| {
            let stream = client.create_stream("payments", 3, Default::default()).await.unwrap();
            stream.writer().write([0], "plain").await.unwrap().await.unwrap();
            let mut first = write_every_key(client, &stream).await;
            let mut second = write_every_key(client, &stream).await;
            // Both now need pulls, which cannot finish while the hosts are cut off from each other.
            stream.scale(ScalePlan::To(5)).await.unwrap();
            HOSTS.iter().for_each(|host| cluster.cut(&world.node(host), &HOSTS));
            let leader = cluster.leader().await;
            let scale = async {
                world.sleep(SECOND / 10).await;
                stream.scale(ScalePlan::To(7)).await
            };
            let held = async {
                world.sleep(SECOND / 5).await;
                second.commit().await
            };
            let crash = async {
                cluster.until(async || world.count("commit_awaited_seals") > 0).await;
                assert_eq!(world.count("scale_sealing"), 1);
                let pulled = world.count("pieces_pulled");
                world.heal();
                while moment > 0 && world.count("pieces_pulled") == pulled {
                    world.sleep(Duration::from_micros(50)).await;
                }
                world.sleep(Duration::from_micros(250 * moment)).await;
                crashes_before_the_seals += u64::from(world.count("scale_sealing") == 1);
                leader.crash();
            };
            let (first, map, second, ()) = join4(first.commit(), scale, held, crash).await;
            assert_eq!(map.map(|map| (map.epoch.0, map.segments.len())), Ok((2, 7)));
            let commits = [first, second].map(|commit| (commit.unwrap(), KEYS.into()));
            assert_eq!(contents_after(&stream, 1).await, commits.into());
        });
    }
    println!("{crashes_before_the_seals} crashes came before the seals");
    assert!((1..80).contains(&crashes_before_the_seals), "{crashes_before_the_seals}");
}

#[test]
fn new_leader_finishes_commits_whose_clients_have_gone() {
    run(1, 2, async |cluster @ Cluster { world, client }| {
        cluster.allow_one_merge_at_a_time().await;
        let stream = client.create_stream("payments", 3, Default::default()).await.unwrap();
        let unmerged = one_event(cluster, &stream, ONE_EVENT_BYTES).await;
        let (commit, leader) = (one_event(cluster, &stream, ONE_EVENT_BYTES).await, cluster.leader().await);
        // A standby that reached the hosts would take over before the crash.
        CONTROLLERS[..2].iter().for_each(|name| cluster.cut(&world.node(name), &HOSTS));
        cluster.peer(&leader).call(&unmerged).await.unwrap();
        assert!(world.env().timeout(SECOND / 2, cluster.peer(&leader).call(&commit)).await.is_none());
        leader.crash();
        world.heal();

        cluster.until(async || matches!(client.outcome(commit.txn).await, Ok(TxnStatus::Committed(_)))).await;
        assert_eq!(
            (contents(&stream).await.into_values().sum::<usize>(), world.count("commit_resumed")),
            (2, 1)
        );
    });
}
