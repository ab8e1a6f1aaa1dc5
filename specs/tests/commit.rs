use anabranch_specs::check::Check;
use anabranch_specs::commit::*;

const SMALL: Commits = Commits::SMALLEST;
const SPLIT: Commits = Commits { epochs: Epochs::SPLIT, ..SMALL };
const TWO_SCALES: Commits = Commits { epochs: Epochs::SPLIT_THEN_MERGE, ..SMALL };
const DETOUR: Commits = Commits { txns: &[&[0, 0]], detours: 1, ..SMALL };
const FAILOVERS: Commits = Commits { slow_logs: true, failovers: 2, ..SPLIT };
const TWO_TXNS: Commits = Commits { txns: &[&[0, 1], &[0, 1]], cut: true, ..SMALL };
const OPEN: Commits = Commits { opens: Opens::BeforeTheStart, writes: 1, ..SPLIT };
const TWO_WRITES: Commits = Commits { writes: 2, txns: &[&[0]], ..OPEN };
const OPENING: Commits = Commits { opens: Opens::AtAnyTime, writes: 1, ..SPLIT };
const DELETION: Commits = Commits { deletion: true, start: Start::Written, ..SPLIT };
/// Commits that need pulls, in an open stream that scales.
const CONTENDED: Commits =
    Commits { txns: &[&[0], &[0]], start: Start::Asked, detours: 1, writes: 0, ..OPEN };

fn without(rule: Rule, model: Commits) -> Commits {
    Commits { without: Some(rule), ..model }
}

#[test]
fn hosts_and_the_controller_fail_at_every_step_of_a_commit_across_a_split() {
    FAILOVERS.holds(&[PULLED_ACROSS_A_SCALE, ANSWERED_EARLY, HALF_MERGED_AT_FAILOVER]);
}

#[test]
fn hosts_and_the_controller_fail_at_every_step_of_a_commit_across_a_merge() {
    Commits { epochs: Epochs::MERGE, opens: Opens::BeforeTheStart, ..FAILOVERS }
        .holds(&[PULLED_ACROSS_A_SCALE]);
}

#[test]
fn hosts_and_the_controller_fail_at_every_step_of_a_commit_and_a_cut() {
    Commits { epochs: Epochs::STEADY, cut: true, writes: 1, opens: Opens::BeforeTheStart, ..FAILOVERS }
        .holds(&[CUT_BETWEEN, WRITE_AFTER_COMMIT]);
}

#[test]
fn hosts_and_the_controller_fail_at_every_step_of_a_detour_and_an_opening() {
    Commits { slow_logs: true, failovers: 2, opens: Opens::AtAnyTime, writes: 1, ..DETOUR }.holds(&[
        DETOUR_MERGED,
        LATE_COPY,
        OPEN_WAITS,
        WRITE_AFTER_EARLY_ANSWER,
        WRITE_AFTER_COMMIT,
    ]);
}

#[test]
fn hosts_and_the_controller_fail_at_every_step_of_a_detour_a_sweep_and_a_deletion() {
    Commits { slow_logs: true, failovers: 1, sweeps: true, deletion: true, detours: 1, ..SMALL }.holds(&[
        SWEPT_AFTER_COMMIT,
        MERGE_CANCELLED,
        HALF_MERGED_AT_FAILOVER,
    ]);
}

#[test]
fn a_failover_two_scales_a_detour_a_sweep_and_a_deletion_all_race_a_commit() {
    let failing = Commits { slow_logs: true, failovers: 1, start: Start::Asked, ..DELETION };
    Commits { epochs: Epochs::MOVE_TWICE, txns: &[&[0]], detours: 1, sweeps: true, ..failing }.holds(&[
        PULLED_ACROSS_TWO_SCALES,
        DETOUR_MERGED,
        SEAL_WAITS,
        SWEPT_AFTER_COMMIT,
        SOURCE_DELETED,
    ]);
}

#[test]
fn a_commit_crosses_a_split_and_a_merge() {
    Commits { txns: &[&[0, 1, 0]], ..TWO_SCALES }.holds(&[
        PULLED_ACROSS_TWO_SCALES,
        MERGED_BEFORE_PUBLISHING,
        SEAL_WAITS,
        COMPLETED_OUT_OF_ORDER,
    ]);
}

#[test]
fn a_commit_with_a_detour_crosses_a_merge_and_a_split() {
    Commits { epochs: Epochs::MERGE_THEN_SPLIT, detours: 1, ..SMALL }
        .holds(&[PULLED_ACROSS_TWO_SCALES, DETOUR_MERGED]);
}

