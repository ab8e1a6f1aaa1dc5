//! What clients of one cluster can and cannot do to each other.

use anabranch_client::Right::{Read, Write};
use anabranch_client::{Client, Error, Sequence, TxnId, WorkerOptions};
use anabranch_model::{Offset, Participant};
use anabranch_processes::Role;
use anabranch_wire::calls::events::{Source, Subscribe};
use anyhow::Result;
use tokio::io::AsyncReadExt;

use crate::security::cases::{Holder, Scene};
use crate::security::raw::{self, Request};
use crate::security::rig::{AN_HOUR, Rig, connect, contents};

async fn replay(client: &Client, payload: &str) -> Result<()> {
    let mut writer = client.stream("s").await?.named_writer("till").await?;
    writer.write(Sequence(1), "key", payload).await?;
    Ok(writer.flush().await?)
}

#[test]
fn a_writer_name_is_shared_by_a_clients_tokens_and_by_no_other_client() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("s").await?;
        let (ann, bob) =
            (rig.client("ann", &[(Write, "s")]).await?, rig.client("bob", &[(Write, "s")]).await?);
        replay(&bob, "bob's").await?;
        replay(&ann, "ann's").await?;
        bob.stream("s").await?.forget_writer("till").await?;
        replay(&rig.client("ann", &[(Write, "")]).await?, "ann's again").await?;
        assert_eq!(contents(&rig.root, "s").await?, ["bob's", "ann's"]);
        Ok(())
    })
}

#[test]
fn a_commit_that_has_happened_is_not_called_refused_once_its_token_is_revoked() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("s").await?;
        let token = rig.token("ann", &[(Write, "s")]).await?;
        let ann = connect(&rig.bearing(&token), &rig.hosts()).await?;
        let mut transaction = ann.begin(AN_HOUR).await?;
        transaction.write(&ann.stream("s").await?, "key", "paid").await?;
        transaction.commit().await?;
        rig.root.revoke_token(token.hash().id()).await?;
        while !matches!(ann.streams().await, Err(Error::Denied(_))) {}
        for again in [transaction.commit().await, ann.commit(transaction.id()).await] {
            let is_in_doubt = matches!(&again, Err(Error::Interrupted(why)) if why.contains("access denied"));
            assert!(is_in_doubt, "{again:?}");
        }
        Ok(())
    })
}

#[test]
fn a_write_without_the_right_is_refused_and_never_left_in_doubt() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("s").await?.scale(anabranch_client::ScalePlan::To(8)).await?;
        let mut writer = rig.client("ann", &[(Read, "s")]).await?.stream("s").await?.writer();
        let mut acks = Vec::new();
        for key in 0..50 {
            acks.extend(writer.write([key], "denied").await);
        }
        for ack in acks {
            assert!(matches!(ack.await, Err(Error::Denied(_))));
        }
        assert!(matches!(writer.flush().await, Err(Error::Denied(_))));
        Ok(())
    })
}

#[test]
fn a_transaction_can_be_passed_to_another_token_of_its_client_even_across_a_failover() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("s").await?;
        let (first, second) =
            (rig.client("ann", &[(Read, "other")]).await?, rig.client("ann", &[(Write, "s")]).await?);
        let bob = rig.client("bob", &[(Write, "s")]).await?;
        let mut begun = first.begin(AN_HOUR).await?;
        for index in 0..3 {
            rig.cluster.node(Role::Controller, index).restart()?;
        }
        // A try that went to the old leader would leave the next call's outcome in doubt, and so not simply denied.
        bob.streams().await?;
        let refusal = bob.join_transaction(begun.id()).await.err();
        assert!(matches!(refusal, Some(Error::Denied(_))), "{refusal:?}");
        let mut part = second.join_transaction(begun.id()).await?;
        part.write(&second.stream("s").await?, "key", "passed on").await?;
        part.hand_in().await?;
        begun.commit().await?;
        assert_eq!(contents(&rig.root, "s").await?, ["passed on"]);
        Ok(())
    })
}

