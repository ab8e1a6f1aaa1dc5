//! Each test changes a sound record in one way, and expects the promise that this breaks.

use std::time::Duration;

use anabranch_client::{CommitNumber, KeyRange, Offset, Retention, SegmentId, TxnId};
use strum::VariantArray;

use super::Promise::{self, *};
use super::judge;
use crate::event::{Author, EventId, Key, Topic};
use crate::record::{
    Answer, Call, Claim, Claimant, Datagrams, Fact, Given, ReaderId, Remains, Request, Sighting, Time,
};
use crate::rights::{Deed, Guise};

const FINAL: ReaderId = ReaderId(0);
const OTHER: ReaderId = ReaderId(1);
const END: u64 = 1000;

// A writer's events, another writer's, two transactions' of two events each, and one of an aborted transaction.
const A1: EventId = id(1, 1);
const A2: EventId = id(1, 2);
const B1: EventId = id(2, 1);
const S1: EventId = id(3, 1);
const S2: EventId = id(3, 2);
const T1: EventId = id(4, 1);
const T2: EventId = id(4, 2);
const X1: EventId = id(5, 1);
const S: TxnId = TxnId(3);
const T: TxnId = TxnId(4);
const X: TxnId = TxnId(5);

const fn id(author: u32, number: u32) -> EventId {
    EventId { author: Author(author), number }
}

fn committed(txn: TxnId) -> Answer {
    Answer::Committed(CommitNumber(txn.0))
}

/// Everything is written to one key of one segment, from time 10 on, and acknowledged at 20.
struct Story {
    facts: Vec<Fact>,
    /// What the final read sees.
    stored: Vec<EventId>,
}

impl Story {
    fn sound() -> Self {
        let mut story = Self { facts: Vec::new(), stored: vec![A1, B1, A2, S1, S2, T1, T2] };
        for id in [A1, A2, B1, S1, S2, T1, T2, X1] {
            story = story.give(id, 10);
        }
        for id in [A1, A2, B1] {
            story = story.call(Request::Write(id), 10, Answer::Done);
        }
        let story =
            story.call(Request::Commit(S), 10, committed(S)).call(Request::Commit(T), 10, committed(T));
        story.call(Request::Abort(X), 10, Answer::Aborted)
    }

    fn add(mut self, fact: Fact) -> Self {
        self.facts.push(fact);
        self
    }

    fn give(self, id: EventId, at: u64) -> Self {
        self.add(Fact::Gave(Given {
            id,
            topic: Topic::Transfers,
            key: Key(0),
            at: Time(at),
            txn: txn_of(id),
            source: None,
        }))
    }

    fn call(self, request: Request, asked: u64, answer: Answer) -> Self {
        self.add(Fact::Called(Call { request, asked: Time(asked), answered: Time(asked + 10), answer }))
    }

    /// Changes every answer that a request has had.
    fn answer(mut self, request: Request, answer: Answer) -> Self {
        for fact in &mut self.facts {
            if let Fact::Called(call) = fact
                && call.request == request
            {
                call.answer = answer;
            }
        }
        self
    }

    fn store(self, stored: &[EventId]) -> Self {
        Self { stored: stored.to_vec(), ..self }
    }

    /// Another reader sees these events, each at its place in the store.
    fn read(self, from_cut: Option<u64>, ids: &[EventId]) -> Self {
        let place = |id| self.stored.iter().position(|&stored| stored == id).unwrap_or(99);
        let events = ids.iter().map(|&id| sighting(id, place(id))).collect();
        let from_cut = from_cut.map(|at| (Time(at), Time(at + 1)));
        let opened = self.add(Fact::Opened { reader: OTHER, only: None, keys: KeyRange::ALL, from_cut });
        opened.add(Fact::Saw { reader: OTHER, topic: Topic::Transfers, segment: SegmentId(0), events })
    }

    /// Another reader, of one stream, sees these events but not their places.
    fn glimpse(self, only: Topic, ids: &[EventId]) -> Self {
        let events = ids.iter().map(|&id| (id, Key(0))).collect();
        let opened =
            self.add(Fact::Opened { reader: OTHER, only: Some(only), keys: KeyRange::ALL, from_cut: None });
        opened.add(Fact::Glimpsed { reader: OTHER, topic: Topic::Transfers, events })
    }

    fn reach_cut(self, at: u64) -> Self {
        self.add(Fact::Reached { reader: OTHER, asked: Time(at), answered: Time(at + 1), whole: false })
    }

