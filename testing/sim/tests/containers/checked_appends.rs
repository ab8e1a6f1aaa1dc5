//! In a secure cluster too, appends to an open stream go on without a controller.

use anabranch_client::{Client, Grant, Principal, Right};
use anabranch_model::{Error, Offset, Segment};
use anabranch_platform::Env;
use anabranch_sim::Credential;
use anabranch_sim::pipeline::Tuning;
use anabranch_wire::calls::control::{Attempt, Begin, Enlisted};
use anabranch_wire::calls::events::{Append, Outcome, Source, Write};
use anabranch_wire::rpc::{Peer, PeerSettings};
use anabranch_world::World;

use crate::raw::{Part, RawTransaction};
use crate::rig::{Rig, SECOND};

/// A terminal writes, the hosts are restarted one by one, the controllers fail, and the terminal writes again.
fn is_acknowledged(is_secure: bool) -> bool {
    World::run(0, async |world| {
        if is_secure {
            world.set_tls(Credential::node());
        }
        let rig = Rig::start(&world, Tuning::default(), 3).await;
        let mut env = world.env();
        if is_secure {
            let grants = vec![Grant { right: Right::Write, prefix: "payments".into() }];
            let token = rig.client.create_token(Principal { client: "till".parse().unwrap(), grants }).await;
            env = env.with_tls(Some(Credential::bearer(&token.unwrap())));
        }
        let terminal = Client::connect_with(&env, &rig.deployment.host_addresses(), Default::default()).await;
        let mut writer = terminal.unwrap().stream("payments").await.unwrap().writer();
        let mut write = async || writer.write("card", "payment").await?.await;
        rig.deployment.finish("the first write", write()).await;
        for host in rig.deployment.hosts() {
            host.crash();
            host.start();
            world.sleep(20 * SECOND).await;
        }
        rig.deployment.controllers.iter().for_each(|controller| controller.crash());
        world.env().timeout(300 * SECOND, write()).await == Some(Ok(()))
    })
}

#[test]
fn appends_go_on_without_a_controller_at_hosts_that_have_not_yet_been_asked_about_the_stream() {
    assert_eq!([false, true].map(is_acknowledged), [true, true], "without security, and with it");
}

/// `test` gets a secure cluster of three hosts, each with a segment of an open stream that no token has used yet.
fn run(test: impl AsyncFnOnce(&Rig)) {
    World::run(0, async |world| {
        world.set_tls(Credential::node());
        let rig = Rig::start(&world, Tuning { hosts: 3, ..Tuning::default() }, 3).await;
        rig.stream.writer().write("card", "opens the stream").await.unwrap().await.unwrap();
        test(&rig).await;
    });
}

async fn bearer(rig: &Rig, client: &str, right: Right, prefix: &str) -> Env {
    let grants = vec![Grant { right, prefix: prefix.into() }];
    let token = rig.client.create_token(Principal { client: client.parse().unwrap(), grants }).await;
    rig.world.env().with_tls(Some(Credential::bearer(&token.unwrap())))
}

async fn owner_of(rig: &Rig, segment: Segment) -> usize {
    let routes = rig.client.routes().await.unwrap().hosts;
    let (owner, _) = routes.iter().find(|(_, has)| has.contains(&segment.container)).unwrap();
    rig.deployment.host_addresses().iter().position(|host| host == owner).unwrap()
}

fn freeze_controllers(rig: &Rig) {
    rig.deployment.controllers.iter().for_each(|controller| controller.node.pause());
}

/// A client's raw calls, at one host.
struct Caller(Peer);

impl Caller {
    fn new(rig: &Rig, env: &Env, host: usize) -> Self {
        let settings = PeerSettings { cluster: None, rpc_timeout: 10 * SECOND };
        Self(Peer::new(env, rig.deployment.host_addresses().remove(host), settings))
    }

    async fn begin(&self) -> Enlisted {
        let begin = Begin {
            attempt: Attempt(1),
            timeout: 600 * SECOND,
            member: None,
            round: None,
            outlasts_keys: false,
        };
        self.0.call(&begin).await.unwrap()
    }

    /// Sends one call, with an append to each part, and tells which were taken.
    async fn write(
        &self,
        who: Enlisted,
        draft: &RawTransaction<'_>,
        parts: &[Part],
    ) -> Result<Vec<bool>, Error> {
        let events = Vec::from_iter(parts.iter().map(|part| draft.draft(part.origin, 1)));
        let mut appends: Vec<Append> =
            parts.iter().zip(&events).map(|(part, events)| part.append(who.txn, Offset(0), events)).collect();
        for append in &mut appends {
            if let Source::Shadow { permit, .. } | Source::Detour { permit, .. } = &mut append.source {
                *permit = who.permit;
            }
        }
        let write = Write { no_relay: false, from_relay: false, max_defer_ms: 0, appends };
        let outcomes = self.0.call_with(&write, &events).await?.0.outcomes;
        Ok(outcomes.iter().map(|outcome| matches!(outcome, Outcome::Shadow { .. })).collect())
    }
}

#[test]
fn a_transaction_and_its_detours_are_written_without_a_controller_but_only_by_its_own_client() {
    run(async |rig| {
        let (segments, draft) = (rig.segments().await, RawTransaction::begin(rig).await);
        let ann = bearer(rig, "ann", Right::Write, "payments").await;
        let bob = Caller::new(rig, &bearer(rig, "bob", Right::Write, "payments").await, 1);
        let ann_elsewhere = Caller::new(rig, &bearer(rig, "ann", Right::Write, "other").await, 1);
        let who = Caller::new(rig, &ann, 0).begin().await;
        freeze_controllers(rig);
        let (ann, first) = (Caller::new(rig, &ann, 1), Part::first(segments[0]));
        let detour = first.then(segments[1].container);
        assert!(matches!(ann_elsewhere.write(who, &draft, &[detour]).await, Err(Error::Denied(_))));
        assert_eq!(ann.write(who, &draft, &[detour]).await, Ok(vec![true]));
        assert_eq!(bob.write(who, &draft, &[first]).await, Ok(vec![false]));
        assert!(matches!(ann_elsewhere.write(who, &draft, &[first]).await, Err(Error::Denied(_))));
        let parts = Vec::from_iter(segments.into_iter().map(Part::first));
        assert_eq!(ann.write(who, &draft, &parts).await, Ok(vec![true; 3]));
    });
}

#[test]
fn without_a_controller_a_silent_container_neither_fails_nor_keeps_delaying_the_appends_to_others() {
    run(async |rig| {
        let (segments, draft) = (rig.segments().await, RawTransaction::begin(rig).await);
        let silent = owner_of(rig, segments[0]).await;
        let ann = Caller::new(rig, &bearer(rig, "ann", Right::Write, "payments").await, (silent + 1) % 3);
        let (who, silent) = (ann.begin().await, rig.deployment.hosts()[silent].node.clone());
        freeze_controllers(rig);
        silent.pause();
        let parts = Vec::from_iter(segments.into_iter().map(Part::first));
        assert_eq!(ann.write(who, &draft, &parts).await, Ok(vec![false, true, true]));
        let began = rig.world.elapsed();
        assert_eq!(ann.write(who, &draft, &parts).await, Ok(vec![false, true, true]));
        assert!(rig.world.elapsed() < began + SECOND / 4);
        silent.resume();
        let is_taken = async || match ann.write(who, &draft, &parts).await {
            Ok(taken) if taken == [true; 3] => Ok(()),
            other => Err(format!("{other:?}")),
        };
        rig.deployment.require("the container's return", is_taken).await;
    });
}
