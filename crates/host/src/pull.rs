//! Pulls the pieces that a container's merges are waiting for.
//!
//! Each holder is asked for many pieces at a time, of any transactions, and one that is slow holds up no other. How
//! far each piece has come is in the container's log, so nothing is remembered here, and a new owner just goes on.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{
    Address, CallerId, ContainerId, Error, LOSS_MARKER, Result, SegmentId, ShadowPart, StreamId,
};
use anabranch_platform::Backoff;
use anabranch_wire::calls::events::{Append, Outcome, PieceId, Pull, Pulled, ShadowRange, Source};
use anabranch_wire::rpc::Inbound;
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::oneshot;

use crate::container::Container;
use crate::host::Host;
use crate::state::State;
use crate::tuning::{LEAST_DIVIDED_BYTES, PIECES_PER_CALL};
use crate::write::Relaying;

impl Host {
    pub async fn pull_pieces(self: &Arc<Self>, container: &Container) -> Infallible {
        let (mut holders, mut pulling) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            for holder in container.inspect(State::holders).into_iter().filter(|it| holders.insert(*it)) {
                pulling.push(self.pull_all_from(holder, container).map(move |()| holder));
            }
            tokio::select! {
                biased;
                Some(holder) = pulling.next() => drop(holders.remove(&holder)),
                () = container.merges_accepted.notified() => {}
            }
        }
    }

    /// After a failure it goes through another host, since only the link between these two may be broken.
    ///
    /// The streams take turns to come first in a call, since one's pieces may be huge, or may not be readable at all.
    async fn pull_all_from(self: &Arc<Self>, holder: ContainerId, container: &Container) {
        let (mut relay, mut room_bytes, mut backoff) = (None, u64::MAX, Backoff::default());
        let mut first = StreamId(0);
        while let holders = container.inspect(State::holders)
            && holders.contains(&holder)
        {
            let share_bytes =
                (self.settings.bulk_window_bytes / holders.len() as u64).max(LEAST_DIVIDED_BYTES);
            let pieces = container
                .inspect(|state| Vec::from_iter(state.pulls_from(holder, first).take(PIECES_PER_CALL)));
            first = pieces.first().map_or(first, |(piece, ..)| piece.stream.next());
            match self.pull_once(holder, pieces, relay.as_ref(), container, share_bytes.min(room_bytes)).await
            {
                Ok(()) => {
                    room_bytes = room_bytes.saturating_mul(2).max(1);
                    backoff.reset();
                }
                Err(error) => {
                    match error {
                        Error::NoRoom { limit_bytes } => room_bytes = limit_bytes / 2,
                        _ => relay = relay.xor(self.third_host(holder)),
                    }
                    self.env.count("pull_retried");
                    backoff.wait(&self.env).await;
                }
            }
        }
    }

    /// Fails only if no piece got any further.
    async fn pull_once(
        self: &Arc<Self>,
        holder: ContainerId,
        pieces: Vec<(PieceId, SegmentId, ShadowRange)>,
        relay: Option<&Address>,
        container: &Container,
        limit_bytes: u64,
    ) -> Result<()> {
        let ranges = pieces.iter().map(|&(.., range)| range).collect();
        let request = Pull { no_relay: false, container: holder, ranges, limit_bytes: limit_bytes as u32 };
        let (answers, mut body) = match relay {
            Some(relay) => {
                self.env.count("pull_relayed");
                self.relay.bulk_peer(relay).call_with(&request, &[]).await?
            }
            None => self.fetch_pieces(request).await.map(|(answers, parts)| (answers, joined(parts)))?,
        };

        let mut appends = Vec::new();
        for ((piece, segment, range), answer) in pieces.into_iter().zip(answers) {
            let (to, events) = match answer {
                Pulled::Events { through, bytes } => (through, body.split_to(bytes as usize)),
                Pulled::Unavailable => continue,
                Pulled::Lost => {
                    tracing::error!(txn = %range.shadow.txn, %segment, %holder, "committed events are damaged");
                    self.env.count("piece_lost");
                    (range.to, Bytes::from_static(LOSS_MARKER))
                }
            };
            if range.shadow.part > ShadowPart(0) && to == range.to {
                self.env.count("detour_pulled");
            }
            let (source, bytes) = (Source::Pulled { piece, from: range.from, to }, events.len() as u32);
            let append =
                Append { container: container.id, segment, bytes, source, caller: CallerId::default() };
            appends.push((append, events));
        }
        self.store_pulled(appends).await
    }

    async fn store_pulled(self: &Arc<Self>, appends: Vec<(Append, Bytes)>) -> Result<()> {
        let (deliver, written) = oneshot::channel();
        self.write(appends.into_iter(), Relaying::Forbidden, Duration::ZERO, |it| drop(deliver.send(it)));
        let mut failure = Error::Unavailable("the pieces cannot be read yet".into());
        for outcome in written.await.expect("every write is answered").outcomes {
            let Outcome::Failed(error) = outcome else {
                self.env.count("pieces_pulled");
                return Ok(());
            };
            failure = error;
        }
        Err(failure)
    }

    pub async fn answer_pull(self: Arc<Self>, Inbound { request, responder, .. }: Inbound<Pull>) {
        match self.fetch_pieces(request).await {
            Ok((answers, body)) => responder.reply_with(&answers, &body),
            Err(error) => responder.fail(&error),
        }
    }

    async fn fetch_pieces(&self, request: Pull) -> Result<(Vec<Pulled>, Vec<Bytes>)> {
        if let Ok(holder) = self.container(request.container) {
            return holder.serve_pull(&request).await;
        }
        let owner = self.owner(request.container, request.no_relay)?;
        let (answers, body) = owner.call_with(&Pull { no_relay: true, ..request }, &[]).await?;
        Ok((answers, vec![body]))
    }
}

fn joined(mut parts: Vec<Bytes>) -> Bytes {
    if parts.len() == 1 { parts.swap_remove(0) } else { parts.concat().into() }
}
