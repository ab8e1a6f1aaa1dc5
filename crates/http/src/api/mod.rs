//! The HTTP API: a gateway over the Rust client. It keeps nothing that matters, so any host can take any request.

mod append;
mod body;
mod caller;
mod draft;
mod groups;
mod pages;
mod pauses;
mod read;
mod read_ahead;
mod recent;
mod request_id;
mod source;
mod streams;
mod writers;

use std::sync::Arc;

use anabranch_model::{Address, ClusterId};
use anabranch_platform::Env;
use anabranch_registry::{QuotaStore, Registry};
use axum::extract::{FromRequestParts, Query};
use axum::http::header;
use axum::http::request::Parts;
use axum::routing::{MethodRouter, delete, get, post, put};
use axum::{Router, middleware};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;

use crate::admission::{Limits, admit};
use crate::failure::{Answer, Failure};
use crate::json::invalid;

const OPENAPI: &str = include_str!("../../openapi.json");

struct Gateway {
    env: Env,
    host: Address,
    /// This host's own, since `host` may come to lead to another cluster.
    cluster: Shared<BoxFuture<'static, anabranch_model::Result<ClusterId>>>,
    callers: caller::Callers,
    read_ahead: read_ahead::SharedRoom,
    idle_sources: Arc<source::IdleSources>,
}

/// `host` is where this host takes clients.
pub fn routes(env: &Env, host: Address, registry: &Registry) -> Router {
    let quotas = env.is_secure().then(|| QuotaStore::follow(env, registry.clone()));
    let registry = registry.clone();
    let cluster = async move { registry.cluster().await }.boxed().shared();
    // It is asked for now, since requests must be served while the registry is away.
    env.spawn(cluster.clone().map(drop)).detach();
    let gateway = Arc::new(Gateway {
        cluster,
        env: env.clone(),
        host,
        callers: caller::Callers::default(),
        read_ahead: read_ahead::SharedRoom::default(),
        idle_sources: Arc::default(),
    });
    let pauses = pauses::Pauses::watch(env);
    let change = |handlers: MethodRouter<Arc<Gateway>>| {
        handlers.route_layer(middleware::from_fn_with_state(pauses.clone(), pauses::refuse_if_late))
    };
    Router::new()
        .route("/v1/request-ids", post(request_id::issue))
        .route("/v1/streams", get(streams::list).merge(change(post(streams::create))))
        .route("/v1/streams/{stream}", get(streams::describe).merge(change(delete(streams::delete))))
        .route("/v1/streams/{stream}/settings", change(put(streams::configure)))
        .route(
            "/v1/streams/{stream}/compaction",
            change(put(streams::start_compaction).delete(streams::stop_compaction)),
        )
        .route("/v1/streams/{stream}/scale", change(post(streams::scale)))
        .route("/v1/streams/{stream}/cut", post(streams::cut))
        .route("/v1/streams/{stream}/events", get(read::page).post(append::event))
        .route("/v1/streams/{stream}/batch", post(append::batch))
        .route("/v1/streams/{stream}/follow", get(read::follow))
        .route("/v1/streams/{stream}/writer", post(writers::open).delete(writers::forget))
        .route("/v1/streams/{stream}/writer/unlock", post(writers::unlock))
        .route("/v1/groups", get(groups::list))
        .route("/v1/groups/{group}", get(groups::describe).merge(change(delete(groups::delete))))
        .route("/v1/groups/{group}/state", get(groups::state))
        .route("/v1/groups/{group}/reset", change(post(groups::reset)))
        .route("/v1/groups/{group}/evict", post(groups::evict))
        .route("/v1/groups/{group}/skip", change(post(groups::skip)))
        .route_layer(middleware::from_fn_with_state(Limits::new(env, quotas), admit))
        .route("/openapi.json", get(async || ([(header::CONTENT_TYPE, "application/json")], OPENAPI)))
        .with_state(gateway)
}

/// A request's query. One that is misspelt is refused, since a lost `writer` would mean duplicates.
struct Parameters<T>(T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Parameters<T> {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Answer<Self> {
        // The parser would replace such bytes, and so make one key or name of two.
        if percent_decode_str(parts.uri.query().unwrap_or_default()).decode_utf8().is_err() {
            return Err(invalid("the query is not UTF-8; give a key of other bytes as `key_base64`").into());
        }
        Ok(Self(Query::try_from_uri(&parts.uri).map_err(|error| invalid(error.body_text()))?.0))
    }
}
