//! Takes in a request's body, within a bound on each and on all together.
//!
//! Room is taken as bytes arrive, so a client holds only as much as it has really sent, and not for long.

use std::sync::Arc;

use anabranch_model::Error;
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use futures::StreamExt;
use serde::de::DeserializeOwned;
use tokio::sync::OwnedSemaphorePermit;

use super::Gateway;
use crate::failure::{Answer, Failure};
use crate::json::invalid;
use crate::server::PATIENCE;

/// Room for the largest event in base64.
const MAX_BODY_BYTES: usize = 12 << 20;
pub const ROOM_BYTES: usize = 64 << 20;

pub struct Received {
    pub bytes: Vec<u8>,
    /// Kept until the answer, since it stands for the events that are made of the bytes as well.
    pub room: OwnedSemaphorePermit,
}

impl FromRequest<Arc<Gateway>> for Received {
    type Rejection = Failure;

    async fn from_request(request: Request, gateway: &Arc<Gateway>) -> Answer<Self> {
        let received = gateway.env.timeout(PATIENCE, Self::receive(request.into_body(), gateway)).await;
        Ok(received
            .ok_or_else(|| Error::Unavailable(format!("the body took over {PATIENCE:?} to arrive")))??)
    }
}

impl Received {
    async fn receive(body: Body, gateway: &Gateway) -> Result<Self, Error> {
        let take_room = |bytes: usize| {
            let room = gateway.body_room.clone().try_acquire_many_owned(bytes as u32);
            room.map_err(|_| Error::Unavailable("this host holds too many requests' bodies".into()))
        };
        Error::require_size("a body", body.size_hint().lower() as usize, MAX_BODY_BYTES)?;
        let (mut received, mut chunks) =
            (Self { bytes: Vec::new(), room: take_room(0)? }, body.into_data_stream());
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(invalid)?;
            Error::require_size("a body", received.bytes.len() + chunk.len(), MAX_BODY_BYTES)?;
            received.room.merge(take_room(chunk.len())?);
            received.bytes.extend_from_slice(&chunk);
        }
        Ok(received)
    }

    /// Whatever its `Content-Type`, so that `curl -d` is enough.
    pub fn json<T: DeserializeOwned>(self) -> Result<T, Error> {
        serde_json::from_slice(&self.bytes).map_err(invalid)
    }
}
