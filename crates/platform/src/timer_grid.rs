//! Puts a process's periodic timers on one grid, so that they wake it together.

use std::time::Duration;

/// The periods of heartbeats, timeouts and reports are all multiples of this.
const GRID: Duration = Duration::from_millis(50);

/// Both `now` and the result count from the grid's origin. A `span` that is short, or no multiple of the grid, is left
/// as it is, since rounding would change a loop's period.
pub(crate) fn end_of_sleep(now: Duration, span: Duration) -> Duration {
    if span < 2 * GRID || !span.as_nanos().is_multiple_of(GRID.as_nanos()) {
        return now + span;
    }
    let latest = now + span + GRID / 2;
    latest - Duration::from_nanos((latest.as_nanos() % GRID.as_nanos()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn periodic_sleeps_end_at_the_nearest_point_of_the_grid_and_others_are_exact() {
        for (now, span, end) in
            [(1001, 250, 1250), (1024, 250, 1250), (1076, 100, 1200), (1001, 125, 1126), (7, 50, 57)]
        {
            let [now, span, end] = [now, span, end].map(Duration::from_millis);
            assert_eq!(end_of_sleep(now, span), end);
        }
    }
}
