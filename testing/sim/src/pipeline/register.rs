//! Something that administrators set, such as a stream's retention, with all that they asked and all that was seen.
//!
//! The rule: it holds what the last answered call said, unless a call that had not ended when that one began explains
//! it. So a call with an unknown outcome may take effect at any time until a later one has succeeded, and never after.
//! A call that was refused, or was not applied, explains nothing.

use std::fmt::Debug;
use std::ops::Range;
use std::sync::Arc;

use anabranch_model::{ErrorKind, Result};
use parking_lot::Mutex;

use super::history::{History, Moment};

#[derive(Clone)]
pub struct Register<T> {
    history: History,
    notes: Arc<Mutex<Notes<T>>>,
}

struct Notes<T> {
    /// The first is the value that it began with.
    changes: Vec<Change<T>>,
    sightings: Vec<(Range<Moment>, T)>,
}

#[derive(Debug)]
struct Change<T> {
    value: T,
    began: Moment,
    /// When its caller heard an answer, gave up or crashed.
    ended: Option<Moment>,
    outcome: Outcome,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Applied,
    NotApplied,
    Unknown,
}

/// Ends a change, however its call ends.
struct Pending<'a, T>(&'a Register<T>, usize);

impl<T> Drop for Pending<'_, T> {
    fn drop(&mut self) {
        let Self(Register { history, notes }, at) = self;
        notes.lock().changes[*at].ended = Some(history.now());
    }
}

impl<T: Debug + PartialEq> Register<T> {
    pub fn new(history: &History, value: T) -> Self {
        let first =
            Change { value, began: Moment::FIRST, ended: Some(Moment::FIRST), outcome: Outcome::Applied };
        let notes = Notes { changes: vec![first], sightings: Vec::new() };
        Self { history: history.clone(), notes: Arc::new(notes.into()) }
    }

    /// Makes a call that sets it to `value`.
    pub async fn set<R>(&self, value: T, call: impl Future<Output = Result<R>>) -> Result<R> {
        let pending = {
            let changes = &mut self.notes.lock().changes;
            tracing::debug!(?value, change = changes.len(), "setting");
            changes.push(Change { value, began: self.history.now(), ended: None, outcome: Outcome::Unknown });
            Pending(self, changes.len() - 1)
        };
        let answer = call.await;
        tracing::debug!(change = pending.1, error = ?answer.as_ref().err(), "set");
        self.notes.lock().changes[pending.1].outcome = match &answer {
            Ok(_) => Outcome::Applied,
            Err(error) if error.kind() == ErrorKind::Unknown => Outcome::Unknown,
            Err(_) => Outcome::NotApplied,
        };
        answer
    }

    /// Notes the answer to a question that was `asked` earlier.
    pub fn see(&self, name: &str, asked: Moment, value: T) {
        self.notes.lock().sightings.push((asked..self.history.now(), value));
        let notes = self.notes.lock();
        notes.require_explained(name, notes.sightings.last().expect("it has just been noted"));
    }

    /// Whether it may rightly have had such a value at some time in `span`.
    pub fn may_have_been(&self, span: &Range<Moment>, is_such: impl Fn(&T) -> bool) -> bool {
        self.notes.lock().possible_in(span).any(is_such)
    }

    /// Judges every sighting again, since a call that explained one may have been answered "not applied" since.
    pub fn check(&self, name: &str) {
        let notes = self.notes.lock();
        notes.sightings.iter().for_each(|sighting| notes.require_explained(name, sighting));
    }
}

impl<T: Debug + PartialEq> Notes<T> {
    fn possible_in(&self, span: &Range<Moment>) -> impl Iterator<Item = &T> {
        let is_answered = |it: &&Change<T>| it.outcome == Outcome::Applied && it.ended < Some(span.start);
        let latest = self.changes.iter().filter(is_answered).map(|it| it.began).max();
        let possible = self.changes.iter().filter(move |it| {
            let is_superseded = it.ended.is_some_and(|ended| Some(ended) < latest);
            it.outcome != Outcome::NotApplied && it.began < span.end && !is_superseded
        });
        possible.map(|it| &it.value)
    }

    fn require_explained(&self, name: &str, (span, value): &(Range<Moment>, T)) {
        if self.possible_in(span).any(|possible| possible == value) {
            return;
        }
        let possible = Vec::from_iter(self.possible_in(span));
        let source =
            self.changes.iter().enumerate().rfind(|(_, it)| it.value == *value && it.began < span.end);
        let source = source.map(|(at, it)| (at, it.outcome));
        panic!("{name} was {value:?}, as by change {source:?}, when it could only be one of {possible:?}");
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::Error;
    use anabranch_world::World;

    use super::*;

    /// Sets it to 1, 2 and so on in turn, with these answers, and gives the values that it may have afterwards.
    fn possible_after(answers: &[Result<()>]) -> Vec<usize> {
        World::run(1, |world| async move {
            let history = History::new(&world);
            let register = Register::new(&history, 0);
            for (at, answer) in answers.iter().enumerate() {
                register.set(at + 1, std::future::ready(answer.clone())).await.ok();
            }
            let span = history.now()..history.now();
            (0..=answers.len()).filter(|value| register.may_have_been(&span, |it| it == value)).collect()
        })
    }

    #[test]
    fn only_an_unknown_call_after_the_last_answered_one_explains_another_value() {
        let (unknown, refused) = (|| Err(Error::Interrupted("lost".into())), || Err(Error::NotLeader));
        assert_eq!(possible_after(&[Ok(()), Ok(())]), [2]);
        assert_eq!(possible_after(&[unknown(), Ok(())]), [2]);
        assert_eq!(possible_after(&[Ok(()), unknown(), unknown()]), [1, 2, 3]);
        assert_eq!(possible_after(&[refused()]), [0]);
    }
}
