//! Takes in a request's body, within a bound on each and on all together.
//!
//! Room is taken as bytes arrive, so a client holds only as much as it has really sent, and not for long. It is kept
//! until the answer, since it stands for the events that are made of the bytes as well.

use std::io::BufReader;
use std::sync::Arc;

use anabranch_model::{Error, Resource, Result};
use anabranch_platform::{Env, text};
use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, Request};
use futures::StreamExt;
use serde::de::DeserializeOwned;

use super::Gateway;
use crate::admission::Admitted;
use crate::failure::{Answer, Failure};
use crate::json::invalid;
use crate::server::PATIENCE;

/// Room for the largest event in base64.
const MAX_BODY_BYTES: usize = 12 << 20;
/// Of a request that has no events. It is parsed before the store checks any right.
const MAX_JSON_BYTES: usize = 64 << 10;

/// A body that has not been read yet.
pub struct Incoming {
    env: Env,
    admitted: Admitted,
    body: Body,
}

impl FromRequest<Arc<Gateway>> for Incoming {
    type Rejection = Failure;

    async fn from_request(request: Request, gateway: &Arc<Gateway>) -> Answer<Self> {
        let (parts, body) = request.into_parts();
        Ok(Self { env: gateway.env.clone(), admitted: Admitted::of(&parts).clone(), body })
    }
}

impl Incoming {
    /// Keeps none of it unless the request is `allowed`.
    pub async fn receive_events(self, allowed: Result<()>) -> Result<Vec<u8>> {
        self.receive(allowed, MAX_BODY_BYTES).await
    }

    async fn receive(self, allowed: Result<()>, limit_bytes: usize) -> Result<Vec<u8>> {
        let Self { env, admitted, body } = self;
        Error::require_size("a body", body.size_hint().lower() as usize, limit_bytes)?;
        let (mut kept, mut arrived_bytes, mut chunks) =
            (allowed.map(|()| Vec::new()), 0, body.into_data_stream());
        // A body that is not kept is still read to its end, or its sender would get a reset instead of the answer.
        let read = async {
            while let Some(chunk) = chunks.next().await {
                let chunk = chunk.map_err(invalid)?;
                arrived_bytes += chunk.len();
                Error::require_size("a body", arrived_bytes, limit_bytes)?;
                let Ok(bytes) = &mut kept else { continue };
                match admitted.take(Resource::HttpBodyBytes, chunk.len() as u64) {
                    Ok(()) => bytes.extend_from_slice(&chunk),
                    Err(error) => {
                        kept = Err(error);
                        admitted.give_back(Resource::HttpBodyBytes);
                    }
                }
            }
            kept
        };
        let late = || Err(Error::Unavailable(format!("the body took over {PATIENCE:?} to arrive")));
        env.timeout(PATIENCE, read).await.unwrap_or_else(late)
    }
}

/// The body of an administrative request.
pub struct Received {
    pub bytes: Vec<u8>,
}

impl FromRequest<Arc<Gateway>> for Received {
    type Rejection = Failure;

    async fn from_request(request: Request, gateway: &Arc<Gateway>) -> Answer<Self> {
        let incoming = Incoming::from_request(request, gateway).await?;
        Ok(Self { bytes: incoming.receive(Ok(()), MAX_JSON_BYTES).await? })
    }
}

impl Received {
    /// Whatever its `Content-Type`, so that `curl -d` is enough.
    pub fn json<T: DeserializeOwned>(self) -> Result<T> {
        serde_json::from_reader(BufReader::new(text::decode(&self.bytes[..]))).map_err(invalid)
    }
}
