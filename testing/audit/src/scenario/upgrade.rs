//! The runbook's rolling upgrade, from the build under test to the example of a next release in `formats/example`.
//!
//! The runbook's own commands are run. The load's clients are of the old build throughout.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anabranch_processes::{runbook, wait_for};
use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;

use super::rig::Rig;
use crate::cluster::Role;
use crate::record::{Answer, Call, Fact, Request, Rule, Time};
use crate::storm::disk;

const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// As the runbook calls them.
const RELEASES: [&str; 2] = ["0.5.0", "0.6.0"];
/// Each is a log server, a host or a controller.
const NODES: usize = 11;
const NEW_CLIENTS_EVENTS: usize = 30;

struct Operator<'a, 'b> {
    rig: &'a mut Rig<'b>,
    old: PathBuf,
    new: PathBuf,
    /// Each step, and when it ended.
    steps: Vec<(&'static str, Time)>,
}

/// If it `is_rough`, hosts restart undrained, and late copies of calls meet the other build. Writes may then wait.
pub fn rolling(rig: &mut Rig, next_build: &Path, is_rough: bool) -> Result<()> {
    let [mut define, upgrade, roll_back, finalise] = runbook::blocks("A rolling upgrade")?;
    let (old, new) = (rig.storm.cluster.binary.clone(), next_build.canonicalize()?);
    if is_rough {
        let (drains, rest): (Vec<_>, Vec<_>) =
            define.split_inclusive('\n').partition(|it| it.contains("drain host"));
        ensure!(drains.len() == 2, "the runbook no longer has one line that drains, and one that undrains");
        define = rest.concat();
    } else {
        rig.storm.load.stop_late_copies();
    }
    rig.progress()?;
    rig.create(&rig.client()?, "from-new-clients", 4)?;
    rig.operate(&[crate::chore::Step::Wait])?;
    let steps = vec![("the start", rig.recorder().now())];
    let mut operator = Operator { rig, old: old.clone(), new: new.clone(), steps };

    for (step, script, program, new_nodes) in [
        ("the upgrade", &upgrade, &new, NODES),
        ("the roll back", &roll_back, &old, 0),
        ("the second upgrade", &upgrade, &new, NODES),
    ] {
        operator.rig.note(step);
        operator.restart(operator.rig.all(&[Role::FileStore])[0], program)?;
        operator.run(&new, &format!("{define}{script}"))?;
        operator.check_releases(new_nodes, new_nodes == 0)?;
        operator.must_refuse("node notice 'too early'", "run `anabranch upgrade --finalise`")?;
        if new_nodes == 0 {
            operator.must_refuse("upgrade --finalise", "have not been started with release")?;
        }
        operator.end_step(step)?;
    }

    operator.rig.note("finalising");
    operator.run(&new, &finalise)?;
    operator.check_releases(NODES, true)?;
    operator.run(&new, "anabranch node notice finalised")?;
    operator.end_step("finalising")?;
    operator.rig.note("a rolling restart");
    operator.run(&old, &format!("{define}{upgrade}"))?;
    operator.end_step("a rolling restart in the new formats")?;
    if !is_rough {
        operator.check_waits()?;
    }

    operator.start_old_nodes()?;
    operator.rig.recover()?;
    operator.compare("the notice", Some("finalised"), operator.status(&new)?["notice"].as_str());
    let stored = operator.ask(&new, "anabranch read from-new-clients")?.lines().count();
    operator.compare("the new clients' events", NEW_CLIENTS_EVENTS * (operator.steps.len() - 1), stored);
    Ok(())
}

impl Operator<'_, '_> {
    fn compare<T: std::fmt::Debug>(&self, what: &str, expected: T, found: T) {
        self.rig.recorder().compare(Rule::RollingUpgrades, what, expected, found);
    }

    fn ask(&self, program: &Path, script: &str) -> Result<String> {
        runbook::run(&mut self.rig.storm.cluster.shell(program, script), |_, _| bail!("it needs no machine"))
    }

    fn run(&mut self, program: &Path, script: &str) -> Result<()> {
        let (mut shell, mut linked) = (self.rig.storm.cluster.shell(program, script), None);
        let ssh = |machine: &str, command: &[&str]| match command {
            ["sudo", "ln", "-sf", path, _] => {
                let release =
                    RELEASES.iter().position(|release| path.contains(release)).context("no such release")?;
                linked = Some([&self.old, &self.new][release].clone());
                Ok(())
            }
            ["sudo", "systemctl", "restart", unit] => {
                let role = unit.strip_prefix("anabranch@").context("no such unit")?;
                let node = self.rig.named(&format!("{role}-{}", runbook::machine_index(machine)?));
                self.restart(node, linked.as_ref().context("no program has been chosen")?)
            }
            _ => bail!("the audit cannot stand in for {command:?}"),
        };
        runbook::run(&mut shell, ssh).map(drop)
    }

