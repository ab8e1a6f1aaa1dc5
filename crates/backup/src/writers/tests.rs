use anabranch_model::{ClientId, Sequence, WriterGeneration, WriterName};
use anabranch_wire::calls::backup::WriterFact;
use anabranch_wire::used_numbers::Series;

use super::*;

const STREAM: StreamId = StreamId(1);

fn life(generation: u64) -> WriterLife {
    WriterLife { stream: STREAM, name: WriterName::of("till"), generation: WriterGeneration(generation) }
}

fn stored(generation: u64, segment: u64, end: u64) -> WriterEvent {
    let numbers = vec![Series { first: Sequence(end), step: 1, steps: 0 }];
    WriterEvent::Writer(
        life(generation),
        WriterFact::Stored { segment: SegmentId(segment), end: Offset(end), numbers },
    )
}

fn registered(generation: u64) -> WriterEvent {
    WriterEvent::Writer(life(generation), WriterFact::Registered(ClientId(0)))
}

/// The cut is at offset 100 of segment 5.
fn divide<const N: usize>(active: &[WriterLife], news: [WriterEvent; N]) -> Option<[bool; N]> {
    let cut = Extent::of([(STREAM, SegmentId(5), Offset(100))]);
    let division = cut.divide(active.iter().copied().collect(), news.iter())?;
    Some(news.each_ref().map(|it| division.includes(it)))
}

#[test]
fn an_append_is_in_the_backup_only_if_it_ends_by_the_cut_or_its_segment_has_been_truncated_away() {
    let news = [stored(1, 5, 100), stored(1, 5, 101), stored(1, 4, 900), stored(1, 6, 1)];
    assert_eq!(divide(&[], news), Some([true, false, true, false]));
}

#[test]
fn a_registration_is_in_the_backup_only_if_some_of_its_events_are() {
    assert_eq!(divide(&[], [registered(1), stored(1, 5, 101)]), Some([false, false]));
    assert_eq!(divide(&[], [registered(1), stored(1, 5, 100)]), Some([true, true]));
    assert_eq!(divide(&[life(1)], [registered(1)]), Some([true]));
}

#[test]
fn a_cut_that_has_a_later_generation_and_lacks_some_of_an_earlier_one_is_not_used() {
    assert_eq!(divide(&[], [stored(1, 6, 1), stored(2, 5, 100)]), None);
    assert_eq!(divide(&[], [stored(2, 6, 1), stored(1, 5, 100)]), Some([false, true]));
}

#[test]
fn a_name_that_one_container_has_forgotten_is_restored_in_none() {
    let [one, other] = [0, 1].map(ContainerId);
    let segments = [(one, STREAM, SegmentId(5)), (other, STREAM, SegmentId(6))];
    let mut news = vec![(one, vec![registered(1), stored(1, 5, 9)]), (other, vec![registered(1)])];
    let counts =
        |news| Vec::from_iter(fold(news, &segments).values().map(|it| (it.living.len(), it.backed_up.len())));
    assert_eq!(counts(news.clone()), [(1, 1); 2]);
    news.push((other, vec![WriterEvent::Writer(life(2), WriterFact::EarlierForgotten)]));
    assert_eq!(counts(news), [(0, 1); 2], "it is over, and not lost");
}

#[test]
fn an_earlier_restores_lock_stays_unless_it_was_lifted_in_any_order_of_the_news() {
    let is_locked = |facts: &[WriterFact]| {
        let news = facts.iter().map(|it| WriterEvent::Writer(life(1), it.clone())).chain([registered(1)]);
        let container = ContainerId(0);
        fold(vec![(container, news.collect())], &[(container, STREAM, SegmentId(5))])[&container].living[0]
            .1
            .is_locked
    };
    assert!(is_locked(&[WriterFact::Locked]));
    for facts in
        [&[][..], &[WriterFact::Locked, WriterFact::Unlocked], &[WriterFact::Unlocked, WriterFact::Locked]]
    {
        assert!(!is_locked(facts), "{facts:?}");
    }
}
