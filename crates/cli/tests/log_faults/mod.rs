//! A log under real faults: its writer, each log server and each member of etcd is a process of its own.

mod quorum;
mod rig;
mod strangers;
mod takeovers;
mod writer;
