//! What a rolling restart and drains cost: `make bench-restart`.
//!
//! A stall is the longest that any event of a steady load waited for its acknowledgement. The first line, for which
//! nothing is done, shows how much of that is the machine's. Every event is read back and checked.

use std::time::Duration;

use anabranch_client::NodeRole;
use anabranch_drills::{Maintenance, Site};
use anabranch_processes::{Plan, Role};
use anyhow::{Result, ensure};
use futures::FutureExt;

const LIMIT: Duration = Duration::from_secs(1);
const QUIET_TIME: Duration = Duration::from_secs(10);

fn main() -> Result<()> {
    let plan = |plan| Plan { hosts: 4, ..plan }.flag(Role::LogServer, "--budget=1GB");
    let mut work = Maintenance::begin(Site::start(env!("CARGO_BIN_EXE_anabranch"), plan)?)?;
    work.step("nothing", |site| site.run(site.env.sleep(QUIET_TIME).map(anyhow::Ok)))?;
    work.restart_each_node()?;
    for role in [NodeRole::Host, NodeRole::LogServer] {
        work.drain_and_stop(role, 0)?;
        work.start_and_undrain(role, 0)?;
        work.drain_and_stop(role, 1)?;
        work.remove(role, 1)?;
    }
    let stalls = work.finish()?;
    stalls.iter().for_each(|(step, stall)| println!("{step:24}{stall:>8.0?}"));
    let longest = stalls.iter().map(|(_, stall)| *stall).max().unwrap_or_default();
    println!("longest stall: {longest:.0?} (target: under {LIMIT:?})");
    ensure!(longest < LIMIT, "the target is missed");
    Ok(())
}
