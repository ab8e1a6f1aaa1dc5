//! A copy of each changing call arrives after its sender has gone on to something else.

use anabranch_client::{Client, CommitMode, ReadOptions, Settings, Stream, WorkerOptions};
use anabranch_model::{Error, ErrorKind, Result, Retention, Right, StreamSettings};
use anabranch_wire::calls::control::*;
use futures::FutureExt;
use futures::future::{join, join_all, try_join_all};

use crate::callers::Caller;
use crate::cluster::*;
use crate::gateway::{Fate, Gateway};

fn with_gateway(scenario: impl AsyncFnOnce(&Cluster, &Gateway, Stream)) {
    run(1, 1, async |cluster| {
        let gateway = Gateway::start(cluster).await;
        let stream = gateway.client.create_stream("payments", 2, Default::default()).await.unwrap();
        scenario(cluster, &gateway, stream).await;
    });
}

fn for_each_fate(scenario: impl AsyncFn(&Cluster, &Gateway, Stream, Fate)) {
    for fate in Fate::ALL {
        println!("{fate:?}");
        with_gateway(async |cluster, gateway, stream| scenario(cluster, gateway, stream, fate).await);
    }
}

/// The call succeeded, unless it was abandoned.
fn require_true_answer<T>(fate: Fate, result: &Result<T>) {
    let kind = result.as_ref().err().map(Error::kind);
    assert_eq!(kind, (fate == Fate::Abandoned).then_some(ErrorKind::Unknown), "{:?}", result.as_ref().err());
}

fn retaining(seconds: u32) -> StreamSettings {
    StreamSettings { retention: Retention { age: Some(seconds * SECOND), bytes: None }, autoscale: None }
}

fn named(name: &str) -> WorkerOptions {
    WorkerOptions { name: Some(name.into()), ..WorkerOptions::default() }
}

async fn write(cluster: &Cluster, events: u8) {
    let mut writer = cluster.client.stream("payments").await.unwrap().writer();
    for key in 0..events {
        drop(writer.write([key], b"payment").await.unwrap());
    }
    writer.flush().await.unwrap();
}

#[test]
fn a_late_configuration_does_not_bring_back_a_short_retention() {
    for_each_fate(async |cluster, gateway, stream, fate| {
        let (copy, result) = gateway.copy::<ConfigureStream, _>(fate, stream.configure(retaining(1))).await;
        require_true_answer(fate, &result);
        stream.configure(Default::default()).await.unwrap();
        write(cluster, 100).await;
        assert_eq!(gateway.deliver(&copy).await.is_ok(), fate != Fate::Abandoned);
        cluster.world.sleep(60 * SECOND).await;
        let stream = cluster.client.stream("payments").await.unwrap();
        let options = ReadOptions { until: Some(stream.tail().await.unwrap()), ..ReadOptions::default() };
        let (mut reader, mut events) = (stream.reader(options).await.unwrap(), 0);
        while let Some(batch) = reader.next_batch().await.unwrap() {
            events += batch.len();
        }
        assert_eq!(events, 100);
    });
}

#[test]
fn administrators_that_change_different_settings_at_once_do_not_undo_each_other() {
    run(1, 1, async |Cluster { client, .. }| {
        let stream = client.create_stream("payments", 1, retaining(1)).await.unwrap();
        let change = |edit: fn(&mut Retention)| {
            stream.change_settings(move |mut settings| {
                edit(&mut settings.retention);
                Result::<_>::Ok(settings)
            })
        };
        futures::try_join!(change(|it| it.age = None), change(|it| it.bytes = Some(1 << 40))).unwrap();
        let retention = stream.describe().await.unwrap().summary.settings.retention;
        assert_eq!(retention, Retention { age: None, bytes: Some(1 << 40) });
    });
}

#[test]
fn a_late_copy_is_harmless_under_a_new_leader_and_after_its_outcome_is_forgotten() {
    for fate in Fate::ALL {
        run(1, 2, async |cluster| {
            let gateway = Gateway::start(cluster).await;
            let stream = gateway.client.create_stream("payments", 1, Default::default()).await.unwrap();
            let (copy, _) = gateway.copy::<ConfigureStream, _>(fate, stream.configure(retaining(1))).await;
            stream.configure(retaining(2)).await.unwrap();
            cluster.leader().await.crash();
            stream.describe().await.unwrap();
            while !matches!(gateway.deliver(&copy).await, Err(Error::Forgotten(_))) {
                assert_eq!(stream.describe().await.unwrap().summary.settings, retaining(2));
                cluster.world.sleep(100 * SECOND).await;
            }
            assert_eq!(stream.describe().await.unwrap().summary.settings, retaining(2));
        });
    }
}

