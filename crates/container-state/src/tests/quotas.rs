//! Whatever one client makes a container hold, others keep their room and their marks.

use std::sync::Arc;

use anabranch_model::{
    CallerId, ClientId, CommitNumber, ContainerId, Error, Offset, Participant, Resource, Result, SegmentId,
    ShadowId, ShadowPart, Timestamp, TokenId, TxnId, WriterName, codec,
};
use anabranch_wire::calls::events::{Outcome, Source};
use anabranch_wire::calls::orders::{OpenTransactions, Order, Piece};

use super::marks::{mark, numbered};
use super::named::nth_event;
use super::{Bench, MAX_HELD, STREAM, event};

const HONEST: CallerId = CallerId { client: ClientId(1), token: TokenId(1) };
const HOSTILE: CallerId = CallerId { client: ClientId(2), token: TokenId(2) };
/// The hostile token's replacement.
const SUCCESSOR: CallerId = CallerId { token: TokenId(3), ..HOSTILE };

impl Bench {
    fn held(&self, caller: CallerId, resource: Resource) -> u64 {
        self.state.usage().get(&caller.client).map_or(0, |usage| usage.get(resource))
    }

    fn by(&mut self, caller: CallerId) -> &mut Self {
        self.caller = caller;
        self
    }

    fn take_one_more(&mut self, resource: Resource) -> Result<()> {
        let number = self.bodies.len() as u64;
        let shadow = Source::Shadow {
            txn: TxnId(number),
            participant: Participant(0),
            offset: Offset(0),
            permit: Default::default(),
        };
        match resource {
            Resource::Shadows => self.append(1, shadow, &event(b"hidden")).map(drop),
            _ => self.open(WriterName(u128::from(number).to_le_bytes())).map(drop),
        }
    }

    fn take_all(&mut self, resource: Resource) -> Error {
        (0..=MAX_HELD).find_map(|_| self.take_one_more(resource).err()).expect("there is a limit")
    }

    /// Brings new anonymous writers, each with a later stamp, the last with `newest`.
    fn flood(&mut self, writers: u32, newest: u64) {
        for age in (0..writers).rev() {
            self.offer(1, numbered(1000 + self.bodies.len() as u32, 0, 1..=1, newest - u64::from(age)));
        }
    }
}

#[test]
fn a_client_gets_no_more_than_its_quota_and_never_all_that_is_left() {
    for resource in [Resource::NamedWriters, Resource::Shadows] {
        let mut bench = Bench::with_segments(1);
        bench.quotas.set(None, resource, Some(10));
        assert_eq!(bench.by(HOSTILE).take_all(resource), Error::OverQuota { resource, limit: 10 });
        assert!(bench.by(SUCCESSOR).take_one_more(resource).is_err());
        assert_eq!(bench.held(HOSTILE, resource), 10);

        bench.quotas.set(None, resource, Some(u64::MAX));
        bench.restart_from_snapshot();
        for (client, share) in [(2, 50), (3, 25), (4, 13)] {
            let caller = CallerId { client: ClientId(client), ..HOSTILE };
            assert!(matches!(bench.by(caller).take_all(resource), Error::Invalid(_)));
            assert_eq!(bench.held(caller, resource), share);
        }
        bench.by(HONEST).take_one_more(resource).unwrap();
    }
}

#[test]
fn without_security_only_the_total_is_limited() {
    for resource in [Resource::NamedWriters, Resource::Shadows] {
        let mut bench = Bench::with_segments(1);
        bench.quotas.set(None, resource, Some(10));
        assert!(matches!(bench.take_all(resource), Error::Invalid(_)));
        assert_eq!(bench.held(CallerId::default(), resource), MAX_HELD as u64);
    }
}

#[test]
fn a_shadow_stops_counting_when_it_is_merged_or_swept_or_its_stream_is_deleted() {
    let mut bench = Bench::with_segments(1);
    (0..3).for_each(|_| bench.by(HONEST).take_one_more(Resource::Shadows).unwrap());
    let shadow =
        ShadowId { txn: TxnId(1), origin: SegmentId(1), participant: Participant(0), part: ShadowPart(0) };
    let piece = Piece {
        segment: shadow.origin,
        shadow,
        holder: ContainerId(0),
        length: Offset(event(b"hidden").len() as u64),
    };
    for (order, left) in [
        (Order::Merge { commit: CommitNumber(1), stream: STREAM, pieces: vec![piece] }, 2),
        (Order::Sweep(Arc::new(OpenTransactions { next: TxnId(3), open: Vec::new() })), 1),
        (Order::Delete { stream: STREAM }, 0),
    ] {
        bench.order(order);
        assert_eq!(bench.held(HONEST, Resource::Shadows), left);
    }
}

