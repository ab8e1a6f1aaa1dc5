//! The kinds of number in a workload. Each accepts integers and floats alike, and refuses what is out of its range.

use std::time::Duration;

use serde::Deserialize;

macro_rules! number {
    ($name:ident($inner:ty), $rule:literal, $valid:expr, $convert:expr) => {
        #[derive(Clone, Copy, Debug, Default, Deserialize)]
        #[serde(try_from = "f64")]
        pub struct $name(pub $inner);

        impl TryFrom<f64> for $name {
            type Error = String;
            fn try_from(number: f64) -> Result<Self, String> {
                let (valid, convert): (fn(f64) -> bool, fn(f64) -> $inner) = ($valid, $convert);
                match (0.0..=1e15).contains(&number) && valid(number) {
                    true => Ok(Self(convert(number))),
                    false => Err(format!("{number} is not {}", $rule)),
                }
            }
        }
    };
}

number!(Amount(f64), "from 0 to 10^15", |_| true, |n| n);
number!(Share(f64), "a share from 0 to 1", |n| n <= 1.0, |n| n);
number!(Whole(u32), "a whole number from 0 to 10^9", |n| n.fract() == 0.0 && n <= 1e9, |n| n as u32);
number!(Count(u32), "a whole number from 1 to 10^9", |n| n.fract() == 0.0 && (1.0..=1e9).contains(&n), |n| n
    as u32);
number!(Many(u64), "a whole number from 1 to 10^15", |n| n.fract() == 0.0 && n >= 1.0, |n| n as u64);
number!(Seconds(Duration), "from 0 to 10^9 seconds", |n| n <= 1e9, Duration::from_secs_f64);
number!(Millis(Duration), "from 0 to 10^12 ms", |n| n <= 1e12, |n| Duration::from_secs_f64(n / 1e3));
number!(Megabytes(u64), "from 0 to 10^12 MB", |n| n <= 1e12, |n| (n * 1e6).ceil() as u64);

/// For the keys where 0 means "none".
pub fn unless_zero<T: Default + PartialEq>(value: T) -> Option<T> {
    (value != T::default()).then_some(value)
}
