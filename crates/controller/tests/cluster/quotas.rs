//! Whatever one client makes the controller hold, the others and the administrator go on.

use anabranch_ledger::{IfMissing, Log, LogClient, Node};
use anabranch_model::Right::{Admin, Read};
use anabranch_model::{
    Autoscale, ClientId, ContainerId, Error, ErrorKind, LogId, OwnerEpoch, Participant, Position, Resource,
    StreamSettings, TxnId,
};
use anabranch_wire::calls::control::{
    Abort, Advance, Begin, Commit, ConfigureStream, CreateStream, DeleteGroup, DeleteStream, DescribeStream,
    FreeClient, HandIn, ListTxns, NewRequestId, Receipt, RequestId, Scale, ScalePlan,
};
use anabranch_wire::calls::log_server::SpaceClass;
use futures::future::join_all;

use crate::callers::{Caller, MINUTE};
use crate::cluster::*;
use crate::tills::{ONE_EVENT_BYTES, one_event};

#[test]
fn receipts_of_twice_the_log_servers_budget_stop_no_one_else_even_after_a_restart() {
    run(1, 1, async |cluster @ Cluster { client, world }| {
        let stream = client.create_stream("payments", 3, Default::default()).await.unwrap();
        let mallory = Caller::new(cluster, "mallory", &[(Read, "payments")]).await;
        let name = "x".repeat(200);
        let member = mallory.join(stream.id(), &name, &name).await.unwrap();
        let nowhere = Position { cluster: None, stream: stream.id(), places: Vec::new() };
        let advances = vec![Advance { member, from: nowhere.clone(), to: nowhere }; 2500];
        let mut held = Vec::new();
        for _ in 0..128 {
            let hand_in = async {
                let who = mallory.begin().await?;
                let advances = advances.clone();
                let receipt = Receipt {
                    participant: who.participant,
                    shadows: Vec::new(),
                    detours: Vec::new(),
                    advances,
                    obeyed: Vec::new(),
                };
                mallory
                    .call(&HandIn { txn: who.txn, receipt, voucher: Default::default() })
                    .await
                    .map(|()| who.txn)
            };
            match world.env().timeout(10 * SECOND, hand_in).await.expect("the controller answers") {
                Ok(txn) => held.push(txn),
                Err(error) => assert_eq!(error.kind(), ErrorKind::NotApplied, "{error}"),
            }
        }
        assert!((1..8).contains(&held.len()), "{} receipts of 1 MB are held", held.len());

        for name in [&LOG_SERVERS[..], &CONTROLLERS[..1]].concat() {
            world.node(name).crash();
            start(world, name);
        }
        let commit = one_event(cluster, &stream, ONE_EVENT_BYTES).await;
        let victim = Caller::new(cluster, "victim", &[(Read, "payments")]).await;
        victim.begin().await.unwrap();
        let root = Caller::new(cluster, "root", &[(Admin, "")]).await;
        root.call(&commit).await.unwrap();
        root.call(&Abort { txn: held[0] }).await.unwrap();
    });
}

#[test]
fn streams_and_their_segments_are_held_to_the_quotas_that_come_with_each_call() {
    run(1, 1, async |cluster| {
        let ann = Caller::new(cluster, "ann", &[(Admin, "")]).await;
        let ann = ann.with_quota(Resource::Streams, 2).with_quota(Resource::Segments, 10);
        let create = async |name: &str, segments| {
            let (request_id, name) = (ann.request_id().await, name.parse().unwrap());
            ann.call(&CreateStream {
                request_id,
                name,
                segments,
                settings: Default::default(),
                partitions: None,
                topic: Default::default(),
            })
            .await
        };
        let over = |resource, limit| Err(Error::OverQuota { resource, limit });
        let stream = create("first", 8).await.unwrap().stream;
        assert_eq!(create("second", 3).await, over(Resource::Segments, 10));
        create("second", 1).await.unwrap();
        assert_eq!(create("third", 1).await, over(Resource::Streams, 2));
        let scale = Scale { request_id: ann.request_id().await, stream, plan: ScalePlan::To(10) };
        assert_eq!(ann.call(&scale).await, over(Resource::Segments, 10));
    });
}

