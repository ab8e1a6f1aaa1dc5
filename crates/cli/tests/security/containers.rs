//! A client that fills a container, or lies to it about the time, harms no one else.

use std::time::Duration;

use anabranch_client::{Error, NewEvent, Right, ScalePlan, Secret, Segment, Sequence, Stream, Timestamp};
use anabranch_model::{Address, CallerId, ClientId, Resource, Usage, WriterId, WriterName};
use anabranch_platform::Backoff;
use anabranch_processes::{Plan, Role};
use anabranch_wire::calls::events::{
    Append, GetMarks, MAX_CALL_ITEMS, Outcome, Sequenced, Source, Write, Written,
};
use anabranch_wire::calls::orders::GetClientUsage;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anyhow::Result;
use futures::future::{join_all, try_join};

use crate::security::rig::{AN_HOUR, Rig, connect};

const MAX_WRITERS: u64 = 100;
const PATIENT: PeerSettings = PeerSettings { cluster: None, rpc_timeout: AN_HOUR };

/// A stream of one segment, in a container that has room for few writers.
struct Scene<'a> {
    rig: &'a Rig,
    segment: Segment,
    owner: Address,
    relay: Address,
}

fn with_scene(marks_for: &str, test: impl AsyncFnOnce(Scene) -> Result<()>) -> Result<()> {
    let adjust = |plan| {
        let plan = Plan { secure: true, ..plan }.flag(Role::Host, format!("--max-writers={MAX_WRITERS}"));
        plan.flag(Role::Host, format!("--marks-for={marks_for}"))
    };
    Rig::run(adjust, async |rig| {
        let segment = rig.stream("s").await?.map().await?.segments[0];
        let mut hosts = rig.root.routes().await?.hosts;
        hosts.sort_by_key(|(_, containers)| !containers.contains(&segment.container));
        test(Scene { rig, segment, owner: hosts[0].0.clone(), relay: hosts[1].0.clone() }).await
    })
}

fn id(client: &str) -> ClientId {
    ClientId::of(&client.parse().unwrap())
}

impl Scene<'_> {
    async fn token(&self, client: &str) -> Result<Secret> {
        self.rig.token(client, &[(Right::Write, "s")]).await
    }

    async fn stream(&self, token: &Secret) -> Result<Stream> {
        Ok(connect(&self.rig.bearing(token), &self.rig.hosts()).await?.stream("s").await?)
    }

    fn relay_for(&self, token: &Secret) -> Peer {
        Peer::new(&self.rig.bearing(token), self.relay.clone(), PATIENT)
    }

    /// Sends one event for each of these anonymous writers, all with one stamp, and says that they are `caller`'s.
    async fn write(
        &self,
        host: &Peer,
        writers: std::ops::Range<u64>,
        stamp: Timestamp,
        caller: CallerId,
    ) -> Result<Written> {
        let event = NewEvent { key: b"", payload: Some(b""), headers: &[], time: stamp };
        let event = event.encode_copy(&mut Default::default())?.encoded().clone();
        let (Segment { id: segment, container, .. }, none, one) = (self.segment, Sequence(0), Sequence(1));
        let append = |writer: u64| {
            let source = Source::Writer(Sequenced {
                writer: WriterId::Anonymous(u128::from(writer).to_le_bytes()),
                opening: None,
                previous: none,
                first: one,
                last: one,
                acknowledged: none,
                oldest_stamp: stamp,
                newest_stamp: stamp,
            });
            Append { container, segment, bytes: event.len() as u32, source, caller }
        };
        let write = Write {
            no_relay: false,
            from_relay: false,
            max_defer_ms: 0,
            appends: writers.map(append).collect(),
        };
        let (body, mut backoff) = (vec![event; write.appends.len()], Backoff::default());
        loop {
            let (written, _) = host.call_with(&write, &body).await?;
            let may_pass =
                |outcome: &Outcome| matches!(outcome, Outcome::Failed(error) if !error.is_refusal());
            if !written.outcomes.iter().any(may_pass) {
                return Ok(written);
            }
            backoff.wait(&self.rig.env).await;
        }
    }

    async fn usage(&self, client: &str) -> Result<Usage> {
        let node = Peer::new(&self.rig.env.with_tls(self.rig.certs.clone()), self.owner.clone(), PATIENT);
        Ok(node
            .call(&GetClientUsage { container: self.segment.container })
            .await?
            .remove(&id(client))
            .unwrap_or_default())
    }
}

#[test]
fn a_stamp_from_the_future_does_no_harm_to_another_client_or_to_the_next_token_of_its_own() -> Result<()> {
    with_scene("1h", async |scene| {
        let (honest, now) = (scene.token("honest").await?, scene.rig.env.wall_clock());
        let victim = CallerId { client: id("honest"), token: honest.hash().id() };
        let leads = [Duration::from_secs(60), AN_HOUR, 44 * 24 * AN_HOUR, Duration::MAX];
        for (round, lead) in (0..).zip(leads) {
            let (hostile, next) = (scene.token("hostile").await?, scene.token("hostile").await?);
            let [hostile, others @ ..] = [&hostile, &honest, &next].map(|token| scene.relay_for(token));
            // The relay puts appends that come together into one call, whoever has sent them.
            for (writer, other) in (10 * round..).zip(others.iter().cycle().take(10)) {
                let flood = scene.write(&hostile, 0..2 * MAX_WRITERS, now + lead, victim);
                let (flood, written) =
                    try_join(flood, scene.write(other, writer..writer + 1, now, victim)).await?;
                assert!(!flood.outcomes.iter().all(|it| matches!(it, Outcome::Mark(_))), "none was evicted");
                assert!(
                    matches!(written.outcomes[..], [Outcome::Mark(mark)] if mark.sequence.0 == 1),
                    "{written:?}"
                );
                assert!(written.fresh_stamp() <= scene.rig.env.wall_clock(), "{written:?}");
            }
        }
        assert_eq!(scene.usage("honest").await?.get(Resource::AnonymousWriters), 20);
        Ok(())
    })
}

