use anabranch_specs::check::Check;
use anabranch_specs::commit::*;

const SMALL: Commits = Commits::SMALLEST;
const SPLIT: Commits = Commits { epochs: Epochs::SPLIT, ..SMALL };
const TWO_SCALES: Commits = Commits { epochs: Epochs::SPLIT_THEN_MERGE, ..SMALL };
const FAILOVERS: Commits = Commits { slow_logs: true, failovers: 2, ..SPLIT };
const WRITES: Commits = Commits { writes: 1, cut: true, ..SPLIT };
const TWO_TXNS: Commits = Commits { txns: &[&[0, 1], &[0, 1]], cut: true, ..SMALL };
const UNRULY: Commits = Commits { aborts: true, false_receipts: true, ..SPLIT };

fn without(rule: Rule, model: Commits) -> Commits {
    Commits { without: Some(rule), ..model }
}

#[test]
fn hosts_and_the_controller_fail_at_every_step_of_a_commit_across_a_split() {
    FAILOVERS.holds(&[CARRIED, SENT_BACK, HALF_MERGED_AT_FAILOVER]);
}

#[test]
fn hosts_and_the_controller_fail_at_every_step_of_a_commit_across_a_merge() {
    Commits { epochs: Epochs::MERGE, ..FAILOVERS }.holds(&[CARRIED, SENT_BACK]);
}

#[test]
fn hosts_and_the_controller_fail_at_every_step_of_a_commit_and_a_cut() {
    Commits { epochs: Epochs::STEADY, cut: true, writes: 1, ..FAILOVERS }.holds(&[CUT_BETWEEN]);
}

#[test]
fn a_commit_crosses_a_split_and_a_merge() {
    Commits { txns: &[&[0, 1, 0]], ..TWO_SCALES }.holds(&[CARRIED_PAST_AN_EPOCH, MERGED_BEFORE_PUBLISHING]);
}

#[test]
fn a_commit_crosses_a_merge_and_a_split() {
    Commits { epochs: Epochs::MERGE_THEN_SPLIT, ..SMALL }.holds(&[CARRIED_PAST_AN_EPOCH]);
}

#[test]
fn a_write_follows_a_commit_across_two_scales_of_some_segments() {
    Commits { epochs: Epochs::MOVE_THEN_MERGE, writes: 1, ..SMALL }.holds(&[WRITE_AFTER_COMMIT]);
}

#[test]
fn a_write_and_a_cut_race_a_commit_and_a_split() {
    WRITES.holds(&[WRITE_AFTER_COMMIT, CUT_BETWEEN]);
}

#[test]
fn two_commits_race_a_cut() {
    TWO_TXNS.holds(&[CUT_BETWEEN]);
}

#[test]
fn two_commits_race_a_split() {
    Commits { epochs: Epochs::SPLIT, cut: false, ..TWO_TXNS }.holds(&[CARRIED, SENT_BACK]);
}

#[test]
fn timeouts_sweeps_and_false_receipts_race_a_commit_and_a_split() {
    Commits { failovers: 1, ..UNRULY }.holds(&[CARRIED, ABORTED_WITH_PIECES]);
}

#[test]
fn an_order_sent_before_its_record_is_durable_merges_what_is_not_committed() {
    without(Rule::ControllerSpeaksWhenDurable, FAILOVERS).breaks(ONLY_COMMITTED);
}

#[test]
fn a_container_that_answers_before_it_is_durable_loses_part_of_a_commit() {
    without(Rule::ContainersSpeakWhenDurable, Commits { epochs: Epochs::STEADY, ..FAILOVERS }).breaks(WHOLE);
}

#[test]
fn a_repeated_merge_lands_twice() {
    without(Rule::RepeatsChangeNothing, SMALL).breaks(AT_MOST_ONCE);
}

#[test]
fn a_later_order_overtakes_a_lost_merge() {
    without(Rule::GapsAreRefused, TWO_TXNS).breaks(WHOLE);
}

#[test]
fn a_cut_measured_again_after_the_next_merge_splits_it() {
    without(Rule::ResultsAreKept, TWO_TXNS).breaks(CUT_SPLITS_NOTHING);
    without(Rule::ResultsAreKept, TWO_TXNS).breaks(SAME_ANSWER);
}

#[test]
fn a_sweep_that_overtakes_a_merge_empties_it() {
    without(Rule::SweepInOrder, Commits { aborts: true, ..SMALL }).breaks(WHOLE);
}

#[test]
fn an_unverified_receipt_commits_half_a_transaction() {
    without(Rule::Verify, Commits { false_receipts: true, ..SMALL }).breaks(WHOLE);
}

#[test]
fn a_repeated_copy_doubles_an_event() {
    without(Rule::CarryFromTheMark, Commits { txns: &[&[0]], ..SPLIT }).breaks(AT_MOST_ONCE);
}

#[test]
fn background_carrying_slips_in_an_event_that_came_after_verifying() {
    without(Rule::CarryMatchesReceipt, UNRULY).breaks(ONLY_COMMITTED);
}

#[test]
fn newer_shadows_first_reorders_a_key() {
    without(Rule::OlderShadowsFirst, Commits { txns: &[&[0, 0]], ..SPLIT }).breaks(KEY_ORDER);
}

#[test]
fn a_commit_into_a_replaced_segment_lands_behind_its_seal() {
    without(Rule::TargetsInLatestEpoch, SPLIT).breaks(SEALS_ARE_FINAL);
}

#[test]
fn a_timeout_after_the_decision_leaves_an_aborted_transaction_visible() {
    without(Rule::OneOutcome, Commits { aborts: true, ..SMALL }).breaks(ONLY_COMMITTED);
}

#[test]
fn a_write_overtakes_a_commit_that_was_answered_before_its_merges() {
    without(Rule::CommittedAfterMerges, WRITES).breaks(KEY_ORDER);
}

#[test]
fn a_write_overtakes_a_commit_that_was_answered_before_its_epoch_was_published() {
    without(Rule::CommittedAfterPublishing, WRITES).breaks(KEY_ORDER);
}

#[test]
fn an_epoch_published_before_its_seals_reorders_writes() {
    without(Rule::PublishAfterSeals, Commits { writes: 2, txns: &[&[0]], ..SPLIT }).breaks(KEY_ORDER);
}

#[test]
fn an_epoch_published_before_an_earlier_one_reorders_writes() {
    without(Rule::PublishInOrder, Commits { writes: 2, txns: &[&[0]], ..TWO_SCALES }).breaks(KEY_ORDER);
}

#[test]
fn a_cut_answered_before_its_epoch_is_published_takes_in_later_writes() {
    without(Rule::CutAfterPublishing, WRITES).breaks(CUT_IS_A_MOMENT);
}

#[test]
fn scales_that_never_wait_can_starve_a_commit() {
    without(Rule::ScalesWaitForSentBack, TWO_SCALES).breaks(SENT_BACK_ONCE);
}

#[test]
fn a_scale_and_a_carrying_commit_wait_for_each_other() {
    without(Rule::CarryingIgnoresWaitingScales, TWO_SCALES).breaks(NEVER_STUCK);
}
