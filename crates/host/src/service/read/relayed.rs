//! Reads a segment of a container that another host owns.

use anabranch_model::{ClientId, Result, codec};
use anabranch_wire::calls::events::{Delivery, Subscribe};
use anabranch_wire::rpc::{Peer, Replies};
use bytes::Bytes;
use futures::StreamExt;

use crate::service::authorize::HeldRight;
use crate::tuning::STEP_BYTES;

pub(super) struct RelayedRead {
    owner: Peer,
    /// Its `from` moves on with each delivery.
    request: Subscribe,
    body: Option<Bytes>,
    /// Without it, the next delivery is asked for anew.
    pub subscription: Option<Replies<Subscribe>>,
    pub is_finished: bool,
}

impl RelayedRead {
    pub fn new(owner: Peer, client: Option<ClientId>, request: Subscribe) -> Self {
        let request = Subscribe { no_relay: true, ticks: None, ..request };
        let body = client.map(|client| Bytes::from(codec::encode(&client)));
        Self { owner, request, body, subscription: None, is_finished: false }
    }

    pub async fn next(&mut self, right: &HeldRight) -> Result<Option<(Delivery, Vec<Bytes>)>> {
        let Self { owner, request, body, subscription, is_finished } = self;
        let deliveries = subscription
            .get_or_insert_with(|| owner.subscribe_with(request, body.as_slice(), STEP_BYTES as u32));
        let Some((delivery, events)) = deliveries.next().await.transpose()? else { return Ok(None) };
        right.confirm().await?;
        let has_reached_until = request.until.is_some_and(|until| until <= delivery.next);
        *is_finished = request.preview || delivery.successors.is_some() || has_reached_until;
        request.from = delivery.next;
        Ok(Some((delivery, vec![events])))
    }
}
