//! Failures of the network that leave every node running, and reachable by some. Each must heal while it lasts.

use std::time::Duration;

use anabranch_client::{Status, StreamSettings};
use anabranch_processes::{Node, Plan, Role};
use anyhow::{Context, Result};
use fastrand::Rng;

use crate::firewall::Firewall;
use crate::{Load, Shape, Site};

const HOSTS: usize = 6;
const LARGEST_PACKET_BYTES: usize = 1400;
/// No event fits in such a packet.
const WRITES: Shape = Shape { writers: 100, payload_bytes: 2000, events_per_s: Some(500), events: u64::MAX };
const COMMITS: Shape = Shape { writers: 16, ..WRITES };
/// A client that waits this long is still suffering from the fault.
const STALL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartialFailure {
    LeaderReachesNoHost,
    HostDropsLargePackets,
    HostReachesNoStorage,
    HostReachesNoLogServer,
    /// One link in six, but none among a controller, two hosts, three log servers and storage.
    RandomLinks {
        seed: u64,
    },
}

#[derive(Debug)]
pub struct Healing {
    /// From the start of the fault to the end of the last stall. For storage, at least until the host had no container.
    pub healed_after: Duration,
    /// From the end of the fault until `anabranch node wait` would return.
    pub whole_after: Duration,
}

impl PartialFailure {
    /// Keeps up the fault for `span`, and for as much longer as it takes to heal. Every event is read back and checked.
    /// Call it within [`crate::in_own_network`].
    pub fn inflict(self, binary: &str, span: Duration) -> Result<Healing> {
        let firewall = Firewall::new()?;
        let site = Site::start(binary, |plan| {
            Plan { hosts: HOSTS, etcd: true, port_as_group: true, ..plan }
                .flag(Role::LogServer, "--budget=1GB")
        })?;
        site.cluster.nodes.iter().try_for_each(|node| firewall.watch(node))?;
        let stream = |name| site.create_stream(name, StreamSettings::default());
        let loads = [
            Load::start(&site, &stream("writes")?, WRITES),
            Load::start_committing(&site, &stream("commits")?, COMMITS),
        ];
        site.wait_until_whole()?;
        loads.iter().try_for_each(|load| load.advance(1000))?;

        self.strike(&site, &firewall)?;
        let healed_after =
            self.await_healing(&site, &loads, span).with_context(|| format!("{self:?} did not heal"))?;
        firewall.mend()?;
        let mended = site.env.now();
        site.wait_until_whole()?;
        let whole_after = site.env.now() - mended;

        loads.iter().for_each(Load::wind_down);
        loads.into_iter().try_for_each(|load| load.stop(&site)?.check(&site))?;
        Ok(Healing { healed_after, whole_after })
    }

    fn strike(self, site: &Site, firewall: &Firewall) -> Result<()> {
        let cut_off = |node, role| firewall.cut(site.nodes(role).map(|other| (node, other)));
        match self {
            Self::LeaderReachesNoHost => {
                let name = site.run(site.client.status())?.leader;
                let leader = site.nodes(Role::Controller).find(|it| it.name == name.as_str());
                cut_off(leader.context("the leader is a stranger")?, Role::Host)
            }
            Self::HostDropsLargePackets => firewall.limit_packets(victim(site), LARGEST_PACKET_BYTES),
            Self::HostReachesNoStorage => cut_off(victim(site), Role::FileStore),
            Self::HostReachesNoLogServer => cut_off(victim(site), Role::LogServer),
            Self::RandomLinks { seed } => firewall.cut(random_links(site, Rng::with_seed(seed))),
        }
    }

    fn await_healing(self, site: &Site, loads: &[Load], span: Duration) -> Result<Duration> {
        let (began, mut healed_after) = (site.env.now(), Duration::ZERO);
        if self == Self::HostReachesNoStorage {
            // Writers would stall only once the log was full.
            let is_relieved = |status: &Status| {
                status
                    .hosts
                    .iter()
                    .all(|it| it.name.as_str() != victim(site).name || it.containers.is_empty())
            };
            site.wait_until("the host to lose its container", is_relieved)?;
            healed_after = site.env.now() - began;
        }
        while site.env.now() < began + span {
            for load in loads {
                // Enough events to reach every host.
                load.advance(32)?;
                if load.take_longest_wait() > STALL {
                    healed_after = site.env.now() - began;
                }
            }
        }
        Ok(healed_after)
    }
}

fn victim(site: &Site) -> &Node {
    site.nodes(Role::Host).nth(1).expect("there are several hosts")
}

fn random_links(site: &Site, mut rng: Rng) -> Vec<(&Node, &Node)> {
    let mut nodes = Vec::new();
    for (role, working) in
        [(Role::FileStore, 1), (Role::Controller, 1), (Role::Host, 2), (Role::LogServer, 3)]
    {
        let mut of_role = Vec::from_iter(site.nodes(role));
        rng.shuffle(&mut of_role);
        nodes.extend(of_role.into_iter().enumerate().map(|(at, node)| (node, at < working)));
    }
    let pairs = nodes.iter().enumerate().flat_map(|(at, a)| nodes[..at].iter().map(move |b| (a, b)));
    let breakable = pairs.filter(|((_, a_works), (_, b_works))| !(*a_works && *b_works));
    breakable.filter(|_| rng.u8(..6) == 0).map(|(a, b)| (a.0, b.0)).collect()
}