#[test]
fn the_repeat_of_a_creation_gets_the_stream_that_it_made() {
    with_gateway(async |_, gateway, _| {
        let create = gateway.client.create_stream("refunds", 1, Default::default());
        let (copy, stream) = gateway.copy::<CreateStream, _>(Fate::Answered, create).await;
        assert_eq!(gateway.deliver(&copy).await.unwrap().stream, stream.unwrap().id());
    });
}

#[test]
fn a_late_deletion_of_a_group_spares_its_next_life() {
    for_each_fate(async |cluster, gateway, stream, fate| {
        stream.worker("scoring", named("ann")).await.unwrap().leave().await.unwrap();
        let (copy, result) =
            gateway.copy::<DeleteGroup, _>(fate, gateway.client.delete_group("scoring")).await;
        require_true_answer(fate, &result);
        stream.worker("scoring", named("bob")).await.unwrap().leave().await.unwrap();
        assert_eq!(gateway.deliver(&copy).await.is_ok(), fate != Fate::Abandoned);
        cluster.client.group("scoring").await.unwrap();
    });
}

#[test]
fn a_deletion_that_met_a_member_does_not_take_effect_once_that_has_left() {
    for_each_fate(async |cluster, gateway, stream, fate| {
        let worker = stream.worker("scoring", named("ann")).await.unwrap();
        let (copy, result) =
            gateway.copy::<DeleteGroup, _>(fate, gateway.client.delete_group("scoring")).await;
        worker.leave().await.unwrap();
        let late = gateway.deliver(&copy).await;
        assert!(late.is_err() && (fate == Fate::Abandoned || late == result), "{late:?} after {result:?}");
        cluster.client.group("scoring").await.unwrap();
    });
}

#[test]
fn a_late_creation_does_not_bring_back_a_deleted_stream() {
    for_each_fate(async |cluster, gateway, _, fate| {
        let create = || gateway.client.create_stream("refunds", 1, Default::default());
        let (copy, result) = gateway.copy::<CreateStream, _>(fate, create()).await;
        require_true_answer(fate, &result);
        let stream = if let Ok(stream) = result { stream } else { create().await.unwrap() };
        stream.delete().await.unwrap();
        let kind = gateway.deliver(&copy).await.unwrap_err().kind();
        assert_eq!(kind == ErrorKind::Unknown, fate != Fate::Abandoned);
        assert!(matches!(cluster.client.stream("refunds").await, Err(Error::UnknownStream(_))));
    });
}

#[test]
fn a_creation_that_was_refused_stays_refused() {
    with_gateway(async |cluster, gateway, stream| {
        let create = gateway.client.create_stream("payments", 1, Default::default());
        let (copy, result) = gateway.copy::<CreateStream, _>(Fate::Retried, create).await;
        stream.delete().await.unwrap();
        assert_eq!(gateway.deliver(&copy).await.err(), result.err());
        assert_eq!(cluster.client.streams().await.unwrap(), []);
    });
}

#[test]
fn a_creation_or_scale_that_waits_until_its_id_is_forgotten_is_not_made_again() {
    run(1, 1, async |cluster| {
        let (world, hosts) = (&cluster.world, HOSTS.map(|host| cluster.world.node(host)));
        let settings = Settings { call_deadline: None, ..Settings::default() };
        let client = Client::connect_with(&world.env(), &[hosts[0].address(7400)], settings).await.unwrap();
        let stream = client.create_stream("payments", 2, Default::default()).await.unwrap();
        let seal = Vec::from_iter(stream.map().await.unwrap().segments.iter().map(|segment| segment.id));
        let plan = ScalePlan::Replace { seal, ranges: vec![anabranch_model::KeyRange::ALL] };
        hosts.iter().for_each(|host| cluster.cut(host, &LOG_SERVERS));
        let calls = join(client.create_stream("refunds", 1, Default::default()), stream.scale(plan));
        let ((created, scaled), ()) = join(calls, world.sleep(1500 * SECOND).map(|()| world.heal())).await;
        for error in [created.err(), scaled.err()].into_iter().flatten() {
            assert_eq!(error.kind(), ErrorKind::Unknown, "{error}");
        }
        assert_eq!(client.streams().await.unwrap().iter().map(|it| it.segments).collect::<Vec<_>>(), [1, 1]);
    });
}

