//! Whatever one client makes the controller hold, the others and the administrator go on.

use anabranch_model::Right::{Admin, Read};
use anabranch_model::{Error, ErrorKind, Position, Resource};
use anabranch_wire::calls::control::{Abort, Advance, CreateStream, HandIn, Receipt, Scale, ScalePlan};

use crate::callers::Caller;
use crate::cluster::*;
use crate::tills::{ONE_EVENT_BYTES, one_event};

#[test]
fn receipts_of_twice_the_log_servers_budget_stop_no_one_else_even_after_a_restart() {
    run(1, 1, async |cluster @ Cluster { client, world }| {
        let stream = client.create_stream("payments", 3, Default::default()).await.unwrap();
        let mallory = Caller::new(cluster, "mallory", &[(Read, "payments")]).await;
        let name = "x".repeat(200);
        let member = mallory.join(stream.id(), &name, &name).await.unwrap();
        let nowhere = Position { stream: stream.id(), places: Vec::new() };
        let advances = vec![Advance { member, from: nowhere.clone(), to: nowhere }; 2500];
        let mut held = Vec::new();
        for _ in 0..128 {
            let hand_in = async {
                let who = mallory.begin().await?;
                let advances = advances.clone();
                let receipt = Receipt { participant: who.participant, shadows: Vec::new(), advances };
                mallory.call(&HandIn { txn: who.txn, receipt, voucher: None }).await.map(|()| who.txn)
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
        let commit = one_event(client, &stream, ONE_EVENT_BYTES).await;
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
            ann.call(&CreateStream { request_id, name, segments, settings: Default::default() }).await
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