#[test]
fn two_detours_and_their_late_copies_race_a_split() {
    Commits { txns: &[&[0, 1, 0]], detours: 2, ..SPLIT }.holds(&[SECOND_DETOUR_MERGED, LATE_COPY]);
}

#[test]
fn a_write_follows_a_commit_across_two_scales_of_some_segments() {
    Commits { epochs: Epochs::MOVE_THEN_MERGE, ..OPEN }.holds(&[WRITE_AFTER_COMMIT, SCALE_WAITS]);
}

#[test]
fn two_writes_race_a_commit_and_a_split() {
    TWO_WRITES.holds(&[WRITE_AFTER_COMMIT]);
}

#[test]
fn two_writes_race_a_commit_and_two_scales() {
    Commits { epochs: Epochs::MOVE_TWICE, ..TWO_WRITES }.holds(&[WRITE_AFTER_COMMIT]);
}

#[test]
fn a_stream_is_opened_at_every_step_of_a_commit_and_two_scales() {
    Commits { epochs: Epochs::MOVE_TWICE, txns: &[&[0]], detours: 1, start: Start::Written, ..OPENING }
        .holds(&[WRITE_AFTER_EARLY_ANSWER, WRITE_AFTER_COMMIT, OPEN_WAITS, OPENED_WHILE_PLANNED, SEAL_WAITS]);
}

#[test]
fn a_write_and_a_cut_race_a_commit_and_a_split() {
    Commits { cut: true, ..OPEN }.holds(&[WRITE_AFTER_COMMIT, CUT_BETWEEN, WRITE_PASSES_A_MERGE]);
}

#[test]
fn an_opening_a_write_and_a_cut_race_a_commit_and_a_split() {
    Commits { cut: true, start: Start::Written, ..OPENING }.holds(&[
        WRITE_AFTER_EARLY_ANSWER,
        CUT_AFTER_EARLY_ANSWER,
        MEASURE_WAITS,
        OPEN_WAITS,
    ]);
}

#[test]
fn two_commits_with_detours_race_a_cut() {
    Commits { detours: 1, ..TWO_TXNS }.holds(&[
        CUT_BETWEEN,
        MERGE_WAITS,
        MEASURE_WAITS,
        CUT_AFTER_EARLY_ANSWER,
    ]);
}

#[test]
fn two_commits_race_a_split() {
    Commits { epochs: Epochs::SPLIT, cut: false, ..TWO_TXNS }.holds(&[PULLED_ACROSS_A_SCALE, MERGE_WAITS]);
}

#[test]
fn three_commits_and_two_scales_of_an_open_stream_all_get_their_turn() {
    Commits { epochs: Epochs::MOVE_TWICE, txns: &[&[0], &[0], &[0]], ..CONTENDED }
        .holds(&[SCALE_WAITS, COMMIT_HELD]);
}

#[test]
fn hosts_and_the_controller_fail_while_a_scale_holds_a_commit() {
    Commits { epochs: Epochs::MOVE, slow_logs: true, failovers: 1, ..CONTENDED }.holds(&[COMMIT_HELD]);
}

#[test]
fn timeouts_sweeps_and_false_receipts_race_a_commit_a_detour_and_a_split() {
    Commits { aborts: true, sweeps: true, false_receipts: true, detours: 1, ..SPLIT }.holds(&[
        DETOUR_MERGED,
        SWEPT_AFTER_COMMIT,
        SWEPT_AFTER_ABORT,
    ]);
}

#[test]
fn timeouts_sweeps_and_false_receipts_race_a_commit_a_split_and_a_failover() {
    Commits { aborts: true, sweeps: true, false_receipts: true, slow_logs: true, failovers: 1, ..SPLIT }
        .holds(&[SWEPT_AFTER_COMMIT, SWEPT_AFTER_ABORT]);
}

#[test]
fn a_deletion_races_a_commit_a_split_a_write_and_a_cut() {
    Commits { opens: Opens::BeforeTheStart, writes: 1, cut: true, start: Start::Asked, ..DELETION }.holds(&[
        SOURCE_DELETED,
        MERGE_CANCELLED,
        WRITE_AFTER_COMMIT,
    ]);
}

#[test]
fn a_lost_shadow_is_reported_to_readers_and_stops_nothing() {
    Commits { damage: true, detours: 1, sweeps: true, ..SPLIT }.holds(&[DAMAGE_MERGED]);
}

