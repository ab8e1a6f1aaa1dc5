//! Each test spoils a small correct history in one way.

use std::time::Duration;

use super::*;
use crate::history::*;

const STAGE: &str = r#"stages = [[2, 1000, "worker", true]]
    audit = [1, 1]
    tail_readers = 1"#;

fn at(seconds: u64) -> Moment {
    Duration::from_secs(seconds).into()
}

/// One stage. Events 0 to 5 alternate between accounts 0 and 1, which have segments of their own in each stream.
/// Attempt 1 takes events 0 to 3 and aborts, 2 takes them again, and 3 takes the rest. Event 6 is direct.
fn correct() -> History {
    let sent = |event: u32| Sent {
        event: EventId(event),
        account: (event % 2).into(),
        writer: 0,
        sequence: event + 1,
        amount: 10,
        bytes: 100,
        direct: event == 6,
        digest: Digest(100 + event),
        intended: at(event.into()),
        answered: at((event + 1).into()),
        answer: Answer::Ok,
    };
    let attempt = |(id, request): (u32, Request)| Attempt {
        id: AttemptId(id),
        stage: 1,
        worker: 0,
        txn: Some(id.into()),
        began: at(1),
        tick: at(8),
        request,
        answered: at(9),
        answer: Answer::Ok,
    };
    let consumer = |event| if event < 4 { 2 } else { 3 };
    let entered =
        |event, consumer| Seen { consumer: AttemptId(consumer), ..seen(event, 0, event % 2, event) };
    let inputs =
        (0..4).map(|event| entered(event, 1)).chain((0..6).map(|event| entered(event, consumer(event))));
    let outputs =
        (0..6).map(|event| seen(event, consumer(event), 2 + event % 2, event)).chain([seen(6, 0, 2, 6)]);
    let readings = vec![
        reading(Reader::Stage(1), 0, inputs),
        reading(Reader::Tail(0), 0, (0..6).map(|event| entered(event, 0))),
        Reading { balances: vec![(0, 40), (1, 30)], ..reading(Reader::Final, 1, outputs) },
        reading(Reader::Inspector(2), 2, (0..6).map(|event| seen(event, consumer(event), 4, event))),
    ];
    let cut = Cut {
        at: at(9),
        answered: at(9),
        streams: vec![vec![(0, 9), (1, 9)], vec![(2, 4), (3, 4)], vec![(4, 4)]],
    };
    History {
        sent: (0..7).map(sent).collect(),
        attempts: [(1, Request::Abort), (2, Request::Commit), (3, Request::Commit)].map(attempt).into(),
        readings,
        notes: Notes {
            parts: vec![Part::Load(0)],
            ending: Some(Ending { at: at(10), drained: true, parts: 1 }),
            cuts: vec![cut],
            ..Notes::default()
        },
    }
}

fn seen(event: u32, origin: u32, segment: u32, offset: u32) -> Seen {
    let (digest, origin, consumer) = (Digest(100 + event), AttemptId(origin), AttemptId::NONE);
    Seen { event: EventId(event), digest, origin, segment, offset: offset.into(), at: at(9), consumer }
}

fn reading(reader: Reader, stream: u32, seen: impl Iterator<Item = Seen>) -> Reading {
    Reading { complete: true, seen: vec![seen.collect()], ..Reading::new(reader, stream, at(0)) }
}

fn of(history: &mut History, reader: Reader) -> &mut Vec<Seen> {
    &mut history.readings.iter_mut().find(|reading| reading.reader == reader).unwrap().seen[0]
}

fn breaches_with(toml: &str, spoil: impl FnOnce(&mut History)) -> Vec<Breach> {
    let mut history = correct();
    spoil(&mut history);
    check(&Workload::from_toml(&format!("{STAGE}\n{toml}")).unwrap(), &history).findings.breaches()
}

fn breaches(spoil: impl FnOnce(&mut History)) -> Vec<Breach> {
    breaches_with("", spoil)
}

#[test]
fn accepts_a_correct_history_also_from_its_files() {
    let (workload, folder) = (Workload::from_toml(STAGE).unwrap(), tempfile::tempdir().unwrap());
    correct().save(&workload, &folder.path().join("part")).unwrap();
    let (workload, history) = History::load(&[folder.path().into()]).unwrap();
    assert_eq!((&history.sent, &history.readings), (&correct().sent, &correct().readings));
    let verdict = check(&workload, &history);
    assert_eq!(verdict.findings.breaches(), []);
    assert_eq!((verdict.events_verified, verdict.widest_commit_segments), (7, 3));

    assert!(History::load(&[folder.path().into(), folder.path().into()]).is_err(), "a part came twice");
}

