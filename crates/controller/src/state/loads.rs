//! Loads a group's state from a stream, or from another group's changelog, before the group takes any input.
//!
//! For as long as the load lasts, that stream is one more source of the group. Members copy it to the changelog in ordinary
//! transactions, each of which moves the position in it. So a load goes on from its last commit whatever fails, and its
//! stream is guarded as any source is. When the last keys are loaded the source is dropped, and input begins.

use anabranch_model::{Error, GroupName, KeyRange, Result, StreamId};
use anabranch_wire::calls::control::{FinishLoad, JoinGroup, Load, Membership, StateOrigin};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::groups::{Group, Member};
use super::position::{key_range, span, spots_within};
use super::{Record, State};

#[derive(Serialize, Deserialize)]
pub struct InitialState {
    origin: StateOrigin,
    /// `None` once it has ended.
    load: Option<Progress>,
}

#[derive(Serialize, Deserialize)]
struct Progress {
    stream: StreamId,
    /// The group reads on in that stream afterwards.
    is_input: bool,
    unloaded: RangeSet<u64>,
}

impl Group {
    /// The stream that its state is being loaded from.
    pub fn loading_from(&self) -> Option<StreamId> {
        self.load().map(|load| load.stream)
    }

    /// Its sources, but for one that is only being loaded.
    pub fn inputs(&self) -> impl Iterator<Item = StreamId> {
        self.sources()
            .map(|(id, _)| id)
            .filter(|&id| self.load().is_none_or(|it| it.is_input || it.stream != id))
    }

    pub fn unloaded_ranges(&self) -> usize {
        self.load().map_or(0, |load| load.unloaded.len())
    }

    pub fn require_not_loading(&self, name: &GroupName) -> Result<()> {
        match &self.initial_state {
            Some(InitialState { origin, load: Some(_) }) => Err(Error::Invalid(format!(
                "group {name} is loading its state from {origin}; run workers that name that origin until they have \
                 finished, or delete the group"
            ))),
            _ => Ok(()),
        }
    }

    fn load(&self) -> Option<&Progress> {
        self.initial_state.as_ref()?.load.as_ref()
    }
}