#[test]
fn an_order_sent_before_its_record_is_durable_merges_what_is_not_committed() {
    let model = without(Rule::ControllerSpeaksWhenDurable, FAILOVERS);
    model.breaks(ONLY_COMMITTED);
    model.breaks(OUTCOME_STANDS);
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
    let model = without(Rule::ResultsAreKept, TWO_TXNS);
    model.breaks(CUT_SPLITS_NOTHING);
    model.breaks(SAME_ANSWER);
}

#[test]
fn a_merge_that_is_only_accepted_cannot_be_read() {
    without(Rule::CompletionIsNotAcceptance, DETOUR).breaks(WHOLE);
}

#[test]
fn a_receipt_without_vouchers_commits_half_a_transaction() {
    without(Rule::VouchersAreMandatory, Commits { false_receipts: true, ..SMALL }).breaks(WHOLE);
}

#[test]
fn a_late_acknowledgement_in_a_receipt_doubles_what_was_detoured() {
    without(Rule::LateAcknowledgementsAreIgnored, DETOUR).breaks(AT_MOST_ONCE);
}

#[test]
fn newer_origins_first_reorders_a_key() {
    without(Rule::OlderOriginsFirst, Commits { txns: &[&[0, 0]], ..SPLIT }).breaks(KEY_ORDER);
}

#[test]
fn later_parts_first_reorders_a_key() {
    without(Rule::EarlierPartsFirst, DETOUR).breaks(KEY_ORDER);
}

#[test]
fn a_commit_into_a_replaced_segment_lands_behind_its_seal() {
    without(Rule::TargetsInLatestEpoch, SPLIT).breaks(SEALS_ARE_FINAL);
}

#[test]
fn a_timeout_after_the_decision_leaves_an_aborted_transaction_visible() {
    let model = without(Rule::OneOutcome, Commits { aborts: true, ..SMALL });
    model.breaks(ONLY_COMMITTED);
    model.breaks(OUTCOME_STANDS);
}

#[test]
fn taking_a_whole_shadow_merges_the_late_copy_too() {
    without(Rule::OnlyNamedRangesAreTaken, DETOUR).breaks(AT_MOST_ONCE);
}

#[test]
fn pulling_a_whole_shadow_merges_the_late_copy_too() {
    without(Rule::OnlyNamedRangesArePulled, Commits { epochs: Epochs::MOVE, ..DETOUR }).breaks(AT_MOST_ONCE);
}

#[test]
fn pulling_every_key_puts_an_event_in_both_successors() {
    without(Rule::OnlyTheTargetsKeysArePulled, SPLIT).breaks(AT_MOST_ONCE);
}

#[test]
fn a_repeated_pull_doubles_an_event() {
    without(Rule::PullsContinueThePiece, DETOUR).breaks(AT_MOST_ONCE);
}

#[test]
fn waiting_for_a_lost_shadow_stops_its_segment_for_ever() {
    without(Rule::DamageIsMerged, Commits { damage: true, ..DETOUR }).breaks(NEVER_STUCK);
}

#[test]
fn a_deposed_holder_turns_committed_events_into_damage() {
    without(Rule::OnlyOwnersSayMissing, Commits { failovers: 1, ..DETOUR }).breaks(NO_FALSE_DAMAGE);
}

#[test]
fn a_deletion_that_reaches_the_holder_first_looks_like_damage() {
    without(Rule::DeletedIsNotMissing, DELETION).breaks(NO_FALSE_DAMAGE);
}

#[test]
fn a_sweep_at_the_holder_overtakes_a_pull() {
    without(Rule::SweepAfterLastMerge, Commits { sweeps: true, ..DETOUR }).breaks(NEVER_STUCK);
}

#[test]
fn a_merge_that_needs_no_pull_overtakes_one_that_does() {
    let model = without(Rule::MergesQueue, Commits { txns: &[&[0], &[0]], ..DETOUR });
    model.breaks(KEY_ORDER);
    model.breaks(ONE_ORDER);
}

#[test]
fn a_measure_that_overtakes_a_pull_leaves_an_answered_commit_out_of_the_cut() {
    let model = without(Rule::MeasuresQueue, Commits { detours: 1, cut: true, ..SMALL });
    model.breaks(CUT_IS_A_MOMENT);
    model.breaks(CUT_SPLITS_NOTHING);
}

#[test]
fn a_seal_that_overtakes_a_pull_is_not_final() {
    without(Rule::SealsQueue, Commits { epochs: Epochs::MOVE, ..DETOUR }).breaks(SEALS_ARE_FINAL);
}

#[test]
fn an_opening_that_overtakes_a_pull_lets_a_write_pass_an_answered_commit() {
    without(Rule::OpensQueue, Commits { opens: Opens::AtAnyTime, writes: 1, ..DETOUR }).breaks(KEY_ORDER);
}

