//! Takes the batches of appends that come by a connection.

use std::sync::Arc;
use std::time::Duration;

use anabranch_platform::{Env, Lull, TokenBucket};
use anabranch_wire::calls::events::{Append, Sequenced, Source, Write, WriteAtOnce};
use anabranch_wire::rpc::Inbound;
use bytes::Bytes;
use parking_lot::Mutex;

use super::backpressure::signal_while_held;
use super::datagrams::Datagrams;
use super::latency::record_latency;
use crate::service::{Batch, Caller, Relaying, Service};
use crate::tuning::SMALL_BYTES;

pub(super) struct Writes {
    pub env: Env,
    pub service: Arc<Service>,
    pub lull: Arc<Lull>,
    pub datagrams: Vec<Arc<Datagrams>>,
    /// See [`EARLY_LOOK_INTERVAL`](crate::tuning::EARLY_LOOK_INTERVAL).
    pub early_looks: Mutex<TokenBucket>,
}

impl Writes {
    pub async fn take(
        &self,
        caller: Caller<'_>,
        Inbound { request, mut body, mut responder }: Inbound<Write>,
    ) {
        let Write { appends, no_relay, from_relay, max_defer_ms } = request;
        let appends = match self.service.authorizer.authorize(caller, appends).await {
            Ok(appends) => appends,
            Err(error) => return responder.fail(&error),
        };
        let from_relay = from_relay && matches!(caller, Caller::Trusted(_));
        let max_defer = Duration::from_millis(max_defer_ms.into());
        // The takeover buffer and the container limit what waits, and turn away only those that have their share.
        if from_relay && no_relay {
            responder.hold_up_no_others();
        }
        if no_relay && is_a_trickle(&appends, &body) {
            responder.lull(&self.lull);
        }
        if appends.iter().any(may_follow_a_datagram) && self.early_looks.lock().try_take(1.0, self.env.now())
        {
            self.datagrams.iter().for_each(|shard| _ = shard.take_arrivals());
        }
        let relaying = self.relaying_of(no_relay, &appends, &body);
        if relaying == Relaying::PassingThrough {
            body = responder.count_while_held(body);
        }
        let hurried = if from_relay { Vec::new() } else { hurried_shadow_appends(&appends, max_defer) };
        let unanswered = (!hurried.is_empty()).then(|| Arc::new(()));
        let signalling = unanswered.as_ref().map(|it| (Arc::downgrade(it), responder.backpressure_signal()));
        let batch = match Batch::new(appends, body) {
            Ok(batch) => batch,
            Err(error) => return responder.fail(&error),
        };
        let (env, arrived) = (self.env.clone(), self.env.now());
        self.service.append(batch, relaying, max_defer, move |written| {
            drop(unanswered);
            responder.reply(&written);
            if !from_relay {
                record_latency(&env, &written, arrived);
            }
        });
        if let Some((unanswered, signal)) = signalling
            && hurried.iter().any(|append| self.service.has_backpressure_for(append))
        {
            let (env, service) = (self.env.clone(), self.service.clone());
            self.env.spawn(signal_while_held(env, service, hurried, unanswered, signal)).detach();
        }
    }

    pub async fn take_at_once(
        &self,
        caller: Caller<'_>,
        Inbound { request, body, mut responder }: Inbound<WriteAtOnce>,
    ) {
        let appends = self.service.authorizer.authorize(caller, request.appends).await;
        responder.hold_up_no_others();
        match appends.and_then(|appends| Batch::new(appends, body)) {
            Ok(batch) => {
                self.service.append(batch, Relaying::AtOnce, Duration::ZERO, |it| responder.reply(&it))
            }
            Err(error) => responder.fail(&error),
        }
    }

    fn relaying_of(&self, no_relay: bool, appends: &[Append], body: &Bytes) -> Relaying {
        let is_for_others = || appends.iter().all(|it| self.service.local_epoch(it.container).is_none());
        match no_relay {
            true => Relaying::Forbidden,
            false if body.len() >= SMALL_BYTES as usize && is_for_others() => Relaying::PassingThrough,
            false => Relaying::Allowed,
        }
    }
}

/// Each container's last append, in a call whose sender will make a detour if the answer is late.
fn hurried_shadow_appends(appends: &[Append], max_defer: Duration) -> Vec<Append> {
    if max_defer > Write::LOG_ONLY {
        return Vec::new();
    }
    let lasts = appends.chunk_by(|one, next| one.container == next.container).filter_map(<[_]>::last);
    lasts.filter(|append| append.shadow().is_some()).copied().collect()
}

/// A small call of a writer's. If that has brought it to the owner, more of the same will follow, and wait for the beat.
fn is_a_trickle(appends: &[Append], body: &Bytes) -> bool {
    let is_direct = |append: &Append| matches!(append.source, Source::Writer(_));
    body.len() < SMALL_BYTES as usize && appends.iter().all(is_direct)
}

/// If it overtook one that is waiting for the beat, it would have to be sent again.
fn may_follow_a_datagram(append: &Append) -> bool {
    matches!(append.source, Source::Writer(Sequenced { previous, .. }) if previous.0 > 0)
}