#[test]
fn rejects_an_output_whose_count_or_sum_is_wrong_or_missing() {
    let with_state = |spoil: fn(&mut Vec<Totals>)| {
        breaches_with("state = true", |history| {
            let totals = &mut history.readings[2].totals;
            totals.extend([1, 1, 2, 2, 3, 3, 0].map(|count| Totals { count, sum: 10 * i64::from(count) }));
            spoil(totals);
        })
    };
    assert_eq!(with_state(|_| {}), []);
    assert_eq!(with_state(|totals| totals[4].count = 2), [Breach::WrongState]);
    assert_eq!(with_state(|totals| totals[1].sum += 1), [Breach::WrongState]);
    assert_eq!(with_state(Vec::clear), [Breach::WrongState]);
}

#[test]
fn rejects_a_lost_event() {
    let nowhere = |history: &mut History| {
        history.readings.iter_mut().for_each(|reading| reading.seen[0].retain(|seen| seen.event.0 != 5));
        history.readings[2].balances[1].1 = 20;
    };
    assert_eq!(breaches(nowhere), [Breach::Lost, Breach::WrongBalance]);
    assert_eq!(breaches(|history| of(history, Reader::Tail(0)).truncate(5)), [Breach::Lost]);
}

#[test]
fn an_event_that_a_stage_skipped_is_lost_even_if_the_run_did_not_drain() {
    let undrained = |history: &mut History, event| {
        history.notes.ending.as_mut().unwrap().drained = false;
        history.readings[2].balances[1].1 = 20;
        for reader in [Reader::Stage(1), Reader::Final, Reader::Inspector(2)] {
            of(history, reader).retain(|seen| seen.event.0 != event);
        }
    };
    assert_eq!(breaches(|history| undrained(history, 3)), [Breach::Lost]);
    assert_eq!(breaches(|history| undrained(history, 5)), []);
}

#[test]
fn rejects_a_doubled_event() {
    assert_eq!(breaches(|history| of(history, Reader::Final).push(seen(6, 0, 2, 7))), [Breach::Doubled]);
    assert_eq!(breaches(|history| of(history, Reader::Tail(0)).push(seen(5, 0, 1, 5))), [Breach::Doubled]);
    let taken_twice = Seen { consumer: AttemptId(3), ..seen(0, 0, 0, 0) };
    assert_eq!(breaches(|history| of(history, Reader::Stage(1)).push(taken_twice)), [Breach::Doubled]);
}

#[test]
fn an_event_that_came_again_from_another_transaction_is_not_verified() {
    let mut history = correct();
    of(&mut history, Reader::Final).push(seen(0, 3, 2, 9));
    let verdict = check(&Workload::from_toml(STAGE).unwrap(), &history);
    assert_eq!((verdict.findings.breaches(), verdict.events_verified), (vec![Breach::Doubled], 6));
}

#[test]
fn rejects_reordered_events() {
    assert_eq!(breaches(|history| of(history, Reader::Final).swap(0, 2)), [Breach::Reordered]);
    assert_eq!(breaches(|history| of(history, Reader::Final)[0].offset = 3), [Breach::Reordered]);
    assert_eq!(breaches(|history| history.sent[0].sequence = 4), [Breach::Reordered]);
}

#[test]
fn accounts_and_direct_events_may_pass_each_other() {
    assert_eq!(breaches(|history| of(history, Reader::Final).swap(0, 1)), []);
    assert_eq!(breaches(|history| of(history, Reader::Final).rotate_right(1)), []);
}

#[test]
fn rejects_output_of_an_aborted_transaction() {
    assert_eq!(breaches(|history| of(history, Reader::Final).push(seen(0, 1, 2, 9))), [Breach::Uncommitted]);
    assert_eq!(
        breaches(|history| of(history, Reader::Inspector(2)).push(seen(0, 1, 4, 9))),
        [Breach::Uncommitted]
    );
}

#[test]
fn rejects_a_half_applied_transaction() {
    assert_eq!(breaches(|history| of(history, Reader::Inspector(2)).truncate(5)), [Breach::HalfApplied]);
    let found = breaches(|history| of(history, Reader::Final).retain(|seen| seen.event.0 != 5));
    assert!(found.contains(&Breach::HalfApplied), "{found:?}");
}

#[test]
fn a_commit_that_was_never_answered_is_all_or_nothing() {
    let unanswered = |attempt: &mut Attempt| {
        *attempt = Attempt {
            request: Request::Commit,
            answer: Answer::Unknown,
            answered: Moment::NEVER,
            ..*attempt
        };
    };
    assert_eq!(breaches(|history| history.attempts.iter_mut().for_each(unanswered)), []);
    let half = |history: &mut History| {
        unanswered(&mut history.attempts[2]);
        of(history, Reader::Inspector(2)).truncate(4);
    };
    assert_eq!(breaches(half), [Breach::HalfApplied]);
}