#[test]
fn a_merge_that_outlives_its_stream_waits_for_ever() {
    without(Rule::DeleteCancelsSteps, DELETION).breaks(NEVER_STUCK);
}

#[test]
fn a_write_to_a_stream_that_was_never_closed_overtakes_an_answered_commit() {
    without(Rule::BornClosed, OPENING).breaks(KEY_ORDER);
}

#[test]
fn a_segment_that_was_planned_before_the_opening_stays_closed() {
    without(Rule::PlannedSegmentsAreOpened, Commits { start: Start::Written, ..OPENING }).breaks(NEVER_STUCK);
}

#[test]
fn a_segment_that_is_planned_after_the_opening_stays_closed() {
    without(Rule::LaterSegmentsAreBornOpen, Commits { start: Start::Written, ..OPENING }).breaks(NEVER_STUCK);
}

#[test]
fn a_segment_that_was_sealed_before_the_opening_holds_writes_for_ever() {
    without(Rule::SealedBeforeClosed, Commits { start: Start::Written, ..OPENING }).breaks(NEVER_STUCK);
}

#[test]
fn a_write_overtakes_a_commit_that_was_answered_before_its_merges() {
    without(Rule::OpenCommitsWaitForMerges, OPEN).breaks(KEY_ORDER);
}

#[test]
fn a_write_overtakes_a_commit_that_was_answered_before_its_epoch_was_published() {
    without(Rule::OpenCommitsWaitForPublishing, OPEN).breaks(KEY_ORDER);
}

#[test]
fn a_write_overtakes_a_commit_that_was_answered_because_a_deletion_had_begun() {
    without(Rule::DeletionAnswersNoCommit, Commits { deletion: true, start: Start::Written, ..OPEN })
        .breaks(KEY_ORDER);
}

#[test]
fn opening_a_stream_takes_back_an_early_answer() {
    without(Rule::OpenAtTheDecision, OPENING).breaks(OUTCOME_STANDS);
}

#[test]
fn a_commit_that_is_merged_behind_an_unsealed_predecessor_cannot_be_read() {
    without(Rule::ReadableAfterPublishing, SPLIT).breaks(WHOLE);
}

#[test]
fn an_epoch_published_before_its_seals_reorders_writes() {
    without(Rule::PublishAfterSeals, TWO_WRITES).breaks(KEY_ORDER);
}

#[test]
fn an_epoch_published_before_an_earlier_one_reorders_writes() {
    without(Rule::PublishInOrder, Commits { epochs: Epochs::MOVE_TWICE, ..TWO_WRITES }).breaks(KEY_ORDER);
}

#[test]
fn a_cut_answered_before_its_epoch_is_published_takes_in_later_writes() {
    without(Rule::CutAfterPublishing, Commits { cut: true, ..OPEN }).breaks(CUT_IS_A_MOMENT);
}

#[test]
fn a_cut_answered_before_its_epoch_is_published_misses_an_answered_commit() {
    without(Rule::CutAfterPublishing, Commits { cut: true, ..SPLIT }).breaks(CUT_IS_A_MOMENT);
}

#[test]
fn a_cut_whose_measure_was_cancelled_splits_a_commit() {
    without(Rule::DeletionRefusesCuts, Commits { epochs: Epochs::STEADY, detours: 1, cut: true, ..DELETION })
        .breaks(CUT_SPLITS_NOTHING);
}

#[test]
fn an_open_streams_seal_that_is_logged_at_once_waits_for_a_pull() {
    without(Rule::SealsWaitForPulls, CONTENDED).breaks(OPEN_SEALS_NEVER_WAIT);
}

#[test]
fn commits_that_are_never_held_can_starve_a_scale() {
    without(Rule::WaitingScalesHoldCommits, CONTENDED).breaks(SCALES_DO_NOT_STARVE);
}

#[test]
fn commits_that_slip_in_between_the_last_pull_and_the_seals_can_starve_a_scale() {
    without(Rule::HoldsLastUntilTheSeals, CONTENDED).breaks(SCALES_DO_NOT_STARVE);
}

#[test]
fn scales_in_a_row_can_starve_a_commit_that_is_not_decided_with_the_seals() {
    without(
        Rule::HeldCommitsFollowTheSeals,
        Commits { epochs: Epochs::MOVE_TWICE, txns: &[&[0], &[0], &[0]], ..CONTENDED },
    )
    .breaks(COMMITS_DO_NOT_STARVE);
}