#[test]
fn a_call_does_not_wait_behind_another_clients_flood() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let mallory = Caller::new(cluster, "mallory", &[(Read, "")]).await;
        let victim = Caller::new(cluster, "victim", &[(Read, "")]).await.behind(&mallory);
        mallory.begin().await.unwrap();
        let leader = cluster.leader().await;
        leader.pause();
        let begin =
            |attempt| Begin { attempt, timeout: MINUTE, member: None, round: None, outlasts_keys: false };
        let _flood = Vec::from_iter((0..1500).map(|_| mallory.call(&begin(mallory.attempt()))));
        let last = victim.call(&begin(victim.attempt()));
        world.sleep(SECOND / 10).await;
        leader.resume();
        let txn = last.await.unwrap().txn;
        assert!(txn < TxnId(750), "it was handled as number {txn}");
    });
}

#[test]
fn waiting_calls_and_their_replies_are_bounded_and_an_abort_still_gets_through() {
    run(1, 1, async |cluster @ Cluster { client, .. }| {
        let (resource, limit) = (Resource::WaitingCallBytes, 20_000);
        let mallory = Caller::new(cluster, "mallory", &[(Read, "")]).await.with_quota(resource, limit);
        let over = Error::OverQuota { resource, limit };
        let txn = mallory.begin().await.unwrap().txn;
        // No receipt ever comes, so these wait.
        let commits = join_all((0..100).map(|_| {
            mallory.call(&Commit { txn, receipt: None, voucher: Default::default(), participants: Some(1) })
        }));
        assert_eq!(mallory.begin().await, Err(over.clone()));
        Caller::new(cluster, "victim", &[(Read, "")]).await.begin().await.unwrap();
        mallory.call(&Abort { txn }).await.unwrap();
        let waited = commits.await.into_iter().filter(|it| matches!(it, Err(Error::Aborted { .. }))).count();
        assert!((1..50).contains(&waited), "{waited}");

        let name = client.create_stream("wide", 1000, Default::default()).await.unwrap().name().clone();
        let replies = join_all((0..10).map(|_| mallory.call(&DescribeStream { name: name.clone() }))).await;
        assert!(replies[0].is_ok() && replies[1] == Err(over));
    });
}

#[test]
fn a_host_does_not_pass_on_a_call_that_would_take_long_to_decode() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let receipt = Receipt {
            participant: Participant(0),
            shadows: vec![Default::default(); 3 << 20],
            detours: Vec::new(),
            advances: Vec::new(),
            obeyed: Vec::new(),
        };
        let answer = cluster.peer(&world.node(HOSTS[0])).call(&HandIn {
            txn: TxnId(1),
            receipt,
            voucher: Default::default(),
        });
        assert!(matches!(answer.await, Err(Error::TooLarge { .. })));
    });
}

#[test]
fn an_administrator_gets_through_when_only_the_log_servers_reserve_is_left() {
    run(1, 1, async |cluster @ Cluster { world, .. }| {
        let ann = Caller::new(cluster, "ann", &[(Read, "")]).await;
        let root = Caller::new(cluster, "root", &[(Admin, "")]).await;
        let txn = ann.begin().await.unwrap().txn;

        let (env, registry) = (world.env(), registry(world, &world.env()));
        let (name, machine, address) =
            ("hog".parse().unwrap(), "hog".parse().unwrap(), "hog:1".parse().unwrap());
        let (id, node) = (registry.cluster().await.unwrap(), Node { name, machine, address, zone: None });
        let logs = LogClient::new(&env, &registry, id, node, Default::default());
        let hog = Log::take_over(
            &logs,
            LogId::Container(ContainerId(99)),
            OwnerEpoch(1),
            IfMissing::Create,
            &|_| (),
        )
        .await
        .unwrap();
        let append = || hog.append(vec![0].into(), vec![0; 64 << 10].into(), SpaceClass::Control);
        while env.timeout(20 * SECOND, hog.acknowledgement(append())).await.is_some() {}
        while let Some(answer) = env.timeout(5 * SECOND, ann.begin()).await {
            answer.unwrap();
        }

        let calls = async { (root.call(&ListTxns).await.unwrap(), root.call(&Abort { txn }).await) };
        let (listed, aborted) = env.timeout(5 * SECOND, calls).await.expect("the administrator is answered");
        assert_eq!((listed[0].txn, aborted), (txn, Ok(())));
        assert!(world.count("administrator_used_reserve") > 0);

        let (request_id, client) = (root.call(&NewRequestId).await.unwrap(), "ann".parse().unwrap());
        let free = FreeClient { request_id, client, tokens: 0, deletes_groups: false };
        env.timeout(5 * SECOND, root.call(&free)).await.expect("a client is freed").unwrap();
        assert_eq!(root.call(&ListTxns).await, Ok(Vec::new()));

        // But no number of such calls takes the room that a takeover or a snapshot needs.
        let append = |bytes, space_class| {
            hog.acknowledgement(hog.append(vec![0].into(), vec![0; bytes].into(), space_class))
        };
        while env.timeout(20 * SECOND, append(16 << 10, SpaceClass::Administration)).await.is_some() {}
        let mut answered = 0;
        let delete = async || {
            let request = DeleteGroup { request_id: root.request_id().await, group: "none".parse().unwrap() };
            root.call(&request).await.unwrap();
        };
        while env.timeout(5 * SECOND, delete()).await.is_some() {
            answered += 1;
            assert!(answered < 1000, "an administrator may use all of the reserve");
        }
        for _ in 0..1000 {
            env.timeout(5 * SECOND, root.call(&ListTxns)).await.expect("a listing needs no room").unwrap();
        }
        env.timeout(20 * SECOND, append(0, SpaceClass::Reclaim)).await.expect("there is room").unwrap();
    });
}

