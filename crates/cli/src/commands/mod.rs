//! One module for each subcommand.

mod backup;
mod certs;
mod client;
mod controller;
mod cut;
mod file_store;
mod group;
mod host;
mod init;
mod log_server;
mod node;
mod offline_backup;
mod own_storage;
mod position;
mod read;
mod registry;
mod releases;
mod restore;
mod status;
mod stream;
mod token;
mod top_keys;
mod txn;
mod up;
mod up_security;
mod upgrade;
mod write;
mod writer;

use anyhow::Result;
use clap::Subcommand;
use rustix::fs::Mode;
use rustix::process::umask;

use crate::connection::ClientArgs;

#[derive(Subcommand)]
pub enum Command {
    /// Starts a whole cluster on this machine, and runs it until Ctrl-C
    Up(up::Settings),
    /// Creates a cluster from nodes that are waiting for one. Run it once in the cluster's life
    Init(init::Settings),
    /// Creates, shows, scales and deletes streams
    Stream(stream::Settings),
    /// Writes events from stdin to a stream, one for each line, and ends once all are saved
    Write(write::Settings),
    /// Opens and forgets named writers, and unlocks those that a restore has locked
    Writer(writer::Settings),
    /// Prints a stream's events, one on each line
    Read(read::Settings),
    /// Prints a cut: the present end of some streams, to read from or until
    Cut(cut::Settings),
    /// Joins and divides readers' positions, to go on with another number of shares
    Position(position::Settings),
    /// Begins, commits and aborts transactions
    Txn(txn::Settings),
    /// Shows, resets and deletes reader groups, and frees stuck ones
    Group(group::Settings),
    /// Shows the cluster's nodes, and who owns each log
    Status(ClientArgs),
    /// Drains and removes hosts and log servers, and waits until the cluster is whole
    Node(node::Settings),
    /// Saves a running cluster as of one cut, once or as a standby, and lists, verifies and prunes backups
    Backup(backup::Settings),
    /// Creates a cluster from a backup, in place of `anabranch init`
    Restore(restore::Settings),
    /// Hands a stopped cluster from an earlier release to this one, or finalises a rolling upgrade
    Upgrade(upgrade::Settings),
    /// Creates, lists, revokes and resumes the tokens of a secure cluster's clients
    Token(token::Settings),
    /// Shows what a secure cluster's clients hold, sets their quotas, and frees what one has left
    Client(client::Settings),
    /// Makes the certificates of a secure cluster
    Certs(certs::Settings),
    /// Runs the embedded registry, which stands in for etcd in a small cluster
    Registry(registry::Settings),
    /// Runs a host, which owns segments and serves clients
    Host(host::Settings),
    /// Runs a controller, which leads or stands by
    Controller(controller::Settings),
    /// Runs a log server, which keeps one copy of the newest entries of many logs
    LogServer(log_server::Settings),
    /// Runs an instance of the file store, which simulates shared long-term storage on a local disk
    FileStore(file_store::Settings),
}

impl Command {
    pub fn run(self) -> Result<()> {
        if self.is_node() || matches!(self, Self::Backup(_) | Self::Restore(_)) {
            // Events and keys lie unencrypted in a node's files. This covers those that libraries and child processes make too.
            umask(Mode::RWXG | Mode::RWXO);
        }
        match self {
            Self::Up(settings) => up::run(&settings),
            Self::Init(settings) => init::run(&settings),
            Self::Stream(settings) => stream::run(&settings),
            Self::Write(settings) => write::run(&settings),
            Self::Writer(settings) => writer::run(&settings),
            Self::Read(settings) => read::run(&settings),
            Self::Cut(settings) => cut::run(&settings),
            Self::Position(settings) => position::run(&settings),
            Self::Txn(settings) => txn::run(&settings),
            Self::Group(settings) => group::run(&settings),
            Self::Status(client) => status::run(&client),
            Self::Node(settings) => node::run(&settings),
            Self::Backup(settings) => backup::run(&settings),
            Self::Restore(settings) => restore::run(&settings),
            Self::Upgrade(settings) => upgrade::run(&settings),
            Self::Token(settings) => token::run(&settings),
            Self::Client(settings) => client::run(&settings),
            Self::Certs(settings) => certs::run(&settings),
            Self::Registry(settings) => registry::run(&settings),
            Self::Host(settings) => host::run(&settings),
            Self::Controller(settings) => controller::run(&settings),
            Self::LogServer(settings) => log_server::run(&settings),
            Self::FileStore(settings) => file_store::run(&settings),
        }
    }

    fn is_node(&self) -> bool {
        matches!(
            self,
            Self::Up(_)
                | Self::Registry(_)
                | Self::Host(_)
                | Self::Controller(_)
                | Self::LogServer(_)
                | Self::FileStore(_)
        )
    }
}
