//! Tells the controller of the topics in which a loaded shard has offsets, so that they are not deleted or compacted unawares.
//!
//! A commit does that too, but not before an upgrade is finalised, and its group may not commit again for a long time.

use std::collections::BTreeSet;

use anabranch_client::TopicChange;
use anabranch_model::{Level, Result, StreamId};
use anabranch_platform::Backoff;
use anabranch_wire::calls::control::KafkaUse;

use crate::broker::Broker;
use crate::coordinators::Shard;
use crate::tuning::USABLE_FOR;

pub async fn report(broker: &Broker, shard: &Shard) {
    while !broker.env.level().is_at_least(Level(4)) {
        broker.env.sleep(USABLE_FOR).await;
    }
    let topics =
        BTreeSet::from_iter(shard.tables().offsets.keys().map(|(_, name, _, id)| (name.clone(), *id)));
    for (name, id) in topics {
        let mut backoff = Backoff::default();
        while report_one(broker, &name, id).await.is_err_and(|error| !error.is_refusal()) {
            backoff.wait(&broker.env).await;
        }
    }
}

async fn report_one(broker: &Broker, name: &str, id: StreamId) -> Result<()> {
    let (stream, topic) = broker.client.topic(name).await?;
    match stream.id() == id && topic.kafka_use < KafkaUse::Committed {
        true => stream.change_topic(TopicChange::NoteUse(KafkaUse::Committed)).await,
        false => Ok(()),
    }
}
