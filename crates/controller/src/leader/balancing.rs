//! Moves segments between containers, by scales that keep their keys.
//!
//! A container that is away from its preferred host gets no new segments, because it doubles some other host's load.
//! Segments move at four times only: into a container that is new or was passed over, out of one that is retired, off a
//! host that stays hot, and onto their stream's subset of the hosts. A container whose home is a machine that is reserved for a controller counts as retired,
//! and so does one whose home stays far slower than the others.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::topology::reserved;
use anabranch_model::{ContainerId, StreamId};
use anabranch_wire::calls::health::{Component, Verdict};

use super::Leader;
use crate::policy::{Containers, HotHosts, Relief, Sampled, Stragglers, Subsets};
use crate::state::{PlacementChange, Record, Site};

#[derive(Default)]
pub struct Balancing {
    /// The containers over which streams are being spread, and the streams that have been.
    evened: (Containers, BTreeSet<StreamId>),
    hot_hosts: HotHosts,
    stragglers: Stragglers,
    subsets: Subsets,
    has_new_relief: bool,
}

impl Leader {
    /// The containers that are in use, and apart from them those whose machines are reserved.
    fn in_use_and_reserved(&self) -> (Vec<ContainerId>, Vec<ContainerId>) {
        let placement = &self.state().placement;
        let all = placement.in_use(self.uptime, self.context.settings.retire_time);
        let home = |container: &ContainerId| {
            self.hosts.placer.record_of(&placement.seats[container].preferred_host).map(|it| &it.machine)
        };
        let with_controllers = self.hosts.controllers.machines().unwrap_or_default();
        let reserved = reserved(all.iter().filter_map(home), &with_controllers);
        all.iter().partition(|it| home(it).is_none_or(|machine| !reserved.contains(machine)))
    }

    fn containers(&self) -> Containers {
        let (placement, (mut in_use, _)) = (&self.state().placement, self.in_use_and_reserved());
        let keeps_up = |it: &ContainerId| {
            self.balancing.stragglers.relief(&placement.seats[it].preferred_host) != Some(Relief::All)
        };
        if in_use.iter().any(keeps_up) {
            in_use.retain(keeps_up);
        }
        let targets = Vec::from_iter(in_use.iter().copied().filter(|&it| placement.is_at_preferred_host(it)));
        let lacking = self.unrelieved(&targets).filter(|it| !placement.spread_over.contains(it)).collect();
        Containers { in_use, targets, lacking, has_new_relief: self.balancing.has_new_relief }
    }

    fn unrelieved(&self, containers: &[ContainerId]) -> impl Iterator<Item = ContainerId> {
        containers.iter().copied().filter(|it| !self.hosts.spread.relieved.contains_key(it))
    }

    pub(super) fn containers_for_new_segments(&self, stream: Option<StreamId>) -> Vec<ContainerId> {
        let all = self.containers();
        let Containers { in_use, targets, .. } =
            stream.map(|id| self.balancing.subsets.among(id, &all)).unwrap_or(all);
        if targets.is_empty() { in_use } else { targets }
    }

    pub(super) fn has_segments_to_spread(&self) -> bool {
        self.hosts.spread.is_uneven(&self.containers())
    }

    pub(super) fn find_stragglers(&mut self) {
        let mut delays = self.hosts.health.host_delays(self.now);
        // A host that has lost its containers for being slow proves nothing by being prompt while it is idle.
        for sick in &self.journal.state().placement.sick {
            if let (Component::Host(host), Verdict::Slow { delay, .. }) = sick {
                delays.insert(host, *delay);
            }
        }
        // A reserved host has no segments to shed.
        for container in &self.in_use_and_reserved().1 {
            delays.remove(&self.state().placement.seats[container].preferred_host);
        }
        for (host, share) in self.balancing.stragglers.step(&delays, self.now) {
            tracing::warn!(%host, delay = ?delays[&host], ?share, "a host stays slower than the others, and sheds its segments");
            self.context.env.count("straggler_found");
            (self.balancing.has_new_relief, self.balancing.evened) = (true, Default::default());
        }
        let (stragglers, spread) = (&self.balancing.stragglers, &mut self.hosts.spread);
        for (&container, seat) in &self.journal.state().placement.seats {
            spread.slowness.insert(container, stragglers.slowness(&seat.preferred_host));
            spread.relieved.extend(stragglers.relief(&seat.preferred_host).map(|it| (container, it)));
        }
    }

