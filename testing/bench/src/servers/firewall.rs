//! Cuts this machine off from other storage machines with nftables, while clients still reach it. It also counts the
//! bytes that the machine sends to other zones.

use std::fs;
use std::net::{IpAddr, ToSocketAddrs};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::scratch;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CutFrom {
    OtherMachines,
    OtherZones,
}

#[derive(Clone)]
pub struct Firewall {
    /// The other storage machines, each with whether it is in another zone.
    others: Vec<(IpAddr, bool)>,
    spared_port: u16,
}

impl Firewall {
    /// Fails now if it could not isolate later. Traffic on `spared_port` always passes, and is not counted: no fault of
    /// a host's may touch long-term storage.
    pub fn new(
        folder: &Path,
        index: usize,
        machines: &[String],
        zones: usize,
        spared_port: u16,
    ) -> Result<Self> {
        let (own, mut others) = (resolve(&machines[index])?, Vec::new());
        for (other, machine) in machines.iter().enumerate() {
            for address in resolve(machine)?.into_iter().filter(|address| !own.contains(address)) {
                ensure!(!address.is_loopback(), "isolate needs each host on a machine of its own");
                others.push((address, other % zones != index % zones));
            }
        }
        others.sort_unstable();
        others.dedup();
        let (firewall, table) = (Self { others, spared_port }, table());
        fs::write(folder.join("firewall"), "")?;
        let chains = [("input", "input", 0), ("output", "output", 0), ("sent", "output", 1)].map(
            |(name, hook, order)| {
                format!("add chain {table} {name} {{ type filter hook {hook} priority {order}; }};")
            },
        );
        let counting = firewall.rules("sent", "daddr", CutFrom::OtherZones, "counter name crossing");
        nft(&format!("add table {table}; add counter {table} crossing; {} {counting}", chains.concat()))?;
        Ok(firewall)
    }

    pub fn isolate(&self, cut: Option<CutFrom>) -> Result<()> {
        let chains = [("input", "saddr"), ("output", "daddr")].map(|(chain, side)| {
            let rules = cut.map(|cut| self.rules(chain, side, cut, "drop")).unwrap_or_default();
            format!("flush chain {} {chain}; {rules}", table())
        });
        nft(&chains.concat()).map(drop)
    }

    /// Since it was made.
    pub fn cross_zone_bytes(&self) -> Result<u64> {
        let listing: Value = serde_json::from_slice(&nft(&format!("list counter {} crossing", table()))?)?;
        let mut objects = listing["nftables"].as_array().into_iter().flatten();
        objects.find_map(|it| it["counter"]["bytes"].as_u64()).context("nft did not list the counter")
    }

    fn rules(&self, chain: &str, side: &str, from: CutFrom, action: &str) -> String {
        let spared = ["sport", "dport"].map(|end| format!("tcp {end} {} accept", self.spared_port));
        let others = self.others.iter().filter(|(_, is_far)| *is_far || from == CutFrom::OtherMachines);
        let others = others.map(|(address, _)| {
            format!("{} {side} {address} {action}", if address.is_ipv4() { "ip" } else { "ip6" })
        });
        spared.into_iter().chain(others).map(|rule| format!("add rule {} {chain} {rule};", table())).collect()
    }
}

fn table() -> String {
    format!("inet {}", scratch::name())
}

fn resolve(machine: &str) -> Result<Vec<IpAddr>> {
    let found =
        format!("{machine}:0").to_socket_addrs().with_context(|| format!("cannot resolve {machine}"))?;
    Ok(found.map(|address| address.ip()).collect())
}

/// Gives what it printed, which is JSON.
fn nft(commands: &str) -> Result<Vec<u8>> {
    let output =
        Command::new("nft").args(["--json", commands]).output().context("isolate needs the nft command")?;
    ensure!(
        output.status.success(),
        "isolate needs nftables, as root: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(output.stdout)
}
