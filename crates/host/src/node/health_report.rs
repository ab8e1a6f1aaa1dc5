//! A host's readiness and metrics. They come from the same report that the controller gets.

use anabranch_model::LogId;
use anabranch_platform::{HealthReport, Metric};
use anabranch_wire::calls::control::Cause;
use anabranch_wire::calls::orders::{HostReport, Phase};

const SERVING: Metric =
    Metric::new("container_serving", "1 if this host serves the container that it was given");
const HALTED: Metric = Metric::new("container_halted", "1 if a broken invariant has stopped the container");
const EVENTS: Metric = Metric::new("appended_events_total", "Events appended, in transactions or not");
const BYTES: Metric = Metric::new("appended_bytes_total", "Bytes of events appended, in transactions or not");
const BACKLOG: Metric = Metric::new("tiering_backlog_bytes", "In the log, and not yet in long-term storage");
const HELD: Metric = Metric::new(
    "held_bytes",
    "In objects that nothing needs, and that are kept until the storage is claimed",
);
const UNSCRUBBED: Metric =
    Metric::new("object_scrub_age_seconds", "How long ago the last whole read of its objects began");
const THROTTLED: Metric = Metric::new("throttled", "1 while writers are being slowed for lack of room");

/// A host is ready once it knows where every container is, and serves all of its own, unless the controller leaves it out.
/// It stays ready without storage or the registry, since all hosts lose those together, and still take writes.
pub fn health_report(report: &HostReport, why_left_out: Option<&str>) -> HealthReport {
    let unassigned = (report.assigned == 0).then(|| "it has not heard from a controller yet".into());
    let problems = report.containers.iter().flat_map(|it| it.problems(&report.host));
    let (unserved, others): (Vec<_>, Vec<_>) =
        report.outages.iter().cloned().chain(problems).partition(|it| it.cause == Cause::ContainerNotServed);
    let obstacles = unassigned
        .or(why_left_out.map(String::from))
        .into_iter()
        .chain(unserved.into_iter().map(|it| it.detail))
        .collect();
    let warnings = others.into_iter().map(|it| it.detail).collect();
    let readings = report.containers.iter().flat_map(|container| {
        let readings = [
            SERVING.is(container.phase == Phase::Serving),
            HALTED.is(matches!(container.phase, Phase::Halted(_))),
            Metric::RECOVERY_WAITING.is(matches!(container.phase, Phase::TakingOver(Some(_)))),
            EVENTS.is(container.appended.events),
            BYTES.is(container.appended.bytes),
            BACKLOG.is(container.backlog_bytes),
            HELD.is(container.held_bytes),
            UNSCRUBBED.is(container.scrub.unchecked_for().as_secs()),
            THROTTLED.is(container.throttled),
        ];
        readings.map(|reading| reading.of("log", LogId::Container(container.container)))
    });
    HealthReport { obstacles, warnings, readings: readings.collect() }
}
