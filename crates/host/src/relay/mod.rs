//! Reaches other hosts, so that a client needs only one socket. `other_hosts` knows which owns a container, and whether
//! it answers. `lanes` gathers the appends that are passed on.

mod backlog;
mod lanes;
mod other_hosts;
mod timer;

pub(crate) use self::lanes::{Relay, Relaying, not_keeping_up};
pub(crate) use self::other_hosts::OtherHosts;