#[test]
fn listings_show_only_what_is_the_callers() -> Result<()> {
    Rig::secure(async |rig| {
        let (scene, _other) = (Scene::set(rig).await?, rig.stream("other").await?);
        let owner = rig.client("owner", &[(Read, "")]).await?;
        assert!(owner.transactions().await?.iter().any(|it| it.txn == scene.txn));
        assert_eq!((owner.streams().await?.len(), owner.groups().await?.len()), (2, 1));
        let bob = rig.client("bob", &[(Read, "pay")]).await?;
        assert_eq!(bob.transactions().await?, []);
        assert_eq!((bob.streams().await?.len(), bob.groups().await?.len()), (1, 0));
        Ok(())
    })
}

#[test]
fn a_new_group_needs_the_right_to_read() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("s").await?;
        let stream = rig.client("ann", &[(Write, "s")]).await?.stream("s").await?;
        assert!(matches!(stream.worker("new", WorkerOptions::default()).await, Err(Error::Denied(_))));
        Ok(())
    })
}

#[test]
fn no_one_writes_into_a_transaction_yet_to_begin() -> Result<()> {
    Rig::secure(async |rig| {
        let (scene, env) = (Scene::set(rig).await?, rig.bearing(&Holder::Root.token(rig).await?));
        let ask = async |source| scene.write(source).ask(&env, &rig.hosts()[0]).await;
        let (txn, participant) = (TxnId(scene.txn.0 + 1000), Participant(0));
        assert!(matches!(
            ask(Source::Shadow { txn, participant, offset: Offset(0), permit: Default::default() }).await?,
            Some(Error::NotFound(_))
        ));
        Ok(())
    })
}

#[test]
fn revoking_a_token_ends_its_subscriptions_at_every_host_and_stops_its_readers_and_writers() -> Result<()> {
    Rig::secure(async |rig| {
        let segment = rig.stream("s").await?.map().await?.segments[0];
        let token = rig.token("ann", &[(Read, "s"), (Write, "s")]).await?;
        let stream = connect(&rig.bearing(&token), &rig.hosts()).await?.stream("s").await?;
        let (mut writer, mut reader) = (stream.writer(), stream.reader(Default::default()).await?);
        writer.write("key", "before").await?;
        assert_eq!(reader.next_batch().await?.unwrap()[0].payload(), b"before");
        let (container, range) = (segment.container, segment.range);
        let follow = Subscribe {
            no_relay: false,
            container,
            segment: segment.id,
            range,
            from: Offset(0),
            until: None,
            linger_ms: 0,
            ticks: None,
            preview: false,
        };
        let mut sockets = Vec::new();
        for host in rig.hosts() {
            let mut socket =
                raw::open(&rig.bearing(&token), &host, &Request::of(follow.clone()).frame(1, 1 << 20))
                    .await?;
            assert!(raw::read(&mut socket, 24 + 32).await?.starts_with(b"anabrnch"));
            sockets.push(socket);
        }

        rig.root.revoke_token(token.hash().id()).await?;
        for mut socket in sockets {
            socket.reader.read_to_end(&mut Vec::new()).await.ok();
        }
        assert!(matches!(reader.next_batch().await, Err(Error::Denied(_))));
        writer.write("key", "after").await?;
        assert!(writer.flush().await.unwrap_err().to_string().contains("revoked"));
        assert_eq!(contents(&rig.root, "s").await?, ["before"]);
        replay(&rig.client("ann", &[(Write, "s")]).await?, "with a new token").await
    })
}

#[test]
fn clients_connect_while_the_registry_is_away() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("s").await?;
        let env = rig.bearing(&rig.token("ann", &[(Write, "s")]).await?);
        for host in rig.hosts() {
            connect(&env, &[host]).await?;
        }
        rig.cluster.node(Role::Registry, 0).process.freeze()?;
        replay(&connect(&env, &rig.hosts()).await?, "stored").await
    })
}