#[test]
fn rejects_an_interleaved_transaction() {
    assert_eq!(breaches(|history| of(history, Reader::Final)[6].offset = 1), [Breach::Interleaved]);
    let mixed = |history: &mut History| {
        history.notes.cuts.clear();
        of(history, Reader::Inspector(2))[3].offset = 9;
    };
    assert_eq!(breaches(mixed), [Breach::Interleaved]);
    let shared = |history: &mut History| {
        mixed(history);
        history.attempts[2].txn = Some(2);
    };
    assert_eq!(breaches(shared), []);
}

#[test]
fn rejects_segments_that_order_transactions_differently() {
    let swapped = |history: &mut History| {
        history.notes.cuts.clear();
        of(history, Reader::Inspector(2))[..4].iter_mut().for_each(|seen| seen.offset += 10);
    };
    assert_eq!(breaches(swapped), [Breach::Tangled]);
}

#[test]
fn rejects_a_cut_that_splits_a_transaction() {
    assert_eq!(breaches(|history| history.notes.cuts[0].streams[1][0].1 = 5), [Breach::SplitByCut]);
    assert_eq!(breaches(|history| history.notes.cuts[0].streams[2] = vec![(9, 0)]), [Breach::SplitByCut]);
}

#[test]
fn an_abandoned_commit_must_be_refused() {
    let answered = |answer| {
        breaches(|history| {
            history.attempts[0] = Attempt { request: Request::LateCommit, answer, ..history.attempts[0] }
        })
    };
    assert_eq!(answered(Answer::Refused), []);
    assert_eq!(answered(Answer::Ok), [Breach::WrongOutcome]);
    assert_eq!(answered(Answer::Unknown), [Breach::WrongOutcome]);
}

/// The run stopped before the worker's replacement had joined, so the store had no reason to refuse.
#[test]
fn an_abandoned_commit_may_succeed_if_the_run_stops_before_its_worker_is_replaced() {
    let breaches = breaches(|history| {
        history.notes.ending = Some(Ending { at: at(10), drained: false, parts: 1 });
        history.attempts[2] =
            Attempt { request: Request::LateCommit, answered: at(11), ..history.attempts[2] };
    });
    assert!(!breaches.contains(&Breach::WrongOutcome), "a right answer is held against the store");
}

#[test]
fn an_abandoned_commit_must_be_refused_after_the_run_stops_if_its_worker_was_replaced() {
    let breaches = breaches(|history| {
        history.notes.ending = Some(Ending { at: at(10), drained: false, parts: 1 });
        history.attempts[0] = Attempt {
            request: Request::LateCommit,
            answer: Answer::Ok,
            answered: at(11),
            ..history.attempts[0]
        };
    });
    assert_eq!(breaches, [Breach::WrongOutcome]);
}

#[test]
fn rejects_damage_strangers_wrong_balances_and_missing_acknowledgements() {
    let last = |history: &mut History| of(history, Reader::Tail(0))[5].digest = Digest(1);
    assert_eq!(breaches(last), [Breach::Lost, Breach::Damaged]);
    assert_eq!(breaches(|history| of(history, Reader::Final).push(seen(99, 0, 2, 9))), [Breach::Foreign]);
    assert_eq!(breaches(|history| history.readings[2].balances[0].1 += 1), [Breach::WrongBalance]);
    assert_eq!(breaches(|history| history.sent[1].answer = Answer::Unknown), [Breach::Unacknowledged]);
}

#[test]
fn retention_may_take_only_old_events_and_must_take_the_oldest() {
    let from_head = |first: u32, started_s| {
        breaches_with("retention_s = 10", |history| {
            let rest =
                reading(Reader::Inspector(0), 0, (first..6).map(|event| seen(event, 0, event % 2, event)));
            history.readings.push(Reading { started: at(started_s), at_head: at(started_s), ..rest });
        })
    };
    assert_eq!(from_head(3, 12), []);
    assert_eq!(from_head(4, 12), [Breach::Lost]);
    assert_eq!(from_head(3, 74), []);
    assert_eq!(from_head(3, 75), [Breach::Overkept]);
}

#[test]
fn the_age_of_a_committed_event_counts_from_its_first_reading_or_a_later_cut_and_not_from_the_answer() {
    let from_head = |first_read_s, started_s| {
        breaches_with("retention_s = 10", |history| {
            history.notes.cuts.push(Cut { at: at(10), answered: at(40), streams: Vec::new() });
            let late = |seen: &Seen| Seen { at: at(started_s), ..*seen };
            let audit = of(history, Reader::Inspector(2));
            let again = reading(Reader::Catchup(0), 2, audit.iter().map(late));
            audit.iter_mut().for_each(|seen| seen.at = at(first_read_s));
            history.readings.push(Reading { started: at(started_s), at_head: at(started_s), ..again });
        })
    };
    assert_eq!([from_head(9, 79), from_head(9, 80)], [vec![], vec![Breach::Overkept]]);
    assert_eq!([from_head(30, 100), from_head(30, 101)], [vec![], vec![Breach::Overkept]]);
    assert_eq!([from_head(90, 110), from_head(90, 111)], [vec![], vec![Breach::Overkept]]);
}
