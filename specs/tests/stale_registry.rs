use anabranch_specs::check::Check;
use anabranch_specs::stale_registry::*;

fn shapes(without: Option<Rule>) -> [StaleRegistry; 4] {
    [(3, 2), (3, 3), (4, 3), (5, 3)].map(|(servers, members)| StaleRegistry { servers, members, without })
}

fn loses_entries_without(rule: Rule) {
    shapes(Some(rule)).into_iter().for_each(|model| model.breaks(NOTHING_LOST));
}

#[test]
fn no_takeover_goes_on_from_a_stale_registry_though_nodes_lose_their_disks() {
    shapes(None).into_iter().for_each(|model| model.holds(&[FORGOTTEN, FORKED]));
}

#[test]
fn one_member_of_the_registry_that_kept_running_is_no_witness_after_an_election() {
    loses_entries_without(Rule::MostMembersLast);
}

#[test]
fn a_restarted_server_may_have_made_a_quorum_with_the_only_silent_one() {
    loses_entries_without(Rule::RestartedServersAreDoubted);
}

#[test]
fn it_is_not_enough_to_doubt_empty_disks() {
    loses_entries_without(Rule::OldDisksAreDoubted);
}
