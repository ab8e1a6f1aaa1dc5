//! The name of the stream that holds a group's keyed state: `state~GROUP~SOURCE`, and then `@OWNER` if it has one.
//!
//! Hosts know a stream only by its name. Since this one says whose it is and what it is made from, they can give it the
//! rights of its group, and a stage needs no further grant to keep state. No name that a user chooses has `~` or `@`.

use crate::{ClientName, GroupName, StreamName};

/// How many streams one group may read.
pub const MAX_SOURCES: usize = 8;
const PREFIX: &str = "state~";

#[derive(Clone, Copy, Debug)]
pub struct ChangelogName<'a> {
    pub group: &'a str,
    sources: &'a str,
    pub owner: Option<&'a str>,
}

impl<'a> ChangelogName<'a> {
    pub fn of(
        group: &GroupName,
        sources: &[&StreamName],
        owner: Option<&ClientName>,
    ) -> crate::Result<StreamName> {
        let sources: String = sources.iter().map(|source| format!("~{source}")).collect();
        let owner = owner.map(|owner| format!("@{owner}")).unwrap_or_default();
        format!("{PREFIX}{group}{sources}{owner}").parse()
    }

    pub(crate) fn split(text: &'a str) -> Option<Self> {
        let (group, rest) = text.strip_prefix(PREFIX)?.split_once('~')?;
        let (sources, owner) = rest.split_once('@').map_or((rest, None), |(rest, owner)| (rest, Some(owner)));
        Some(Self { group, sources, owner })
    }

    pub fn sources(self) -> impl Iterator<Item = &'a str> {
        self.sources.split('~')
    }
}

impl StreamName {
    /// `None` unless the stream holds a group's state.
    pub fn as_changelog(&self) -> Option<ChangelogName<'_>> {
        ChangelogName::split(self.as_str())
    }

    /// For whatever would let a changelog differ from the state that its group has committed.
    pub fn require_not_changelog(&self, verb: &str) -> crate::Result<()> {
        let Some(ChangelogName { group, .. }) = self.as_changelog() else { return Ok(()) };
        Err(crate::Error::Invalid(format!(
            "this stream holds the state of group {group}, so you cannot {verb} it; it changes only through that \
             group's workers, and goes when the group is deleted"
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Right::{Admin, Monitor, Read, Write};
    use crate::{Grant, Principal, Right};

    fn rights(client: &str, grants: &[(Right, &str)], stream: &str) -> Vec<Right> {
        let grants = grants.iter().map(|&(right, prefix)| Grant { right, prefix: prefix.into() }).collect();
        let principal = Principal { client: client.parse().unwrap(), grants };
        [Read, Write, Admin].into_iter().filter(|&it| principal.may(it, &stream.parse().unwrap())).collect()
    }

    #[test]
    fn a_changelog_has_the_rights_of_its_group() {
        let name = "state~balances~payments~accounts@fraud";
        let both = [(Read, "payments"), (Read, "accounts")];
        assert_eq!(rights("fraud", &both, name), [Read, Write]);
        assert_eq!(rights("fraud", &both[..1], name), []);
        assert_eq!(rights("other", &both, name), []);
        assert_eq!(rights("other", &[(Read, ""), (Write, ""), (Monitor, "")], name), []);
        assert_eq!(rights("other", &[(Admin, "state")], name), []);
        assert_eq!(rights("other", &[(Admin, "payments")], name), []);
        assert_eq!(rights("other", &[(Admin, "payments"), (Admin, "a")], name), [Read, Write, Admin]);
    }

    #[test]
    fn a_changelog_without_an_owner_is_closed_unless_a_grant_names_it() {
        let name = "state~balances~payments";
        assert_eq!(rights("other", &[(Read, ""), (Write, ""), (Write, "state")], name), []);
        assert_eq!(rights("other", &[(Write, name)], name), []);
        assert_eq!(rights("other", &[(Read, "payments"), (Write, name)], name), [Read, Write]);
        assert_eq!(rights("other", &[(Read, "payments"), (Write, name)], &format!("{name}@fraud")), []);
        assert_eq!(rights("other", &[(Admin, "payments")], name), [Read, Write, Admin]);
    }

    #[test]
    fn a_right_to_one_stream_reaches_its_groups_state_and_no_other_stream() {
        let own = [(Read, "payments$")];
        assert_eq!(rights("fraud", &own, "payments"), [Read]);
        assert_eq!(rights("fraud", &own, "state~balances~payments@fraud"), [Read, Write]);
        for other in ["payment", "payments-pii", "state~balances~payments-pii@fraud"] {
            assert_eq!(rights("fraud", &own, other), []);
        }
        let name = "state~balances~payments";
        assert_eq!(rights("other", &[own[0], (Write, &format!("{name}$"))], name), [Read, Write]);
        assert_eq!(rights("other", &[(Admin, "$"), (Admin, "kafka-listeners.a$")], "kafka-listeners.a"), []);
    }

    #[test]
    fn only_whole_names_of_changelogs_are_stream_names() {
        for text in [
            "state~",
            "state~g",
            "state~g~",
            "state~~s",
            "state~g~s@",
            "state~g~s@a@b",
            "a~g~s",
            "state~g~../s",
        ] {
            assert!(text.parse::<StreamName>().is_err(), "{text}");
        }
    }
}