    fn may_rearrange(&self) -> bool {
        let state = self.state();
        (state.streams.iter().next().is_none() || self.hosts.placer.is_settled(&state.placement, self.now))
            && !self.journal.is_full()
            && self.salvage.is_none()
            && self.hosts.controllers.machines().is_some()
    }

    pub(super) fn fit_subsets(&mut self) {
        let (containers, state, settings) = (self.containers(), self.journal.state(), &self.context.settings);
        let mut bytes_per_s = BTreeMap::new();
        for (segment, reading) in self.hosts.meter.active(&state.streams) {
            let stream = state.streams.segment(segment.id).expect("it is in a latest epoch").stream;
            *bytes_per_s.entry(stream).or_default() +=
                reading.sampled_bytes.0 as f64 / settings.sample_interval.as_secs_f64();
        }
        self.balancing.subsets.sample(&state.streams, &bytes_per_s);
        let due = self.balancing.subsets.plan(
            &state.streams,
            &state.placement,
            &containers,
            settings.most_shared_hosts,
        );
        if due.is_empty() || !self.may_rearrange() {
            return;
        }
        self.start_time_slice();
        for id in due {
            let stream = self.journal.state().streams.get(id).expect("it was just listed");
            let successors = self
                .hosts
                .spread
                .place_afresh(stream, &self.balancing.subsets.among(id, &containers).targets);
            if !successors.is_empty() && self.require_room_for_successors(id, &successors).is_ok() {
                self.move_segments(id, successors, "to give the stream its share of the hosts");
            }
            if self.is_out_of_time() {
                break;
            }
        }
    }

    pub(super) fn even_out_load(&mut self) {
        if !self.may_rearrange() {
            return;
        }
        let (containers, state) = (self.containers(), self.state());
        // A container that is retired or relieved must be given its part again when that ends.
        let in_full_use = BTreeSet::from_iter(self.unrelieved(&containers.in_use));
        let (kept, retired): (Vec<_>, Vec<_>) =
            state.placement.spread_over.iter().partition(|it| in_full_use.contains(it));
        if !retired.is_empty() {
            self.propose(Record::Placement(PlacementChange::SpreadOver(kept)));
        }
        if !self.hosts.spread.is_uneven(&containers) {
            return;
        }
        if self.balancing.evened.0 != containers {
            self.balancing.evened = (containers.clone(), BTreeSet::new());
        }
        self.start_time_slice();
        for id in self.streams_where(|it| it.may_scale() && !self.balancing.evened.1.contains(&it.id())) {
            let stream = self.journal.state().streams.get(id).expect("it was just listed");
            let successors = self.hosts.spread.even_out(
                stream,
                &self.balancing.subsets.among(id, &containers),
                &self.hosts.meter,
            );
            if !successors.is_empty() {
                self.move_segments(id, successors, "to spread the stream evenly");
            }
            self.balancing.evened.1.insert(id);
            if self.is_out_of_time() {
                break;
            }
        }
        if self.state().streams.iter().all(|stream| self.balancing.evened.1.contains(&stream.id())) {
            (self.balancing.has_new_relief, self.balancing.evened) = Default::default();
            if !containers.lacking.is_empty() {
                let spread_over = self.unrelieved(&containers.targets).collect();
                self.propose(Record::Placement(PlacementChange::SpreadOver(spread_over)));
            }
        }
    }

    pub(super) fn shed_load(&mut self) {
        let (targets, state) = (&self.containers().targets, self.journal.state());
        let sampled = Sampled {
            streams: &state.streams,
            placement: &state.placement,
            meter: &self.hosts.meter,
            targets,
        };
        let moves = self.balancing.hot_hosts.step(&sampled, &self.context.settings, self.uptime);
        self.start_time_slice();
        for (stream, successors) in moves {
            if !self.is_out_of_time() && self.require_room_for_successors(stream, &successors).is_ok() {
                self.context.env.count("load_shed");
                self.move_segments(stream, successors, "their host is much hotter than the others");
            }
        }
    }

    fn move_segments(&mut self, id: StreamId, successors: Vec<Site>, reason: &str) {
        let stream = &self.state().streams.get(id).expect("only a stream that exists has segments").name;
        tracing::info!(%stream, segments = successors.len(), reason, "moving segments");
        self.context.env.count("segments_moved");
        self.propose(Record::PlanScale { stream: id, request_id: None, successors });
    }
}
