//! Puts a process's periodic timers on one grid, so that they wake it together.

use std::time::Duration;

/// The periods of heartbeats, timeouts and reports are all multiples of the last of these. What an idle node does is a
/// multiple of the first, so five wake-ups a second serve it all.
const GRIDS: [Duration; 3] =
    [Duration::from_millis(200), Duration::from_millis(100), Duration::from_millis(50)];
const SHORTEST_ROUGH_SPAN: Duration = Duration::from_millis(100);

/// Both `now` and the result count from the grid's origin. The coarsest grid of which `span` is a multiple is used. A
/// `span` that is short, or a multiple of none, is left as it is, since rounding would change a loop's period.
pub(crate) fn end_of_sleep(now: Duration, span: Duration) -> Duration {
    let grid = GRIDS.into_iter().find(|grid| span.as_nanos().is_multiple_of(grid.as_nanos()));
    let Some(grid) = grid.filter(|_| span >= SHORTEST_ROUGH_SPAN) else { return now + span };
    let latest = now + span + grid / 2;
    latest - Duration::from_nanos((latest.as_nanos() % grid.as_nanos()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn require_ends(cases: &[(u64, u64, u64)]) {
        for &(now, span, end) in cases {
            let [now, span, end] = [now, span, end].map(Duration::from_millis);
            assert_eq!(end_of_sleep(now, span), end);
        }
    }

    #[test]
    fn periodic_sleeps_end_at_the_nearest_point_of_the_grid_and_others_are_exact() {
        require_ends(&[
            (1001, 250, 1250),
            (1024, 250, 1250),
            (1076, 100, 1200),
            (1001, 125, 1126),
            (7, 50, 57),
        ]);
    }

    #[test]
    fn an_idle_nodes_timers_end_together_whenever_they_began() {
        require_ends(&[(1710, 200, 2000), (1670, 400, 2000), (930, 1000, 2000), (1540, 500, 2000)]);
    }
}
