use anabranch_specs::check::Check;
use anabranch_specs::group::*;

const STAGE: Groups = Groups { input: 2, txns: 3, joins: 3, handovers: 2, without: None };

fn without(rule: Rule) -> Groups {
    Groups { without: Some(rule), ..STAGE }
}

#[test]
fn careless_workers_cannot_lose_or_repeat_input() {
    STAGE.holds(&[HANDED_OVER, SHARED, REFUSED]);
}

#[test]
fn without_continuity_a_later_transaction_skips_what_an_earlier_one_read() {
    without(Rule::Continuity).breaks(EXACTLY_ONCE);
}

#[test]
fn advances_that_are_checked_apart_let_a_member_that_joined_twice_repeat_itself() {
    without(Rule::AdvancesInTurn).breaks(EXACTLY_ONCE);
}

#[test]
fn a_member_that_has_released_a_range_must_not_move_it() {
    without(Rule::HolderOnly).breaks(ONLY_THE_HOLDER);
}

#[test]
fn a_writer_that_joins_after_the_receipts_are_in_is_left_out() {
    without(Rule::CommitClosesJoining).breaks(NOBODY_LEFT_OUT);
}

#[test]
fn a_replaced_member_would_hold_up_its_transactions() {
    without(Rule::ReplacingAborts).breaks(NO_WAIT_FOR_THE_DEAD);
}
