//! Drops packets between chosen nodes of a cluster on loopback. (On Linux only, as root.)
//!
//! Each node has its port as its group id. The kernel's connection tracking marks a connection with its caller's group,
//! and knows the port that was called, so a rule can name both ends. The rules are made only in a network namespace that
//! belongs to this process, and the kernel takes them away with it.

use std::env;
use std::process::Command;

use anabranch_processes::{Node, Process};
use anyhow::{Result, ensure};

/// Set in a process that has a network of its own.
const ISOLATED: &str = "DRILL_HAS_OWN_NETWORK";
/// Its one rule does nothing but turn connection tracking on.
const TABLE: &str = "add table ip drill ; flush table ip drill ; \
    add chain ip drill arriving { type filter hook input priority 0 ; } ; \
    add chain ip drill leaving { type filter hook output priority 0 ; } ; \
    add rule ip drill leaving ct state new counter";

/// Runs this program again with `arguments`, in a network of its own. That run must come here too, and it does `work`.
/// Returns false, having done nothing, if this user or this machine cannot have such a network.
pub fn in_own_network(arguments: &[&str], work: impl FnOnce() -> Result<()>) -> Result<bool> {
    if env::var_os(ISOLATED).is_some() {
        succeed(Command::new("ip").args(["link", "set", "lo", "up", "mtu", "1500"]))?;
        return work().map(|()| true);
    }
    let unshared = || {
        let mut command = Command::new("unshare");
        command.arg("--net").env(ISOLATED, "1");
        command
    };
    if succeed(unshared().args(["ip", "link"])).and(succeed(unshared().args(["nft", TABLE]))).is_err() {
        return Ok(false);
    }
    let mut again = unshared();
    again.arg(env::current_exe()?).args(arguments);
    let status = Process::start(again)?.wait()?;
    ensure!(status.success(), "the run in a network of its own failed ({status})");
    Ok(true)
}

pub(crate) struct Firewall(());

impl Firewall {
    /// Call it before any node starts. Of a connection that is older, the kernel cannot tell which end called.
    pub fn new() -> Result<Self> {
        ensure!(env::var_os(ISOLATED).is_some(), "this process shares its network, so it will not change it");
        nft(TABLE).map(Self)
    }

    /// Has the connections that `node` makes marked from their next packet on.
    pub fn watch(&self, node: &Node) -> Result<()> {
        nft(&format!(
            "add rule ip drill leaving meta skgid {0} ct direction original ct mark set {0}",
            node.port()
        ))
    }

    /// Silently drops all that passes between the two nodes of each pair.
    pub fn cut<'a>(&self, pairs: impl IntoIterator<Item = (&'a Node, &'a Node)>) -> Result<()> {
        let calls = pairs.into_iter().flat_map(|(a, b)| [(a.port(), b.port()), (b.port(), a.port())]);
        discard(calls.map(|(caller, called)| format!("ct mark {caller} ct original proto-dst {called}")))
    }

    /// Silently drops each larger packet that a node sends or is sent, by clients too.
    pub fn limit_packets(&self, node: &Node, largest_bytes: usize) -> Result<()> {
        let ends = ["ct mark", "ct original proto-dst"].into_iter();
        discard(ends.map(|end| format!("{end} {} meta length > {largest_bytes}", node.port())))
    }

    pub fn mend(&self) -> Result<()> {
        nft("flush chain ip drill arriving")
    }
}

/// All at once, and on arrival, since a sender would be told of a packet that was dropped on its way out.
fn discard(packets: impl Iterator<Item = String>) -> Result<()> {
    let rules =
        packets.map(|it| format!("add rule ip drill arriving meta l4proto {{ tcp, udp }} {it} drop ; "));
    nft(&rules.collect::<String>())
}

fn nft(script: &str) -> Result<()> {
    succeed(Command::new("nft").arg(script))
}

fn succeed(command: &mut Command) -> Result<()> {
    let output = command.output()?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