#[test]
fn a_flood_of_requests_does_not_make_the_controller_forget_another_clients_id_before_it_is_used() {
    run(1, 1, async |cluster @ Cluster { client, world }| {
        let stream = client.create_stream("payments", 1, Default::default()).await.unwrap().id();
        let mallory = Caller::new(cluster, "mallory", &[(Read, "own")]).await;
        let root = Caller::new(cluster, "root", &[(Admin, "")]).await;
        let (request_id, began) = (root.request_id().await, world.elapsed());
        let number = mallory.request_id().await.number;
        let delete = |nonce| {
            let group = format!("{nonce:0200}").parse().unwrap();
            mallory.call(&DeleteGroup { request_id: RequestId { number, nonce }, group })
        };
        for round in 0..20 {
            join_all((0..500).map(|index| delete(500 * round + index))).await;
        }
        assert!(world.elapsed() - began < 5 * SECOND);
        assert_eq!(root.call(&DeleteStream { request_id, stream, force: false }).await, Ok(()));
    });
}

#[test]
fn a_client_that_reshapes_a_stream_of_anothers_making_is_charged_for_it() {
    run(1, 1, async |cluster @ Cluster { client, .. }| {
        let resource = Resource::Segments;
        let root = Caller::new(cluster, "root", &[(Admin, "")]).await;
        let tenant = Caller::new(cluster, "tenant", &[(Admin, "tenant")]).await.with_quota(resource, 10);
        let create = async |name: &str| {
            let (request_id, name) = (root.request_id().await, name.parse().unwrap());
            let request = CreateStream {
                request_id,
                name,
                segments: 4,
                settings: Default::default(),
                partitions: None,
                topic: Default::default(),
            };
            root.call(&request).await.unwrap().stream
        };
        let scale = async |caller: &Caller, stream, segments| {
            let request_id = caller.request_id().await;
            caller.call(&Scale { request_id, stream, plan: ScalePlan::To(segments) }).await.map(drop)
        };
        let configure = async |stream| {
            let (min_segments, max_segments) = (1, 4096);
            let autoscale = Some(Autoscale { min_segments, max_segments, events_per_s: 1.0, react_s: 600 });
            let settings = StreamSettings { autoscale, ..Default::default() };
            tenant
                .call(&ConfigureStream {
                    request_id: tenant.request_id().await,
                    stream,
                    settings,
                    replaces: None,
                    force: false,
                })
                .await
        };
        let held = async || {
            let usage = client.usage().await.unwrap().clients;
            let of = |name: &str| usage.get(&ClientId::of(&name.parse().unwrap())).map(|it| it.get(resource));
            ["root", "tenant"].map(of)
        };
        let [first, second, _] =
            [create("tenant-1").await, create("tenant-2").await, create("tenant-3").await];
        assert_eq!(scale(&tenant, first, 100).await, Err(Error::OverQuota { resource, limit: 10 }));
        scale(&tenant, first, 5).await.unwrap();
        configure(second).await.unwrap();
        scale(&root, first, 6).await.unwrap();
        assert_eq!(held().await, [Some(4), Some(10)]);
    });
}

#[test]
fn a_client_that_may_read_no_stream_is_held_to_the_rate_of_administrative_requests() {
    run(1, 1, async |cluster| {
        let monitor = Caller::new(cluster, "monitor", &[]).await;
        let request =
            DeleteGroup { request_id: monitor.request_id().await, group: "g".repeat(200).parse().unwrap() };
        let mut done = 0;
        for _ in 0..20 {
            done += join_all((0..500).map(|_| monitor.call(&request))).await.into_iter().flatten().count();
        }
        assert!((1..6000).contains(&done), "{done}");
    });
}
