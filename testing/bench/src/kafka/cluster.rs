//! A running Kafka: its topics, and clients for them.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anabranch_processes::wait_for;
use anyhow::{Result, anyhow, bail};
use futures::executor::block_on;
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication, TopicResult};
use rdkafka::client::DefaultClientContext;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::{ClientConfig, Offset, TopicPartitionList};

use super::producer::{Producer, Producers};
use super::{Settings, brokers};
use crate::history::Store;
use crate::meter::Counters;
use crate::servers::{self, Site};
use crate::workload::Workload;

pub const ANSWER_WITHIN: Duration = Duration::from_secs(60);
const LOOK_WITHIN: Duration = Duration::from_secs(1);
const ENDS_WITHIN: Duration = Duration::from_secs(5);
const WARM_UP: &str = "warm-up";

pub struct Cluster {
    pub settings: Settings,
    pub addresses: String,
    producers: Producers,
    folders: Vec<PathBuf>,
    admin: AdminClient<DefaultClientContext>,
}

/// A workload's streams.
#[derive(Clone)]
pub struct Topics {
    cluster: Arc<Cluster>,
    pub workload: Arc<Workload>,
    /// Of the topics, groups and transactional ids.
    pub prefix: &'static str,
}

impl Cluster {
    pub fn start(workload: &Workload, settings: Settings, folder: &Path) -> Result<(Site, Arc<Self>)> {
        let mut site = match settings.store {
            Store::AnabranchAsKafka => Site::with_listeners(workload, folder, settings.registry)?,
            _ => brokers::start(workload.hosts, &settings, folder)?,
        };
        let producers = Producers::start(&settings, folder)?;
        let brokers = Vec::from_iter(site.nodes.iter().filter_map(|node| node.kafka.clone()));
        let addresses = servers::list(&brokers);
        let admin: AdminClient<_> = ClientConfig::new().set("bootstrap.servers", &addresses).create()?;
        wait_for("the brokers", || {
            for node in &mut site.nodes {
                if node.process.ended()?.is_some() {
                    bail!("{} did not start. It said:\n{}", node.name, fs::read_to_string(&node.log)?);
                }
            }
            let known = admin.inner().fetch_metadata(None, LOOK_WITHIN).map_or(0, |all| all.brokers().len());
            Ok((known == brokers.len()).then_some(()))
        })?;
        let folders = site.nodes.iter().map(|node| node.folder.clone()).collect();
        Ok((site, Arc::new(Self { settings, addresses, producers, folders, admin })))
    }

    pub fn create(self: &Arc<Self>, workload: &Arc<Workload>, prefix: &'static str) -> Result<Topics> {
        let topics = Topics { cluster: self.clone(), workload: workload.clone(), prefix };
        for stream in workload.streams() {
            let name = topics.name(stream);
            let topic = NewTopic::new(&name, topics.partitions(stream), TopicReplication::Fixed(3));
            all_done(block_on(self.admin.create_topics([&topic], &AdminOptions::new()))?)?;
        }
        topics.wait_until_stable().map(|()| topics)
    }

    /// Runs `load` on topics of its own, which are gone from the disks when this returns.
    pub fn warm_up(
        self: &Arc<Self>,
        workload: Workload,
        load: impl FnOnce(&Topics) -> Result<()>,
    ) -> Result<()> {
        if self.settings.warm_up.is_zero() {
            return Ok(());
        }
        eprintln!("warming up");
        let topics = self.create(&workload.into(), WARM_UP)?;
        load(&topics)?;
        for name in topics.workload.streams().map(|stream| topics.name(stream)) {
            all_done(block_on(self.admin.delete_topics(&[&name], &AdminOptions::new()))?)?;
        }
        wait_for("the warm-up's topics to go", || {
            let mut entries = self.folders.iter().flat_map(fs::read_dir).flatten().flatten();
            Ok((!entries.any(|entry| entry.file_name().to_string_lossy().starts_with(WARM_UP))).then_some(()))
        })
    }
}

fn all_done(results: Vec<TopicResult>) -> Result<()> {
    results
        .into_iter()
        .try_for_each(|result| result.map(drop).map_err(|(topic, why)| anyhow!("{topic}: {why}")))
}

impl Topics {
    pub fn name(&self, stream: u32) -> String {
        format!("{}-{stream}", self.prefix)
    }

    pub fn store(&self) -> Store {
        self.cluster.settings.store
    }

    pub fn partitions(&self, stream: u32) -> i32 {
        let audit = self.workload.stages.audit.filter(|_| stream == self.workload.audit_stream());
        audit.map_or(self.workload.segments[0].1, |audit| audit.segments) as i32
    }

    /// With the settings of all producers, then those of `whose`, and then `own`.
    pub fn producer(&self, whose: &str, stream: u32, own: &[String]) -> Result<Producer> {
        let Cluster { settings, addresses, producers, .. } = &*self.cluster;
        let mut lines = vec![format!("bootstrap.servers={addresses}")];
        lines.extend(settings.of(&["producer", whose]).iter().map(|(name, value)| format!("{name}={value}")));
        producers.connect(&self.name(stream), &[&lines, own].concat().join("\n"))
    }

    /// With the settings of all consumers, and then those of `whose`.
    pub fn consumer(&self, whose: &[&str]) -> ClientConfig {
        let mut config = ClientConfig::new();
        for (name, value) in self.cluster.settings.of(&[&["consumer"], whose].concat()) {
            config.set(name, value);
        }
        // A consumer needs a group even if it never joins it.
        config.set("group.id", "readers").set("bootstrap.servers", &self.cluster.addresses);
        config
    }

    pub fn clients_cpu_s(&self) -> f64 {
        Counters::own().cpu_s()
            + Counters::of(self.cluster.producers.process.id()).unwrap_or_default().cpu_s()
    }

    /// Takes partitions, and the next offset in each.
    pub fn position(
        &self,
        stream: u32,
        offsets: impl Iterator<Item = (i32, i64)>,
    ) -> Result<TopicPartitionList> {
        let (mut position, name) = (TopicPartitionList::new(), self.name(stream));
        for (partition, offset) in offsets {
            position.add_partition_offset(&name, partition, Offset::Offset(offset))?;
        }
        Ok(position)
    }

    /// Until every partition has a leader, and no transaction that hides its end. A commit is answered before that.
    pub fn wait_until_stable(&self) -> Result<()> {
        let connect = |level| self.consumer(&[]).set("isolation.level", level).create::<BaseConsumer>();
        let connect_both = || anyhow::Ok([connect("read_uncommitted")?, connect("read_committed")?]);
        let mut consumers = connect_both()?;
        for stream in self.workload.streams() {
            let name = self.name(stream);
            for partition in 0..self.partitions(stream) {
                wait_for(&format!("partition {partition} of {name}"), || {
                    match consumers.each_ref().map(|it| it.fetch_watermarks(&name, partition, ENDS_WITHIN)) {
                        [Ok(written), Ok(readable)] => return Ok((written <= readable).then_some(())),
                        [Err(error), _] | [_, Err(error)] => eprintln!("waiting for {name}: {error}"),
                    }
                    // A client may go on believing a broker that had not yet heard of the topic.
                    std::thread::sleep(LOOK_WITHIN);
                    consumers = connect_both()?;
                    Ok(None)
                })?;
            }
        }
        Ok(())
    }
}