impl State {
    /// The origin that this join would begin to load from, if it is admitted.
    pub fn new_origin<'a>(&self, request: &'a JoinGroup) -> Option<&'a StateOrigin> {
        let group = self.groups.groups.get(&request.group);
        request.state_from.as_ref().filter(|_| group.is_none_or(|it| it.initial_state.is_none()))
    }

    /// Checks a join against the loads of its group and from it. Gives the stream that it begins to load from, if any.
    pub(super) fn admit_load(&self, request: &JoinGroup) -> Result<Option<StreamId>> {
        let (name, existing) = (&request.group, self.groups.groups.get(&request.group));
        let invalid = |rule: String| Err(Error::Invalid(format!("group {name} {rule}")));
        if let Some(copy) = existing.and_then(|group| self.copy_in_progress(group)) {
            return invalid(format!(
                "must stay stopped while group {copy} loads its state; wait for that, or delete group {copy}"
            ));
        }
        let Some(origin) = self.new_origin(request) else {
            return match (existing, &request.state_from) {
                (Some(Group { initial_state: Some(InitialState { origin, .. }), .. }), Some(asked))
                    if asked != origin =>
                {
                    invalid(format!("has its state from {origin}, and not from {asked}"))
                }
                (Some(group), None) => group.require_not_loading(name).map(|()| None),
                _ => Ok(None),
            };
        };
        match (existing, origin) {
            // Its state has been cleared since, and a worker that is running would not load it again.
            _ if request.rejoin_of.is_some() => {
                return Err(Error::NotFound(format!("the state of group {name}")));
            }
            (Some(_), StateOrigin::Group(_)) => {
                return invalid(format!(
                    "exists, so it cannot start from {origin}; delete it, or choose another name"
                ));
            }
            (Some(Group { changelog: Some(_), .. }), _) => {
                return invalid(format!(
                    "has state already, so it cannot load {origin}; reset the group and clear its state, or choose another name"
                ));
            }
            (Some(group), _) => group.require_stopped(name)?,
            (None, _) => {}
        }
        self.stream_of(origin)
    }

    /// The group that is loading this one's state. That began only once this one had stopped.
    fn copy_in_progress(&self, group: &Group) -> Option<&GroupName> {
        let changelog = group.changelog.filter(|_| group.member_count() == 0)?;
        self.groups.groups.iter().find(|(_, it)| it.loading_from() == Some(changelog)).map(|(name, _)| name)
    }

    /// `None` for a group that has no state.
    fn stream_of(&self, origin: &StateOrigin) -> Result<Option<StreamId>> {
        match origin {
            StateOrigin::Stream(name) => {
                name.require_not_changelog("load state straight from")?;
                let stream = self.streams.named(name)?;
                match stream.topic {
                    None => Ok(Some(stream.id())),
                    Some(_) => {
                        Err(Error::Invalid(format!("{name} is a topic, so state cannot be loaded from it")))
                    }
                }
            }
            StateOrigin::Group(name) => {
                let group =
                    self.groups.groups.get(name).ok_or_else(|| Error::NotFound(format!("group {name}")))?;
                group.require_not_loading(name)?;
                group.require_stopped(name)?;
                Ok(group.changelog)
            }
        }
    }

    /// For a group without members.
    pub(super) fn begin_load(&mut self, name: &GroupName, origin: StateOrigin) {
        let (group, mut starts, mut skips) = (&self.groups.groups[name], Vec::new(), None);
        let stream = self.stream_of(&origin).expect("the origin was admitted");
        if let StateOrigin::Group(other) = &origin {
            let shared =
                self.groups.groups[other].sources().filter(|(id, _)| group.committed_in(*id).is_some());
            starts.extend(shared.map(|(id, committed)| (id, committed.clone())));
            skips = Some(self.groups.groups[other].skips.clone());
        }
        starts.extend(stream.map(|id| (id, self.starting_spots(id, None))));
        let unloaded = [span(KeyRange::ALL)].into();
        let load = stream.map(|stream| Progress {
            stream,
            is_input: group.committed_in(stream).is_some(),
            unloaded,
        });
        let group = self.groups.group_mut(name);
        for (id, start) in starts {
            match id == group.stream {
                true => group.committed = start,
                false => _ = group.other_sources.insert(id, start),
            }
        }
        if let Some(skips) = skips {
            group.skips = skips;
            group.forget_passed_skips();
        }
        group.initial_state = Some(InitialState { origin, load });
    }

    pub(super) fn load_of(&self, group: &Group, member: &Member) -> Option<Load> {
        let Progress { stream, unloaded, .. } = group.load()?;
        let committed = group.committed_in(*stream).expect("what is being loaded is a source");
        let spots =
            member.held.intersection(unloaded).flat_map(|keys| spots_within(committed, key_range(&keys)));
        let name = self.streams.get(*stream).expect("a stream outlives its groups").name.clone();
        Some(Load { stream: name, from: self.streams.position(*stream, spots) })
    }

    pub fn admit_finish_load(&self, FinishLoad { member, version }: &FinishLoad) -> Result<Option<Record>> {
        let is_latest = self.groups.member(member)?.version == *version;
        let is_loading = self.groups.groups[&member.group].load().is_some();
        Ok((is_latest && is_loading).then(|| Record::FinishLoad(member.clone())))
    }

    pub(super) fn finish_load(&mut self, member: &Membership) {
        let held = self.groups.member(member).expect("an admitted record names a member").held.clone();
        let group = self.groups.group_mut(&member.group);
        let load = &mut group.initial_state.as_mut().expect("it is loading").load;
        load.iter_mut().for_each(|load| held.iter().for_each(|keys| load.unloaded.remove(keys.clone())));
        let changed = match load.take_if(|load| load.unloaded.is_empty()) {
            None => [member.member.clone()].into(),
            Some(Progress { stream, is_input, .. }) => {
                group.other_sources.retain(|&id, _| is_input || id != stream);
                group.forget_passed_skips();
                group.members.keys().cloned().collect()
            }
        };
        group.grant(&member.group, changed, &mut self.changes);
        self.charge_group(&member.group);
    }
}
