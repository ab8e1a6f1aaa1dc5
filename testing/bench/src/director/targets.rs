//! Chooses whom a fault hits.
//!
//! Candidates are ranked: first what the workload describes, in random order, and then the rest of the role, in case
//! `count` asks for more. One that an earlier fault is holding down goes last, since hitting it would test nothing.

use std::collections::BTreeSet;

use fastrand::Rng;

use super::view::{View, index_of};
use crate::history::Target;
use crate::workload::{CONTROLLERS, Role, Workload};

pub struct Circumstances<'a> {
    pub view: &'a View,
    /// That the commit wrote to, or that the scale seals.
    pub segments: Vec<u64>,
    pub workers_with_input: Vec<u32>,
    pub down: BTreeSet<Target>,
    pub etcd_leader: Option<u32>,
}

pub fn choose(workload: &Workload, index: usize, now: &Circumstances) -> Vec<Target> {
    let (fault, rng) =
        (workload.faults[index], &mut Rng::with_seed(workload.draw("targets", [index as u64, 0])));
    let open = now.view.maps[0].segments.iter().map(|segment| segment.id.0);
    let segments = [shuffled(now.segments.iter().copied(), rng), shuffled(open, rng)].concat();
    let logs: Vec<_> = segments.into_iter().filter_map(|segment| now.view.log_of(segment)).collect();
    let owners = logs.iter().filter_map(|log| index_of(&log.owner));
    let (target, likeliest, all): (fn(u32) -> Target, Vec<u32>, _) = match fault.role {
        Role::Owner | Role::Host => (Target::Owner, owners.collect(), 0..workload.hosts),
        Role::Log => {
            let servers = logs.iter().flat_map(|log| shuffled(log.servers.iter().filter_map(index_of), rng));
            (Target::Log, servers.collect(), 0..workload.hosts)
        }
        Role::Controller => {
            (Target::Controller, index_of(&now.view.status.leader).into_iter().collect(), 0..CONTROLLERS)
        }
        Role::Clients => (Target::Client, Vec::new(), 0..workload.terminals.clients),
        Role::Stage(stage) => {
            let workers = workload.workers_of(stage);
            let with_input = now.workers_with_input.iter().copied().filter(|worker| workers.contains(worker));
            (Target::Worker, shuffled(with_input, rng), workers)
        }
        Role::LongTerm => return vec![Target::LongTerm],
        Role::All => return (0..workload.hosts).flat_map(servers_on).collect(),
        Role::Zone => {
            let leader = now.etcd_leader.expect("the director waits to hear of one");
            let machines = (leader..workload.hosts).step_by(workload.zones as usize);
            return machines.flat_map(servers_on).chain([Target::Etcd(leader)]).collect();
        }
    };
    let mut ranked = [likeliest, shuffled(all, rng)].concat();
    let mut met = BTreeSet::new();
    ranked.retain(|candidate| met.insert(*candidate));
    ranked.sort_by_key(|candidate| now.down.contains(&target(*candidate)));
    let beside = |index| (fault.role == Role::Host).then_some(Target::Log(index));
    let chosen = ranked.into_iter().take(fault.count as usize);
    chosen.flat_map(|index| [Some(target(index)), beside(index)]).flatten().collect()
}

fn servers_on(machine: u32) -> impl Iterator<Item = Target> {
    let controller = (machine < CONTROLLERS).then_some(Target::Controller(machine));
    [Target::Owner(machine), Target::Log(machine)].into_iter().chain(controller)
}

fn shuffled<T>(things: impl Iterator<Item = T>, rng: &mut Rng) -> Vec<T> {
    let mut things: Vec<_> = things.collect();
    rng.shuffle(&mut things);
    things
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use anabranch_model::{ContainerId, Epoch, LogId, OwnerEpoch, SegmentId, StreamId};
    use anabranch_wire::calls::control::LogStatus;

    use super::*;
    use crate::store::{KeyRange, Segment, Status, StreamMap};

    /// Of eight hosts, number 6 has stream 0's one segment, and number 7 has segment 1, of stream 1.
    fn chosen(fault: &str, segments: &[u64], down: &[Target]) -> Vec<Target> {
        let map = |id: u32| {
            let segment =
                Segment { id: SegmentId(id.into()), container: ContainerId(id), range: KeyRange::ALL };
            Arc::new(StreamMap { stream: StreamId(id.into()), epoch: Epoch(0), segments: vec![segment] })
        };
        let log = |id: u32| LogStatus {
            log: LogId::Container(ContainerId(id)),
            owner: format!("host-{}", id + 6).parse().unwrap(),
            epoch: OwnerEpoch(1),
            servers: (id..id + 3).map(|server| format!("log-server-{server}").parse().unwrap()).collect(),
        };
        let (leader, (hosts, log_servers, open_transactions)) =
            ("controller-2".parse().unwrap(), Default::default());
        let status = Status {
            verdict_on_predecessor: None,
            leader_lacks_registry: false,
            problems: Vec::new(),
            read_only: None,
            leader,
            hosts,
            log_servers,
            logs: vec![log(0), log(1)],
            zones: Vec::new(),
            open_transactions,
            commits: Default::default(),
            merges: Default::default(),
            merge_delay: Default::default(),
        };
        let (view, down) = (&View::new(status, vec![map(0), map(1)]), down.iter().copied().collect());
        let workload = Workload::from_toml(&format!(
            "hosts = 8\nzones = 3\nfaults = [{{ at_s = 1, action = 'crash', {fault} }}]"
        ));
        let now = Circumstances {
            view,
            segments: segments.into(),
            workers_with_input: vec![0, 6],
            down,
            etcd_leader: Some(2),
        };
        let mut targets = choose(&workload.unwrap(), 0, &now);
        targets.sort();
        targets
    }

    #[test]
    fn each_role_hits_what_the_workload_describes() {
        use Target::{Controller, Log, Owner, Worker};
        assert_eq!(chosen("role = 'owner'", &[], &[]), [Owner(6)]);
        assert_eq!(chosen("role = 'host'", &[1], &[]), [Owner(7), Log(7)]);
        assert_eq!(chosen("role = 'owner', count = 2", &[1], &[]), [Owner(6), Owner(7)]);
        assert_eq!(chosen("role = 'log', count = 2", &[1], &[Log(2)]), [Log(1), Log(3)]);
        assert_eq!(chosen("role = 'controller'", &[], &[]), [Controller(2)]);
        assert_eq!(chosen("role = 'stage2'", &[], &[]), [Worker(6)]);
        assert_eq!(
            chosen("role = 'zone'", &[], &[]),
            [Owner(2), Owner(5), Log(2), Log(5), Controller(2), Target::Etcd(2)]
        );
        assert_eq!(chosen("role = 'all'", &[], &[]).len(), 19);
    }
}
