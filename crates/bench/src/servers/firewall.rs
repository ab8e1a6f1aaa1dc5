//! Cuts this machine off from the other storage machines with nftables, while clients still reach it.

use std::fs;
use std::net::{IpAddr, ToSocketAddrs};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::scratch;

pub struct Firewall {
    rules: String,
}

impl Firewall {
    /// Fails now if it could not isolate later. Traffic on `spared_port` always passes: no fault of a host's may touch
    /// long-term storage.
    pub fn new(folder: &Path, own: &str, machines: &[String], spared_port: u16) -> Result<Self> {
        let (table, own) = (format!("inet {}", scratch::name()), resolve(own)?);
        let mut rules = String::new();
        for (chain, side) in [("input", "saddr"), ("output", "daddr")] {
            rules += &format!("add rule {table} {chain} tcp sport {spared_port} accept;");
            rules += &format!("add rule {table} {chain} tcp dport {spared_port} accept;");
            for machine in machines {
                for address in resolve(machine)?.into_iter().filter(|address| !own.contains(address)) {
                    ensure!(!address.is_loopback(), "isolate needs each host on a machine of its own");
                    let family = if address.is_ipv4() { "ip" } else { "ip6" };
                    rules += &format!("add rule {table} {chain} {family} {side} {address} drop;");
                }
            }
        }
        fs::write(folder.join("firewall"), &rules)?;
        let chain = |hook| format!("add chain {table} {hook} {{ type filter hook {hook} priority 0; }};");
        nft(&format!("add table {table}; {} {}", chain("input"), chain("output")))?;
        Ok(Self { rules })
    }

    pub fn isolate(&self, isolated: bool) -> Result<()> {
        nft(&if isolated { self.rules.clone() } else { format!("flush table inet {}", scratch::name()) })
    }
}

fn resolve(machine: &str) -> Result<Vec<IpAddr>> {
    let found =
        format!("{machine}:0").to_socket_addrs().with_context(|| format!("cannot resolve {machine}"))?;
    Ok(found.map(|address| address.ip()).collect())
}

fn nft(commands: &str) -> Result<()> {
    let output = Command::new("nft").arg(commands).output().context("isolate needs the nft command")?;
    ensure!(
        output.status.success(),
        "isolate needs nftables, as root: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    Ok(())
}