#[test]
fn a_late_scale_does_not_undo_a_later_one_even_if_either_changed_nothing() {
    for (first, second) in [(4, 3), (2, 3), (4, 2)] {
        for_each_fate(async |_, gateway, stream, fate| {
            let (copy, result) = gateway.copy::<Scale, _>(fate, stream.scale(ScalePlan::To(first))).await;
            require_true_answer(fate, &result);
            let map = stream.scale(ScalePlan::To(second)).await.unwrap();
            assert_eq!(gateway.deliver(&copy).await.is_ok(), fate != Fate::Abandoned);
            assert_eq!(stream.map().await.unwrap(), map);
        });
    }
}

#[test]
fn the_retry_of_a_change_that_took_effect_is_not_refused_because_its_stream_is_gone() {
    with_gateway(async |_, gateway, stream| {
        let (scale, _) = gateway.copy::<Scale, _>(Fate::Answered, stream.scale(ScalePlan::To(3))).await;
        let configure = stream.configure(retaining(1));
        let (configure, _) = gateway.copy::<ConfigureStream, _>(Fate::Answered, configure).await;
        stream.delete().await.unwrap();
        assert_eq!(gateway.deliver(&scale).await.unwrap_err().kind(), ErrorKind::Unknown);
        assert_eq!(gateway.deliver(&configure).await, Ok(()));
    });
}

#[test]
fn a_late_join_replaces_no_later_member_of_its_name() {
    for_each_fate(async |cluster, gateway, stream, fate| {
        let (copy, result) = gateway.copy::<JoinGroup, _>(fate, stream.worker("scoring", named("ann"))).await;
        require_true_answer(fate, &result);
        stream.worker("scoring", named("ann")).await.unwrap().leave().await.unwrap();
        let _worker = stream.worker("scoring", named("ann")).await.unwrap();
        let generation = async || cluster.client.group("scoring").await.unwrap().members[0].generation;
        let before = generation().await;
        gateway.deliver(&copy).await.unwrap_err();
        assert_eq!(generation().await, before);
    });
}

#[test]
fn a_late_join_does_not_bring_back_a_deleted_group() {
    for_each_fate(async |cluster, gateway, stream, fate| {
        let (copy, result) = gateway.copy::<JoinGroup, _>(fate, stream.worker("scoring", named("ann"))).await;
        if let Ok(worker) = result {
            worker.leave().await.unwrap();
        }
        gateway.client.delete_group("scoring").await.unwrap();
        gateway.deliver(&copy).await.unwrap_err();
        assert_eq!(cluster.client.groups().await.unwrap(), []);
    });
}

#[test]
fn a_late_join_does_not_bring_back_a_group_of_a_client_that_has_been_freed() {
    run(1, 1, async |cluster @ Cluster { client, .. }| {
        let stream = client.create_stream("payments", 1, Default::default()).await.unwrap().id();
        let ann = Caller::new(cluster, "ann", &[(Right::Read, "payments")]).await;
        let join = async |member: &str| JoinGroup {
            request_id: ann.request_id().await,
            group: "scoring".parse().unwrap(),
            stream,
            member: member.parse().unwrap(),
            start: None,
            origin: None,
            other_sources: Vec::new(),
            rejoin_of: None,
            commit_every: Default::default(),
            state_from: None,
            is_sink: None,
            timeout: 60 * SECOND,
        };
        ann.call(&join("first").await).await.unwrap();
        let late = join("second").await;
        let (request_id, name) = (client.request_id().await.unwrap(), "ann".parse().unwrap());
        let free = FreeClient { request_id, client: name, tokens: 0, deletes_groups: true };
        cluster.peer(&cluster.leader().await).call(&free).await.unwrap();
        assert_eq!(ann.call(&late).await, Err(Error::Superseded));
        assert_eq!(client.groups().await.unwrap(), []);
    });
}

