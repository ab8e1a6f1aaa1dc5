use anabranch_model::{BootId, Lineage};
use anabranch_wire::calls::log_server::Identity;

use super::*;

/// Each word is a server on the machine of its first letter. `!` marks one that is shunned, `#` one that is full.
fn servers(words: &str) -> Vec<Candidate> {
    let server = |word: &str| Candidate {
        member: Member {
            server: word.trim_end_matches(['!', '#']).parse().unwrap(),
            identity: Identity { boot: BootId(1), lineage: Lineage(1) },
        },
        machine: word[..1].parse().unwrap(),
        room: LogSpace {
            free_bytes: if word.ends_with('#') { 0 } else { 100 },
            total_bytes: 100,
            budget_bytes: 200,
            largest_event_bytes: 25,
            control_bytes: 10,
            administration_bytes: 10,
            snapshot_bytes: 0,
        },
        shunned: word.ends_with('!'),
    };
    words.split(' ').map(server).collect()
}

fn chosen(words: &str) -> Option<String> {
    let chosen = choose(servers(words), 3)?;
    Some(chosen.iter().map(|one| one.member.server.as_str()).collect::<Vec<_>>().join(" "))
}

#[test]
fn no_two_copies_share_a_machine() {
    assert_eq!(chosen("a1 a2 b c d").unwrap(), "a1 b c");
    assert_eq!(chosen("a1 a2 a3"), None);
}

#[test]
fn a_full_server_is_a_last_resort_and_a_shunned_one_only_makes_up_a_quorum() {
    assert_eq!(chosen("a# b c d").unwrap(), "b c d");
    assert_eq!(chosen("a# b c").unwrap(), "b c a");
    assert_eq!(chosen("a! b c").unwrap(), "b c");
    assert_eq!(chosen("a! b! c").unwrap(), "c a");
}

#[test]
fn a_log_rolls_only_to_a_better_set() {
    let rolls = |to, usable, members| is_better(&servers(to), &servers(usable), members, 3);
    assert!(rolls("a b c", "a b", 2) && rolls("a b", "a b", 3) && rolls("a b!", "a", 3));
    assert!(!rolls("a b c", "a b c", 3) && !rolls("a b", "a b c", 3) && !rolls("a c!", "a b!", 2));
}
