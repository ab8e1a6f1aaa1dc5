//! The topics that clients have lately named.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_client::{Client, KafkaUse, Stream, TopicChange, TopicDescription};
use anabranch_model::{Error, Level, Place, Result, Right, StreamName, StreamSettings};
use anabranch_platform::Env;
use anabranch_records::{COORDINATORS_STREAM, Partition};
use futures::FutureExt;
use kafka_protocol::ResponseError as Code;
use parking_lot::Mutex;

use crate::CHECKPOINTS_STREAM;
use crate::access::Caller;
use crate::cached::Cached;
use crate::configs::Configs;
use crate::failure::{Failure, Outcome};
use crate::partition::Checkpoint;
use crate::tuning::{IDLE_PARTITION_TIMEOUT, STALE_TOPIC_PATIENCE, TOPIC_STALE_AFTER};

pub struct Topic {
    pub stream: Stream,
    pub description: TopicDescription,
    /// The most that the controller knows of its use, or is being told.
    noted_use: Mutex<KafkaUse>,
}

impl Topic {
    pub fn new(stream: Stream, description: TopicDescription) -> Self {
        Self { noted_use: description.kafka_use.into(), stream, description }
    }

    pub fn partition(&self, index: i32) -> Outcome<Partition> {
        let missing = || format!("{} has no partition {index}", self.stream.name());
        Partition::new(index, self.description.partitions())
            .ok_or_else(|| Failure::new(Code::UnknownTopicOrPartition, missing()))
    }

    /// Kafka's clients get no record before this.
    pub fn first_offset(&self, partition: Partition) -> i64 {
        self.description.first_offsets[partition.index() as usize]
    }

    /// Where a partition's oldest record is, even if that has been deleted.
    pub fn head(&self, partition: Partition) -> Checkpoint {
        let TopicDescription { head, head_offsets, .. } = &self.description;
        let place = Place::overlapping(&head.places, partition.keys())[0];
        Checkpoint {
            offset: head_offsets[partition.index() as usize],
            place: Place { range: partition.keys(), ..place },
        }
    }
}

/// How old a view of a topic may be. See [`Cached`].
#[derive(Clone, Copy)]
pub enum Age {
    Recent,
    Fresh,
    Current,
}

pub struct Topics {
    env: Env,
    client: Client,
    named: Mutex<BTreeMap<StreamName, Arc<Cached<Topic>>>>,
}

impl Topics {
    pub fn new(env: &Env, client: &Client) -> Self {
        Self { env: env.clone(), client: client.clone(), named: Mutex::default() }
    }

    /// See [`Cached::recent`].
    pub async fn recent(&self, name: &str) -> Outcome<Arc<Topic>> {
        self.get(name, Age::Recent).await
    }

    /// For reading or writing its records.
    pub async fn recent_for(&self, caller: &Caller, right: Right, name: &str) -> Outcome<Arc<Topic>> {
        caller.require(right, name)?;
        let kafka_use = if right == Right::Read { KafkaUse::Read } else { KafkaUse::None };
        self.recent(name).await.inspect(|topic| self.note_use(topic, kafka_use))
    }

    /// Tells the controller in the background, so that no consumer waits for it. If that fails, the next view of the topic
    /// tries again.
    pub fn note_use(&self, topic: &Topic, kafka_use: KafkaUse) {
        let mut noted = topic.noted_use.lock();
        if *noted < kafka_use && self.env.level().is_at_least(Level(4)) {
            *noted = kafka_use;
            let stream = topic.stream.clone();
            self.env
                .spawn(async move { stream.change_topic(TopicChange::NoteUse(kafka_use)).await.ok() })
                .detach();
        }
    }

    /// For describing it.
    pub async fn fresh_for(&self, caller: &Caller, name: &str) -> Outcome<Arc<Topic>> {
        caller.require_sight(name)?;
        self.fresh(name).await
    }

    /// See [`Cached::fresh`].
    pub async fn fresh(&self, name: &str) -> Outcome<Arc<Topic>> {
        self.get(name, Age::Fresh).await
    }

    /// For a call that changes a topic, or that must see an earlier change. It waits for the controller.
    pub async fn latest(&self, client: &Client, name: &str) -> Outcome<Topic> {
        open(client.clone(), parse_name(name)?).await.map_err(not_opened)
    }

    pub async fn get(&self, name: &str, age: Age) -> Outcome<Arc<Topic>> {
        let name = parse_name(name)?;
        let cached =
            self.named.lock().entry(name.clone()).or_insert_with(|| self.cache(name.clone())).clone();
        // Names that mean nothing must take no memory, even if the request is given up.
        let cached = scopeguard::guard(cached, |cached| {
            if cached.is_unknown() {
                self.forget(&name);
            }
        });
        if matches!(age, Age::Recent)
            && cached.asked_at().is_some_and(|at| self.env.now() > at + TOPIC_STALE_AFTER)
        {
            Box::pin(self.env.timeout(STALE_TOPIC_PATIENCE, cached.fresh())).await;
        }
        let found = match age {
            Age::Recent => cached.recent().await,
            Age::Fresh => cached.fresh().await,
            Age::Current => cached.current().await,
        };
        found.map_err(not_opened)
    }

    fn cache(&self, name: StreamName) -> Arc<Cached<Topic>> {
        let client = self.client.clone();
        Arc::new(Cached::new(&self.env, move |_| open(client.clone(), name.clone()).boxed()))
    }

    pub async fn create(
        &self,
        client: &Client,
        name: &str,
        partitions: u32,
        configs: &Configs,
    ) -> Outcome<()> {
        let (retention, topic) = configs.to_settings(partitions, None, self.env.level().get())?;
        let (name, settings) = (parse_name(name)?, StreamSettings { retention, ..Default::default() });
        client.create_topic_with(name.as_str(), partitions, None, settings, topic).await?;
        self.forget(&name);
        Ok(())
    }

    /// The next request asks the controller.
    pub fn forget(&self, name: &StreamName) {
        self.named.lock().remove(name);
    }

    pub fn drop_idle(&self) {
        let now = self.env.now();
        self.named.lock().retain(|_, it| it.asked_at().is_some_and(|at| now < at + IDLE_PARTITION_TIMEOUT));
    }
}

async fn open(client: Client, name: StreamName) -> Result<Topic> {
    client.topic(name.as_str()).await.map(|(stream, description)| Topic::new(stream, description))
}

fn not_opened(error: Error) -> Failure {
    match error {
        // It is another kind of stream.
        Error::Invalid(_) => Failure::new(Code::InvalidTopicException, error),
        _ => error.into(),
    }
}

pub fn parse_name(name: &str) -> Outcome<StreamName> {
    let invalid = |why: &dyn ToString| Failure::new(Code::InvalidTopicException, why.to_string());
    match name.parse::<StreamName>().map_err(|error| invalid(&error))? {
        name if name.as_changelog().is_some()
            || [CHECKPOINTS_STREAM, COORDINATORS_STREAM].contains(&name.as_str()) =>
        {
            Err(invalid(&format!("the name {name} is kept for the store's own use")))
        }
        name => Ok(name),
    }
}