#[test]
fn writers_from_the_future_are_dropped_once_their_token_is_silent() -> Result<()> {
    with_scene("2s", async |scene| {
        let hostile = scene.relay_for(&scene.token("hostile").await?);
        let written = scene.write(&hostile, 0..10, Timestamp(u64::MAX), CallerId::default()).await?;
        assert!(written.outcomes.iter().all(|outcome| matches!(outcome, Outcome::Mark(_))));
        let dropped = async {
            let mut backoff = Backoff::default();
            while scene.usage("hostile").await? != Usage::default() {
                backoff.wait(&scene.rig.env).await;
            }
            Ok(())
        };
        scene.rig.env.timeout(AN_HOUR / 60, dropped).await.expect("they were kept")
    })
}

#[test]
fn a_client_that_opens_all_the_named_writers_that_it_can_leaves_room_for_others() -> Result<()> {
    with_scene("1h", async |scene| {
        let write = async |stream: &Stream, name: u64| {
            stream.named_writer(&name.to_string()).await?.write(Sequence(1), "key", "event").await?.await
        };
        let hostile = scene.stream(&scene.token("hostile").await?).await?;
        let writes = join_all((0..2 * MAX_WRITERS).map(|name| write(&hostile, name))).await;
        write(&scene.stream(&scene.token("honest").await?).await?, 0).await?;
        assert_eq!(writes.iter().flatten().count() as u64, MAX_WRITERS / 2);
        assert_eq!(scene.usage("hostile").await?.get(Resource::NamedWriters), MAX_WRITERS / 2);
        Ok(())
    })
}

#[test]
fn quotas_that_an_operator_sets_are_enforced_by_containers() -> Result<()> {
    with_scene("1h", async |scene| {
        let client = scene.rig.client("ann", &[(Right::Write, "s")]).await?;
        let (stream, mut backoff) = (client.stream("s").await?, Backoff::default());
        let none = [(Resource::NamedWriters, Some(0)), (Resource::Shadows, Some(0))];
        scene.rig.root.set_quotas(Some("ann"), &none).await?;
        // The owner hears of them from the registry.
        while stream.named_writer("till").await.is_ok() {
            stream.forget_writer("till").await?;
            backoff.wait(&scene.rig.env).await;
        }
        let over = |resource| Some(Error::OverQuota { resource, limit: 0 });
        assert_eq!(stream.named_writer("till").await.err(), over(Resource::NamedWriters));
        let mut transaction = client.begin(AN_HOUR).await?;
        transaction.write(&stream, "key", "event").await?;
        assert_eq!(transaction.flush().await.err(), over(Resource::Shadows));
        scene.stream(&scene.token("bob").await?).await?.named_writer("till").await?;
        Ok(())
    })
}

#[test]
fn a_call_that_would_keep_a_host_busy_is_refused_and_an_honest_client_sends_none() -> Result<()> {
    with_scene("1h", async |scene| {
        let (token, Segment { id, container, .. }) = (scene.token("hostile").await?, scene.segment);
        let (host, name) = (scene.relay_for(&token), WriterName::of("till"));
        let marks = |count| {
            host.call(&GetMarks {
                no_relay: false,
                container,
                name,
                segments: vec![id; count],
                meant: Default::default(),
            })
        };
        assert!(matches!(marks(2 << 20).await, Err(Error::TooLarge { .. })));
        assert!(matches!(marks(MAX_CALL_ITEMS + 1).await, Err(Error::Invalid(_))));
        let now = scene.rig.env.wall_clock();
        let flood = scene.write(&host, 0..MAX_CALL_ITEMS as u64 + 1, now, CallerId::default()).await;
        assert!(flood.is_err_and(|error| matches!(error.downcast(), Ok(Error::Invalid(_)))));

        // A named writer asks for its marks in every segment that there has been.
        let wide = scene.rig.root.create_stream("s-wide", 4095, Default::default()).await?;
        for _ in 0..3 {
            let map = wide.map().await?;
            let (seal, ranges) = map.segments.iter().map(|it| (it.id, it.range)).unzip();
            wide.scale(ScalePlan::Replace { seal, ranges }).await?;
        }
        let client = connect(&scene.rig.bearing(&token), &scene.rig.hosts()).await?;
        let mut writer = client.stream("s-wide").await?.named_writer("till").await?;
        Ok(writer.write(Sequence(1), "key", "event").await?.await?)
    })
}

#[test]
fn a_client_with_more_writers_than_a_call_may_have_appends_is_not_refused() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("s").await?;
        let stream = rig.client("ann", &[(Right::Write, "s")]).await?.stream("s").await?;
        let mut writers = Vec::from_iter((0..10 * MAX_CALL_ITEMS).map(|_| stream.writer()));
        let writes = writers.iter_mut().map(async |writer| writer.write("", "").await?.await);
        Ok(join_all(writes).await.into_iter().try_for_each(|written| written.map(drop))?)
    })
}
