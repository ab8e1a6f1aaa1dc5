use anabranch_model::{BootId, Lineage};
use anabranch_registry::rebuild::RosterEntry;
use anabranch_wire::calls::log_server::{ConfirmedMarks, Identity, MarkNumber};

use super::*;

const IDENTITY: Identity = Identity { boot: BootId(1), lineage: Lineage(1) };
const POSITION: u64 = 100;

fn names(letters: &str) -> BTreeSet<NodeName> {
    letters.chars().map(|it| it.to_string().parse().unwrap()).collect()
}

fn record(name: NodeName) -> LogServerRecord {
    let (machine, address) = (name.as_str().parse().unwrap(), format!("{name}:1").parse().unwrap());
    LogServerRecord { name, machine, zone: None, address, identity: IDENTITY, folder: 1, draining: false }
}

/// Each server is named by a letter. The disk has seen `total` marks, and stored its roster then.
fn disk(name: char, members: &str, total: u64) -> Disk {
    let mark = Some(JournalMark { identity: IDENTITY, position: POSITION, number: MarkNumber(1) });
    let members =
        names(members).into_iter().map(|it| (it.clone(), RosterEntry { record: Some(record(it)), mark }));
    let orphan = Orphan {
        cluster: ClusterId(1),
        record: record(name.to_string().parse().unwrap()),
        boots: vec![IDENTITY.boot],
        position: POSITION,
        confirmed: ConfirmedMarks { own: MarkNumber(1), total },
        is_damaged: false,
        access_age: None,
    };
    Disk { orphan, roster: Roster { total, members: members.collect(), ..Roster::default() } }
}

/// Gives the servers that are doubted, or what is waited for.
fn doubted(disks: &[Disk], lost: &str) -> Result<String, String> {
    Census::of(disks.into(), &names(lost))
        .map(|it| joined(it.doubts.keys(), ""))
        .map_err(|error| error.reason())
}

#[test]
fn a_server_that_only_one_roster_lists_is_waited_for_until_it_is_named_as_lost() {
    let disks = [disk('a', "abc", 10), disk('b', "abcd", 9), disk('c', "abc", 10)];
    assert!(doubted(&disks, "").unwrap_err().contains("disks: d."));
    assert_eq!(doubted(&disks, "d").unwrap(), "d");
}

#[test]
fn a_removed_server_is_not_waited_for_unless_it_has_joined_again() {
    let mut disks = [disk('a', "abcd", 5), disk('b', "abc", 9), disk('c', "abcd", 9)];
    disks[1].roster.removed = names("d");
    assert_eq!(doubted(&disks, "").unwrap(), "");
    disks[2].roster.total = 10;
    assert!(doubted(&disks, "").unwrap_err().contains("disks: d."));
}

#[test]
fn a_disk_that_is_damaged_or_behind_its_mark_or_lacks_its_boot_is_doubted() {
    let mut disks = ['a', 'b', 'c', 'd'].map(|name| disk(name, "abcd", 10));
    disks[0].orphan.is_damaged = true;
    disks[1].orphan.position -= 1;
    disks[2].orphan.boots = vec![BootId(2)];
    assert_eq!(doubted(&disks, "").unwrap(), "abc");
}

#[test]
fn a_disk_that_has_been_out_of_touch_is_doubted_only_if_no_roster_is_late_enough_to_clear_it() {
    let mut disks = [disk('a', "abc", 10), disk('b', "abc", 10), disk('c', "abc", 100)];
    assert_eq!(doubted(&disks, "").unwrap(), "");
    disks[2].roster.total = 10;
    assert_eq!(doubted(&disks, "").unwrap(), "ab");
}

#[test]
fn a_disk_that_an_earlier_rebuild_did_without_does_not_count() {
    let mut disks = ['a', 'b', 'c'].map(|name| disk(name, "abc", 10));
    disks[0].orphan.boots = vec![BootId(2)];
    disks[2].roster.generation.number = 1;
    assert!(doubted(&disks, "").unwrap_err().contains("a (which has a disk from before the last rebuild)."));
    assert_eq!(Census::of(disks.into(), &names("a")).unwrap().disks.len(), 2);
}

#[test]
fn the_marks_that_an_interrupted_rebuild_has_skipped_put_no_disk_in_doubt() {
    let mut disks = ['a', 'b', 'c'].map(|name| disk(name, "abc", 10));
    disks[2].orphan.confirmed.total += 3 * SKIPPED_MARKS;
    assert_eq!(doubted(&disks, "").unwrap(), "");
}
