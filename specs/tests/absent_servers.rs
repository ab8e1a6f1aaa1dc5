use anabranch_specs::absent_servers::Absence::*;
use anabranch_specs::absent_servers::*;
use anabranch_specs::check::Check;

fn model(absent: &[Absence], present: u8, without: Option<Rule>) -> AbsentServers {
    AbsentServers { absent: absent.to_vec(), present, without }
}

#[test]
fn no_takeover_goes_on_though_the_registry_has_lost_the_coming_of_servers() {
    for present in 2..=4 {
        for first in [New, DeclaredWhileOff, DeclaredWhileCutOff] {
            for absent in [&[first][..], &[first, New], &[first, DeclaredWhileOff]] {
                model(absent, present, None).holds(&[FORGOTTEN]);
            }
        }
    }
}

/// No number of witnesses to a start would do in its place, since this server never starts.
#[test]
fn a_declared_server_may_have_made_a_quorum_with_one_that_has_restarted() {
    model(&[DeclaredWhileCutOff], 2, Some(Rule::RestartsEndDeclarations)).breaks(NOTHING_LOST);
}

#[test]
fn it_is_not_enough_to_doubt_a_declaration_beside_an_empty_disk() {
    model(&[DeclaredWhileOff], 2, Some(Rule::OldDisksAreDoubted)).breaks(NOTHING_LOST);
}

#[test]
fn two_declared_servers_may_have_made_a_quorum_unseen() {
    model(&[DeclaredWhileOff; 2], 3, Some(Rule::ReturnIsNoted)).breaks(NOTHING_LOST);
    model(&[DeclaredWhileCutOff, DeclaredWhileOff], 3, Some(Rule::DeclaredServersNoteNoReturn))
        .breaks(NOTHING_LOST);
}

#[test]
fn the_only_witness_of_a_new_server_may_lose_its_disk() {
    model(&[New], 2, Some(Rule::JoinIsNotedTwice)).breaks(NOTHING_LOST);
}

/// This is why an operator must make sure that a server is off.
#[test]
fn declaring_a_quorum_of_running_servers_gives_up_what_only_they_have() {
    model(&[DeclaredWhileCutOff; 2], 3, None).breaks(NOTHING_LOST);
}