#[test]
fn a_client_that_may_read_nothing_can_neither_supersede_a_join_nor_answer_for_it() {
    run(1, 1, async |cluster @ Cluster { client, .. }| {
        let stream = client.create_stream("payments", 1, Default::default()).await.unwrap().id();
        let ann = Caller::new(cluster, "ann", &[(Right::Read, "payments")]).await;
        let mallory = Caller::new(cluster, "mallory", &[(Right::Write, "own")]).await;
        let (request_id, group, member) =
            (ann.request_id().await, "scoring".parse().unwrap(), "ann".parse().unwrap());
        let join = JoinGroup {
            request_id,
            group,
            stream,
            member,
            start: None,
            origin: None,
            other_sources: Vec::new(),
            rejoin_of: None,
            commit_every: Default::default(),
            state_from: None,
            is_sink: None,
            timeout: 60 * SECOND,
        };
        let later = mallory.request_id().await;
        for request_id in [later, RequestId { number: request_id.number, ..later }] {
            mallory.call(&DeleteGroup { request_id, group: join.group.clone() }).await.unwrap();
        }
        ann.call(&join).await.unwrap();
    });
}

#[test]
fn a_late_renewal_does_not_shorten_a_later_one() {
    for_each_fate(async |cluster, gateway, _, fate| {
        let transaction = gateway.client.begin(60 * SECOND).await.unwrap();
        let (copy, result) = gateway.copy::<Renew, _>(fate, transaction.renew(10 * SECOND)).await;
        require_true_answer(fate, &result);
        transaction.renew(60 * SECOND).await.unwrap();
        gateway.deliver(&copy).await.unwrap();
        cluster.world.sleep(30 * SECOND).await;
        assert_eq!(cluster.client.outcome(transaction.id()).await, Ok(TxnStatus::Open));
    });
}

#[test]
fn a_late_begin_does_not_enlist_a_silent_participant_in_a_round() {
    with_gateway(async |cluster, gateway, stream| {
        let options = WorkerOptions { mode: CommitMode::Stage, ..named("ann") };
        let mut worker = stream.worker("scoring", options).await.unwrap();
        let begin = async |worker: &mut anabranch_client::Worker| {
            worker.write(&stream, "key", "score").await?;
            worker.flush().await
        };
        let (first, _) = gateway.copy::<Begin, _>(Fate::Abandoned, begin(&mut worker)).await;
        worker.abort().await.unwrap();
        let (second, _) = gateway.copy::<Begin, _>(Fate::Abandoned, begin(&mut worker)).await;
        // A worker names its round only once it has read something, which it cannot do through the gateway.
        let [first, second] = [first, second].map(|begin| Begin { round: Some(7), ..begin });
        gateway.deliver(&second).await.unwrap();
        gateway.deliver(&first).await.ok();
        let participants = cluster.client.transactions().await.unwrap().into_iter().map(|it| it.participants);
        assert_eq!(Vec::from_iter(participants), [1]);
    });
}

async fn is_draining(cluster: &Cluster, host: &str) -> Option<bool> {
    // Whatever a late copy set off has had time to happen.
    cluster.world.sleep(SECOND).await;
    let hosts = cluster.client.status().await.unwrap().hosts;
    hosts.into_iter().find(|it| it.name.as_str() == host).map(|it| it.draining)
}

#[test]
fn a_late_drain_or_undrain_does_not_undo_the_other() {
    for_each_fate(async |cluster, gateway, _, fate| {
        let drain = || gateway.client.drain_node(NodeRole::Host, HOSTS[2], |_| {});
        let undrain = || gateway.client.undrain_node(NodeRole::Host, HOSTS[2]);
        let (copy, result) = gateway.copy::<ChangeNode, _>(fate, drain()).await;
        require_true_answer(fate, &result);
        undrain().await.unwrap();
        gateway.deliver(&copy).await.ok();
        assert_eq!(is_draining(cluster, HOSTS[2]).await, Some(false));

        let (copy, _) = gateway.copy::<ChangeNode, _>(fate, undrain()).await;
        drain().await.unwrap();
        gateway.deliver(&copy).await.ok();
        assert_eq!(is_draining(cluster, HOSTS[2]).await, Some(true));
    });
}

