//! Passes a freed client's groups on.
//!
//! Such a group stays charged to the freed client until another that has the right joins it. It then becomes that one's, and so does its
//! changelog. Rights to a changelog follow from the owner in its name, so it is renamed, here and in its containers.

use anabranch_model::{ChangelogName, ClientName, Error, Result, StreamName};
use anabranch_wire::calls::control::JoinGroup;
use serde::{Deserialize, Serialize};

use super::{Record, State};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inheritance {
    join: JoinGroup,
    heir: ClientName,
    is_administrator: bool,
    changelog_name: Option<StreamName>,
}

impl State {
    /// For a join that has been admitted.
    pub(super) fn admit_inheritance(
        &self,
        join: JoinGroup,
        heir: ClientName,
        is_administrator: bool,
    ) -> Result<Record> {
        let group = &self.groups.groups[&join.group];
        let sources: Vec<_> =
            group.inputs().map(|id| Ok(&self.streams.get(id)?.name)).collect::<Result<_>>()?;
        let changelog_name =
            group.changelog.map(|_| ChangelogName::of(&join.group, &sources, Some(&heir))).transpose()?;
        if let Some(name) = changelog_name.as_ref().filter(|name| self.streams.deleting(name).is_some()) {
            return Err(Error::Unavailable(format!("an earlier {name} is still being deleted")));
        }
        Ok(Record::InheritGroup(Inheritance { join, heir, is_administrator, changelog_name }.into()))
    }

    pub(super) fn inherit_group(
        &mut self,
        Inheritance { join, heir, is_administrator, changelog_name }: Inheritance,
    ) {
        let group = self.groups.group_mut(&join.group);
        self.accounts.clear(&mut group.bill);
        (group.bill.owner, group.is_freed) = (None, false);
        if let Some((changelog, name)) = group.changelog.zip(changelog_name) {
            let bases = self.streams.stream_mut(changelog).compacted.hidden_streams();
            for id in Vec::from_iter(bases.chain([changelog])) {
                self.rename_stream(id, &name);
                self.adopt_stream(id, heir.clone());
            }
        }
        self.join_group(join, Some(heir), is_administrator);
    }
}
