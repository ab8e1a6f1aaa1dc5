//! Parsers for flags that have units. Use one as a field's `value_parser`.

use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;

/// `250ms`, `30s`, `1h 30m`.
pub fn duration(text: &str) -> Result<Duration, String> {
    anabranch_client::parse_duration(text).map_err(|error| error.to_string())
}

/// `4096`, `64MiB`, `4GB`. A GB is 10^9 bytes, and a GiB is 2^30.
pub fn bytes(text: &str) -> Result<u64, String> {
    // Such a fraction has lost its unit, and would be rounded down to next to nothing.
    let lacks_unit =
        text.contains('.') && !text.trim_end_matches(['b', 'B', ' ']).contains(char::is_alphabetic);
    let is_zero = !text.contains(|it| matches!(it, '1'..='9'));
    text.parse()
        .ok()
        .filter(|&ByteSize(bytes)| !lacks_unit && (bytes > 0 || is_zero))
        .map(|ByteSize(bytes)| bytes)
        .ok_or_else(|| "write a size like 4096, 64MiB or 4GB".into())
}

/// One item of a list such as `a:1, b:2`.
pub fn item<T: FromStr>(text: &str) -> Result<T, T::Err> {
    text.trim().parse()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn units_mean_what_they_say_and_a_duration_needs_one() {
        assert_eq!(duration("1m 250ms"), Ok(Duration::from_millis(60_250)));
        assert_eq!(["4096", "4GB", "4GiB"].map(bytes), [Ok(4096), Ok(4_000_000_000), Ok(4 << 30)]);
        assert!(duration("30").is_err() && bytes("4 gallons").is_err() && bytes("-1").is_err());
    }

    #[test]
    fn a_fraction_needs_a_unit() {
        assert_eq!(["0.5GB", "0.5", "1.000"].map(|it| bytes(it).ok()), [Some(500_000_000), None, None]);
        assert_eq!(["0.5B", "1.5 b", "0.0001kB", "0B"].map(|it| bytes(it).ok()), [None, None, None, Some(0)]);
    }

    #[test]
    fn a_duration_that_no_clock_can_hold_is_refused() {
        for text in ["18446744073709551615s 1000ms", "18446744073709551615s", "10000y 1ns", ""] {
            assert!(duration(text).is_err(), "{text}");
        }
    }
}
