//! Takes in a request's body, within a bound on each and on all together.
//!
//! Room is taken as bytes arrive, so a client holds only as much as it has really sent, and not for long. It is kept
//! until the answer, since it stands for the events that are made of the bytes as well.

use std::sync::Arc;

use anabranch_model::{Error, Resource};
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use futures::StreamExt;
use serde::de::DeserializeOwned;

use super::Gateway;
use super::admission::Admitted;
use crate::failure::{Answer, Failure};
use crate::json::invalid;
use crate::server::PATIENCE;

/// Room for the largest event in base64.
const MAX_BODY_BYTES: usize = 12 << 20;

pub struct Received {
    pub bytes: Vec<u8>,
}

impl FromRequest<Arc<Gateway>> for Received {
    type Rejection = Failure;

    async fn from_request(request: Request, gateway: &Arc<Gateway>) -> Answer<Self> {
        let (parts, body) = request.into_parts();
        let received = gateway.env.timeout(PATIENCE, Self::receive(body, Admitted::of(&parts))).await;
        Ok(received
            .ok_or_else(|| Error::Unavailable(format!("the body took over {PATIENCE:?} to arrive")))??)
    }
}

impl Received {
    async fn receive(body: Body, admitted: &Admitted) -> Result<Self, Error> {
        Error::require_size("a body", body.size_hint().lower() as usize, MAX_BODY_BYTES)?;
        let (mut kept, mut arrived_bytes, mut chunks) = (Ok(Vec::new()), 0, body.into_data_stream());
        // A body that finds no room is still read to its end, or its sender would get a reset instead of the answer.
        while let Some(chunk) = chunks.next().await {
            let chunk = chunk.map_err(invalid)?;
            arrived_bytes += chunk.len();
            Error::require_size("a body", arrived_bytes, MAX_BODY_BYTES)?;
            let Ok(bytes) = &mut kept else { continue };
            match admitted.take(Resource::HttpBodyBytes, chunk.len() as u64) {
                Ok(()) => bytes.extend_from_slice(&chunk),
                Err(error) => {
                    kept = Err(error);
                    admitted.give_back(Resource::HttpBodyBytes);
                }
            }
        }
        kept.map(|bytes| Self { bytes })
    }

    /// Whatever its `Content-Type`, so that `curl -d` is enough.
    pub fn json<T: DeserializeOwned>(self) -> Result<T, Error> {
        serde_json::from_slice(&self.bytes).map_err(invalid)
    }
}
