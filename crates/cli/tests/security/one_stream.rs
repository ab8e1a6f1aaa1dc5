//! A right that names one stream.

use anabranch_client::{Compaction, Error, Grant, Principal, Right};
use anyhow::Result;

use crate::security::rig::{AN_HOUR, Rig, connect, contents};

#[test]
fn a_right_to_one_stream_does_all_its_work_there_and_none_where_the_name_goes_on() -> Result<()> {
    Rig::secure(async |rig| {
        let (own, _) = (rig.stream("payments").await?, rig.stream("payments-pii").await?);
        let grants = [Right::Read, Right::Write].map(|right| Grant::to_stream(right, own.name())).into();
        let token = rig.root.create_token(Principal { client: "ann".parse()?, grants }).await?;
        let client = connect(&rig.bearing(&token), &rig.hosts()).await?;
        assert!(matches!(client.stream("payments-pii").await, Err(Error::Denied(_))));
        assert_eq!(client.streams().await?.len(), 1);

        let (stream, mut transaction) = (client.stream("payments").await?, client.begin(AN_HOUR).await?);
        stream.writer().write("a", "1").await?.await?;
        transaction.write(&stream, "b", "2").await?;
        transaction.commit().await?;
        own.set_compaction(Some(Compaction::default())).await?;
        let mut backoff = anabranch_platform::Backoff::default();
        while own.compacted_until().await?.is_none() {
            backoff.wait(&rig.env).await;
        }
        assert_eq!(contents(&client, "payments").await?, ["1", "2"]);

        let mut worker = stream.worker("scoring", Default::default()).await?;
        for _ in worker.next_batch().await? {
            worker.state().put("a", "seen")?;
        }
        worker.commit().await?;
        assert!(client.state_of("scoring", "a").await?.is_some());
        Ok(())
    })
}