    /// Two payments, and what the two stages made of them, which is `sources` for the first.
    fn stage(mut self, sources: &[u32]) -> Self {
        let payments = [id(0, 1), id(0, 2)].map(|id| (id, None));
        let scored: Vec<_> =
            (1..).zip(sources).map(|(number, &source)| (id(6, number), Some(id(0, source)))).collect();
        let settled: Vec<_> =
            scored.iter().map(|&(source, _)| (id(7, source.number), Some(source))).collect();
        for (topic, events) in
            [(Topic::Payments, &payments[..]), (Topic::Scored, &scored), (Topic::Settled, &settled)]
        {
            for (place, &(id, source)) in events.iter().enumerate() {
                self =
                    self.add(Fact::Gave(Given { id, topic, key: Key(0), at: Time(10), txn: None, source }));
                self = self.call(Request::Write(id), 10, Answer::Done);
                let (segment, events) = (SegmentId(10 + topic as u64), vec![sighting(id, place)]);
                self = self.add(Fact::Saw { reader: FINAL, topic, segment, events });
            }
        }
        self
    }

    /// The stage that reads the story's stream has copied all that is stored there.
    fn archive(mut self) -> Self {
        for (place, source) in self.stored.clone().into_iter().enumerate() {
            let (id, topic, source) = (id(8, place as u32 + 1), Topic::Archived, Some(source));
            self = self.add(Fact::Gave(Given { id, topic, key: Key(0), at: Time(10), txn: None, source }));
            self = self.call(Request::Write(id), 10, Answer::Unknown);
            let events = vec![sighting(id, place)];
            self = self.add(Fact::Saw { reader: FINAL, topic, segment: SegmentId(1), events });
        }
        self
    }

    #[track_caller]
    fn breaks(self, expected: &[Promise]) {
        let events = self.stored.iter().enumerate().map(|(place, &id)| sighting(id, place)).collect();
        let mut facts = vec![Fact::Opened { reader: FINAL, only: None, keys: KeyRange::ALL, from_cut: None }];
        facts.extend(self.archive().facts);
        facts.push(Fact::Saw { reader: FINAL, topic: Topic::Transfers, segment: SegmentId(0), events });
        facts.push(Fact::Reached { reader: FINAL, asked: Time(END), answered: Time(END), whole: true });
        let verdict = judge(&facts);
        assert_eq!(verdict.broken.keys().copied().collect::<Vec<_>>(), expected, "{verdict}");
    }
}

fn txn_of(id: EventId) -> Option<TxnId> {
    Some(TxnId(id.author.0.into())).filter(|txn| [S, T, X].contains(txn))
}

fn sighting(id: EventId, place: usize) -> Sighting {
    let is_from_a_stage = (6..=8).contains(&id.author.0);
    let commit = (txn_of(id).is_some() || is_from_a_stage).then_some(CommitNumber(id.author.0.into()));
    Sighting { id, key: Key(0), offset: Offset(place as u64), commit }
}

#[test]
fn a_cut_lacks_a_transaction_of_which_a_reader_has_had_an_event() {
    let unanswered = || Story::sound().answer(Request::Commit(T), Answer::Unknown);
    let met = |at| Fact::Met { commit: CommitNumber(T.0), at: Time(at) };
    unanswered().add(met(31)).read(None, &[A1, B1, A2, S1, S2]).reach_cut(30).breaks(&[]);
    unanswered().add(met(29)).read(None, &[A1, B1, A2, S1, S2]).reach_cut(30).breaks(&[OneReadShowsAll]);
}

#[test]
fn a_stream_holds_more_or_less_than_an_interface_claimed() {
    let claim = Claim { by: Claimant::Leave, stored: 2..=3, words: String::new() };
    let found = |found| Story::sound().add(Fact::Claimed { claim: claim.clone(), found });
    found(2).breaks(&[]);
    found(1).breaks(&[SaysWhatHappened(Claimant::Leave)]);
    found(4).breaks(&[SaysWhatHappened(Claimant::Leave)]);
}

#[test]
fn an_answer_that_the_documents_rule_out_and_too_much_memory_are_caught() {
    let rule = crate::record::Rule::Groups;
    let compared = |found: &str| {
        Story::sound().add(Fact::Compared {
            rule,
            what: "it".into(),
            expected: "1".into(),
            found: found.into(),
        })
    };
    compared("1").breaks(&[]);
    compared("2").breaks(&[AsDocumented(rule)]);
    let peaked =
        |peak_bytes| Story::sound().add(Fact::Peaked { node: "a".into(), peak_bytes, bound_bytes: 5 });
    peaked(5).breaks(&[]);
    peaked(6).breaks(&[WithinMemory]);
}

