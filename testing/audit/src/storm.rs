//! Carries out a schedule on a cluster under load, and requires progress between its rounds.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use anabranch_processes::wait_for;
use anyhow::{Context, Result};

use crate::chore::{Chore, Step};
use crate::cluster::{Cluster, Disk, End, Network, Node, Role, Tap, Weather, cores};
use crate::load::{Load, STALLED_AFTER};
use crate::record::Fact;
use crate::schedule::{Fault, Harm, Kind, Schedule};
use crate::stutter::Stutter;

const WATCH_EVERY: Duration = Duration::from_millis(200);
/// So an old copy is from the round before, or from up to this many rounds ago.
const COPY_EVERY_ROUNDS: usize = 3;

pub struct Storm<'a> {
    /// Begins each line that it prints.
    pub label: String,
    pub cluster: &'a mut Cluster,
    pub load: &'a Load,
    pub chore: Option<Chore>,
    /// By their faults' places in the round.
    pub stutters: BTreeMap<usize, Stutter>,
    /// Without one, datagrams are left alone.
    pub tap: Option<&'a Tap>,
}

impl Storm<'_> {
    /// Stops early if progress does. Tells how many faults of each kind ran.
    pub fn run(&mut self, schedule: &Schedule) -> Result<BTreeMap<Kind, usize>> {
        let mut counts = BTreeMap::new();
        let mut rounds = schedule.rounds.iter().enumerate().peekable();
        while (rounds.peek().is_some_and(|(number, _)| number % schedule.progress_every > 0)
            || self.progresses()?)
            && let Some((number, round)) = rounds.next()
        {
            if number % COPY_EVERY_ROUNDS == 0 {
                schedule.frail.iter().try_for_each(|&node| keep_copy(&mut self.cluster.nodes[node]))?;
            }
            if !self.shares_nodes(round)? {
                return Ok(counts);
            }
            self.change_weather(schedule.weathers[number])?;
            if schedule.resets[number] { self.run_round_with_resets(round) } else { self.run_round(round) }?;
            round.iter().for_each(|fault| *counts.entry(fault.kind).or_default() += 1);
            if !self.finishes_chore()? {
                return Ok(counts);
            }
        }
        if self.load.forbid_drains()? {
            self.chore = Some(Chore::new(&[Step::Wait]));
            self.finishes_chore()?;
        }
        Ok(counts)
    }

    /// What an owner has in memory could hide a loss from the final read.
    pub fn restart_owners(&mut self) -> Result<()> {
        let nodes = &self.cluster.nodes;
        let is_owner = |node: &usize| matches!(nodes[*node].role, Role::Host | Role::Controller);
        let kill = Harm::Kill((0..nodes.len()).filter(is_owner).collect());
        self.say(self.describe(&kill));
        self.inflict(0, &kill)?;
        self.heal(0, &kill)?;
        self.progresses().map(drop)
    }

    /// The load drains hosts only in rounds that have no operator, so that each flag has one master.
    fn shares_nodes(&self, round: &[Fault]) -> Result<bool> {
        if round.iter().any(|fault| matches!(fault.harm, Harm::Chore(_) | Harm::DiskChore(_))) {
            return self.load.forbid_drains();
        }
        self.load.allow_drains();
        Ok(true)
    }

    /// It is not healed with the round's faults, since progress must not need datagrams.
    fn change_weather(&self, weather: Weather) -> Result<()> {
        let Some(tap) = self.tap else { return Ok(()) };
        self.say(format!("{weather:?}"));
        tap.copy_up_to(weather.most_copies);
        self.network()?.lose_datagrams(weather)
    }

    /// With the other faults healed, no step may hang.
    pub fn finishes_chore(&mut self) -> Result<bool> {
        let healed = Instant::now();
        while let Some(chore) = &self.chore
            && let Some(step) = chore.step()
        {
            if chore.since.max(healed).elapsed() > STALLED_AFTER {
                let what = format!("the operator's {} has not ended", self.describe_step(step));
                self.load.recorder().add(Fact::Stalled { what });
                return Ok(false);
            }
            self.watch()?;
            thread::sleep(WATCH_EVERY);
        }
        Ok(true)
    }

    pub fn watch(&mut self) -> Result<()> {
        while let Some(chore) = &mut self.chore
            && let Some(step) = chore.advance(self.cluster)?
        {
            self.say(format!("  done: {}", self.describe_step(step)));
        }
        self.cluster.watch(self.load.recorder())
    }

    pub fn progresses(&mut self) -> Result<bool> {
        let (start, mut last, mut patient) = (Instant::now(), String::new(), Duration::ZERO);
        let progressed = self.load.require_progress(|idle| {
            idle.first().inspect(|&name| last.clone_from(name));
            // The others give up or are killed by chance, so a long wait for them says little about the store.
            if idle.iter().any(|name| name.starts_with("Patient")) {
                patient = start.elapsed();
            }
            self.cluster.watch(self.load.recorder())
        })?;
        let how = if progressed { "every client has made progress" } else { "STALLED" };
        self.say(format!(
            "{how} after {:.1?}, the patient after {patient:.1?}. The last: {last}",
            start.elapsed()
        ));
        self.cluster.record_occurrences(self.load.recorder())?;
        self.cluster.nodes.iter_mut().for_each(|node| node.may_stop = false);
        Ok(progressed)
    }

    fn run_round_with_resets(&mut self, round: &[Fault]) -> Result<()> {
        let id = round.len();
        if let Err(error) = self.network().and_then(|network| network.reset_connections(id)) {
            self.say(format!("NOT TESTED: resets. {error:#}"));
            return self.run_round(round);
        }
        self.say("connections are reset throughout this round".into());
        self.run_round(round)?;
        self.network()?.mend(id)
    }

    fn run_round(&mut self, round: &[Fault]) -> Result<()> {
        self.run_round_for(round, Duration::MAX)?;
        // Another fault may have kept a healing from reaching the store.
        wait_for("long-term storage to take its settings", || {
            self.cluster.watch(self.load.recorder())?;
            Ok(self.cluster.set_storage(&[]).ok())
        })
    }

    /// Whatever is not healed within `limit` stays as it is.
    pub fn run_round_for(&mut self, round: &[Fault], limit: Duration) -> Result<()> {
        let ends = round
            .iter()
            .enumerate()
            .flat_map(|(id, fault)| [(fault.starts, false, id), (fault.starts + fault.lasts, true, id)]);
        let mut steps: Vec<_> = ends.collect();
        steps.sort();
        let start = Instant::now();
        for (at, heals, id) in steps {
            while let Some(left) = at.min(limit).checked_sub(start.elapsed()) {
                self.watch()?;
                self.stutter_for(left.min(WATCH_EVERY))?;
            }
            if at > limit {
                break;
            }
            let Fault { kind, harm, lasts, .. } = &round[id];
            if heals {
                self.heal(id, harm)?;
            } else {
                self.say(format!("{kind:?} for {lasts:.1?}: {}", self.describe(harm)));
                self.inflict(id, harm)?;
            }
        }
        Ok(())
    }

    /// It only waits if no node stutters.
    fn stutter_for(&mut self, span: Duration) -> Result<()> {
        let end = Instant::now() + span;
        while Instant::now() < end {
            self.stutters.values_mut().try_for_each(|it| it.stall_if_due(&mut self.cluster.nodes))?;
            let next = self.stutters.values().map(|it| it.next_stall).fold(end, Instant::min);
            thread::sleep(next.saturating_duration_since(Instant::now()));
        }
        Ok(())
    }

    pub fn inflict(&mut self, id: usize, harm: &Harm) -> Result<()> {
        let all = &mut self.cluster.nodes;
        match *harm {
            Harm::Kill(ref nodes) => {
                // Killing waits for each to go, so they are first stopped together.
                nodes.iter().try_for_each(|&node| all[node].freeze())?;
                nodes.iter().try_for_each(|&node| all[node].kill())
            }
            Harm::Freeze(ref nodes) => nodes.iter().try_for_each(|&node| all[node].freeze()),
            Harm::Stutter(ref nodes, rhythm) => {
                self.stutters.insert(id, Stutter::new(nodes.clone(), rhythm));
                Ok(())
            }
            Harm::StutterLeader(rhythm) => {
                let leaders = self.cluster.leaders()?;
                if leaders.is_empty() {
                    self.say("NOT TESTED: no controller says that it leads".into());
                }
                self.inflict(id, &Harm::Stutter(leaders, rhythm))
            }
            Harm::Cut { ref from, ref to, both_ways } => {
                let mut pairs: Vec<_> =
                    from.iter().flat_map(|&from| to.iter().map(move |&to| (from, to))).collect();
                if both_ways {
                    pairs.extend(pairs.clone().into_iter().map(|(from, to)| (to, from)));
                }
                self.network()?.cut(id, &pairs)
            }
            Harm::Flood => {
                self.load.flood(true);
                Ok(())
            }
            Harm::Choke { ref nodes, packets_per_s } => self.network()?.choke(id, nodes, packets_per_s),
            Harm::Starve(ref nodes) => {
                let core = cores::any()?;
                nodes.iter().try_for_each(|&node| all[node].confine_to(&core))
            }
            Harm::Wipe(node) => all[node].wipe(),
            Harm::Chore(ref steps) => {
                self.chore = Some(Chore::new(steps));
                Ok(())
            }
            Harm::DiskChore(ref steps) => {
                self.inflict(id, &Harm::Storage(vec!["--outage".into()]))?;
                self.inflict(id, &Harm::Chore(steps.clone()))
            }
            Harm::Restore(node) => all[node].kill().and_then(|()| {
                disk(&all[node]).unfill()?;
                disk(&all[node]).restore_copy()
            }),
            Harm::Damage { node, seed, while_running } => {
                if while_running { all[node].freeze() } else { all[node].kill() }?;
                disk(&all[node]).damage(&mut fastrand::Rng::with_seed(seed))?;
                if while_running { all[node].revive() } else { Ok(()) }
            }
            Harm::Fill(ref nodes) => {
                for &node in nodes {
                    all[node].may_stop = true;
                    disk(&all[node]).fill()?;
                }
                self.inflict(id, &Harm::Storage(vec!["--outage".into()]))
            }
            Harm::Shift { ref nodes, seconds } => nodes
                .iter()
                .filter_map(|&node| all[node].clock.as_ref())
                .try_for_each(|clock| clock.shift(seconds)),
            Harm::Storage(ref flags) => {
                if self.cluster.set_storage(flags).is_err() {
                    self.say("long-term storage is down, so it took no settings".into());
                }
                Ok(())
            }
        }
    }

    pub fn heal(&mut self, id: usize, harm: &Harm) -> Result<()> {
        let all = &mut self.cluster.nodes;
        match *harm {
            Harm::Kill(ref nodes) | Harm::Freeze(ref nodes) => {
                nodes.iter().try_for_each(|&node| all[node].revive())
            }
            Harm::Stutter(..) | Harm::StutterLeader(_) => {
                self.stutters.remove(&id);
                Ok(())
            }
            Harm::Cut { .. } | Harm::Choke { .. } => self.network()?.mend(id),
            Harm::Flood => {
                self.load.flood(false);
                Ok(())
            }
            Harm::Starve(ref nodes) => {
                let cores = cores::all()?;
                nodes.iter().try_for_each(|&node| all[node].confine_to(&cores))
            }
            Harm::Wipe(node) | Harm::Restore(node) | Harm::Damage { node, .. } => all[node].revive(),
            Harm::Fill(ref nodes) => {
                nodes.iter().try_for_each(|&node| disk(&all[node]).unfill())?;
                self.inflict(id, &Harm::Storage(Vec::new()))
            }
            Harm::Shift { ref nodes, .. } => {
                self.inflict(id, &Harm::Shift { nodes: nodes.clone(), seconds: 0 })
            }
            Harm::Chore(_) => Ok(()),
            Harm::Storage(_) | Harm::DiskChore(_) => self.inflict(id, &Harm::Storage(Vec::new())),
        }
    }

    pub fn network(&self) -> Result<&Network> {
        self.cluster.network.as_ref().context("there are no network namespaces")
    }

    pub fn describe(&self, harm: &Harm) -> String {
        let name = |&node: &usize| self.cluster.nodes[node].name.as_str();
        let list = |nodes: &[usize]| nodes.iter().map(name).collect::<Vec<_>>().join(" ");
        let side = |ends: &[End]| {
            let names = ends.iter().map(|end| if let End::Node(node) = end { name(node) } else { "clients" });
            names.collect::<Vec<_>>().join(" ")
        };
        match harm {
            Harm::Kill(nodes) => format!("kill {}", list(nodes)),
            Harm::Freeze(nodes) => format!("freeze {}", list(nodes)),
            Harm::Stutter(nodes, rhythm) => format!("{}, {rhythm:?}", list(nodes)),
            Harm::StutterLeader(rhythm) => format!("{rhythm:?}"),
            Harm::Fill(nodes) | Harm::Starve(nodes) => list(nodes),
            Harm::Flood => "by further clients".into(),
            Harm::Choke { nodes, packets_per_s } => {
                format!("{packets_per_s} packets a second for {}", list(nodes))
            }
            Harm::Cut { from, to, .. } => format!("from {} to {}", side(from), side(to)),
            Harm::Damage { node, while_running: true, .. } => format!("{}, running", name(node)),
            Harm::Wipe(node) | Harm::Restore(node) | Harm::Damage { node, .. } => name(node).into(),
            Harm::Shift { nodes, seconds } => format!("{seconds:+} s on {}", list(nodes)),
            Harm::Storage(flags) => flags.join(" "),
            Harm::Chore(steps) | Harm::DiskChore(steps) => format!("{} steps", steps.len()),
        }
    }

    fn describe_step(&self, step: Step) -> String {
        let (verb, node) = match step {
            Step::Tell(verb, node) => (verb, node),
            Step::Begin(verb, node, span) => {
                return format!("{span:?} of {verb} {}", self.cluster.nodes[node].name);
            }
            Step::Freeze(node) => ("freeze", node),
            Step::Stop(node) => ("stop", node),
            Step::Wipe(node) => ("wipe", node),
            Step::Start(node) => ("start", node),
            Step::Wait | Step::Pause(_) => return format!("{step:?}").to_lowercase(),
        };
        format!("{verb} {}", self.cluster.nodes[node].name)
    }

    pub fn say(&self, text: String) {
        let at = self.load.recorder().now();
        let second = at.0 / 1_000_000;
        println!(
            "{} {:02}:{:02}:{:02} {text}",
            self.label,
            second / 3600 % 24,
            second / 60 % 60,
            second % 60
        );
        self.load.recorder().add(Fact::Note { at, text });
    }
}

pub fn disk(node: &Node) -> &Disk {
    node.disk.as_ref().expect("only log servers' disks are harmed")
}

pub fn keep_copy(node: &mut Node) -> Result<()> {
    node.freeze()?;
    disk(node).keep_copy()?;
    node.revive()
}
