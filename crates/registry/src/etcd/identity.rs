//! Decides which of the named addresses are answered by the registry, and which by some other etcd.
//!
//! The registry is the etcd cluster that most of the named addresses belong to. That needs nothing on disk, so it holds
//! for a process that has just started, whichever member answers first. A stray's contents would prove nothing, since it
//! may have been made from a snapshot. Nor is its cluster id enough, since `--force-new-cluster` keeps that.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::Address;

use super::messages::MemberListReply;
use crate::{RegistryFault, RegistryFaultKind};

/// What a member says of itself and of its cluster.
#[derive(Clone, Debug)]
pub struct Identity {
    pub cluster: u64,
    pub member: u64,
    pub members: BTreeSet<u64>,
    /// Where those serve clients, as `host:port`.
    advertised: BTreeMap<String, u64>,
}

impl From<MemberListReply> for Identity {
    fn from(MemberListReply { header, members }: MemberListReply) -> Self {
        let urls = members.iter().flat_map(|member| member.client_urls.iter().map(|url| (url, member.id)));
        let authority = |url: &String| Some(url.parse::<http::Uri>().ok()?.authority()?.to_string());
        Self {
            cluster: header.cluster_id,
            member: header.member_id,
            members: members.iter().map(|member| member.id).collect(),
            advertised: urls.filter_map(|(url, id)| Some((authority(url)?, id))).collect(),
        }
    }
}

impl Identity {
    /// Fails unless this member is the registry's.
    ///
    /// `named` has each address, with what last answered there. `pinned` is the cluster that the process has used so far.
    pub fn require_registry<'a>(
        &self,
        named: impl ExactSizeIterator<Item = (&'a Address, Option<&'a Identity>)>,
        pinned: Option<u64>,
    ) -> Result<(), RegistryFault> {
        let (cluster, all) = (self.cluster, named.len());
        let own = named.filter(|(address, answer)| self.includes(address, *answer)).count();
        let detail = match pinned {
            Some(pinned) if pinned != cluster => {
                format!("its cluster id is {cluster:x}, and this process has been using {pinned:x}")
            }
            // Members may be replaced one by one while a process runs, until few of its addresses are left.
            Some(_) if self.members.len() > 1 => return Ok(()),
            _ if 2 * own > all => return Ok(()),
            _ => format!(
                "only {own} of the {all} addresses in --registry are known to be in its cluster, {cluster:x}, and \
                 most must be"
            ),
        };
        Err(RegistryFault { kind: RegistryFaultKind::Foreign, detail })
    }

    /// Whether these are most of the members that each of them lists. One that answers at two addresses counts once.
    pub fn are_most<'a>(these: impl Iterator<Item = &'a Self> + Clone) -> bool {
        let ids = BTreeSet::from_iter(these.clone().map(|it| it.member));
        !ids.is_empty()
            && these.into_iter().all(|it| 2 * it.members.intersection(&ids).count() > it.members.len())
    }

    pub fn advertises(&self, address: &Address) -> bool {
        self.advertised.contains_key(address.as_str())
    }

    /// Where the members serve that are not among the `named` ones, which are as in [`Self::require_registry`].
    pub fn unnamed_members<'a>(
        &self,
        named: impl Iterator<Item = (&'a Address, Option<&'a Identity>)>,
    ) -> Vec<Address> {
        let named = BTreeSet::from_iter(named.filter_map(|(address, answer)| {
            self.advertised.get(address.as_str()).copied().or(answer.map(|it| it.member))
        }));
        let unnamed = self.advertised.iter().filter(|(_, id)| !named.contains(id));
        unnamed.filter_map(|(address, _)| address.parse().ok()).collect()
    }

    /// An address that does not answer still counts if the cluster advertises it, so one member is enough to start on.
    fn includes(&self, address: &Address, answer: Option<&Identity>) -> bool {
        self.advertises(address)
            || answer.is_some_and(|other| {
                other.cluster == self.cluster
                    && (other.member == self.member || self.members.contains(&other.member))
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Member 1 is advertised as `m1:1`, and so on.
    fn member(cluster: u64, member: u64, members: &[u64]) -> Option<Identity> {
        let advertised = members.iter().map(|id| (format!("m{id}:1"), *id)).collect();
        Some(Identity { cluster, member, members: members.iter().copied().collect(), advertised })
    }

    fn admitted(host: &str, answers: [Option<Identity>; 3], pinned: Option<u64>) -> [bool; 3] {
        let addresses = [1, 2, 3].map(|number| format!("{host}{number}:1").parse::<Address>().unwrap());
        let named = || addresses.iter().zip(answers.iter().map(Option::as_ref));
        answers
            .each_ref()
            .map(|it| it.as_ref().is_some_and(|it| it.require_registry(named(), pinned).is_ok()))
    }

    #[test]
    fn a_stray_is_refused_whether_or_not_the_others_have_answered() {
        let (rebuilt, forced, elsewhere) = (member(8, 3, &[3]), member(7, 3, &[3]), member(9, 3, &[3, 4, 5]));
        for stray in [rebuilt, forced, elsewhere] {
            for pinned in [None, Some(7)] {
                assert_eq!(admitted("m", [None, None, stray.clone()], pinned), [false; 3]);
                let answers = [member(7, 1, &[1, 2, 3]), None, stray.clone()];
                assert_eq!(admitted("m", answers, pinned), [true, false, false]);
            }
        }
    }

    #[test]
    fn most_members_are_counted_by_their_ids_in_the_list_that_etcd_gives() {
        let are_most = |ids: &[u64], all: &[u64]| {
            Identity::are_most(Vec::from_iter(ids.iter().filter_map(|id| member(7, *id, all))).iter())
        };
        assert!(are_most(&[1], &[1]) && are_most(&[1, 3], &[1, 2, 3]));
        assert!(!are_most(&[], &[1]) && !are_most(&[1, 1], &[1, 2, 3]) && !are_most(&[1, 2], &[1, 2, 3, 4]));
    }

    #[test]
    fn members_under_other_names_than_they_advertise_count_once_they_answer() {
        let real = |id| member(7, id, &[1, 2, 3]);
        assert_eq!(admitted("alias", [real(1), None, None], None), [false; 3]);
        assert_eq!(admitted("alias", [real(1), None, real(3)], None), [true, false, true]);
    }

    #[test]
    fn a_running_process_follows_its_cluster_through_replacements_and_never_moves_to_another() {
        assert_eq!(admitted("m", [member(7, 1, &[1, 4, 5]), None, None], Some(7)), [true, false, false]);
        assert_eq!(admitted("m", [1, 2, 3].map(|id| member(8, id, &[1, 2, 3])), Some(7)), [false; 3]);
    }
}