#[test]
fn a_sound_record_passes() {
    Story::sound().stage(&[1, 2]).read(None, &[A1, B1, A2, S1, S2]).reach_cut(15).breaks(&[]);
    Story::sound().read(Some(15), &[S1, S2, T1, T2]).reach_cut(30).breaks(&[]);
}

#[test]
fn an_unknown_outcome_may_go_either_way() {
    let unsure = || {
        Story::sound().answer(Request::Write(A2), Answer::Unknown).answer(Request::Commit(T), Answer::Unknown)
    };
    unsure().breaks(&[]);
    unsure().store(&[A1, B1, S1, S2]).breaks(&[]);
}

#[test]
fn a_lost_event_or_commit_is_caught() {
    Story::sound().store(&[A1, B1, S1, S2, T1, T2]).breaks(&[Saved]);
    Story::sound().store(&[A1, B1, A2, S1, S2]).breaks(&[Saved]);
}

#[test]
fn an_invented_or_garbled_event_is_caught() {
    Story::sound().store(&[A1, B1, A2, id(9, 1), S1, S2, T1, T2]).breaks(&[Intact]);
    Story::sound().add(Fact::Unreadable { why: String::new() }).breaks(&[Intact]);
}

#[test]
fn an_event_that_vanishes_or_moves_after_being_read_is_caught() {
    let seen = || Story::sound().answer(Request::Write(B1), Answer::Unknown).read(None, &[A1, B1]);
    seen().store(&[A1, A2, S1, S2, T1, T2]).breaks(&[ReadsStay]);
    seen().store(&[A1, A2, B1, S1, S2, T1, T2]).breaks(&[ReadsStay]);
}

#[test]
fn a_reader_that_skips_is_caught() {
    Story::sound().read(None, &[A1, A2]).breaks(&[ReadersSkipNothing]);
    Story::sound().read(None, &[B1, A2]).breaks(&[ReadersSkipNothing]);
    Story::sound().read(Some(5), &[B1, A2]).breaks(&[ReadersSkipNothing]);
}

#[test]
fn a_reader_that_repeats_or_reorders_is_caught() {
    Story::sound().read(None, &[A1, B1, B1]).breaks(&[OneOrderForAll]);
    Story::sound().read(None, &[A1, A2, B1]).breaks(&[ReadersSkipNothing, OneOrderForAll]);
}

#[test]
fn a_cut_that_is_stale_or_overrun_is_caught() {
    Story::sound().read(None, &[A1, B1]).reach_cut(30).breaks(&[CutsAreCurrent]);
    Story::sound().read(Some(30), &[T1, T2]).breaks(&[CutsAreCurrent]);
    Story::sound().read(None, &[A1]).reach_cut(5).breaks(&[CutsAreCurrent]);
}

#[test]
fn a_duplicate_is_caught() {
    Story::sound().store(&[A1, B1, A2, A1, S1, S2, T1, T2]).breaks(&[AtMostOnce]);
}

#[test]
fn a_gap_is_caught() {
    Story::sound()
        .answer(Request::Write(A1), Answer::Unknown)
        .store(&[B1, A2, S1, S2, T1, T2])
        .breaks(&[NoGaps]);
}

#[test]
fn a_writers_or_participants_events_out_of_order_are_caught() {
    Story::sound().store(&[A2, B1, A1, S1, S2, T1, T2]).breaks(&[WriterOrder]);
    Story::sound().store(&[A1, B1, A2, S2, S1, T1, T2]).breaks(&[WriterOrder]);
}

#[test]
fn an_event_ahead_of_one_acknowledged_before_it_was_written_is_caught() {
    let late = id(2, 2);
    let story = || Story::sound().give(late, 30).call(Request::Write(late), 30, Answer::Done);
    story().store(&[A1, B1, A2, S1, S2, T1, T2, late]).breaks(&[]);
    story().store(&[A1, B1, A2, S1, S2, late, T1, T2]).breaks(&[TimeOrder]);
}

#[test]
fn half_a_transaction_is_caught() {
    let story = Story::sound().answer(Request::Commit(T), Answer::Unknown);
    story.store(&[A1, B1, A2, S1, S2, T1]).breaks(&[Whole, CutsSplitNothing]);
}

