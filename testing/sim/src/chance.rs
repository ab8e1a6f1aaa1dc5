//! The ways in which a scenario draws its settings and its timing.

use std::time::Duration;

use fastrand::Rng;

pub trait Chance {
    fn one_in(&mut self, times: u32) -> bool;

    fn pick<T: Clone>(&mut self, options: &[T]) -> T;

    /// Up to `most`, and as likely to be in any of the `octaves` below it. Bugs hide at every scale.
    fn up_to(&mut self, most: u64, octaves: u32) -> u64;

    /// From `longest` down to about a thousandth of it.
    fn span(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.up_to(longest.as_micros() as u64, 10))
    }
}

impl Chance for Rng {
    fn one_in(&mut self, times: u32) -> bool {
        self.u32(..times) == 0
    }

    fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.usize(..options.len())].clone()
    }

    fn up_to(&mut self, most: u64, octaves: u32) -> u64 {
        let most = most >> self.u32(..octaves);
        self.u64(most / 2..=most)
    }
}
