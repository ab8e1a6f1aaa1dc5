//! Gives other containers the pieces that they pull from this one's shadows.
//!
//! What a decision names is durable, never changes, and stays until its last merge. So any owner may answer with it,
//! even one that has been replaced. Only to say that it is damaged or missing must the owner prove that it is the latest.

use std::sync::Arc;

use anabranch_ledger::SpaceClass;
use anabranch_model::{Error, Offset, Result, Timestamp};
use anabranch_wire::calls::events::{Pull, Pulled, ShadowRange, UnreadableExtent};
use bytes::Bytes;

use super::core::Core;
use super::{Container, Origin};
use crate::tuning::READS_PER_REPLY;

impl Container {
    pub async fn serve_pull(self: &Arc<Self>, request: &Pull) -> Result<(Vec<Pulled>, Vec<Bytes>)> {
        drop(self.serving()?);
        let (mut answers, mut body, mut left_bytes) =
            (Vec::new(), Vec::new(), u64::from(request.limit_bytes));
        for range in &request.ranges {
            answers.push(match self.read_piece(range, left_bytes, &mut body).await {
                Ok((through, bytes)) => {
                    left_bytes = left_bytes.saturating_sub(bytes);
                    Pulled::Events { through, bytes: bytes as u32 }
                }
                Err(error) if self.is_unreadable(range, &error).await => {
                    self.describe_unreadable(range, error).await
                }
                Err(_) => Pulled::Unavailable,
            });
            if left_bytes == 0 {
                break;
            }
        }
        Ok((answers, body))
    }

    /// Returns how far it got and the bytes that it added to `body`. It fails only if it got nowhere.
    async fn read_piece(
        self: &Arc<Self>,
        &ShadowRange { shadow, keys, from, to }: &ShadowRange,
        limit_bytes: u64,
        body: &mut Vec<Bytes>,
    ) -> Result<(Offset, u64)> {
        let (mut through, mut bytes) = (from, 0);
        for _ in 0..READS_PER_REPLY {
            if through >= to || bytes >= limit_bytes.max(1) {
                break;
            }
            let events = match self
                .read_events(Origin::Shadow(shadow), through..to, limit_bytes - bytes, true)
                .await
            {
                Ok(events) => events,
                Err(error) if through == from => return Err(error),
                Err(_) => break,
            };
            let parts = events.select(keys, through).parts;
            let more_bytes: u64 = parts.iter().map(|part| part.len() as u64).sum();
            // The puller stores a piece's events in one append, and its log may have room for a large one only alone.
            if bytes > 0 && bytes + more_bytes > limit_bytes {
                break;
            }
            bytes += more_bytes;
            body.extend(parts);
            through = events.range.end;
        }
        Ok((through, bytes))
    }

    async fn describe_unreadable(&self, range: &ShadowRange, error: Error) -> Pulled {
        let Some(latest) = self.latest_time_in(range) else {
            return Pulled::Unreadable(explain(range, error));
        };
        match self.end_of_first_extent(Origin::Shadow(range.shadow), range.from..range.to).await {
            Ok(to) => {
                Pulled::UnreadableExtent(UnreadableExtent { reason: explain(range, error), latest, to })
            }
            Err(_) => Pulled::Unavailable,
        }
    }

    fn latest_time_in(&self, &ShadowRange { shadow, from, to, .. }: &ShadowRange) -> Option<Timestamp> {
        self.inspect(|state| {
            let run = state.shadow(shadow).filter(|run| from < to && to.0 <= run.length)?;
            Some(run.times.latest_in(from.0..to.0))
        })
    }

    /// A shadow that was swept, or deleted with its stream, is not missed: the puller will soon hear why.
    async fn is_unreadable(&self, &ShadowRange { shadow, to, .. }: &ShadowRange, error: &Error) -> bool {
        let is_lost = |core: &Core| {
            let state = core.state();
            let is_needed = !state.open_transactions().has_ended(shadow.txn)
                && (shadow.is_detour() || state.segment(shadow.origin).is_ok());
            let is_missing = state.shadow(shadow).is_none_or(|run| run.length < to.0);
            is_needed && (is_missing || error.is_refusal())
        };
        is_lost(&self.core.lock())
            && self.durably(SpaceClass::Control, |core| Ok(is_lost(core))).await == Ok(true)
    }
}

fn explain(range: &ShadowRange, error: Error) -> String {
    match error.is_refusal() {
        true => error.to_string(),
        false => {
            format!("what it wrote for segment {} is not in the container that took it", range.shadow.origin)
        }
    }
}