#[test]
fn an_interleaved_transaction_is_caught() {
    Story::sound().store(&[A1, B1, S1, A2, S2, T1, T2]).breaks(&[SideBySide]);
}

#[test]
fn transactions_out_of_commit_order_are_caught() {
    Story::sound().store(&[A1, B1, A2, T1, T2, S1, S2]).breaks(&[CommitOrder]);
}

#[test]
fn a_cut_inside_a_transaction_is_caught() {
    Story::sound().read(None, &[A1, B1, A2, S1]).reach_cut(15).breaks(&[CutsSplitNothing]);
}

#[test]
fn an_aborted_transaction_that_appears_is_caught() {
    let story = Story::sound().call(Request::Commit(X), 10, Answer::Unknown);
    story.store(&[A1, B1, A2, S1, S2, T1, T2, X1]).breaks(&[AbortedNeverAppears]);
}

#[test]
fn a_second_outcome_is_caught() {
    Story::sound().call(Request::Outcome(S), 30, Answer::Aborted).breaks(&[AbortedNeverAppears, OneOutcome]);
    Story::sound().answer(Request::Commit(S), committed(T)).breaks(&[OneOutcome]);
    Story::sound().call(Request::Outcome(X), 30, Answer::Open).breaks(&[OneOutcome]);
    Story::sound().call(Request::Outcome(S), 30, Answer::Committing).breaks(&[OneOutcome]);
}

#[test]
fn an_outcome_forgotten_early_is_caught() {
    Story::sound().call(Request::Outcome(S), 30, Answer::Forgotten).breaks(&[OutcomeRemembered]);
    Story::sound().call(Request::Outcome(S), 700_000_000, Answer::Forgotten).breaks(&[]);
}

#[test]
fn a_commit_that_was_forbidden_or_never_asked_for_is_caught() {
    Story::sound().add(Fact::Doomed { txn: S }).breaks(&[OnlyRightfulCommits]);
    let unasked = Story::sound().answer(Request::Abort(X), Answer::Unknown);
    unasked.store(&[A1, B1, A2, S1, S2, T1, T2, X1]).breaks(&[OnlyRightfulCommits]);
}

#[test]
fn a_stage_that_repeats_skips_reorders_or_stops_short_is_caught() {
    for sources in [&[1, 1, 2][..], &[1, 2, 2], &[2], &[2, 1], &[1]] {
        Story::sound().stage(sources).breaks(&[StagesExactlyOnce]);
    }
}

#[test]
fn an_error_of_the_wrong_kind_is_caught() {
    for denial in [Answer::NotApplied, Answer::Refused] {
        Story::sound().answer(Request::Write(B1), denial).breaks(&[ErrorsAreTrue]);
        Story::sound().answer(Request::Commit(S), denial).breaks(&[ErrorsAreTrue]);
    }
    Story::sound().call(Request::Commit(S), 0, Answer::NotApplied).breaks(&[]);
    Story::sound().call(Request::Commit(S), 0, Answer::Refused).breaks(&[ErrorsAreTrue]);
}

#[test]
fn a_disk_over_its_budget_is_caught() {
    Story::sound()
        .add(Fact::Disk { server: String::new(), used_bytes: 11, budget_bytes: 10 })
        .breaks(&[WithinBudget]);
}

#[test]
fn a_stall_or_a_missing_final_read_is_caught() {
    Story::sound().add(Fact::Stalled { what: String::new() }).breaks(&[Progress]);
    assert!(!judge(&Story::sound().facts).passed());
}

#[test]
fn a_reader_that_shows_no_places_or_reads_one_stream_is_held_to_the_same() {
    let glimpse = |ids| Story::sound().glimpse(Topic::Transfers, ids);
    glimpse(&[A1, B1, A2, S1, S2, T1, T2]).reach_cut(30).breaks(&[]);
    glimpse(&[A1, A2]).breaks(&[ReadersSkipNothing]);
    glimpse(&[A1, A1]).breaks(&[OneOrderForAll]);
    glimpse(&[X1]).breaks(&[ReadsStay]);
    glimpse(&[A1, B1]).reach_cut(30).breaks(&[CutsAreCurrent]);
    glimpse(&[A1, B1, A2, S1]).reach_cut(15).breaks(&[CutsSplitNothing]);
    Story::sound().glimpse(Topic::Payments, &[]).reach_cut(30).breaks(&[]);
    Story::sound().glimpse(Topic::Payments, &[A1]).breaks(&[Intact]);
}

