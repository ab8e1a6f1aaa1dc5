//! The ways into a cluster.

use std::path::PathBuf;

use anabranch_client::Address;

#[derive(Clone, Default, clap::Args)]
pub struct Access {
    #[arg(long, value_delimiter = ',')]
    pub hosts: Vec<Address>,
    /// Where every host serves HTTP. Without this, no client uses it
    #[arg(long, value_delimiter = ',')]
    pub http: Vec<Address>,
    /// A Python that has the package. Without this, no client uses it
    #[arg(long)]
    pub python: Option<PathBuf>,
    /// Where hosts serve Kafka's protocol
    #[arg(long, value_delimiter = ',', requires = "kafka_python")]
    pub kafka: Vec<Address>,
    /// A Python that has confluent-kafka. Without this, no client uses Kafka's protocol
    #[arg(long, requires = "kafka")]
    pub kafka_python: Option<PathBuf>,
    /// The `anabranch` program, for the clients that are scripts
    #[arg(skip)]
    pub command: Option<PathBuf>,
    /// A secure cluster's ca.pem. Then --hosts must name every host
    #[arg(long, requires = "token_file")]
    pub ca: Option<PathBuf>,
    /// Holds the token of an administrator of '*', with which the load makes others
    #[arg(long, requires = "ca")]
    pub token_file: Option<PathBuf>,
}
