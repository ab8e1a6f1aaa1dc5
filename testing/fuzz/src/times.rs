//! Times and durations, with sums and dates at the ends of their ranges.

use std::time::{Duration, UNIX_EPOCH};

use anabranch_client::{ResetTo, parse_duration, parse_time};
use anabranch_model::Timestamp;

use crate::Dice;
use crate::texts::mistype;

const SECOND_NS: u128 = 1_000_000_000;
const YEAR_NS: u128 = 31_557_600 * SECOND_NS;
const UNITS: [(&str, u128); 6] =
    [("ns", 1), ("µs", 1000), ("ms", 1_000_000), ("s", SECOND_NS), (" min", 60 * SECOND_NS), ("y", YEAR_NS)];

pub fn times(mut dice: Dice) {
    let (mut text, mut sum_ns, now) = (String::new(), 0, Timestamp(dice.edge()));
    for _ in 0..=dice.below(4) {
        let ((unit, unit_ns), edge) = (dice.pick(&UNITS), dice.edge());
        let number = dice.pick(&[edge, edge, 1000, 1_000_000_000]);
        text += &format!("{number}{unit}{}", dice.pick(&["", " "]));
        sum_ns += u128::from(number) * unit_ns;
    }
    let wanted = (sum_ns <= 10_000 * YEAR_NS)
        .then(|| Duration::new((sum_ns / SECOND_NS) as u64, (sum_ns % SECOND_NS) as u32));
    assert_eq!(parse_duration(&text).ok(), wanted, "{text}");
    assert_eq!(parse_time(&format!("{text} ago"), now).ok(), wanted.map(|span| now - span), "{text}");

    if let Ok(span) = parse_duration(&mistype(&mut dice, &[&text, "1.5h 0.25s"])) {
        assert!(UNIX_EPOCH.checked_add(4 * span).is_some());
    }
    let dates = ["0000-01-01T00:00:00+23:59", "9999-12-31T23:59:60.999999999-23:59"];
    ResetTo::parse(&mistype(&mut dice, &dates), now).ok();
}