#[test]
fn a_deed_without_the_right_or_a_refusal_with_it_is_caught() {
    let tried = |guise, deed, answer| Story::sound().add(Fact::Tried { guise, deed, answer, at: Time(10) });
    for &deed in Deed::VARIANTS {
        for guise in [Guise::Nobody, Guise::Forger, Guise::Revoked, Guise::Neighbour] {
            tried(guise, deed, Answer::Done).breaks(&[NothingWithoutRight]);
            tried(guise, deed, Answer::Refused).breaks(&[]);
        }
    }
    tried(Guise::Writer, Deed::Read, Answer::Done).breaks(&[NothingWithoutRight]);
    tried(Guise::Reader, Deed::Write, Answer::Done).breaks(&[NothingWithoutRight]);
    tried(Guise::Reader, Deed::Read, Answer::Done).breaks(&[]);
    tried(Guise::Reader, Deed::Read, Answer::Refused).breaks(&[RightsWork]);
}

const FIFTY_US: Retention = Retention { age: Some(Duration::from_micros(50)), bytes: None };

/// Events 1 to 399 were written at time 0, and 400 to 799 at 60. At 100, a read gave `numbers`.
fn remained(
    retention: Retention,
    from: Option<u32>,
    numbers: impl Iterator<Item = u32>,
    truncated: bool,
) -> Story {
    let events = numbers.map(|number| id(9, number)).collect();
    let remains = Remains { retention, from, end: id(9, 800), events, truncated, answered: Time(100) };
    let stocked = |number, began| Fact::Stocked { first: id(9, number), began: Time(began) };
    Story::sound().add(stocked(1, 0)).add(stocked(400, 60)).add(Fact::Remained(remains))
}

#[test]
fn an_event_removed_within_its_limit_is_caught() {
    remained(FIFTY_US, None, 400..800, false).breaks(&[]);
    remained(FIFTY_US, None, 401..800, false).breaks(&[KeptToTheLimit]);
    remained(FIFTY_US, Some(400), 400..450, true).breaks(&[]);
    remained(FIFTY_US, Some(800), 0..0, true).breaks(&[KeptToTheLimit]);
    let bytes =
        Retention { age: None, bytes: Some((399..800).map(|n| id(9, n).payload().len() as u64 + 64).sum()) };
    remained(bytes, None, 400..800, false).breaks(&[]);
    remained(bytes, None, 401..800, false).breaks(&[KeptToTheLimit]);
}

#[test]
fn a_hole_a_silent_skip_or_a_deleted_streams_event_is_caught() {
    remained(FIFTY_US, Some(1), 1..800, false).breaks(&[]);
    remained(FIFTY_US, Some(1), 400..800, false).breaks(&[ExpiresInOrder]);
    remained(FIFTY_US, Some(400), 0..0, false).breaks(&[ExpiresInOrder]);
    remained(FIFTY_US, None, (1..800).filter(|&number| number != 390), false).breaks(&[ExpiresInOrder]);
    remained(FIFTY_US, None, 1..799, false).breaks(&[ExpiresInOrder]);
    let mut story = remained(FIFTY_US, Some(400), 400..800, false);
    let Some(Fact::Remained(remains)) = story.facts.last_mut() else { unreachable!() };
    remains.events.insert(0, id(8, 400));
    story.breaks(&[ExpiresInOrder]);
}

#[test]
fn a_readable_datagram_is_caught_only_on_a_secure_cluster() {
    let tapped = |is_secure, readable| {
        let seen = Datagrams { to_nodes: 1, to_clients: 1, copies: 0, readable };
        Story::sound().add(Fact::Tapped { is_secure, seen })
    };
    tapped(false, 1).breaks(&[]);
    tapped(true, 0).breaks(&[]);
    tapped(true, 1).breaks(&[NoReadableDatagramIfSecure]);
}

#[test]
fn a_commit_that_is_asked_for_again_answers_for_the_first_request_too() {
    let twice = |second| {
        Story::sound().answer(Request::Commit(T), Answer::Unknown).call(Request::Commit(T), 30, second)
    };
    twice(Answer::Unknown).breaks(&[]);
    twice(Answer::NotApplied).breaks(&[ErrorsAreTrue]);
    twice(Answer::Refused).breaks(&[ErrorsAreTrue]);
    twice(Answer::NotApplied).call(Request::Commit(T), 50, committed(T)).breaks(&[]);
    twice(Answer::NotApplied).store(&[A1, B1, A2, S1, S2]).breaks(&[]);
}
