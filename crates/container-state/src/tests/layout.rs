//! Where bytes lie, through merges, tiering, paging and truncation.

use std::sync::Arc;

use anabranch_model::{
    Checksum, CommitNumber, ContainerId, Error, Offset, Participant, SegmentId, ShadowId, ShadowPart, TxnId,
};
use anabranch_wire::calls::events::{Outcome, Source};
use anabranch_wire::calls::orders::{OpenTransactions, Order, Piece};

use super::marks::numbered;
use super::{Bench, STREAM, event};

pub fn to_shadow(txn: u64, offset: usize) -> Source {
    Source::Shadow {
        txn: TxnId(txn),
        participant: Participant(0),
        offset: Offset(offset as u64),
        permit: Default::default(),
    }
}

pub fn merge(txn: u64, segment: u64, length: usize) -> Order {
    let (segment, length) = (SegmentId(segment), Offset(length as u64));
    let shadow =
        ShadowId { txn: TxnId(txn), origin: segment, participant: Participant(0), part: ShadowPart(0) };
    Order::Merge {
        commit: CommitNumber(txn),
        stream: STREAM,
        pieces: vec![Piece { segment, shadow, holder: ContainerId(0), length }],
    }
}

pub fn sweep(next: u64, open: impl IntoIterator<Item = u64>) -> Order {
    Order::Sweep(Arc::new(OpenTransactions {
        next: TxnId(next),
        open: open.into_iter().map(TxnId).collect(),
    }))
}

#[test]
fn a_merge_takes_exactly_what_the_receipt_named() {
    let (mut bench, named, late) = (Bench::with_segments(1), event(b"named"), event(b"late"));
    bench.append(1, to_shadow(1, 0), &named).unwrap();
    bench.append(1, to_shadow(1, named.len()), &late).unwrap();
    let plan = bench.upload(100).unwrap();
    bench.order(merge(1, 1, named.len()));
    bench.record(plan);
    assert_eq!(bench.state.segment(SegmentId(1)).unwrap().length, Offset(named.len() as u64));
    assert_eq!(bench.read(1, 0..1000).unwrap(), named);
}

#[test]
fn an_ended_transaction_takes_no_more_appends() {
    let mut bench = Bench::with_segments(1);
    bench.append(1, to_shadow(1, 0), &event(b"doomed")).unwrap();
    bench.order(sweep(2, []));
    assert_eq!(bench.append(1, to_shadow(1, 0), &event(b"doomed")), Ok(Outcome::Ended));
    assert_eq!(bench.state.runs().logged_extents(), 0);
}

#[test]
fn a_damaged_event_is_not_let_in() {
    let (mut bench, mut damaged) = (Bench::with_segments(1), event(b"payload"));
    *damaged.last_mut().unwrap() ^= 1;
    assert!(matches!(bench.append(1, to_shadow(1, 0), &damaged), Err(Error::Damaged(_))));
    assert!(bench.state.shadows.is_empty());
}

#[test]
fn an_event_with_a_false_hash_of_its_key_is_not_let_in() {
    let (mut bench, mut forged) = (Bench::with_segments(1), event(b"payload"));
    forged[8] ^= 1;
    let checksum = Checksum::of(&forged[4..]);
    forged[..4].copy_from_slice(&checksum.0.to_le_bytes());
    let events = [event(b"honest"), forged].concat();
    for source in [to_shadow(1, 0), numbered(1, 0, 1..=2, 1)] {
        assert!(matches!(bench.append(1, source, &events), Err(Error::Invalid(_))));
    }
    assert!(bench.state.usage().is_empty());
}

#[test]
fn the_index_in_memory_grows_with_the_logarithm_of_history() {
    let (mut bench, mut expected) = (Bench::with_segments(1), Vec::new());
    for sequence in 1..=2000u64 {
        let event = event(&sequence.to_le_bytes());
        bench.append(1, numbered(1, 0, sequence..=sequence, 1), &event).unwrap();
        expected.extend(event);
        let plan = bench.upload(4).unwrap();
        bench.record(plan);
        assert!(bench.state.segment(SegmentId(1)).unwrap().archive.len() <= 32);
    }
    assert_eq!(bench.read(1, 0..u64::MAX).unwrap(), expected);
}

/// Every step may fall between an object's plan and its record.
#[test]
fn segments_read_the_same_through_any_mix_of_merges_aborts_tiering_and_truncation() {
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut bench = Bench::with_segments(2);
        let mut segments = [(0, Vec::new()), (0, Vec::new())];
        let mut open: Vec<(u64, u64, Vec<u8>)> = Vec::new();
        let mut plan = None;
        for step in 1..200u64 {
            let (segment, event) = (rng.u64(1..=2), event(&vec![step as u8; rng.usize(..40)]));
            let chosen = (!open.is_empty()).then(|| rng.usize(..open.len()));
            match (rng.u8(..10), chosen) {
                (0 | 1, _) => {
                    bench.append(segment, numbered(1, 0, step..=step, 1), &event).unwrap();
                    segments[segment as usize - 1].1.extend(event);
                }
                (2, _) | (3..=6, None) => open.push((step, segment, Vec::new())),
                (3 | 4, Some(index)) => {
                    let (txn, segment, written) = &mut open[index];
                    bench.append(*segment, to_shadow(*txn, written.len()), &event).unwrap();
                    written.extend(event);
                }
                (5, Some(index)) => {
                    let (txn, segment, written) = open.remove(index);
                    // The controller orders no empty pieces.
                    if !written.is_empty() {
                        bench.order(merge(txn, segment, written.len()));
                    }
                    segments[segment as usize - 1].1.extend(written);
                }
                (6, Some(index)) => {
                    open.remove(index);
                    bench.order(sweep(step, open.iter().map(|(txn, ..)| *txn)));
                }
                (7, _) if rng.u8(..4) == 0 => {
                    let (head, written) = &mut segments[segment as usize - 1];
                    *head = rng.usize(*head..=written.len());
                    bench
                        .order(Order::Truncate { segment: SegmentId(segment), offset: Offset(*head as u64) });
                }
                (7, _) => bench.restart_from_snapshot(),
                _ => match plan.take() {
                    Some(plan) => bench.record(plan),
                    None => plan = bench.upload(2),
                },
            }
            for ((head, written), segment) in segments.iter().zip(1..) {
                let from = rng.usize(*head..=written.len());
                let to = rng.usize(from..=written.len());
                assert_eq!(
                    bench.read(segment, from as u64..to as u64).unwrap(),
                    written[from..to],
                    "seed {seed}"
                );
                assert_eq!(matches!(bench.read(segment, 0..1), Err(Error::Truncated { .. })), *head > 0);
            }
        }
    }
}
