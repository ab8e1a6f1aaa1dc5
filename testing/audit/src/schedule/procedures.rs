//! The runbook's procedures, done by an operator who takes the store at its word the moment that it is given.

use std::time::Duration;

use super::Draw;
use crate::chore::Step::{self, *};
use crate::cluster::{Role, Setup, Shape};

impl Draw {
    pub(super) fn take_out_host(&mut self, removes: bool) -> Vec<Step> {
        let host = self.some(Role::Host, 1)[0];
        self.take_out(host, removes, vec![Wait])
    }

    /// With one to spare, what it held has been copied. So a frail one may lose its disk at the same moment, and the
    /// cluster becomes whole without it. Otherwise the frail one is taken out.
    pub(super) fn take_out_log_server(&mut self, removes: bool, frail: usize) -> Vec<Step> {
        let (server, crash) = (self.some(Role::LogServer, 1)[0], self.crash_owners());
        if self.shape.log_servers > self.shape.copies && server != frail {
            // While a zone's only server is drained, logs have two copies, and `node wait` rightly waits for it.
            let lacks_zone = !removes && self.is_alone_in_its_zone(server);
            let wait = if lacks_zone { Pause(Duration::from_secs(5)) } else { Wait };
            self.take_out(server, removes, [vec![Wipe(frail), Start(frail)], crash, vec![wait]].concat())
        } else {
            let pause = Pause(Duration::from_millis(self.rng.u64(..4000)));
            self.take_out(frail, removes, [crash, vec![pause]].concat())
        }
    }

    fn is_alone_in_its_zone(&self, server: usize) -> bool {
        let zone = self.shape.places()[server].1 % Shape::ZONES;
        let in_zone = self.nodes(|role, index| role == Role::LogServer && index % Shape::ZONES == zone);
        self.shape.setup == Setup::Zones && in_zone == [server]
    }

    /// Drains a host and gives it its containers back, and strikes one end of each move while it is under way.
    /// Nothing public names the successor of a drained host, so that is some or all of the others.
    pub(super) fn interrupt_moves(&mut self, strikes_owner: bool) -> Vec<Step> {
        let mut others = self.some(Role::Host, self.shape.hosts);
        let host = others.remove(0);
        let mut steps = Vec::new();
        for (verb, strikes_host) in [("drain", strikes_owner), ("undrain", !strikes_owner)] {
            let struck = if strikes_host { &[host] } else { &others[..self.rng.usize(1..=others.len())] };
            let most_ms = [5, 30, 150][self.rng.usize(..3)];
            // Nothing would move to a host that is still sick.
            steps.extend([Wait, Begin(verb, host, Duration::from_millis(self.rng.u64(..most_ms)))]);
            steps.extend(struck.iter().copied().map(Freeze));
            if self.rng.bool() {
                steps.extend(struck.iter().copied().map(Wipe));
            }
            steps.push(Pause(Duration::from_millis(self.rng.u64(..2500))));
            steps.extend(struck.iter().copied().map(Start));
            steps.push(Tell(verb, host));
        }
        steps.push(Wait);
        steps
    }

    pub(super) fn restart_in_turn(&self, wanted: Role) -> Vec<Step> {
        let nodes = self.nodes(|role, _| role == wanted);
        nodes.into_iter().flat_map(|node| [Wait, Stop(node), Start(node)]).chain([Wait]).collect()
    }

    /// The frail go first, since they may have damage that nobody has noticed.
    pub(super) fn replace_disks(&mut self) -> Vec<Step> {
        let mut servers = self.some(Role::LogServer, self.shape.log_servers);
        servers.sort_by_key(|server| !self.frail.contains(server));
        let steps = servers.into_iter().flat_map(|server| [Wait, Wipe(server), Start(server)]);
        steps.chain(self.crash_owners()).chain([Wait]).collect()
    }

    /// A node that is removed may be dead already.
    fn take_out(&mut self, node: usize, removes: bool, while_away: Vec<Step>) -> Vec<Step> {
        let mut steps = vec![Wait];
        steps.extend((removes && self.rng.bool()).then_some(Stop(node)));
        steps.extend([Tell(if removes { "remove" } else { "drain" }, node), Wipe(node)]);
        steps.extend(while_away);
        steps.push(Start(node));
        steps.extend((!removes).then_some(Tell("undrain", node)));
        steps.push(Wait);
        steps
    }

    /// An owner that lives never reads its log again, and would hide a loss.
    fn crash_owners(&self) -> Vec<Step> {
        let owners = self.nodes(|role, _| matches!(role, Role::Host | Role::Controller));
        [Wipe, Start].into_iter().flat_map(|step| owners.iter().copied().map(step)).collect()
    }
}
