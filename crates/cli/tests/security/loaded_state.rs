//! Loading a group's state reads its origin, and so needs the right to.

use anabranch_client::{Error, Right, StateOrigin, WorkerOptions};
use anyhow::Result;

use crate::security::rig::Rig;

#[test]
fn state_is_loaded_only_from_what_the_token_may_read() -> Result<()> {
    Rig::secure(async |rig| {
        rig.stream("payments").await?;
        rig.stream("balances").await?.writer().write("card", "a secret").await?.await?;
        let owner = rig.client("owner", &[(Right::Read, "payments"), (Right::Read, "balances")]).await?;
        let stranger = rig.client("stranger", &[(Right::Read, "payments")]).await?;
        let origins =
            [("v1", StateOrigin::Stream("balances".parse()?)), ("v2", StateOrigin::Group("v1".parse()?))];
        for (group, origin) in origins {
            let options = WorkerOptions { state_from: Some(origin), ..WorkerOptions::default() };
            owner.stream("payments").await?.worker(group, options.clone()).await?.leave().await?;
            assert_eq!(owner.state_of(group, "card").await?.and_then(|it| it.value), Some("a secret".into()));
            let joined = stranger.stream("payments").await?.worker("theft", options).await;
            assert!(matches!(joined, Err(Error::Denied(_))));
            assert_eq!(stranger.groups().await?, []);
        }
        Ok(())
    })
}
