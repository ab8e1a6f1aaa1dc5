//! The bounds on scaling and on catch-up readers. Each function gives the misses.

use std::time::Duration;

use super::faults::Happened;
use crate::history::{History, Moment, Reader, Shape};
use crate::workload::Workload;

const AUTOSCALE_STEP: Duration = Duration::from_millis(10);

/// Every row must take effect in every stream in time, unless the next row replaces it first.
pub fn segments(workload: &Workload, shapes: &[Shape], faults: &[Happened]) -> Vec<String> {
    let mut misses = Vec::new();
    for (index, &(at, count)) in workload.segments.iter().enumerate().skip(1) {
        let (at, deadline) = (Moment::from(at), deadline(at.into(), workload.limits.recover, faults));
        if workload.segments.get(index + 1).is_some_and(|next| Moment::from(next.0) <= deadline) {
            continue;
        }
        let late = (0..=workload.last_stream()).find(|&stream| {
            let in_time = |shape: &&Shape| shape.stream == stream && (at..=deadline).contains(&shape.at);
            let mut counts = shapes.iter().filter(in_time).map(|shape| shape.segments);
            segments_at(workload, shapes, stream, at) != count && counts.all(|segments| segments != count)
        });
        misses.extend(late.map(|stream| {
            format!(
                "segments: stream {stream} did not reach {count} between {} and {} s",
                at.seconds(),
                deadline.seconds()
            )
        }));
    }
    misses
}

/// `recover` from `start`, or from the end of any grace window that this time overlaps.
fn deadline(mut start: Moment, recover: Duration, faults: &[Happened]) -> Moment {
    let windows = || faults.iter().filter_map(|fault| fault.window.as_ref());
    while let Some(window) =
        windows().find(|window| *window.start() <= start + recover && start < *window.end())
    {
        start = *window.end();
    }
    start + recover
}

pub fn autoscale(workload: &Workload, shapes: &[Shape]) -> Option<String> {
    let autoscale = workload.autoscale?;
    let [min, max] = [autoscale.min_segments, autoscale.max_segments].map(f64::from);
    let want = |events_per_s: f64| (events_per_s / autoscale.events_per_s).clamp(min, max);
    let times = std::iter::successors(Some(autoscale.react), |time| Some(*time + AUTOSCALE_STEP));
    times.take_while(|time| *time <= workload.duration).find_map(|time| {
        let last = |span| workload.terminals.rate.extremes(time.saturating_sub(span).as_secs_f64()..=time.as_secs_f64());
        let (lowest, highest) = (want(last(autoscale.react).0), want(last(2 * autoscale.react).1));
        (0..=workload.last_stream()).find_map(|stream| {
            let (least, most) = if stream == 0 { (min.max(lowest / 2.0), max.min(highest * 4.0)) } else { (min, max) };
            let count = segments_at(workload, shapes, stream, time.into());
            (!(least..=most).contains(&count.into())).then(|| {
                format!("autoscale: at {time:.2?} stream {stream} had {count} segments, not {least:.1} to {most:.1}")
            })
        })
    })
}

fn segments_at(workload: &Workload, shapes: &[Shape], stream: u32, at: Moment) -> u32 {
    let latest = shapes.iter().rfind(|shape| shape.stream == stream && shape.at <= at);
    latest.map_or(workload.segments[0].1, |shape| shape.segments)
}

/// How long each catch-up reader took, if it caught up.
pub fn catchup_times(workload: &Workload, history: &History) -> Vec<Option<Duration>> {
    let times = workload.catchups.iter().zip(0..).map(|(catchup, index)| {
        let shards = history.readings.iter().filter(|reading| reading.reader == Reader::Catchup(index));
        let caught_up = shards.map(|shard| shard.caught_up).max().filter(|at| *at != Moment::NEVER)?;
        Some(caught_up.time().saturating_sub(catchup.start))
    });
    times.collect()
}

pub fn catchups(workload: &Workload, times: &[Option<Duration>]) -> Vec<String> {
    let misses =
        workload.catchups.iter().zip(times).enumerate().filter_map(|(index, (catchup, took))| match took {
            None => Some(format!("catch-up reader {index} never caught up")),
            Some(took) if *took > catchup.within => {
                Some(format!("catch-up reader {index} took {took:.2?}, not at most {:?}", catchup.within))
            }
            Some(_) => None,
        });
    misses.collect()
}
