//! Parsers for flags that have units. Use one as a field's `value_parser`.

use std::str::FromStr;
use std::time::Duration;

use bytesize::ByteSize;

/// `250ms`, `30s`, `1h 30m`.
pub fn duration(text: &str) -> Result<Duration, String> {
    humantime::parse_duration(text)
        .map_err(|error| format!("{error}; write a duration like 250ms, 30s or 2h"))
}

/// `4096`, `64MiB`, `4GB`. A GB is 10^9 bytes, and a GiB is 2^30.
pub fn bytes(text: &str) -> Result<u64, String> {
    text.parse().map(|ByteSize(bytes)| bytes).map_err(|_| "write a size like 4096, 64MiB or 4GB".into())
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
}