    fn restart(&mut self, node: usize, program: &Path) -> Result<()> {
        self.rig.storm.watch()?;
        let cluster = &mut *self.rig.storm.cluster;
        cluster.nodes[node].stop()?;
        cluster.binary = program.into();
        cluster.relaunch(node)
    }

    /// A client of the new build writes too, slowly enough to use datagrams.
    fn end_step(&mut self, step: &'static str) -> Result<()> {
        let events = format!("for event in $(seq {NEW_CLIENTS_EVENTS}); do echo $event; sleep 0.02; done");
        self.ask(&self.new, &format!("{events} | anabranch write from-new-clients"))?;
        self.rig.progress()?;
        self.steps.push((step, self.rig.recorder().now()));
        Ok(())
    }

    fn status(&self, program: &Path) -> Result<Value> {
        Ok(self.ask(program, "anabranch status --json")?.parse()?)
    }

    fn check_releases(&self, new_nodes: usize, is_finalised: bool) -> Result<()> {
        for program in [&self.old, &self.new] {
            let releases = &self.status(program)?["releases"];
            let count = |of: &str, is_old: bool| {
                let all = releases[of].as_array().into_iter().flatten();
                all.filter(|it| (it["release"] == env!("CARGO_PKG_VERSION")) == is_old).count()
            };
            self.compare(
                "the old and the new nodes",
                [NODES - new_nodes, new_nodes],
                [true, false].map(|it| count("nodes", it)),
            );
            self.compare("whether old clients are shown", true, count("clients", true) > 0);
            self.compare("whether it is finalised", Some(is_finalised), releases["finalised"].as_bool());
        }
        Ok(())
    }

    fn must_refuse(&self, words: &str, advice: &str) -> Result<()> {
        let said = self.ask(&self.new, &format!("(anabranch {words}) 2>&1 || echo \"exit code $?\""))?;
        let is_refused = said.contains(advice) && said.ends_with("exit code 1\n");
        self.compare(&format!("whether `{words}` is refused, with {said:?},"), true, is_refused);
        Ok(())
    }

    /// A write whose client gave up counts for as long as it had waited by then.
    fn check_waits(&self) -> Result<()> {
        let facts = self.rig.recorder().read_so_far(self.rig.storm.cluster.evidence())?;
        let writes = Vec::from_iter(facts.into_iter().filter_map(|fact| match fact {
            Fact::Called(call @ Call { request: Request::Write(_), .. }) => Some(call),
            _ => None,
        }));
        for pair in self.steps.windows(2) {
            let [(_, start), (step, end)] = [pair[0], pair[1]];
            let writes = || writes.iter().filter(|it| (start..end).contains(&it.answered));
            let longest = writes().map(|it| Duration::from_micros(it.answered.0 - it.asked.0)).max();
            let (longest, saved) = (
                longest.context("nothing was written")?,
                writes().filter(|it| it.answer == Answer::Done).count(),
            );
            self.rig.storm.say(format!(
                "  in {step}, {saved} writes were saved, and the longest waited {} ms",
                longest.as_millis()
            ));
            self.compare(
                &format!("whether a wait of {longest:?} in {step} is short enough"),
                true,
                longest <= LONGEST_WAIT,
            );
        }
        Ok(())
    }

    /// Each must stop, say why, and change nothing.
    fn start_old_nodes(&mut self) -> Result<()> {
        for role in [Role::LogServer, Role::Controller, Role::Host] {
            let (place, old, new) = (self.rig.all(&[role])[0], self.old.clone(), self.new.clone());
            self.rig.kill(&[place])?;
            let look = |rig: &Rig| {
                let node = &rig.storm.cluster.nodes[place];
                let contents = (role == Role::LogServer).then(|| disk(node).contents()).transpose()?;
                anyhow::Ok((contents, std::fs::read_to_string(&node.log)?.lines().last().map(String::from)))
            };
            let (before, _) = look(self.rig)?;
            self.restart(place, &old)?;
            let status =
                wait_for("an old node to stop", || self.rig.storm.cluster.nodes[place].process.ended())?;
            let (after, said) = look(self.rig)?;
            let is_refused = !status.success()
                && said.as_ref().is_some_and(|it| it.contains("too old"))
                && before == after;
            self.compare(&format!("whether an old {role:?} is refused, with {said:?},"), true, is_refused);
            self.check_releases(NODES, true)?;
            self.rig.kill(&[place])?;
            self.restart(place, &new)?;
        }
        Ok(())
    }
}
