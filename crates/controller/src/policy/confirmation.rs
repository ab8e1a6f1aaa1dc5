//! Whether a suspect's answers are late more often than other nodes', beyond what chance would explain.
//!
//! A few late answers on one node's links prove little, since a network that is bad for all may strike them first. So
//! the same time's answers on the other links serve as a control group.

use std::iter::Sum;

use crate::tuning::MOST_CHANCE_OF_ERROR;

#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub answers: u64,
    pub late: u64,
}

impl Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        tallies.fold(Self::default(), |a, b| Self { answers: a.answers + b.answers, late: a.late + b.late })
    }
}

impl Tally {
    /// If all links were alike, the suspect's share of the late answers would be about its share of all answers.
    /// Chernoff's bound limits the chance that it is as large as it is.
    pub fn is_clearly_worse_than(self, control: Self) -> bool {
        let expected = self.answers as f64 / (self.answers + control.answers) as f64;
        let found = self.late as f64 / (self.late + control.late) as f64;
        let surprise = |late: u64, ratio: f64| if late == 0 { 0.0 } else { late as f64 * ratio.ln() };
        let surprise =
            surprise(self.late, found / expected) + surprise(control.late, (1.0 - found) / (1.0 - expected));
        found > expected && (-surprise).exp() <= MOST_CHANCE_OF_ERROR
    }
}
