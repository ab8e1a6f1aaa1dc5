use anabranch_specs::check::Check;
use anabranch_specs::overlap::*;

const WORKER: Overlap = Overlap { txns: 4, without: None };

fn without(rule: Rule) -> Overlap {
    Overlap { without: Some(rule), ..WORKER }
}

#[test]
fn overlapping_commits_keep_a_workers_values_in_order() {
    WORKER.holds(&[OVERLAPPED, SPARE_COMMITTED, SUCCESSOR_LOST]);
}

#[test]
fn a_second_commit_in_flight_may_overtake_the_first() {
    without(Rule::OneCommitInFlight).breaks(IN_ORDER);
}

#[test]
fn a_successor_that_outlives_a_failed_commit_skips_a_value() {
    without(Rule::FailureSpoilsSuccessor).breaks(IN_ORDER);
}

#[test]
fn a_worker_that_restores_during_its_own_commit_repeats_a_value() {
    without(Rule::SettleBeforeRestoring).breaks(IN_ORDER);
}

#[test]
fn a_transaction_that_is_named_before_it_is_durable_is_given_out_again() {
    without(Rule::BeginIsDurable).breaks(IDS_ARE_UNIQUE);
}
