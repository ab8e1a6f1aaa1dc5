//! Draws each event's account.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus as Rng;
use rand_distr::Zipf;

use crate::workload::Workload;

pub struct Accounts {
    zipf: Option<Zipf<f64>>,
    by_rank: Permutation,
    /// The hot accounts of the moment are the first of a permutation, which is kept with its row and drift.
    hot: Option<([u64; 2], Permutation)>,
}

impl Accounts {
    pub fn new(workload: &Workload) -> Self {
        let (accounts, exponent) = (workload.terminals.accounts, workload.terminals.zipf);
        let zipf = (exponent > 0.0).then(|| Zipf::new(accounts as f64, exponent).expect("both are positive"));
        Self { zipf, by_rank: Permutation::new(accounts, workload.draw("ranks", [0, 0])), hot: None }
    }

    pub fn draw(&mut self, workload: &Workload, at: Duration, rng: &mut Rng) -> u64 {
        let (accounts, rows) = (workload.terminals.accounts, &workload.terminals.hot);
        let hot = rows.iter().zip(0..).find(|(hot, _)| hot.span.contains(&at));
        let Some((hot, row)) = hot.filter(|(hot, _)| rng.random_bool(hot.share)) else {
            return match self.zipf {
                Some(zipf) => self.by_rank.at(rng.sample(zipf) as u64 - 1),
                None => rng.random_range(0..accounts),
            };
        };
        let drifts =
            hot.drift.map_or(0, |drift| ((at - hot.span.start).as_nanos() / drift.as_nanos()) as u64);
        self.hot.take_if(|(picked, _)| *picked != [row, drifts]);
        let pick = || ([row, drifts], Permutation::new(accounts, workload.draw("hot", [row, drifts])));
        self.hot.get_or_insert_with(pick).1.at(rng.random_range(0..hot.accounts))
    }
}

/// Steps round `0..size` by a stride that visits everything. Keys are hashed, so its regularity is lost on the store.
struct Permutation {
    size: u64,
    first: u64,
    stride: u64,
}

impl Permutation {
    fn new(size: u64, seed: u64) -> Self {
        let mut strides = seed.rotate_left(32) % size..;
        let stride = strides.find(|&stride| common_divisor(stride, size) == 1).expect("size + 1 would do");
        Self { size, first: seed % size, stride }
    }

    fn at(&self, index: u64) -> u64 {
        ((u128::from(self.first) + u128::from(index) * u128::from(self.stride)) % u128::from(self.size))
            as u64
    }
}

fn common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 { a } else { common_divisor(b, a % b) }
}