fn deliver_a_drain_after_a_direct_undrain(fate: Fate, restarts_controller: bool) {
    with_gateway(async |cluster @ Cluster { world, .. }, gateway, _| {
        let drain = gateway.client.drain_node(NodeRole::LogServer, LOG_SERVERS[2], |_| {});
        let (copy, _) = gateway.copy::<ChangeNode, _>(fate, drain).await;
        let is_drained =
            async || cluster.client.status().await.unwrap().log_servers.iter().any(|it| it.draining);
        assert_eq!(is_drained().await, fate != Fate::Abandoned);
        anabranch_ledger::undrain(&registry(world, &world.env()), &copy.name).await.unwrap();
        if restarts_controller {
            world.node(CONTROLLERS[0]).crash();
            start(world, CONTROLLERS[0]);
        }
        world.sleep(10 * SECOND).await;
        gateway.deliver(&copy).await.ok();
        assert!(!is_drained().await, "it is drained again");
    });
}

#[test]
fn a_copy_of_a_drain_does_not_undo_a_direct_undrain() {
    deliver_a_drain_after_a_direct_undrain(Fate::Answered, false);
    deliver_a_drain_after_a_direct_undrain(Fate::Retried, true);
}

#[test]
fn a_drain_that_was_given_up_and_first_arrives_after_a_direct_undrain_does_nothing() {
    deliver_a_drain_after_a_direct_undrain(Fate::Abandoned, false);
}

#[test]
fn a_late_removal_spares_a_node_that_has_joined_again() {
    with_gateway(async |cluster, gateway, _| {
        let drain = gateway.client.drain_node(NodeRole::Host, HOSTS[2], |_| {});
        let (drain, _) = gateway.copy::<ChangeNode, _>(Fate::Abandoned, drain).await;
        let copy = ChangeNode { change: NodeChange::Remove, ..drain };
        cluster.client.remove_node(NodeRole::Host, HOSTS[2], |_| {}).await.unwrap();
        cluster.world.node(HOSTS[2]).crash();
        start(&cluster.world, HOSTS[2]);
        assert_eq!(is_draining(cluster, HOSTS[2]).await, Some(false));
        gateway.deliver(&copy).await.ok();
        assert_eq!(is_draining(cluster, HOSTS[2]).await, Some(false));
    });
}

#[test]
fn a_leader_that_is_paused_at_any_step_of_a_drain_does_not_undo_its_successors_undrain() {
    for polls in 1..40 {
        run(1, 2, async |cluster| {
            let (gateway, leader) = (Gateway::start(cluster).await, cluster.leader().await);
            let drain = gateway.client.drain_node(NodeRole::Host, HOSTS[2], |_| {});
            let (drain, _) = gateway.copy::<ChangeNode, _>(Fate::Abandoned, drain).await;
            let peer = cluster.peer(&leader);
            peer.call(&ListStreams).await.unwrap();
            let _reply = peer.call(&drain);
            leader.pause_after(polls).await;
            cluster.client.undrain_node(NodeRole::Host, HOSTS[2]).await.unwrap();
            leader.resume();
            assert_eq!(is_draining(cluster, HOSTS[2]).await, Some(false), "after {polls} polls");
        });
    }
}

#[test]
fn administrators_and_workers_that_race_all_get_ordinary_answers() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let hosts = HOSTS.map(|name| world.node(name).address(7400));
        let connect =
            async |_| anabranch_client::Client::connect_with(&world.env(), &hosts, Default::default()).await;
        let clients = try_join_all((0..20).map(connect)).await.unwrap();
        let created =
            join_all(clients.iter().map(|it| it.create_stream("payments", 1, Default::default()))).await;
        assert_eq!(created.iter().filter(|it| matches!(it, Err(Error::StreamExists(_)))).count(), 19);
        let streams = try_join_all(clients.iter().map(|it| it.stream("payments"))).await.unwrap();
        let race = (1..).zip(&streams).map(async |(number, stream)| {
            stream.configure(retaining(number)).await?;
            assert_eq!(stream.scale(ScalePlan::To(number)).await?.segments.len(), number as usize);
            stream.worker("scoring", Default::default()).await
        });
        let workers = try_join_all(race).await.unwrap();
        assert_eq!(cluster.client.group("scoring").await.unwrap().members.len(), workers.len());
        assert!(world.count("request_superseded") > 0);
    });
}
