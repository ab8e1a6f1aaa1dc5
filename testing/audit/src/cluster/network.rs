//! A network namespace for each node, routed through this process's own, where partitions drop packets.
//!
//! The process first moves into namespaces that have no name outside it. So however it ends, the kernel
//! takes away every link, rule and mount that it made.

use std::fmt;
use std::fs;
use std::net::Ipv4Addr;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use super::datagrams::{COPY_TTL, Weather};

const HOOKS: [&str; 3] = ["input", "output", "forward"];

/// One end of a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Clients,
    Node(usize),
}

/// Whether this user may make namespaces, and has the tools for them.
pub fn can_isolate() -> bool {
    let works = |program, flag| super::succeed(isolated(program).arg(flag)).is_ok();
    works("ip", "link") && works("nft", "list ruleset")
}

/// A command that has a network and mounts of its own.
pub fn isolated(program: impl AsRef<Path>) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--net", "--mount"]).arg(program.as_ref());
    command
}

pub struct Network {
    nodes: usize,
}

impl Network {
    pub fn build(nodes: usize) -> Result<Self> {
        let links = fs::read_to_string("/proc/self/net/route")?.lines().count();
        ensure!(links <= 1, "this process shares its network with others, so it will not change it");
        fs::create_dir_all("/run/netns")?;
        run("mount -t tmpfs names /run/netns")?;
        run("ip link set lo up")?;
        fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
        for node in 0..nodes {
            let (name, router) = (format!("node{node}"), Ipv4Addr::new(10, 0, node as u8, 1));
            run(format_args!("ip netns add {name}"))?;
            run(format_args!("ip link add name {name} type veth peer name eth0 netns {name}"))?;
            run(format_args!("ip address add {router}/24 dev {name}"))?;
            run(format_args!("ip link set {name} up"))?;
            run(format_args!("ip -n {name} address add {}/24 dev eth0", Self::ip(node)))?;
            run(format_args!("ip -n {name} link set eth0 up"))?;
            run(format_args!("ip -n {name} link set lo up"))?;
            run(format_args!("ip -n {name} route add default via {router}"))?;
        }
        Ok(Self { nodes })
    }

    pub fn ip(node: usize) -> Ipv4Addr {
        Ipv4Addr::new(10, 0, node as u8, 2)
    }

    pub fn is_node(ip: Ipv4Addr) -> bool {
        ip == Self::ip(ip.octets()[2].into())
    }

    /// A command that runs `program` in a node's namespace, under the same process id.
    pub fn command(&self, node: usize, program: &Path) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/run/netns/node{node}")).arg(program);
        command
    }

    /// Silently drops every packet that goes from the first end of a pair to the second.
    pub fn cut(&self, id: usize, pairs: &[(End, End)]) -> Result<()> {
        let mut script = table(id);
        for &pair in pairs {
            let rule = match pair {
                (End::Node(from), End::Node(to)) => format!("on_forward iifname node{from} oifname node{to}"),
                (End::Node(from), End::Clients) => format!("on_input iifname node{from}"),
                (End::Clients, End::Node(to)) => format!("on_output oifname node{to}"),
                (End::Clients, End::Clients) => continue,
            };
            script += &format!(" add rule ip cut{id} {rule} drop ;");
        }
        run(format_args!("nft {script}"))
    }

    /// Drops what each node sends and gets beyond so many packets a second, as a machine with a full queue does.
    pub fn choke(&self, id: usize, nodes: &[usize], packets_per_s: u32) -> Result<()> {
        let mut script = table(id);
        for node in nodes {
            script += &format!(
                " add chain ip cut{id} queue{node} ; \
                 add rule ip cut{id} queue{node} limit rate over {packets_per_s}/second burst 50 packets drop ;"
            );
            for way in ["on_forward iifname", "on_forward oifname", "on_input iifname", "on_output oifname"] {
                script += &format!(" add rule ip cut{id} {way} node{node} jump queue{node} ;");
            }
        }
        run(format_args!("nft {script}"))
    }

    /// Answers one TCP packet in 200 with a reset, and drops it. So only its sender knows at first.
    pub fn reset_connections(&self, id: usize) -> Result<()> {
        let rule = "tcp flags ack numgen random mod 200 < 1 reject with tcp reset";
        let rules = HOOKS.map(|hook| format!("add rule ip cut{id} on_{hook} {rule} ;"));
        run(format_args!("nft {} {}", table(id), rules.join(" ")))
    }

    /// Overwrites a byte in one of 200 TCP packets between clients and nodes. A virtual link checks no checksum.
    pub fn change_packets(&self, id: usize) -> Result<()> {
        let rule = "ip protocol tcp ip length > 100 numgen random mod 200 < 1 @th,560,8 set 85";
        let rules = ["input", "output"].map(|hook| format!("add rule ip cut{id} on_{hook} {rule} ;"));
        run(format_args!("nft {} {}", table(id), rules.join(" ")))
    }

    pub fn mend(&self, id: usize) -> Result<()> {
        run(format_args!("nft delete table ip cut{id}"))
    }

    /// From now on, every receiver drops its share of the datagrams that reach it.
    pub fn lose_datagrams(&self, weather: Weather) -> Result<()> {
        let script = |percent: u8| {
            let chance =
                if percent < 100 { format!("numgen random mod 100 < {percent}") } else { String::new() };
            format!(
                "add table ip weather ; add chain ip weather on_input {{ type filter hook input priority 0 ; }} ; \
                 flush chain ip weather on_input ; add rule ip weather on_input \
                 ip protocol udp ip ttl != {COPY_TTL} {chance} drop"
            )
        };
        for node in 0..self.nodes {
            super::succeed(self.command(node, Path::new("nft")).arg(script(weather.writes_lost_percent)))?;
        }
        super::succeed(Command::new("nft").arg(script(weather.answers_lost_percent)))
    }
}

/// The script that makes an empty table, which [`Network::mend`] removes.
fn table(id: usize) -> String {
    let chain = |hook| format!("add chain ip cut{id} on_{hook} {{ type filter hook {hook} priority 0 ; }} ;");
    format!("add table ip cut{id} ; {}", HOOKS.map(chain).join(" "))
}

fn run(line: impl fmt::Display) -> Result<()> {
    let line = line.to_string();
    let mut words = line.split_whitespace();
    super::succeed(Command::new(words.next().context("no program is named")?).args(words))
}
