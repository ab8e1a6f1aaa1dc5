//! The status page. Its files are in the binary, and it fetches nothing but the two reports here.

mod lookout;
mod overview;

use std::sync::Arc;

use anabranch_client::SegmentDescription;
use axum::extract::{Path, State};
use axum::http::header;
use axum::routing::get;
use axum::{Json, Router, middleware};
use serde_json::{Value, json};

use crate::admission::{Limits, Observer, admit};
use crate::failure::{Answer, Failure};
pub use lookout::{Lookout, View};

const FILES: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("../../page/index.html")),
    ("/page.css", "text/css", include_str!("../../page/page.css")),
    ("/page.js", "text/javascript", include_str!("../../page/page.js")),
    ("/draw.js", "text/javascript", include_str!("../../page/draw.js")),
    ("/trends.js", "text/javascript", include_str!("../../page/trends.js")),
    ("/river.js", "text/javascript", include_str!("../../page/river.js")),
];
/// Any more would be too narrow to see.
const EPOCHS_SHOWN: usize = 24;

pub fn routes(lookout: Arc<Lookout>) -> Router {
    let files = FILES.into_iter().fold(Router::new(), |routes, (path, kind, text)| {
        let policy = "default-src 'self'; img-src data:";
        let headers = [(header::CONTENT_TYPE, kind), (header::CONTENT_SECURITY_POLICY, policy)];
        routes.route(path, get((headers, text)))
    });
    let admission = middleware::from_fn_with_state(Limits::new(&lookout.env, None), admit);
    let reports = Router::new().route("/overview", get(overview)).route("/epochs/{stream}", get(epochs));
    files.merge(reports.route_layer(admission)).with_state(lookout)
}

async fn overview(_: Observer, State(lookout): State<Arc<Lookout>>) -> Answer {
    Ok(Json(overview::overview(&*lookout.view().await.map_err(Failure::harmless)?)))
}

/// A stream's latest epochs, and every segment that was in one of them.
async fn epochs(_: Observer, State(lookout): State<Arc<Lookout>>, Path(name): Path<String>) -> Answer {
    let stream = lookout.describe(name.parse()?).await.map_err(Failure::harmless)?;
    let skipped = stream.epochs.len().saturating_sub(EPOCHS_SHOWN);
    let first = stream.first_epoch.0 as usize + skipped;
    let shown = stream.segments.iter().filter(|it| it.sealed.is_none_or(|sealed| sealed.0 as usize > first));
    let segments = shown.map(|SegmentDescription { segment, created, sealed, length }| {
        json!({ "id": segment.id, "keys": segment.range, "created": created, "sealed": sealed, "bytes": length })
    });
    Ok(Json(
        json!({ "first": first, "began_us": stream.epochs[skipped..], "segments": segments.collect::<Value>() }),
    ))
}
