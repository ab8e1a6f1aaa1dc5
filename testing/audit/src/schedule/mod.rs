//! Draws a run's faults from its seed: rounds of a few that overlap, with the cluster whole between rounds.
//!
//! To stay inside the fault model, data is lost unannounced only from one minority of log servers, the frail ones. Any
//! other disk is wiped only once the store has said that this is safe, in a round that loses nothing else.

mod procedures;

use std::time::Duration;

use fastrand::Rng;
use strum::VariantArray;

use crate::chore::Step;
use crate::cluster::{End, Role, Shape, Weather};
use crate::stutter::Rhythm;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
pub enum Kind {
    KillHost,
    KillControllers,
    KillLogServer,
    KillMachine,
    KillEverything,
    FreezeHost,
    FreezeControllers,
    FreezeLogServer,
    Partition,
    OneWayPartition,
    LoseQuorum,
    LoseEtcdMember,
    LoseEtcd,
    WipedDisk,
    OldDisk,
    DamagedDisk,
    FullDisk,
    ClockJump,
    SlowStorage,
    FailingStorage,
    DrainHost,
    DrainLogServer,
    RemoveHost,
    RemoveLogServer,
    RollingRestart,
    ReplaceEveryDisk,
    LoseZone,
    CutOffZone,
    StutteringHost,
    StutteringLogServer,
    StutteringMachine,
    StutteringLeader,
    HostCutFromLogServers,
    HostCutFromStorage,
    HostCutFromHosts,
    MoveLosesOwner,
    MoveLosesSuccessor,
    Flood,
    ChokedMachine,
    ChokedCluster,
    StarvedOfCpu,
}

use Kind::*;

impl Kind {
    pub fn needs_root(self) -> bool {
        matches!(self, Partition | OneWayPartition | CutOffZone | FullDisk)
            || matches!(self, HostCutFromLogServers | HostCutFromStorage | HostCutFromHosts)
            || matches!(self, ChokedMachine | ChokedCluster)
    }

    /// Whether it aims at verdicts and planned moves. Those need the rest of the cluster to be fairly well.
    pub fn aims_at_failover(self) -> bool {
        self >= StutteringHost && !self.is_overload()
    }

    /// These come on top of a round's other faults.
    fn is_overload(self) -> bool {
        self >= Flood
    }

    pub fn count(aims_at_failover: bool) -> usize {
        Self::VARIANTS
            .iter()
            .filter(|kind| !kind.is_overload() && kind.aims_at_failover() == aims_at_failover)
            .count()
    }
}

/// Nodes are named by their places in [`Shape::places`].
#[derive(Clone, Debug, PartialEq)]
pub enum Harm {
    Kill(Vec<usize>),
    Freeze(Vec<usize>),
    Stutter(Vec<usize>, Rhythm),
    /// Whichever controller leads as it begins.
    StutterLeader(Rhythm),
    /// Nothing gets from the first side to the second, nor back if `both_ways`.
    Cut {
        from: Vec<End>,
        to: Vec<End>,
        both_ways: bool,
    },
    Wipe(usize),
    /// Puts back the copy that was last kept.
    Restore(usize),
    Damage {
        node: usize,
        seed: u64,
        while_running: bool,
    },
    /// Long-term storage fails meanwhile, so that the journals have to grow.
    Fill(Vec<usize>),
    Shift {
        nodes: Vec<usize>,
        seconds: i64,
    },
    /// Flags for `anabranch file-store set`.
    Storage(Vec<String>),
    /// It takes as long as it takes, and heals itself.
    Chore(Vec<Step>),
    /// Long-term storage fails at first, or the logs would soon have no need of what is wiped.
    DiskChore(Vec<Step>),
    /// Further clients offer all that they can.
    Flood,
    /// Each node sends and gets only so many packets a second, and the rest are dropped.
    Choke {
        nodes: Vec<usize>,
        packets_per_s: u32,
    },
    /// They share one core.
    Starve(Vec<usize>),
}