#[test]
fn a_shadow_in_many_small_parts_counts_as_many() {
    let (mut bench, event) = (Bench::with_segments(1), event(b"hidden"));
    bench.quotas.set(None, Resource::Shadows, Some(3));
    let mut append = |part: u64| {
        let offset = Offset(part * event.len() as u64);
        bench.by(HOSTILE).append(
            1,
            Source::Shadow { txn: TxnId(1), participant: Participant(0), offset, permit: Default::default() },
            &event,
        )
    };
    assert_eq!((0..1000).find(|part| append(*part).is_err()), Some(96));
    assert!(append(95).is_ok(), "a repeat is still answered");
    bench.order(Order::Sweep(Arc::new(OpenTransactions { next: TxnId(2), open: Vec::new() })));
    assert!(bench.state.usage().is_empty());
}

#[test]
fn a_writer_that_keeps_marks_in_many_segments_counts_as_many() {
    let mut bench = Bench::with_segments(80);
    bench.quotas.set(None, Resource::NamedWriters, Some(3));
    let name = WriterName::of("wide");
    let generation = bench.by(HOSTILE).open(name).unwrap();
    let mut append = |segment| bench.append(segment, nth_event(name, generation, segment), &event(b"event"));
    assert_eq!((1..=80).find(|segment| append(*segment).is_err()), Some(25));
    assert_eq!(bench.offer(1, nth_event(name, generation, 99)), (mark(99), true), "it needs no more room");

    (1..=80).for_each(|segment| _ = bench.offer(segment, numbered(1, 0, segment..=segment, 10)));
    assert_eq!(bench.held(HOSTILE, Resource::AnonymousWriters), 10);
    bench.order(Order::Delete { stream: STREAM });
    assert!(bench.state.usage().is_empty());
}

#[test]
fn a_flood_of_anonymous_writers_evicts_only_those_of_its_own_token_whatever_their_stamps() {
    for (quota, newest) in [(20, 5000), (20, u64::MAX), (u64::MAX, 5000), (u64::MAX, u64::MAX)] {
        let mut bench = Bench::with_segments(1);
        bench.quotas.set(None, Resource::AnonymousWriters, Some(quota));
        [HONEST, SUCCESSOR]
            .into_iter()
            .for_each(|caller| _ = bench.by(caller).offer(1, numbered(1, 0, 1..=1, 10)));
        bench.by(HOSTILE).flood(1000, newest);
        assert!(bench.held(HOSTILE, Resource::AnonymousWriters) <= quota.min(MAX_HELD as u64));
        bench.age(5);
        for caller in [HONEST, SUCCESSOR] {
            assert_eq!(bench.by(caller).offer(1, numbered(1, 0, 1..=1, 10)), (mark(1), false));
            assert_eq!(bench.offer(1, numbered(2, 0, 1..=1, 10)), (mark(1), true));
        }
    }
}

#[test]
fn only_stamps_that_have_grown_old_are_held_against_other_tokens() {
    let mut bench = Bench::with_segments(1);
    bench.by(HONEST).offer(1, numbered(1, 0, 1..=1, 10));
    bench.by(HOSTILE).flood(1, u64::MAX);
    bench.order(Order::FreeClient(HOSTILE.client));
    let bytes_before = codec::encode(bench.state.marks()).len();
    bench.age(20);
    assert!(codec::encode(bench.state.marks()).len() < bytes_before);
    assert_eq!(bench.state.marks().anonymous.fresh_stamp(SUCCESSOR), Some(Timestamp(11)));
    assert_eq!(bench.by(HONEST).offer(1, numbered(2, 0, 1..=1, 11)), (mark(1), true));
    assert_eq!(bench.offer(1, numbered(1, 0, 1..=1, 10)), (Outcome::Stale, false));
    let endless = bench.by(HOSTILE).append(1, numbered(2, 0, 1..=1, u64::MAX), &event(b"event"));
    assert!(endless.is_err_and(|error| error.is_refusal()));
}

#[test]
fn freeing_a_client_drops_its_marks_and_no_others_and_lets_nothing_be_stored_twice() {
    let mut bench = Bench::with_segments(1);
    let [kept, freed] = [(HONEST, "kept"), (HOSTILE, "freed")].map(|(caller, name)| {
        let named = nth_event(WriterName::of(name), bench.by(caller).open(WriterName::of(name)).unwrap(), 1);
        [named, numbered(1, 0, 1..=1, 10)].into_iter().for_each(|source| _ = bench.offer(1, source));
        named
    });
    bench.order(Order::FreeClient(HOSTILE.client));
    assert_eq!(Vec::from_iter(bench.state.usage().into_keys()), [HONEST.client]);
    assert_eq!(bench.append(1, freed, &event(b"late")), Err(Error::WriterForgotten));
    assert_eq!(bench.offer(1, numbered(1, 0, 1..=1, 10)), (Outcome::Stale, false));
    for repeat in [kept, numbered(1, 0, 1..=1, 10)] {
        assert_eq!(bench.by(HONEST).offer(1, repeat), (mark(1), false));
    }
}
