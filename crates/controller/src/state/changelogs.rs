//! The streams that hold groups' keyed state.
//!
//! A group's changelog is an ordinary compacted stream with the keys of its input, so its events commit, merge and scale as any
//! others do. What sets it apart is that it must always agree with its group's positions. So only a transaction that one
//! of the group's members has joined may write to it, none of it expires, and it is deleted only with those positions.

use anabranch_model::{AbortReason, Autoscale, ChangelogName, Compaction, GroupName, Result, StreamSettings};
use anabranch_wire::calls::control::{CreateStream, Membership, Receipt, RequestId};

use super::compaction::CompactionStep;
use super::{Owner, Site, State};
use crate::Limits;
use crate::tuning::{
    CHANGELOG_EVENTS_PER_S, CHANGELOG_REACT_S, CHANGELOG_SEGMENTS, CHANGELOG_TOMBSTONE_TIME,
    MEMBERS_PER_CHANGELOG_SEGMENT,
};

impl State {
    /// The changelog that a group should get.
    pub fn plan_changelog(&self, name: &GroupName, limits: &Limits) -> Result<CreateStream> {
        let group = &self.groups.groups[name];
        let (mut names, mut segments) = (Vec::new(), group.member_count() / MEMBERS_PER_CHANGELOG_SEGMENT);
        for source in group.inputs() {
            let source = self.streams.get(source)?;
            source.name.require_not_changelog("keep state in a stage that reads")?;
            names.push(&source.name);
            segments = segments.max(source.latest.segments.len());
        }
        let loaded = group.loading_from().map(|id| self.streams.get(id)).transpose()?;
        segments = segments.max(loaded.map_or(0, |stream| stream.latest.segments.len()));
        let most = CHANGELOG_SEGMENTS.min(limits.segments);
        let segments = most.min(segments as u32);
        Ok(CreateStream {
            partitions: None,
            topic: Default::default(),
            request_id: RequestId::default(),
            name: ChangelogName::of(name, &names, group.bill.owner.as_ref())?,
            segments,
            settings: changelog_settings(segments, most),
        })
    }

    pub(super) fn create_changelog(
        &mut self,
        group: &GroupName,
        plan: CreateStream,
        sites: &[Site],
        owner: Owner,
    ) {
        let name = plan.name.clone();
        self.create_stream(plan, sites, owner);
        let id = self.streams.named(&name).expect("it has just been created").id();
        let compaction = Compaction { keep_tombstones: CHANGELOG_TOMBSTONE_TIME };
        self.step_compaction(id, CompactionStep::Set(Some(compaction)));
        let former = self.groups.group_mut(group).changelog.replace(id);
        assert!(former.is_none(), "a group has one changelog");
    }

    /// A member's transactions are aborted when it loses its place, so it cannot overwrite its successor's state.
    pub(super) fn check_changelog_writers(
        &self,
        receipt: &Receipt,
        joined: &[Membership],
    ) -> Result<(), AbortReason> {
        let mut streams =
            Vec::from_iter(receipt.origins().filter_map(|it| Some(self.streams.segment(it)?.stream)));
        streams.dedup();
        let mut changelogs = streams.iter().filter_map(|&id| {
            self.streams.get(id).ok().filter(|it| it.base_of.is_none())?.name.as_changelog()
        });
        let is_own = |changelog: ChangelogName| joined.iter().any(|it| it.group.as_str() == changelog.group);
        changelogs.all(is_own).then_some(()).ok_or(AbortReason::ForeignState)
    }
}

fn changelog_settings(min_segments: u32, max_segments: u32) -> StreamSettings {
    let (events_per_s, react_s) = (CHANGELOG_EVENTS_PER_S, CHANGELOG_REACT_S);
    let autoscale = Some(Autoscale { min_segments, max_segments, events_per_s, react_s });
    StreamSettings { autoscale, ..StreamSettings::default() }
}
