//! Numbers at equal intervals, which is how most writers number their events.

use anabranch_model::Sequence;
use serde::{Deserialize, Serialize};

/// `first`, and `steps` more numbers that are each `step` higher than the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Series {
    pub first: Sequence,
    pub step: u64,
    pub steps: u64,
}

impl Series {
    pub fn one(number: Sequence) -> Self {
        Self { first: number, step: 1, steps: 0 }
    }

    /// `last` must be `first` plus a whole number of steps.
    pub fn between(first: Sequence, last: Sequence, step: u64) -> Self {
        Self { first, step, steps: (last.0 - first.0) / step }
    }

    /// One that a client has sent must pass this before anything else is asked of it.
    pub fn is_sound(self) -> bool {
        let last = self.step.checked_mul(self.steps).and_then(|span| span.checked_add(self.first.0));
        self.first > Sequence(0) && self.step > 0 && last.is_some()
    }

    pub fn last(self) -> Sequence {
        Sequence(self.first.0 + self.step * self.steps)
    }

    pub fn contains(self, number: Sequence) -> bool {
        (self.first..=self.last()).contains(&number) && (number.0 - self.first.0).is_multiple_of(self.step)
    }

    pub fn numbers(self) -> impl Iterator<Item = Sequence> {
        (0..=self.steps).map(move |steps| Sequence(self.first.0 + self.step * steps))
    }

    /// The series that has exactly the numbers of both, if they have one step and no gap between them. Any two single
    /// numbers make a series.
    pub(super) fn join(self, other: Self) -> Option<Self> {
        let (low, high) = if self.first <= other.first { (self, other) } else { (other, self) };
        let distance = high.first.0 - low.first.0;
        let step = match (low.steps, high.steps) {
            (0, 0) => distance.max(1),
            (0, _) => high.step,
            (_, 0) => low.step,
            _ => (low.step == high.step).then_some(low.step)?,
        };
        let is_joined = distance.is_multiple_of(step) && high.first.0 <= low.last().0.saturating_add(step);
        is_joined.then(|| Self::between(low.first, low.last().max(high.last()), step))
    }

    /// Takes numbers that `other` has off both ends. `None` means that it has them all.
    pub(super) fn without(mut self, other: Self) -> Option<Self> {
        // If so, `other` has every number that lies within it once it has one.
        let is_aligned = self.step.is_multiple_of(other.step);
        let step = self.step;
        let shared = |distance: u64| if is_aligned { distance / step + 1 } else { 1 };
        if other.contains(self.first) {
            let shared = shared(other.last().0 - self.first.0);
            self.steps = self.steps.checked_sub(shared)?;
            self.first.0 += shared * self.step;
        }
        if other.contains(self.last()) {
            self.steps = self.steps.checked_sub(shared(self.last().0 - other.first.0))?;
        }
        Some(self)
    }
}
