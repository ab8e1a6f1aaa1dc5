use anabranch_specs::check::Check;
use anabranch_specs::ledger::*;

const SMALL: Ledgers = Ledgers::SMALLEST;
const POWER_CUT: Ledgers = Ledgers { slow_sync: true, restarts: 3, ..SMALL };
const BAD_DISKS: Ledgers = Ledgers { restarts: 3, disk_faults: 2, ..SMALL };
const ROLL: Ledgers = Ledgers { entries: 2, rolls: 1, ..SMALL };
const RIVALS: Ledgers = Ledgers { entries: 2, takeovers: 2, ..SMALL };
const FIVE: Ledgers = Ledgers { copies: 5, restarts: 2, disk_faults: 2, ..SMALL };

fn without(rule: Rule, model: Ledgers) -> Ledgers {
    Ledgers { without: Some(rule), ..model }
}

#[test]
fn a_takeover_finishes_after_a_power_cut_that_one_machine_does_not_survive() {
    POWER_CUT.holds(&[SURVIVES_POWER_CUT, ADOPTS_UNACKNOWLEDGED, DROPS_UNACKNOWLEDGED]);
}

#[test]
fn belief_is_wrong_only_when_two_of_three_copies_have_failed() {
    BAD_DISKS.holds(&[BELIEF_IS_WRONG, NEW_OWNER_ACKNOWLEDGES]);
}

#[test]
fn hints_hold_on_a_bad_disk() {
    Ledgers { entries: 2, restarts: 2, disk_faults: 1, ..SMALL }.holds(&[BELIEF_IS_WRONG]);
}

#[test]
fn a_roll_races_a_takeover() {
    ROLL.holds(&[ACKNOWLEDGES_WHILE_ROLLING, NEW_OWNER_ACKNOWLEDGES]);
}

#[test]
fn a_roll_moves_to_a_spare_server() {
    Ledgers { spares: 1, rolls: 1, ..SMALL }.holds(&[USES_STAND_IN]);
}

#[test]
fn a_roll_races_a_takeover_on_a_bad_disk() {
    Ledgers { rolls: 1, restarts: 1, disk_faults: 1, ..SMALL }.holds(&[ACKNOWLEDGES_WHILE_ROLLING]);
}

#[test]
fn takeovers_compete() {
    RIVALS.holds(&[TAKEOVER_OVERTAKEN]);
}

#[test]
fn takeovers_compete_while_a_server_forgets_its_fence_and_its_disk() {
    Ledgers { takeovers: 2, restarts: 1, disk_faults: 1, ..SMALL }.holds(&[TAKEOVER_OVERTAKEN]);
}

#[test]
fn an_unbound_member_counts_as_lacking() {
    Ledgers { unbound: true, restarts: 2, disk_faults: 1, ..SMALL }.holds(&[USES_STAND_IN]);
}

#[test]
fn five_copies_survive_two_failures() {
    FIVE.holds(&[BELIEF_IS_WRONG]);
}

#[test]
fn without_the_fence_the_old_writer_acknowledges_past_the_end() {
    without(Rule::Fence, SMALL).breaks(KEEPS_ACKNOWLEDGED);
}

#[test]
fn a_fence_that_ignores_unsynced_writes_misses_an_entry() {
    without(Rule::FenceWaitsForSync, POWER_CUT).breaks(KEEPS_ACKNOWLEDGED);
}

#[test]
fn without_the_boot_binding_a_restart_lifts_the_fence() {
    without(Rule::BootBinding, POWER_CUT).breaks(KEEPS_ACKNOWLEDGED);
}

#[test]
fn acknowledging_before_fsync_loses_an_entry_in_a_power_cut() {
    without(Rule::SyncBeforeAcknowledging, POWER_CUT).breaks(KEEPS_ACKNOWLEDGED);
}

#[test]
fn without_the_epoch_in_the_registry_an_overtaken_owner_cuts_the_log() {
    without(Rule::EpochInRegistry, RIVALS).breaks(KEEPS_ACKNOWLEDGED);
}

