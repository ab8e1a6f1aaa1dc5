use anabranch_specs::check::Check;
use anabranch_specs::requests::*;

const IDS: Requests = Requests { leaders: 3, requests: 3, without: None };

fn without(rule: Rule) -> Requests {
    Requests { without: Some(rule), ..IDS }
}

#[test]
fn ids_that_are_not_logged_keep_their_order_across_leaders() {
    IDS.holds(&[GIVEN_BY_BOTH, GIVEN_AFTER_DEPOSAL]);
}

#[test]
fn a_leader_that_counts_on_from_the_log_gives_an_id_again() {
    without(Rule::EpochInId).breaks(IN_ORDER);
}

#[test]
fn a_deposed_leader_that_does_not_check_gives_a_low_id() {
    without(Rule::Confirm).breaks(IN_ORDER);
}

#[test]
fn a_check_that_was_already_under_way_proves_nothing() {
    without(Rule::CheckBeginsAfterRequest).breaks(IN_ORDER);
}

#[test]
fn a_change_that_is_logged_without_the_highest_id_supersedes_too_little() {
    without(Rule::ChangesLogHighestId).breaks(LEAVING_SUPERSEDES);
}