impl Harm {
    /// A round has one chore at most, and then no other loss of data.
    fn clashes_with(&self, other: &Self) -> bool {
        let is_chore = |harm: &Self| matches!(harm, Self::Chore(_) | Self::DiskChore(_));
        let loses = |harm: &Self| matches!(harm, Self::Wipe(_) | Self::Restore(_) | Self::Damage { .. });
        [self, other].into_iter().any(is_chore)
            && [self, other].into_iter().all(|harm| is_chore(harm) || loses(harm))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub kind: Kind,
    pub harm: Harm,
    /// From the start of its round.
    pub starts: Duration,
    pub lasts: Duration,
}

pub struct Schedule {
    pub shape: Shape,
    /// The log servers that may lose data.
    pub frail: Vec<usize>,
    pub rounds: Vec<Vec<Fault>>,
    /// One for each round.
    pub weathers: Vec<Weather>,
    /// For each round, whether connections are reset throughout it.
    pub resets: Vec<bool>,
    /// Progress is required after so many rounds. Those in between strike a cluster that is still recovering.
    pub progress_every: usize,
}

impl Schedule {
    /// The most faults in a round, unless a run asks for more.
    pub const AT_ONCE: u8 = 3;

    pub fn draw(seed: u64, faults: usize, failover_faults: usize, kinds: &[Kind]) -> Self {
        Self::draw_up_to(Self::AT_ONCE, seed, faults, failover_faults, kinds)
    }

    /// The faults that aim at failover come last, in smaller rounds of their own, so their number changes none of the others.
    pub fn draw_up_to(at_once: u8, seed: u64, faults: usize, failover_faults: usize, kinds: &[Kind]) -> Self {
        let mut rng = Rng::with_seed(seed);
        let shape = Shape::draw(&mut rng);
        let mut draw = Draw { rng, shape, frail: Vec::new() };
        draw.frail = draw.some(Role::LogServer, shape.copies / 2);
        let (failover, others): (Vec<_>, Vec<_>) =
            kinds.iter().filter(|kind| !kind.is_overload()).partition(|kind| kind.aims_at_failover());
        let (mut rounds, mut weathers, mut resets) = (Vec::new(), Vec::new(), Vec::new());
        for (faults, kinds, most_at_once) in
            [(faults, others, at_once), (failover_faults, failover, at_once.div_ceil(2))]
        {
            let drawn = draw.rounds(faults, &kinds, most_at_once);
            weathers.extend(drawn.iter().map(|_| Weather::draw(&mut draw.rng)));
            resets.extend(drawn.iter().map(|_| draw.rng.u8(..3) == 0));
            rounds.extend(drawn);
        }
        Self { shape, frail: draw.frail, rounds, weathers, resets, progress_every: 1 }
    }

    /// Adds each to a round at random. The other faults stay as they are.
    pub fn add_overloads(&mut self, seed: u64, count: usize, kinds: &[Kind]) {
        let mut draw = Draw { rng: Rng::with_seed(!seed), shape: self.shape, frail: self.frail.clone() };
        for &kind in kinds.iter().filter(|kind| kind.is_overload()).cycle().take(count) {
            if let Some(round) = draw.rng.choice(&mut self.rounds) {
                round.push(draw.fault(kind));
            }
        }
    }
}

struct Draw {
    rng: Rng,
    shape: Shape,
    frail: Vec<usize>,
}

impl Draw {
    /// Every kind comes up once before any comes up again.
    fn rounds(&mut self, faults: usize, kinds: &[Kind], most_at_once: u8) -> Vec<Vec<Fault>> {
        let (mut deck, mut rounds) = (Vec::new(), Vec::<Vec<Fault>>::new());
        let ends_one_in = most_at_once.max(Schedule::AT_ONCE);
        for _ in 0..faults {
            if deck.is_empty() {
                deck = kinds.to_vec();
                self.rng.shuffle(&mut deck);
            }
            let fault = self.fault(deck.pop().expect("there are kinds to draw from"));
            let has_room = |round: &[Fault]| {
                round.len() < most_at_once.into()
                    && !round.iter().any(|other| other.harm.clashes_with(&fault.harm))
            };
            match rounds.last_mut().filter(|round| has_room(round) && self.rng.u8(..ends_one_in) > 0) {
                Some(round) => round.push(fault),
                None => rounds.push(vec![fault]),
            }
        }
        rounds
    }

    /// The longest is 20 s, as is the pause in workloads/paused-owner.toml.
    fn fault(&mut self, kind: Kind) -> Fault {
        let lasts_ms = match (kind, self.rng.u8(..10)) {
            (FailingStorage | SlowStorage | FullDisk | DrainLogServer | RemoveLogServer, 0..5)
            | (ReplaceEveryDisk, _)
            | (_, 0) => self.rng.u64(8000..=20_000),
            _ if kind.aims_at_failover() || kind.is_overload() => self.rng.u64(4000..12_000),
            (_, 1..3) => self.rng.u64(0..1000),
            _ => self.rng.u64(1000..5000),
        };
        let starts = Duration::from_millis(self.rng.u64(..2500));
        Fault { kind, harm: self.harm(kind), starts, lasts: Duration::from_millis(lasts_ms) }
    }