#[test]
fn a_roll_that_fails_needs_its_entries_in_the_old_ledger() {
    without(Rule::OldLedgerWhileRolling, ROLL).breaks(KEEPS_ACKNOWLEDGED);
}

#[test]
fn a_roll_that_lands_needs_its_entries_in_the_new_ledger() {
    without(Rule::NewLedgerWhileRolling, ROLL).breaks(KEEPS_ACKNOWLEDGED);
}

#[test]
fn a_reused_ledger_number_passes_off_an_old_entry_as_the_new_one() {
    without(Rule::FreshNumbers, ROLL).breaks(ON_A_QUORUM);
}

#[test]
fn without_the_write_back_an_adopted_entry_has_one_copy() {
    without(Rule::WriteBack, SMALL).breaks(ON_A_QUORUM);
}

#[test]
fn a_write_back_out_of_order_blocks_the_next_takeover() {
    without(Rule::WriteBackInOrder, RIVALS).breaks(CAN_RECOVER);
}

#[test]
fn four_of_five_lacking_an_entry_does_not_prove_it_absent() {
    without(Rule::NoMajorityOfDoubted, FIVE).breaks(KEEPS_ACKNOWLEDGED);
}

#[test]
fn empty_disks_taken_for_absence_hide_a_loss() {
    without(Rule::EmptyIsNotAbsence, BAD_DISKS).breaks(LOSS_IS_EXPLAINED);
}

#[test]
fn damage_taken_for_absence_hides_a_loss() {
    without(Rule::DamageIsNotAbsence, BAD_DISKS).breaks(LOSS_IS_EXPLAINED);
}

#[test]
fn without_belief_a_power_cut_can_block_takeovers_for_ever() {
    without(Rule::Belief, POWER_CUT).breaks(CAN_RECOVER);
}

#[test]
fn belief_that_overrules_a_copy_loses_an_entry_to_two_failures_of_five() {
    without(Rule::BeliefYieldsToACopy, FIVE).breaks(KEEPS_ACKNOWLEDGED);
}

#[test]
fn a_copy_that_is_given_up_early_loses_an_entry_to_one_failure() {
    without(Rule::WholeWaitForEach, BAD_DISKS).breaks(KEEPS_ACKNOWLEDGED);
}

#[test]
fn waiting_though_all_have_answered_lets_one_bad_disk_block_an_owner_that_never_believes() {
    without(Rule::NoWaitOnceAllAnswer, BAD_DISKS).breaks(CAN_RECOVER);
}

#[test]
fn without_the_mark_an_old_disk_is_believed() {
    without(Rule::Mark, BAD_DISKS).breaks(LOSS_IS_EXPLAINED);
}

#[test]
fn without_lineage_a_wiped_server_is_believed_after_its_second_restart() {
    without(Rule::Lineage, BAD_DISKS).breaks(LOSS_IS_EXPLAINED);
}

const ROLL_TO_SPARES: Ledgers = Ledgers { spares: 1, rolls: 1, entries: 0, restarts: 1, ..SMALL };

#[test]
fn only_the_owner_is_confirmed_though_it_rolls_and_members_restart() {
    ROLL_TO_SPARES.holds(&[CONFIRMED_WHILE_ROLLING]);
}

#[test]
fn a_restarted_member_would_confirm_a_deposed_owner() {
    without(Rule::ConfirmationNeedsSameBoot, ROLL_TO_SPARES).breaks(ONLY_THE_OWNER_IS_CONFIRMED);
}

#[test]
fn either_ledger_of_a_roll_alone_would_confirm_a_deposed_owner() {
    without(Rule::ConfirmationNeedsOldLedger, ROLL_TO_SPARES).breaks(ONLY_THE_OWNER_IS_CONFIRMED);
    without(Rule::ConfirmationNeedsNewLedger, ROLL_TO_SPARES).breaks(ONLY_THE_OWNER_IS_CONFIRMED);
}
