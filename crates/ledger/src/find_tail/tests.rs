use anabranch_model::{BootId, LedgerNumber, Lineage};
use anabranch_wire::calls::log_server::Identity;

use super::ReplicaTrust::{Believable, Damaged, Doubtful, Unrestarted};
use super::*;

const BOUND: Identity = Identity { boot: BootId(1), lineage: Lineage(1) };

fn name(number: usize) -> NodeName {
    number.to_string().parse().unwrap()
}

fn ledger(copies: usize, members: usize) -> Ledger {
    let members = (0..members).map(|number| Member { server: name(number), identity: BOUND }).collect();
    Ledger { number: LedgerNumber(1), first: Lsn(0), copies, members, stand_ins: Vec::new() }
}

/// The first members give these answers, and the rest none.
fn evidence<'a>(ledger: &'a Ledger, answers: &[(ReplicaTrust, u64)]) -> FenceReplies<'a> {
    let mut evidence = FenceReplies::new(ledger, Lsn(0));
    for (number, &(standing, end)) in answers.iter().enumerate() {
        let identity = match standing {
            Unrestarted => BOUND,
            Believable => Identity { boot: BootId(2), ..BOUND },
            Doubtful | Damaged => Identity { boot: BootId(2), lineage: Lineage(2) },
        };
        let (held, damaged) = (Vec::from([Lsn(0)..Lsn(end)]), standing == Damaged);
        evidence.add(
            name(number),
            Tail {
                identity,
                damaged,
                held,
                end: Lsn(end),
                acknowledged: Lsn(0),
                confirmed: Default::default(),
            },
        );
    }
    evidence
}

/// Where a ledger ends, at once and after the wait.
fn ends(copies: usize, members: usize, answers: &[(ReplicaTrust, u64)]) -> [Option<u64>; 2] {
    let ledger = ledger(copies, members);
    [false, true].map(|believe| evidence(&ledger, answers).unsettled(believe).map(|entries| entries.end.0))
}

#[test]
fn a_quorum_of_unrestarted_servers_ends_a_ledger_at_the_longer_tail() {
    assert_eq!(ends(3, 3, &[(Unrestarted, 4)]), [None, None]);
    assert_eq!(ends(3, 3, &[(Unrestarted, 4), (Unrestarted, 7)]), [Some(7); 2]);
    assert_eq!(ends(3, 2, &[(Unrestarted, 4)]), [Some(4); 2]);
}

#[test]
fn a_server_that_lost_data_cannot_say_absent() {
    assert_eq!(ends(3, 3, &[(Unrestarted, 4), (Doubtful, 0)]), [None, None]);
    assert_eq!(ends(3, 3, &[(Unrestarted, 4), (Doubtful, 0), (Doubtful, 7)]), [None, None]);
    assert_eq!(ends(3, 3, &[(Doubtful, 0); 3]), [None, None]);
    assert_eq!(ends(5, 5, &[(Doubtful, 0); 4]), [None, None]);
}

#[test]
fn damage_is_not_taken_for_the_end() {
    assert_eq!(ends(3, 3, &[(Unrestarted, 4), (Damaged, 4), (Doubtful, 4)]), [None, None]);
}

#[test]
fn one_damaged_disk_holds_up_no_takeover_that_every_member_has_answered() {
    assert_eq!(ends(3, 3, &[(Unrestarted, 4), (Believable, 4), (Damaged, 2)]), [Some(4); 2]);
    assert_eq!(ends(3, 3, &[(Believable, 4), (Believable, 4), (Damaged, 6)]), [Some(6); 2]);
}

#[test]
fn restarted_servers_are_believed_only_after_the_wait_and_never_against_a_copy() {
    assert_eq!(ends(3, 3, &[(Believable, 4), (Believable, 5)]), [None, Some(5)]);
    assert_eq!(
        ends(5, 5, &[(Believable, 4), (Believable, 4), (Believable, 4), (Doubtful, 6)]),
        [None, Some(6)]
    );
}

#[test]
fn a_sole_copy_whose_server_answers_and_then_dies_is_not_waited_for_for_ever() {
    let ledger = ledger(5, 5);
    let mut evidence =
        evidence(&ledger, &[(Believable, 3), (Believable, 2), (Believable, 2), (Believable, 2)]);
    evidence.give_up_on(&name(1));
    assert_eq!(evidence.believed_end(), Some(Lsn(3)));
    evidence.give_up_on(&name(0));
    assert_eq!(evidence.believed_end(), Some(Lsn(2)));
}

#[test]
fn a_holder_that_was_given_up_before_the_others_answered_is_still_waited_for() {
    let ledger = ledger(3, 3);
    let mut evidence = evidence(&ledger, &[(Believable, 3), (Believable, 2), (Believable, 2)]);
    evidence.give_up_on(&name(0));
    assert_eq!(
        [false, true].map(|waited| evidence.unsettled(waited)),
        [3, 2].map(|end| Some(Lsn(0)..Lsn(end)))
    );
}

/// Where a ledger of three ends, with no wait, once the members in `lost` are declared so and have been asked.
fn end_without(lost: &[usize], answers: &[(ReplicaTrust, u64)]) -> Option<u64> {
    let ledger = ledger(3, 3);
    let mut evidence = evidence(&ledger, answers);
    evidence.set_declared_lost(lost.iter().map(|number| name(*number)).collect());
    (answers.len()..3).for_each(|number| evidence.give_up_on(&name(number)));
    evidence.unsettled(false).map(|entries| entries.end.0)
}

#[test]
fn a_declaration_gives_up_only_what_no_other_member_has() {
    assert_eq!(end_without(&[2], &[(Believable, 4), (Believable, 7)]), Some(7));
    assert_eq!(end_without(&[1, 2], &[(Believable, 4)]), Some(4));
    assert_eq!(end_without(&[1, 2], &[(Believable, 4), (Damaged, 6), (Doubtful, 0)]), Some(6));
}

#[test]
fn a_declaration_does_not_give_up_what_another_member_has_failed_to_read() {
    let ledger = ledger(3, 3);
    let mut evidence = evidence(&ledger, &[(Believable, 4), (Believable, 7)]);
    evidence.tails.get_mut(&name(1)).unwrap().held.clear();
    evidence.set_declared_lost([name(2)].into());
    evidence.give_up_on(&name(2));
    assert_eq!(evidence.unsettled(false), Some(Lsn(0)..Lsn(7)));
}

#[test]
fn a_declaration_speaks_for_no_other_member() {
    assert_eq!(end_without(&[2], &[(Unrestarted, 4)]), None);
    assert_eq!(end_without(&[2], &[(Believable, 4), (Doubtful, 0)]), None);
    assert_eq!(end_without(&[0], &[(Believable, 4), (Believable, 4)]), None);
}

#[test]
fn a_server_that_is_declared_lost_is_asked_all_the_same() {
    let ledger = ledger(3, 3);
    let mut evidence = evidence(&ledger, &[(Believable, 4), (Believable, 4)]);
    evidence.set_declared_lost([name(2)].into());
    assert_eq!(evidence.unsettled(false), None);
}