    fn harm(&mut self, kind: Kind) -> Harm {
        let Shape { log_servers, copies, hosts, .. } = self.shape;
        let (frail, few) = (self.frail[self.rng.usize(..self.frail.len())], self.rng.usize(1..=3));
        match kind {
            KillHost => Harm::Kill(self.some(Role::Host, few.min(hosts - 1))),
            KillControllers => Harm::Kill(self.some(Role::Controller, few)),
            KillLogServer => Harm::Kill(self.some(Role::LogServer, 1)),
            KillMachine => Harm::Kill(self.machine()),
            KillEverything => Harm::Kill(self.nodes(|_, _| true)),
            FreezeHost => Harm::Freeze(self.some(Role::Host, 1)),
            FreezeControllers => Harm::Freeze(self.some(Role::Controller, few.min(2))),
            FreezeLogServer => Harm::Freeze(self.some(Role::LogServer, 1)),
            Partition | OneWayPartition => self.cut(kind == Partition),
            LoseQuorum => self.stop(Role::LogServer, log_servers - copies / 2),
            LoseEtcdMember => self.stop(Role::Etcd, 1),
            LoseEtcd => self.stop(Role::Etcd, 3),
            LoseZone | CutOffZone => self.lose_zone(kind == CutOffZone),
            WipedDisk => Harm::Wipe(frail),
            OldDisk => Harm::Restore(frail),
            DamagedDisk => {
                Harm::Damage { node: frail, seed: self.rng.u64(..), while_running: self.rng.bool() }
            }
            FullDisk => Harm::Fill(self.some(Role::LogServer, few)),
            ClockJump => {
                let seconds =
                    [5, 90, 7200, 40 * 86_400][self.rng.usize(..4)] * if self.rng.bool() { 1 } else { -1 };
                let mut nodes = self.nodes(|role, _| role != Role::Etcd);
                nodes.retain(|_| self.rng.bool());
                Harm::Shift { nodes, seconds }
            }
            SlowStorage => Harm::Storage(vec![
                format!("--write-cap={}", self.rng.u32(..300_000)),
                format!("--latency={}ms", self.rng.u32(..3000)),
            ]),
            FailingStorage if few == 1 => self.stop(Role::FileStore, 1),
            FailingStorage => Harm::Storage(vec!["--outage".into()]),
            DrainHost | RemoveHost => Harm::Chore(self.take_out_host(kind == RemoveHost)),
            DrainLogServer | RemoveLogServer => {
                Harm::DiskChore(self.take_out_log_server(kind == RemoveLogServer, frail))
            }
            RollingRestart => {
                Harm::Chore(self.restart_in_turn([Role::Host, Role::LogServer, Role::Controller][few - 1]))
            }
            ReplaceEveryDisk => Harm::DiskChore(self.replace_disks()),
            StutteringHost => Harm::Stutter(self.some(Role::Host, 1), Rhythm::draw(&mut self.rng)),
            StutteringLogServer => Harm::Stutter(self.some(Role::LogServer, 1), Rhythm::draw(&mut self.rng)),
            StutteringMachine => {
                let pair = |role, index| index == few - 1 && matches!(role, Role::Host | Role::LogServer);
                Harm::Stutter(self.nodes(pair), Rhythm::draw(&mut self.rng))
            }
            StutteringLeader => Harm::StutterLeader(Rhythm::draw(&mut self.rng)),
            HostCutFromLogServers => self.cut_host_from(Role::LogServer),
            HostCutFromStorage => self.cut_host_from(Role::FileStore),
            HostCutFromHosts => self.cut_host_from(Role::Host),
            MoveLosesOwner | MoveLosesSuccessor => Harm::Chore(self.interrupt_moves(kind == MoveLosesOwner)),
            Flood => Harm::Flood,
            ChokedMachine => Harm::Choke { nodes: self.machine(), packets_per_s: self.rng.u32(50..1000) },
            ChokedCluster => {
                Harm::Choke { nodes: self.nodes(|_, _| true), packets_per_s: self.rng.u32(200..2000) }
            }
            StarvedOfCpu => Harm::Starve(self.nodes(|_, _| true)),
        }
    }

