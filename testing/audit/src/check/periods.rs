//! The promises about events that are written between administrative calls: no earlier call, and nothing that was
//! written before it, changes what becomes of them.
//!
//! Each period has its own author, and no part of a stream is listed twice.

use std::collections::{BTreeMap, BTreeSet};

use super::{Promise, Verdict};
use crate::admin::Period;
use crate::event::{Author, EventId};
use crate::record::{Answer, Call, Fact, Request, Time};

/// For the authors that have periods.
struct Writes(BTreeMap<EventId, Vec<Call>>);

impl Writes {
    fn gather(facts: &[Fact]) -> Self {
        let mut given = BTreeSet::new();
        let mut writes = BTreeMap::<_, Vec<_>>::new();
        for fact in facts {
            match *fact {
                Fact::Gave(event) => drop(given.insert(event.id.author)),
                Fact::Called(call @ Call { request: Request::Write(id) | Request::WriteByName(id), .. })
                    if !given.contains(&id.author) =>
                {
                    writes.entry(id).or_default().push(call);
                }
                _ => {}
            }
        }
        Self(writes)
    }

    /// How many of `events` had been written before that time, with one of these answers.
    fn count_earlier(&self, events: &[EventId], before: Time, answers: &[Answer]) -> u64 {
        let is_earlier = |call: &Call| call.asked < before && answers.contains(&call.answer);
        events.iter().filter(|id| self.0.get(id).is_some_and(|calls| calls.iter().any(is_earlier))).count()
            as u64
    }

    fn by(&self, author: Author) -> impl Iterator<Item = (EventId, &Call)> {
        let events = self.0.range(EventId::first_of(author)..).take_while(move |(id, _)| id.author == author);
        events.flat_map(|(&id, calls)| calls.iter().map(move |call| (id, call)))
    }
}

pub fn judge(facts: &[Fact], verdict: &mut Verdict) {
    let (writes, mut listed) = (Writes::gather(facts), BTreeSet::new());
    for fact in facts {
        match *fact {
            Fact::Listed { period, author, asked, ref events } => {
                verdict.count("periods read back", &format!("{period:?}"), 1);
                for &id in events {
                    verdict.require(listed.insert(id), Promise::EachOnce(period), || {
                        format!("{id:?} is there again in a read at {asked:?}")
                    });
                    judge_presence(&writes, id, period, author, verdict);
                }
                for (id, call) in writes.by(author) {
                    let is_due = call.answer == Answer::Done && call.answered <= asked;
                    verdict.require(!is_due || listed.contains(&id), Promise::EachOnce(period), || {
                        format!("a read at {asked:?} lacks what was acknowledged: {call:?}")
                    });
                }
            }
            Fact::Counted { ref events, asked, stored, skipped } => {
                verdict.count("counts", if skipped > 0 { "with skipped events" } else { "without" }, 1);
                let least = writes.count_earlier(events, asked, &[Answer::Done]);
                let most = writes.count_earlier(events, asked, &[Answer::Done, Answer::Unknown]);
                let is_exact = (least..=most).contains(&skipped) && stored + skipped == events.len() as u64;
                verdict.require(is_exact, Promise::CountsAreExact, || {
                    format!("{fact:?}, though {least} to {most} had been stored")
                });
            }
            Fact::Deleted { author, at } => judge_deletion(&writes, author, at, verdict),
            _ => {}
        }
    }
}

fn judge_presence(writes: &Writes, id: EventId, period: Period, author: Author, verdict: &mut Verdict) {
    let calls = writes.0.get(&id).map_or(&[][..], Vec::as_slice);
    let evidence = || format!("{id:?} is there in {period:?} of {author:?}, after {calls:?}");
    let is_possible = calls.iter().any(|call| matches!(call.answer, Answer::Done | Answer::Unknown));
    verdict.require(is_possible, Promise::ErrorsAreTrue, evidence);
    // A write in doubt that names its stream may go to whichever then has the name. A name's uses share one stream.
    let may_stray = period == Period::NameUse
        || calls
            .iter()
            .any(|call| call.request == Request::WriteByName(id) && call.answer == Answer::Unknown);
    verdict.require(id.author == author || may_stray, Promise::EachOnce(period), evidence);
}

fn judge_deletion(writes: &Writes, author: Author, at: Time, verdict: &mut Verdict) {
    for (_, call) in writes.by(author).filter(|(_, call)| call.asked >= at) {
        verdict.count("writes after a deletion", super::describe_answer(call.answer), 1);
        verdict.require(call.answer != Answer::Done, Promise::DeletedMeansClosed, || {
            format!("{call:?} follows a deletion that was answered by {at:?}")
        });
    }
}
