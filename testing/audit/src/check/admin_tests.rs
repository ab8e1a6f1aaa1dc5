//! Each test tells what one administrator sent and got back, and expects the promises that this breaks.

use anabranch_client::KeyRange;
use strum::VariantArray;

use super::Promise::{self, *};
use super::judge;
use crate::admin::{Period, Property, Setting};
use crate::event::{Author, EventId};
use crate::record::Answer::{self, Done, NotApplied, Refused, Unknown};
use crate::record::{Call, Fact, ReaderId, Request, Time};

const SETTING: Setting = Setting { property: Property::Retention, of: 0 };
const CHANGED: &[Promise] = &[SettingsStay(Property::Retention)];

// Two events of one period, and one of the next.
const A1: EventId = EventId { author: Author(1), number: 1 };
const A2: EventId = EventId { author: Author(1), number: 2 };
const B1: EventId = EventId { author: Author(2), number: 1 };

/// One thing happens at a time.
#[derive(Clone, Default)]
struct Story(Vec<Fact>);

impl Story {
    fn then(mut self, fact: impl FnOnce(Time) -> Fact) -> Self {
        self.0.push(fact(Time(self.0.len() as u64)));
        self
    }

    fn call(self, request: Request, answer: Answer) -> Self {
        self.then(|at| Fact::Called(Call { request, asked: at, answered: at, answer }))
    }

    fn set(self, to: u64, answer: Answer) -> Self {
        self.call(Request::Change(SETTING, to), answer)
    }

    fn see(self, value: u64) -> Self {
        self.then(|at| Fact::Observed { setting: SETTING, value, at })
    }

    fn write(self, id: EventId, answer: Answer) -> Self {
        self.call(Request::Write(id), answer)
    }

    /// At the end of the period in which `of` was written.
    fn list(self, period: Period, of: EventId, events: &[EventId]) -> Self {
        self.then(|asked| Fact::Listed { period, author: of.author, asked, events: events.into() })
    }

    #[track_caller]
    fn breaks(self, expected: &[Promise]) {
        let whole = |at| Fact::Reached { reader: ReaderId(0), asked: at, answered: at, whole: true };
        let opened =
            |_| Fact::Opened { reader: ReaderId(0), only: None, keys: KeyRange::ALL, from_cut: None };
        let verdict = judge(&self.then(opened).then(whole).0);
        assert_eq!(verdict.broken.keys().copied().collect::<Vec<_>>(), expected, "{verdict}");
    }
}

fn story() -> Story {
    Story::default()
}

#[test]
fn a_setting_is_what_the_last_call_to_succeed_asked_for() {
    story().set(1, Done).set(2, Done).see(2).breaks(&[]);
    story().set(1, Done).set(2, Done).see(2).see(1).breaks(CHANGED);
    story().set(1, Done).set(2, Done).see(1).breaks(CHANGED);
    story().see(1).see(2).breaks(CHANGED);
}

#[test]
fn a_call_in_doubt_may_take_effect_once_until_a_later_one_has() {
    let in_doubt = story().set(1, Done).set(2, Unknown);
    in_doubt.clone().see(1).set(3, Refused).see(2).breaks(&[]);
    in_doubt.clone().see(2).see(1).breaks(CHANGED);
    in_doubt.clone().set(3, Done).see(2).breaks(CHANGED);
    in_doubt.clone().set(1, Done).see(2).breaks(CHANGED);
    in_doubt.clone().set(3, Unknown).see(2).see(3).breaks(&[]);
    in_doubt.clone().set(3, Unknown).see(3).see(2).breaks(CHANGED);
    in_doubt.see(2).set(3, Unknown).see(3).see(2).breaks(CHANGED);
}

#[test]
fn a_call_that_failed_for_certain_sets_nothing() {
    for answer in [NotApplied, Refused] {
        story().set(1, Done).set(2, answer).see(2).breaks(CHANGED);
    }
}

#[test]
fn each_period_holds_every_acknowledged_event_once() {
    for &period in Period::VARIANTS {
        let written = story().write(A1, Done).write(A2, Unknown);
        written.clone().list(period, A1, &[A1]).breaks(&[]);
        written.clone().list(period, A1, &[A1, A2]).breaks(&[]);
        written.clone().list(period, A1, &[A2]).breaks(&[EachOnce(period)]);
        written.list(period, A1, &[A1, A2, A2]).breaks(&[EachOnce(period)]);
    }
}

#[test]
fn an_event_that_failed_for_certain_is_in_no_period() {
    story().write(A1, NotApplied).list(Period::NameUse, A1, &[A1]).breaks(&[ErrorsAreTrue]);
}

#[test]
fn a_names_next_use_neither_repeats_the_last_nor_is_swallowed_by_it() {
    let period = Period::NameUse;
    let reused = story().write(A1, Done).write(A2, Unknown).list(period, A1, &[A1]).write(B1, Done);
    reused.clone().list(period, B1, &[A2, B1]).breaks(&[]);
    reused.clone().list(period, B1, &[A1, B1]).breaks(&[EachOnce(period)]);
    reused.list(period, B1, &[A2]).breaks(&[EachOnce(period)]);
}

#[test]
fn a_new_stream_has_an_older_ones_event_only_if_that_was_written_by_name_and_in_doubt() {
    let period = Period::StreamLife;
    let after = |request, answer| story().call(request, answer).write(B1, Done).list(period, B1, &[A1, B1]);
    after(Request::WriteByName(A1), Unknown).breaks(&[]);
    after(Request::WriteByName(A1), Done).breaks(&[EachOnce(period)]);
    after(Request::Write(A1), Unknown).breaks(&[EachOnce(period)]);
}

#[test]
fn no_write_that_begins_after_a_deletion_is_acknowledged() {
    let deleted = story().write(A1, Done).then(|at| Fact::Deleted { author: A1.author, at });
    deleted.clone().write(A2, Refused).write(B1, Done).breaks(&[]);
    deleted.clone().write(A2, Done).breaks(&[DeletedMeansClosed]);
    deleted.call(Request::WriteByName(A2), Done).breaks(&[DeletedMeansClosed]);
}

#[test]
fn an_event_is_counted_as_skipped_if_and_only_if_an_earlier_request_stored_it() {
    let counted = |earlier, stored, skipped| {
        let fact = |_| Fact::Counted { events: vec![A1, A2], asked: Time(1), stored, skipped };
        story().write(A1, earlier).write(A1, Done).write(A2, Done).then(fact)
    };
    counted(Done, 1, 1).breaks(&[]);
    counted(Unknown, 1, 1).breaks(&[]);
    counted(Unknown, 2, 0).breaks(&[]);
    counted(Done, 2, 0).breaks(&[CountsAreExact]);
    counted(Done, 0, 2).breaks(&[CountsAreExact]);
    counted(Done, 0, 1).breaks(&[CountsAreExact]);
    counted(NotApplied, 1, 1).breaks(&[CountsAreExact]);
}

#[test]
fn a_path_is_untested_until_the_record_has_a_case_of_it() {
    let copy = |answer| {
        move |at| Fact::Redelivered { call: "DeleteGroup".into(), was_held: true, sent: at, at, answer }
    };
    let is_untested =
        |story: Story| judge(&story.0).untested(false).iter().any(|aim| aim.ends_with("DeleteGroup"));
    assert!(is_untested(story()));
    assert!(is_untested(story().then(copy(Unknown))));
    assert!(!is_untested(story().then(copy(Refused))));
}
