//! Times and durations as people write them. Any text gives a value that is safe to compute with, or an error.

use std::time::Duration;

use anabranch_model::{Error, Result, Timestamp};

const MAX_TEXT_BYTES: usize = 256;
/// Ten thousand years. A few of these can be added to any clock.
const MAX_DURATION: Duration = Duration::from_secs(10_000 * 31_557_600);

/// Takes `250ms`, `30s` or `1h 30m`, up to 10,000 years.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let invalid = |reason: &str| Error::Invalid(format!("{reason}; write a duration like 250ms, 30s or 2h"));
    if text.len() > MAX_TEXT_BYTES {
        return Err(invalid("the text is too long"));
    }
    let (mut rest, mut total) = (text, Duration::ZERO);
    // The library panics at some sums that overflow, so it is given one term at a time.
    loop {
        let after_number = rest.trim_start_matches(|it: char| !it.is_alphabetic());
        let after_unit = after_number.trim_start_matches(|it: char| !it.is_ascii_digit());
        let term = humantime::parse_duration(&rest[..rest.len() - after_unit.len()]);
        total = total.saturating_add(term.map_err(|error| invalid(&error.to_string()))?);
        rest = match after_unit {
            _ if total > MAX_DURATION => return Err(invalid("that is over 10,000 years")),
            "" => return Ok(total),
            more => more,
        };
    }
}

/// Takes RFC 3339, such as `2027-01-08T18:00:00Z`, or a span before `now`, such as `15m ago`.
pub fn parse_time(text: &str, now: Timestamp) -> Result<Timestamp> {
    let time = match text.strip_suffix("ago") {
        Some(span) => parse_duration(span.trim()).ok().map(|span| now - span),
        None => chrono::DateTime::parse_from_rfc3339(text)
            .ok()
            .map(|it| Timestamp(it.timestamp_micros().max(0) as u64)),
    };
    time.ok_or_else(|| {
        let text = &text[..text.floor_char_boundary(MAX_TEXT_BYTES)];
        Error::Invalid(format!("{text:?} is not a time such as 2027-01-08T18:00:00Z or \"15m ago\""))
    })
}
