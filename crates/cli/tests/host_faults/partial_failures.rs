//! Writes and commits go on while the network has partly failed. How soon is asserted in the simulator, and measured by
//! `make bench-partial`.

use std::thread;
use std::time::Duration;

use anabranch_drills::{PartialFailure, in_own_network};
use anyhow::{Context, Result};

use crate::BINARY;

fn require_healing(failure: PartialFailure) -> Result<()> {
    let this_test = thread::current().name().context("a test's thread has its name")?.to_owned();
    let inflict = || failure.inflict(BINARY, Duration::from_secs(3)).map(|healing| println!("{healing:.1?}"));
    if !in_own_network(&["--exact", &this_test, "--nocapture"], inflict)? {
        println!("NOT TESTED: {failure:?}. It needs root, iproute2 and nftables.");
    }
    Ok(())
}

#[test]
fn commits_go_on_while_the_leader_reaches_no_host() -> Result<()> {
    require_healing(PartialFailure::LeaderReachesNoHost)
}

#[test]
fn writes_go_on_while_a_host_drops_large_packets() -> Result<()> {
    require_healing(PartialFailure::HostDropsLargePackets)
}

#[test]
fn a_host_that_alone_cannot_reach_storage_loses_its_container() -> Result<()> {
    require_healing(PartialFailure::HostReachesNoStorage)
}

#[test]
fn writes_go_on_while_a_host_reaches_no_log_server() -> Result<()> {
    require_healing(PartialFailure::HostReachesNoLogServer)
}

#[test]
fn writes_and_commits_go_on_while_random_links_are_broken() -> Result<()> {
    require_healing(PartialFailure::RandomLinks { seed: 1 })
}