    /// Every third node of each role, a member of etcd among them. Long-term storage and clients are in no zone.
    fn lose_zone(&mut self, is_cut_off: bool) -> Harm {
        let zone = self.rng.usize(..Shape::ZONES);
        let [inside, outside] = [true, false].map(|is_inside| {
            self.nodes(|role, index| role != Role::FileStore && (index % Shape::ZONES == zone) == is_inside)
        });
        if is_cut_off {
            let [from, to] = [inside, outside].map(|nodes| nodes.into_iter().map(End::Node).collect());
            return Harm::Cut { from, to, both_ways: true };
        }
        if self.rng.bool() { Harm::Kill(inside) } else { Harm::Freeze(inside) }
    }

    fn stop(&mut self, role: Role, count: usize) -> Harm {
        let nodes = self.some(role, count);
        if self.rng.bool() { Harm::Kill(nodes) } else { Harm::Freeze(nodes) }
    }

    /// Parts a host, a machine or a random half from the rest. The clients are on either side, or reach both.
    fn cut(&mut self, both_ways: bool) -> Harm {
        let mut rest = self.nodes(|_, _| true);
        let parted = match self.rng.u8(..3) {
            0 => self.some(Role::Host, 1),
            1 => self.machine(),
            _ => rest.iter().copied().filter(|_| self.rng.bool()).collect(),
        };
        rest.retain(|node| !parted.contains(node));
        let mut sides = [parted, rest].map(|side| side.into_iter().map(End::Node).collect::<Vec<_>>());
        if let Some(side) = sides.get_mut(self.rng.usize(..4)) {
            side.push(End::Clients);
        }
        self.rng.shuffle(&mut sides);
        let [from, to] = sides;
        Harm::Cut { from, to, both_ways }
    }

    /// The host still reaches the clients, and every other role.
    fn cut_host_from(&mut self, role: Role) -> Harm {
        let host = self.some(Role::Host, 1)[0];
        let others = self.nodes(|other, _| other == role).into_iter().filter(|&node| node != host);
        Harm::Cut {
            from: vec![End::Node(host)],
            to: others.map(End::Node).collect(),
            both_ways: self.rng.bool(),
        }
    }

    fn machine(&mut self) -> Vec<usize> {
        let machine = self.rng.usize(..3);
        self.nodes(|role, index| index == machine && role != Role::FileStore)
    }

    fn some(&mut self, wanted: Role, count: usize) -> Vec<usize> {
        let mut nodes = self.nodes(|role, _| role == wanted);
        self.rng.shuffle(&mut nodes);
        nodes.truncate(count);
        nodes
    }

    fn nodes(&self, wanted: impl Fn(Role, usize) -> bool) -> Vec<usize> {
        let places = self.shape.places().into_iter().enumerate();
        places.filter(|&(_, (role, index))| wanted(role, index)).map(|(node, _)| node).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_seed_decides_the_faults_and_a_deck_has_every_kind() {
        let draw = |seed| {
            let mut schedule = Schedule::draw(seed, Kind::count(false), Kind::count(true), Kind::VARIANTS);
            schedule.add_overloads(seed, 4, Kind::VARIANTS);
            schedule.rounds
        };
        assert_eq!(draw(1), draw(1));
        assert_ne!(draw(1), draw(2));
        assert_eq!(
            draw(1).concat().iter().map(|fault| fault.kind).collect::<BTreeSet<_>>(),
            Kind::VARIANTS.iter().copied().collect()
        );
    }

    #[test]
    fn nothing_else_loses_data_while_a_chore_trusts_the_stores_word() {
        let draw =
            |seed| [Schedule::AT_ONCE, 8].map(|it| Schedule::draw_up_to(it, seed, 200, 50, Kind::VARIANTS));
        for round in (0..100).flat_map(draw).flat_map(|schedule| schedule.rounds) {
            let count = |kinds: &[Kind]| round.iter().filter(|fault| kinds.contains(&fault.kind)).count();
            let chores = round
                .iter()
                .filter(|fault| matches!(fault.harm, Harm::Chore(_) | Harm::DiskChore(_)))
                .count();
            assert!(chores == 0 || chores + count(&[WipedDisk, OldDisk, DamagedDisk]) == 1, "{round:?}");
        }
    }

    #[test]
    fn only_a_minority_of_copies_loses_data_unannounced() {
        for schedule in (0..100).map(|seed| Schedule::draw(seed, 200, 50, Kind::VARIANTS)) {
            let losers = schedule.rounds.concat().into_iter().filter_map(|fault| match fault.harm {
                Harm::Wipe(node) | Harm::Restore(node) | Harm::Damage { node, .. } => Some(node),
                _ => None,
            });
            assert!((1..=schedule.shape.copies / 2).contains(&losers.collect::<BTreeSet<_>>().len()));
        }
    }
}
