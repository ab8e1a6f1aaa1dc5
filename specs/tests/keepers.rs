use anabranch_specs::check::Check;
use anabranch_specs::keepers::*;

const RESTARTS: Keepers = Keepers {
    servers: 3,
    first_keepers: 3,
    may_declare: false,
    may_hang: false,
    has_copy: false,
    owners: 2,
    changes: 1,
    restarts: 2,
    without: None,
};
const MOVES: Keepers = Keepers { servers: 4, restarts: 1, ..RESTARTS };
const RIVAL_CHANGES: Keepers = Keepers { servers: 4, owners: 0, changes: 2, ..RESTARTS };
const DECLARATIONS: Keepers = Keepers { may_declare: true, ..RESTARTS };
const SHRUNK: Keepers = Keepers { first_keepers: 2, owners: 0, changes: 2, ..RESTARTS };

#[test]
fn no_log_goes_back_though_keepers_restart_on_bad_disks() {
    RESTARTS.holds(&[OUTLIVES_A_POWER_CUT]);
}

#[test]
fn no_log_goes_back_though_the_set_moves_to_another_server() {
    MOVES.holds(&[OUTLIVES_A_CHANGE]);
}

#[test]
fn rival_changes_choose_one_successor() {
    RIVAL_CHANGES.holds(&[]);
}

#[test]
fn a_log_goes_back_without_any_one_rule() {
    use Rule::*;
    for rule in [
        KeepersAreAsked,
        ClaimsFence,
        RestartsDoNotCount,
        AllAnswerAfterRestarts,
        AcceptingSeals,
        RecordsAreHandedOver,
    ] {
        Keepers { without: Some(rule), ..RESTARTS }.breaks(ONE_HISTORY);
    }
}

#[test]
fn the_set_forks_unless_a_change_finds_and_keeps_an_accepted_successor() {
    for rule in [Rule::AcceptedSuccessorsStand, Rule::AllAnswerAfterRestarts] {
        Keepers { without: Some(rule), ..RIVAL_CHANGES }.breaks(ONE_SUCCESSOR);
    }
}

#[test]
fn no_log_goes_back_by_a_declaration_that_has_lapsed_unless_that_is_undated() {
    DECLARATIONS.holds(&[OUTLIVES_A_DECLARATION]);
    Keepers { without: Some(Rule::DeclarationsAreDated), ..DECLARATIONS }.breaks(ONE_HISTORY);
}

#[test]
fn a_set_of_two_forks_if_the_server_that_it_has_dropped_may_stand_in() {
    SHRUNK.holds(&[]);
    Keepers { owners: 2, changes: 1, may_declare: true, ..SHRUNK }.holds(&[OUTLIVES_A_DECLARATION]);
    Keepers { without: Some(Rule::DroppedKeepersDoNotVote), ..SHRUNK }.breaks(ONE_SUCCESSOR);
}

#[test]
fn no_log_goes_back_though_a_keeper_whose_disk_hangs_votes_from_memory() {
    let hanging = Keepers { may_hang: true, ..RESTARTS };
    hanging.holds(&[OUTLIVES_A_HUNG_DISK]);
    Keepers { without: Some(Rule::MemoryVoteVoidsTheMemo), ..hanging }.breaks(ONE_HISTORY);
}

#[test]
fn the_set_forks_unless_most_keepers_store_a_change_that_one_votes_for_from_memory() {
    let hanging = Keepers { may_hang: true, owners: 0, changes: 2, restarts: 3, ..RESTARTS };
    hanging.holds(&[]);
    Keepers { without: Some(Rule::MostVotesAreStored), ..hanging }.breaks(ONE_SUCCESSOR);
}

#[test]
fn a_keepers_files_from_another_history_replace_the_log_unless_they_are_refused() {
    let copied = Keepers { has_copy: true, restarts: 1, ..RESTARTS };
    copied.holds(&[OUTLIVES_A_FOREIGN_SET]);
    Keepers { without: Some(Rule::UnknownOwnersAreRefused), ..copied }.breaks(ONE_HISTORY);
}

/// That is why two servers of three do not go on by themselves after a power cut.
#[test]
fn a_log_goes_back_if_two_restarted_keepers_do_without_the_third_because_their_disks_agree() {
    Keepers { without: Some(Rule::AgreeingDisksProveNothing), ..RESTARTS }.breaks(ONE_HISTORY);
}
