//! What every role serves: `/healthz`, `/readyz` and `/metrics`.
//!
//! These answer before the role has started, so a node is not ready until the role itself reports that it is.

mod cluster;
mod exposition;

use std::sync::Arc;

use anabranch_platform::{Env, HealthReport, Metric, Timing};
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Router, middleware};

use crate::admission::{Limits, Observer, admit};
use crate::page::Lookout;
use exposition::Exposition;

const READY: Metric = Metric::new("ready", "1 if the node can do its job, as /readyz says");
const BUILD_INFO: Metric = Metric::new("build_info", "Always 1. Its label is the release that the node runs");
const REGISTRY_REQUESTS: Metric = Metric::new(
    "registry_requests_total",
    "Requests sent to the registry, with retries, keep-alives and new watches",
);
const REGISTRY_USABLE: Metric =
    Metric::new("registry_usable", "1 if the registry takes this controller's reads and writes");
const OCCURRENCES: Metric =
    Metric::new("occurrences_total", "Uncommon things that have happened, such as ledger_rolled");

/// Prometheus cannot see a rise in a counter that it has not seen before, so those that alerts need start at 0.
const ALARMING: [&str; 13] = [
    "collection_failed",
    "foreign_objects_found",
    "container_lost_quorum",
    "controller_took_over",
    "index_page_unreadable",
    "log_server_disk_full",
    "log_server_lineage_broken",
    "log_server_read_damaged_entry",
    "objects_missing",
    "piece_lost",
    "piece_unreadable",
    "storage_not_recognized",
    "wrong_version",
];

const TIMINGS: [(Timing, Metric); 5] = [
    (
        Timing::Acknowledgement,
        Metric::new("acknowledgement_seconds", "From a writer's write to its acknowledgement"),
    ),
    (
        Timing::TransactionWrite,
        Metric::new(
            "transaction_write_seconds",
            "The same in a transaction, which may be deferred on purpose",
        ),
    ),
    (Timing::Commit, Metric::new("commit_seconds", "From a commit request's arrival to its outcome")),
    (Timing::Merge, Metric::new("merge_seconds", "From a commit's decision to its last merge")),
    (Timing::Sync, Metric::new("log_sync_seconds", "One synced write of the journal")),
];

#[derive(Clone)]
struct Monitor {
    env: Env,
    lookout: Option<Arc<Lookout>>,
}

impl Monitor {
    /// Without a registry that takes writes, a controller can neither take over nor move a container.
    async fn examine(&self) -> HealthReport {
        let mut report = self.env.metrics().examine();
        if let Some(lookout) = &self.lookout {
            for problem in lookout.registry.check_health().await.problems() {
                let list =
                    if problem.cause.is_failure() { &mut report.obstacles } else { &mut report.warnings };
                list.push(problem.to_string());
            }
        }
        report
    }
}

/// A controller gives its `lookout`, and then tells of the whole cluster while it leads.
pub fn routes(env: &Env, lookout: Option<Arc<Lookout>>) -> Router {
    // These limits are apart from the API's, so that metrics are served even when that is full.
    let admission = middleware::from_fn_with_state(Limits::new(env, None), admit);
    checks()
        .route("/metrics", get(async |_: Observer, monitor| metrics(monitor).await).route_layer(admission))
        .with_state(Monitor { env: env.clone(), lookout })
}

/// For a role whose metrics name nothing, so that they need no token.
pub fn plain_routes(env: &Env) -> Router {
    checks().route("/metrics", get(metrics)).with_state(Monitor { env: env.clone(), lookout: None })
}

fn checks() -> Router<Monitor> {
    Router::new()
        // It is answered on the node's own threads, so it fails when they are stuck.
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(readiness))
}

async fn readiness(State(monitor): State<Monitor>) -> (StatusCode, String) {
    let HealthReport { obstacles, warnings, .. } = monitor.examine().await;
    match (obstacles.is_empty(), [obstacles, warnings].concat().join("; ")) {
        (true, said) if said.is_empty() => (StatusCode::OK, "ready\n".into()),
        (true, said) => (StatusCode::OK, format!("ready, but: {said}\n")),
        (false, said) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {said}\n")),
    }
}

async fn metrics(State(monitor): State<Monitor>) -> impl IntoResponse {
    let (health_report, Monitor { env, lookout }) = (monitor.examine().await, monitor);
    let mut counts = env.metrics().counts();
    let leads = health_report.readings.iter().any(|it| it.metric == Metric::LEADING && it.value == 1);
    let mut exposition = Exposition::default();
    exposition.extend([
        READY.is(health_report.obstacles.is_empty()),
        BUILD_INFO.is(true).of("release", env.level().build.release),
        REGISTRY_REQUESTS.is(env.metrics().registry_requests()),
    ]);
    exposition.extend(health_report.readings);
    exposition.extend(env.tls_layer().into_iter().flat_map(|layer| layer.readings()));
    ALARMING.into_iter().for_each(|event| *counts.entry(event).or_default() += 0);
    exposition.extend(counts.into_iter().map(|(event, count)| OCCURRENCES.is(count).of("what", event)));
    for (timing, metric) in TIMINGS {
        exposition.add_histogram(metric, &env.metrics().latencies(timing));
    }
    exposition.extend(lookout.iter().map(|it| REGISTRY_USABLE.is(it.registry.health().fault.is_none())));
    if let Some(lookout) = lookout.filter(|_| leads)
        && let Ok(view) = lookout.view().await
    {
        exposition.extend(cluster::readings(&view));
    }
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], exposition.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_node_is_ready_until_its_role_says_so() {
        for serve in [plain_routes, |env: &Env| routes(env, None)] {
            let env = Env::real();
            let _routes = serve(&env);
            let ask = async || readiness(State(Monitor { env: env.clone(), lookout: None })).await.0;
            assert_eq!(ask().await, StatusCode::SERVICE_UNAVAILABLE);
            env.metrics().examine_with(|| Some(HealthReport::default()));
            assert_eq!(ask().await, StatusCode::OK);
        }
    }
}
