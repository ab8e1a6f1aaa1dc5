//! What any storm or scenario can be given beyond its own shape and load. None of it changes a seed's faults.

use std::path::PathBuf;

use anyhow::Result;

use crate::cluster::{Cluster, Shape};
use crate::load::Access;

#[derive(clap::Args)]
pub struct Extras {
    /// A Python that has the package. Without this, no client uses it
    #[arg(long)]
    pub python: Option<PathBuf>,
    /// A Python that has confluent-kafka. With this, hosts serve Kafka's protocol, and clients use it too
    #[arg(long)]
    kafka_python: Option<PathBuf>,
    /// Gives each host two containers and so many threads. By default, it has one or two of each
    #[arg(long)]
    threads: Option<usize>,
    /// Makes each kill of a log server a reboot of its machine, after which it cannot tell that its disk is current
    #[arg(long)]
    reboots: bool,
}

impl Extras {
    /// The flags that give another process the same.
    pub fn flags(&self) -> Vec<String> {
        let python = self.python.iter().map(|it| format!("--python={}", it.display()));
        let kafka = self.kafka_python.iter().map(|it| format!("--kafka-python={}", it.display()));
        let threads = self.threads.map(|it| format!("--threads={it}"));
        python.chain(kafka).chain(threads).chain(self.reboots.then(|| "--reboots".into())).collect()
    }

    pub fn adapt(&self, shape: Shape) -> Shape {
        let (containers, threads) = self.threads.map_or((shape.containers, shape.threads), |it| (2, it));
        Shape {
            containers,
            threads,
            serves_kafka: self.kafka_python.is_some(),
            reboots: self.reboots,
            ..shape
        }
    }

    pub fn access(&self, cluster: &Cluster) -> Result<Access> {
        let access = cluster.access(self.python.clone())?;
        if self.kafka_python.is_some() && access.kafka.is_empty() {
            println!("NOT TESTED: Kafka's clients. They need a network for each node.");
        }
        Ok(Access { kafka_python: self.kafka_python.clone(), ..access })
    }
}
