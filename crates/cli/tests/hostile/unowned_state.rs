//! State that was kept without a token, as it is before security is turned on.

use anabranch_client::{Error, Right, WorkerOptions};
use anyhow::Result;

use crate::security::rig::Rig;

#[test]
fn state_without_an_owner_goes_only_to_a_token_that_names_it() -> Result<()> {
    Rig::secure(async |rig| {
        let (stream, changelog) = (rig.stream("payments").await?, "state~scoring~payments");
        stream.writer().write("card", "1").await?.await?;
        let mut worker = stream.worker("scoring", WorkerOptions::default()).await?;
        for event in worker.next_batch().await? {
            worker.state().put(event.key(), "a secret")?;
        }
        worker.finish_batch();
        worker.leave().await?;

        let reader = rig.client("reader", &[(Right::Read, "payments")]).await?;
        let require_closed = async || {
            assert!(matches!(reader.stream(changelog).await, Err(Error::Denied(_))));
            let joined = reader.stream("payments").await?.worker("scoring", WorkerOptions::default()).await;
            assert!(matches!(joined, Err(Error::Denied(_))));
            anyhow::Ok(())
        };
        require_closed().await?;

        let heir = rig.client("scoring", &[(Right::Read, "payments"), (Right::Write, changelog)]).await?;
        let mut worker = heir.stream("payments").await?.worker("scoring", WorkerOptions::default()).await?;
        stream.writer().write("card", "2").await?.await?;
        for event in worker.next_batch().await? {
            assert_eq!(worker.state().get(event.key())?, Some("a secret".into()));
            worker.state().put(event.key(), "another")?;
        }
        worker.finish_batch();
        worker.leave().await?;
        assert_eq!(heir.state_of("scoring", "card").await?.and_then(|it| it.value), Some("another".into()));
        require_closed().await
    })
}
