//! Two builds whose messages differ, in both roles.

use std::sync::LazyLock;

use anabranch_model::{BootId, Build, Error, Level};
use anabranch_schema::Changes;
use anabranch_wire::calls::registry::Revision;
use anabranch_wire::protocol::{Protocol, Translator};
use anabranch_wire::rpc::{Peer, Registration, Server, Service};
use anabranch_world::World;
use futures::StreamExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use crate::rig::{AGES, CLUSTER, SETTINGS};

mod old {
    use super::*;

    anabranch_wire::service! { Bank = 201 { 1: Pay -> Receipt, } }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Pay {
        pub card: String,
        pub cents: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Receipt {
        pub number: u32,
        pub small_print: String,
    }
}

mod new {
    use super::*;

    anabranch_wire::service! { Bank = 201 { 1: Pay -> Receipt, 2: Refund -> (), } }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Pay {
        pub tip: u32,
        pub cents: u32,
        pub card: String,
    }

    #[derive(Serialize, Deserialize)]
    pub struct Refund;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Receipt {
        pub points: u8,
        pub number: u32,
    }
}

const RELEASED: &str = "
    sample (201, 1)
    value Pay
    value Receipt
    value Error
    type Pay = struct { card: text, cents: u32 }
    type Receipt = struct { number: u32, small_print: text }
    type Error = enum { Unreachable: struct { address: text, reason: text }, Unavailable: text }
";

static TRANSLATOR: LazyLock<Translator> = LazyLock::new(|| {
    let changes = Changes::since(RELEASED)
        .added("Pay", "tip")
        .added("Receipt", "points")
        .dispensable("Receipt", "points")
        .dropped("Receipt", "small_print")
        .reverted("Receipt", "small_print", |()| Some(small_print()));
    Translator::of_calls(changes, Level(1), new::Bank::visit_calls)
});
static OLD: Protocol = Protocol { version: 30, earlier: &[] };
static NEW: Protocol = Protocol { version: 31, earlier: &[&TRANSLATOR] };

fn small_print() -> String {
    "terms ".repeat(100)
}

fn pay(cents: u32, tip: u32) -> new::Pay {
    new::Pay { tip, cents, card: "c".into() }
}

async fn connect<S: Service + Send>(
    world: &World,
    caller: Protocol,
    server: Protocol,
) -> (Peer, UnboundedReceiver<S>) {
    let (node, (calls, called)) = (world.node("server"), unbounded_channel());
    let (env, address) = (node.env(), node.address(1));
    let server =
        Server::new(&env, Some(CLUSTER)).speaking(server).serve(move |call: S| drop(calls.send(call)));
    env.spawn(server.run(env.listen(&address).await.unwrap())).detach();
    (Peer::new(&world.env(), address, SETTINGS).speak(caller).clone(), called)
}

#[test]
fn an_older_server_gets_a_newer_callers_first_calls_once_each_and_in_order() {
    for seed in 0..10 {
        World::run(seed, async |world| {
            let (peer, mut called) = connect::<old::Bank>(&world, NEW, OLD).await;
            let mut replies = Vec::new();
            for cents in 0..50 {
                replies.push(peer.call_with(&pay(cents, 0), &["ev".into(), "ents".into()]));
                world.sleep(std::time::Duration::from_micros(100)).await;
            }
            for number in 0..50 {
                let old::Bank::Pay(call) = world.env().timeout(AGES, called.recv()).await.flatten().unwrap();
                assert_eq!(
                    (call.request, &call.body[..]),
                    (old::Pay { card: "c".into(), cents: number }, &b"events"[..])
                );
                call.responder.reply(&old::Receipt { number, small_print: small_print() });
            }
            let receipts = join_all(replies).await.into_iter().map(|reply| reply.unwrap().0);
            assert!(
                receipts.eq((0..50).map(|number| new::Receipt { points: 0, number })) && called.is_empty()
            );
        });
    }
}

#[test]
fn what_an_older_server_has_no_place_for_is_refused_unsent_and_a_newer_one_gets_it() {
    World::run(0, async |world| {
        let (peer, called) = connect::<old::Bank>(&world, NEW, OLD).await;
        for _before_and_after_the_hello in 0..2 {
            let (paid, refunded) = futures::join!(peer.call(&pay(1, 2)), peer.call(&new::Refund));
            for (error, what) in [(paid.unwrap_err(), "`Pay.tip`"), (refunded.unwrap_err(), "call 201.2")] {
                assert_eq!(error, anabranch_platform::not_finalised(what));
            }
        }
        world.sleep(AGES).await;
        assert!(called.is_empty());
    });
    World::run(0, async |world| {
        let (peer, mut called) = connect(&world, NEW, NEW).await;
        let _reply = peer.call(&pay(1, 2));
        assert!(matches!(called.recv().await, Some(new::Bank::Pay(call)) if call.request == pay(1, 2)));
        world.sleep(AGES).await;
        assert!(called.is_empty());
    });
}

#[test]
fn an_older_caller_is_answered_in_its_own_version_and_a_new_error_keeps_its_kind_and_words() {
    World::run(0, async |world| {
        let (peer, mut called) = connect(&world, OLD, NEW).await;
        let [paid, throttled] = [7, 8].map(|cents| peer.call(&old::Pay { card: "c".into(), cents }));
        for (cents, answer) in [(7, Ok(new::Receipt { points: 9, number: 300 })), (8, Err(Error::Throttled))]
        {
            let Some(new::Bank::Pay(call)) = called.recv().await else { panic!("another call") };
            assert_eq!(call.request, pay(cents, 0));
            call.responder.finish(answer);
        }
        assert_eq!(paid.await, Ok(old::Receipt { number: 300, small_print: small_print() }));
        assert_eq!(throttled.await, Err(Error::Unavailable("the stream is being throttled".into())));
    });
}

/// The caller must give back the credit that the server spent, and not the size of the translated reply.
#[test]
fn a_stream_whose_replies_shrink_in_translation_never_runs_out_of_credit() {
    World::run(0, async |world| {
        let (peer, mut called) = connect(&world, NEW, OLD).await;
        let receipts = peer.subscribe(&pay(1, 0), 2000).count();
        let serve = async {
            let old::Bank::Pay(call) = called.recv().await.unwrap();
            for number in 0..100 {
                assert!(call.responder.ready().await);
                call.responder.push(&old::Receipt { number, small_print: small_print() }, &[]).unwrap();
            }
            call.responder.end();
        };
        assert_eq!(world.env().timeout(AGES, futures::future::join(receipts, serve)).await, Some((100, ())));
    });
}

#[test]
fn builds_that_are_two_releases_apart_are_told_which_to_upgrade_and_no_call_is_read() {
    let later = Protocol { version: 32, ..NEW };
    for (caller, server, advice) in [(OLD, later, "is too old, so upgrade it"), (later, OLD, "is too new")] {
        World::run(0, async |world| {
            let (peer, called) = connect::<new::Bank>(&world, caller, server).await;
            let error = peer.call(&pay(1, 0)).await.unwrap_err();
            assert!(
                matches!(error, Error::WrongVersion { .. }) && error.to_string().contains(advice),
                "{error}"
            );
            world.sleep(AGES).await;
            assert!(called.is_empty());
        });
    }
}

#[test]
fn a_node_hears_from_any_other_nodes_call_or_reply_that_the_upgrade_is_finalised_and_not_from_a_client() {
    for (is_node, informed) in [(true, 0), (true, 1), (false, 0), (false, 1)] {
        World::run(0, async |world| {
            let (nodes, build) =
                (["server", "caller"].map(|it| world.node(it)), Build { level: Level(63), ..Build::THIS });
            let (envs, address) = (nodes.each_ref().map(|it| it.env().as_build(build)), nodes[0].address(1));
            let server = Server::new(&envs[0], Some(CLUSTER)).with_boot(BootId(1)).serve(|call| match call {
                new::Bank::Refund(call) => call.responder.reply(&()),
                new::Bank::Pay(_) => {}
            });
            envs[0].spawn(server.run(envs[0].listen(&address).await.unwrap())).detach();
            let peer = Peer::new(&envs[1], address, SETTINGS).expect_boot(BootId(1)).clone();
            if is_node {
                peer.call_as(Registration { boot: BootId(2), revision: Revision(1) });
            }
            envs[informed].level().raise(build.level);
            peer.call(&new::Refund).await.unwrap();
            assert_eq!(envs[1 - informed].level().require(build.level, "it").is_ok(), is_node);
        });
    }
}
