//! Takes a batch of appends apart, and puts their outcomes together again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_container::{Answer, Pending, Slot};
use anabranch_container_state::unchecked;
use anabranch_model::{Error, MAX_EVENT_BYTES, Result};
use anabranch_platform::{Env, Timing};
use anabranch_wire::calls::events::{Append, Outcome, Sequenced, Source, Write, WriteAtOnce, Written};
use anabranch_wire::rpc::Inbound;
use bytes::Bytes;

use super::relay::not_keeping_up;
use crate::server::Host;
use crate::tuning::SMALL_BYTES;

/// Whether an append for another host's container may be passed on to it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Relaying {
    Allowed,
    /// Its call is large and all for other hosts, so its events take no room here once they have been sent.
    PassingThrough,
    /// Its sender takes this host for the owner, and must find out if that is wrong.
    Forbidden,
    /// The same, and it came in a [`WriteAtOnce`].
    AtOnce,
}

impl Host {
    pub fn take_write(self: &Arc<Self>, Inbound { request, mut body, mut responder }: Inbound<Write>) {
        // The takeover buffer and the container limit what waits, and turn away only those that have their share.
        if request.from_relay && request.no_relay {
            responder.hold_up_no_others();
        }
        if is_a_trickle(&request, &body) {
            responder.lull(&self.context.receive_batcher.lull);
        }
        if request.appends.iter().any(may_follow_a_datagram) {
            self.take_datagrams();
        }
        let relaying = self.relaying_of(&request, &body);
        if relaying == Relaying::PassingThrough {
            body = responder.count_while_held(body);
        }
        let hurried = hurried_shadow_append(&request).map(|append| (append, responder.backpressure_signal()));
        let appends = match with_their_events(request.appends, body) {
            Ok(appends) => appends,
            Err(error) => return responder.fail(&error),
        };
        let (env, arrived, from_relay) = (self.env.clone(), self.env.now(), request.from_relay);
        let max_defer = Duration::from_millis(request.max_defer_ms.into());
        self.write(appends, relaying, max_defer, move |written| {
            responder.reply(&written);
            if !from_relay {
                record_latency(&env, &written, arrived);
            }
        });
        if let Some((append, signal)) = hurried
            && self.container(append.container).is_ok_and(|it| it.has_backpressure_for(&append))
        {
            self.env.count("backpressure_signalled");
            signal();
        }
    }

    pub fn take_write_at_once(
        self: &Arc<Self>,
        Inbound { request, body, mut responder }: Inbound<WriteAtOnce>,
    ) {
        responder.hold_up_no_others();
        match with_their_events(request.appends, body) {
            Ok(appends) => self.write(appends, Relaying::AtOnce, Duration::ZERO, |it| responder.reply(&it)),
            Err(error) => responder.fail(&error),
        }
    }

    fn relaying_of(&self, write: &Write, body: &Bytes) -> Relaying {
        let is_for_others = || write.appends.iter().all(|append| self.container(append.container).is_err());
        match write.no_relay {
            true => Relaying::Forbidden,
            false if body.len() >= SMALL_BYTES as usize && is_for_others() => Relaying::PassingThrough,
            false => Relaying::Allowed,
        }
    }

    /// Hands each append to its container, here or elsewhere.
    pub fn write(
        self: &Arc<Self>,
        appends: impl ExactSizeIterator<Item = (Append, Bytes)>,
        relaying: Relaying,
        max_defer: Duration,
        deliver: impl FnOnce(Written) + Send + 'static,
    ) {
        self.probes.gauge.count_request();
        let answer = Answer::new(appends.len(), self.env.wall_clock(), deliver);
        for (index, (mut append, events)) in appends.enumerate() {
            append.caller = self.believe(append.caller);
            let pending = Pending { append, events, slot: Slot::new(&answer, index) };
            match self.container(append.container) {
                _ if append.source == Source::Unchecked => pending.slot.fail(unchecked()),
                Ok(container) if relaying == Relaying::AtOnce && container.would_queue(&append) => {
                    pending.slot.fail(not_keeping_up(append.container))
                }
                Ok(container) => container.submit(pending, max_defer),
                Err(error) => match self.await_takeover(pending) {
                    Some(pending) if matches!(relaying, Relaying::Forbidden | Relaying::AtOnce) => {
                        pending.slot.fail(self.routes.unless_disproved(error))
                    }
                    Some(pending) => self.relay_append(pending, relaying),
                    None => {}
                },
            }
        }
    }
}

/// Times a client's write if it was served. One that is turned away at once would make a failing host look fast.
/// Transactions are timed apart, because their writes are deferred on purpose while no one is waiting for them.
pub(crate) fn record_latency(env: &Env, written: &Written, arrived: Instant) {
    let timing = written.outcomes.iter().find_map(|outcome| match outcome {
        Outcome::Mark(_) => Some(Timing::Acknowledgement),
        Outcome::Shadow { .. } => Some(Timing::TransactionWrite),
        _ => None,
    });
    if let Some(timing) = timing {
        env.metrics().time(timing, env.now() - arrived);
    }
}

/// The last append of a call whose sender will make a detour if the answer is late.
fn hurried_shadow_append(write: &Write) -> Option<Append> {
    let is_hurried = Duration::from_millis(write.max_defer_ms.into()) <= Write::LOG_ONLY && !write.from_relay;
    write.appends.last().copied().filter(|append| is_hurried && append.shadow().is_some())
}

/// A small call that a writer has brought to the owner. More of the same will follow, and wait for the beat.
fn is_a_trickle(write: &Write, body: &Bytes) -> bool {
    let is_direct = |append: &Append| matches!(append.source, Source::Writer(_));
    write.no_relay && body.len() < SMALL_BYTES as usize && write.appends.iter().all(is_direct)
}

/// If it overtook one that is waiting for the beat, it would have to be sent again.
fn may_follow_a_datagram(append: &Append) -> bool {
    matches!(append.source, Source::Writer(Sequenced { previous, .. }) if previous.0 > 0)
}

pub(crate) fn with_their_events(
    appends: Vec<Append>,
    mut body: Bytes,
) -> Result<impl ExactSizeIterator<Item = (Append, Bytes)>> {
    require_whole(&appends, &body)?;
    Ok(appends.into_iter().map(move |append| (append, body.split_to(append.bytes as usize))))
}

pub(crate) fn require_whole(appends: &[Append], body: &[u8]) -> Result<()> {
    appends
        .iter()
        .try_for_each(|append| Error::require_size("an append", append.bytes as usize, MAX_EVENT_BYTES))?;
    if appends.iter().map(|append| append.bytes as usize).sum::<usize>() != body.len() {
        return Err(Error::Malformed("a write's body is not the sum of its appends".into()));
    }
    Ok(())
}
