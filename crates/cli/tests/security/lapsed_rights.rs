//! A right must hold for as long as a call uses it.

use anabranch_client::{Error, Right, Step, Worker};
use anabranch_model::{KeyRange, Offset};
use anabranch_platform::Backoff;
use anabranch_wire::calls::events::Subscribe;
use anabranch_wire::rpc::{Peer, PeerSettings};
use anyhow::Result;
use futures::StreamExt;

use crate::security::rig::{HUNG_AFTER, Rig, connect};

const RIGHTS: &[(Right, &str)] = &[(Right::Read, "s")];

async fn commit_state(rig: &Rig, worker: &mut Worker, value: &str) -> Result<()> {
    rig.root.stream("s").await?.writer().write("k", "").await?.await?;
    let batch = loop {
        match worker.step().await? {
            Step::Events(batch) => break batch,
            _ => _ = worker.commit().await?,
        }
    };
    for _ in &batch {
        worker.state().put("k", value)?;
    }
    Ok(worker.commit().await.map(drop)?)
}

#[test]
fn a_freed_clients_subscriptions_get_none_of_the_heirs_state_once_new_ones_are_denied() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("s").await?;
        let token = rig.token("ann", RIGHTS).await?;
        let ann = connect(&rig.bearing(&token), &rig.hosts()).await?;
        commit_state(rig, &mut ann.stream("s").await?.worker("g", Default::default()).await?, "old").await?;
        rig.root.revoke_token(token.hash().id()).await?;
        rig.root.free_client("ann", false).await?;

        let places = rig.root.stream("state~g~s@ann").await?.tail().await?.places;
        let segment = places.iter().find(|it| it.range.covers(KeyRange::of_key(b"k"))).unwrap().segment;
        let request = Subscribe {
            no_relay: false,
            container: segment.container,
            segment: segment.id,
            range: segment.range,
            from: Offset(0),
            until: None,
            linger_ms: 0,
            ticks: None,
            preview: false,
        };
        // One host serves it, and two relay it.
        let (env, mut followers) = (rig.bearing(&rig.token("ann", RIGHTS).await?), Vec::new());
        for host in rig.hosts() {
            let peer = Peer::new(&env, host, PeerSettings { cluster: None, rpc_timeout: HUNG_AFTER });
            let mut follower = peer.subscribe(&request, 1 << 20);
            follower.next().await.unwrap()?;
            followers.push((peer, follower));
        }

        let mut heir =
            rig.client("bob", RIGHTS).await?.stream("s").await?.worker("g", Default::default()).await?;
        for (peer, _) in &followers {
            let mut backoff = Backoff::default();
            while !matches!(peer.subscribe(&request, 1 << 20).next().await, Some(Err(Error::Denied(_)))) {
                backoff.wait(&env).await;
            }
        }
        commit_state(rig, &mut heir, "secret").await?;
        for (_peer, mut follower) in followers {
            while let Some(Ok((_, events))) = follower.next().await {
                assert!(!String::from_utf8_lossy(&events).contains("secret"));
            }
        }
        Ok(())
    })
}
