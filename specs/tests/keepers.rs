use anabranch_specs::check::Check;
use anabranch_specs::keepers::*;

const RESTARTS: Keepers = Keepers { servers: 3, owners: 2, changes: 1, restarts: 2, without: None };
const MOVES: Keepers = Keepers { servers: 4, owners: 2, changes: 1, restarts: 1, without: None };
const RIVAL_CHANGES: Keepers = Keepers { servers: 4, owners: 0, changes: 2, restarts: 2, without: None };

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
