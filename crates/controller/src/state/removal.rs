//! All that goes with a deletion.
//!
//! A group cannot outlive any of its sources, nor a changelog its group, and a changelog may be another group's source.
//! Admission and `apply` take the whole chain from here, so what is deleted is just what was judged, and each thing once.

use std::collections::BTreeSet;

use anabranch_model::{GroupName, StreamId};

use super::{Record, State};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Removed {
    Stream(StreamId),
    Group(GroupName),
}

#[derive(Default)]
pub struct Removal {
    /// What the caller has asked to delete.
    pub named: Vec<Removed>,
    /// Those, each followed by what goes with it. Containers get their orders in this sequence, so a replay needs the same.
    pub all: Vec<Removed>,
}

impl State {
    pub(super) fn removal(&self, record: &Record) -> Removal {
        let roots = match record {
            Record::DeleteStream(id) => vec![Removed::Stream(*id)],
            Record::DeleteGroup(name) => vec![Removed::Group(name.clone())],
            Record::ResetGroup { group, clears_state: true, .. } => {
                Vec::from_iter(self.groups.changelog(group).map(Removed::Stream))
            }
            Record::FreeClient { client, deletes_groups: true, .. } => {
                self.groups.owned_by(client).into_iter().map(Removed::Group).collect()
            }
            _ => return Removal::default(),
        };
        let (mut all, mut seen) = (Vec::new(), BTreeSet::new());
        let mut unvisited = Vec::from_iter(roots.iter().rev().cloned());
        while let Some(next) = unvisited.pop() {
            if !seen.insert(next.clone()) {
                continue;
            }
            match &next {
                Removed::Stream(id) => {
                    unvisited.extend(self.groups.reading(*id).into_iter().rev().map(Removed::Group))
                }
                Removed::Group(name) => unvisited.extend(self.groups.changelog(name).map(Removed::Stream)),
            }
            all.push(next);
        }
        // Whoever clears state has named no stream, and may not know of the changelog's readers.
        let named = if matches!(record, Record::ResetGroup { .. }) { Vec::new() } else { roots };
        Removal { named, all }
    }

    pub(super) fn remove(&mut self, removal: Removal) {
        for removed in removal.all {
            match removed {
                Removed::Stream(id) => self.remove_stream(id),
                Removed::Group(name) => self.remove_group(&name),
            }
        }
    }
}
