//! Decides which of the named addresses are answered by the registry, and which by some other etcd.
//!
//! The registry is the etcd cluster that has most of the members which the process knows of. That leaves no other cluster a
//! quorum of them. A process that starts knows only the named addresses, so the rule needs nothing on disk, and holds whichever
//! member answers first. From then on it knows the voters that the member in use lists.
//!
//! A stray's contents would prove nothing, since it may have been made from a snapshot. Nor is its cluster id enough, since
//! `--force-new-cluster` keeps that.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::Address;

use super::messages::MemberListReply;
use crate::{RegistryFault, RegistryFaultKind};

/// What a member says of itself and of its cluster.
#[derive(Clone, Debug)]
pub struct Identity {
    pub cluster: u64,
    pub member: u64,
    /// Those that vote. A learner is no part of any quorum, and serves nothing.
    pub members: BTreeSet<u64>,
    /// Where those serve clients, as `host:port`.
    advertised: BTreeMap<String, u64>,
}

/// The cluster that a process uses, as it last saw it.
#[derive(Clone, Debug)]
pub struct Pinned {
    pub cluster: u64,
    members: BTreeSet<u64>,
    /// Which of those it calls at each address.
    called_at: BTreeMap<Address, u64>,
}

impl From<MemberListReply> for Identity {
    fn from(MemberListReply { header, mut members }: MemberListReply) -> Self {
        members.retain(|member| !member.is_learner);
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
    /// `called` has each address that the process calls, with what last answered there. Until it has `pinned` a cluster,
    /// those must be the named ones.
    pub fn require_registry<'a>(
        &self,
        called: impl Iterator<Item = (&'a Address, Option<&'a Identity>)>,
        pinned: Option<&Pinned>,
    ) -> Result<(), RegistryFault> {
        let foreign = |detail| Err(RegistryFault { kind: RegistryFaultKind::Foreign, detail });
        let called = BTreeMap::from_iter(called);
        let (cluster, named, found) = (self.cluster, called.len(), self.pin(called.into_iter()));
        let (own, all, known) = match pinned {
            Some(&Pinned { cluster: pinned, .. }) if pinned != cluster => {
                return foreign(format!(
                    "its cluster id is {cluster:x}, and this process has been using {pinned:x}"
                ));
            }
            Some(pinned) => {
                (found.count_kept(pinned), pinned.members.len(), "members that this process last saw")
            }
            None => (found.called_at.len(), named, "addresses in --registry"),
        };
        if 2 * own > all {
            return Ok(());
        }
        foreign(format!(
            "only {own} of the {all} {known} are known to be in its cluster, {cluster:x}, and most must be"
        ))
    }

    /// This member's cluster. `called` is as in [`Self::require_registry`].
    pub fn pin<'a>(&self, called: impl Iterator<Item = (&'a Address, Option<&'a Identity>)>) -> Pinned {
        let called_at =
            called.filter_map(|(address, answer)| Some((address.clone(), self.member_at(address, answer)?)));
        Pinned { cluster: self.cluster, members: self.members.clone(), called_at: called_at.collect() }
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

    /// Where the members serve that are not among the `named` ones, which come with what answers there now.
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
    fn member_at(&self, address: &Address, answer: Option<&Identity>) -> Option<u64> {
        let is_own =
            |other: &&Identity| other.cluster == self.cluster && self.members.contains(&other.member);
        self.advertised.get(address.as_str()).copied().or(answer.filter(is_own).map(|it| it.member))
    }
}

impl Pinned {
    /// How many of the `earlier` members are still here, or have a successor at their address.
    fn count_kept(&self, earlier: &Self) -> usize {
        let vacated = earlier.called_at.iter().filter(|(_, id)| !self.members.contains(id));
        let successors = vacated.filter_map(|(address, _)| self.called_at.get(address));
        BTreeSet::from_iter(self.members.intersection(&earlier.members).chain(successors)).len()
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

    fn admitted(host: &str, answers: [Option<Identity>; 3], used: Option<Identity>) -> [bool; 3] {
        let addresses = [1, 2, 3].map(|number| format!("{host}{number}:1").parse::<Address>().unwrap());
        let pinned = used.map(|it| it.pin(addresses.iter().map(|address| (address, None))));
        let pinned = pinned.as_ref();
        let named = || addresses.iter().zip(answers.iter().map(Option::as_ref));
        answers
            .each_ref()
            .map(|it| it.as_ref().is_some_and(|it| it.require_registry(named(), pinned).is_ok()))
    }

    #[test]
    fn a_stray_is_refused_whether_or_not_the_others_have_answered() {
        let (rebuilt, forced, elsewhere) = (member(8, 3, &[3]), member(7, 3, &[3]), member(9, 3, &[3, 4, 5]));
        for stray in [rebuilt, forced, elsewhere, member(7, 3, &[3, 4]), member(7, 3, &[3, 4, 5])] {
            for pinned in [None, member(7, 1, &[1, 2, 3])] {
                assert_eq!(admitted("m", [None, None, stray.clone()], pinned.clone()), [false; 3]);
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
        let lists: [&[u64]; 5] = [&[1, 2, 3], &[1, 2], &[1, 2, 4], &[1, 2, 4, 5], &[1, 4, 5]];
        for (before, after) in lists.iter().zip(&lists[1..]) {
            assert_eq!(
                admitted("m", [member(7, 1, after), None, None], member(7, 1, before)),
                [true, false, false]
            );
        }
        assert_eq!(
            admitted("m", [1, 2, 3].map(|id| member(8, id, &[1, 2, 3])), member(7, 1, &[1, 2, 3])),
            [false; 3]
        );
    }

    #[test]
    fn members_that_have_left_do_not_take_a_running_process_back() {
        let former = |id| member(7, id, &[1, 2, 3]);
        assert_eq!(admitted("m", [None, former(2), former(3)], member(7, 1, &[1, 4, 5])), [false; 3]);
    }

    #[test]
    fn a_successor_at_a_members_address_stands_for_it_but_no_member_counts_twice() {
        let (used, new) = (member(7, 1, &[1, 2, 3]), |id| member(7, id, &[1, 4, 5]));
        assert_eq!(admitted("m", [None, new(4), new(5)], used.clone()), [false, true, true]);
        assert_eq!(admitted("m", [None, member(7, 3, &[3]), None], used), [false; 3]);
    }
}
