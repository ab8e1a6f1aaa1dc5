//! Gets each request answered by etcd, in such a way that a slow etcd is sent fewer requests and not more.
//!
//! A request is sent once. It is sent again when something suggests that it is lost: the process has moved to another
//! member, etcd has a new leader, or the member has failed it. Earlier tries stay open, and the first answer counts.

use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use anabranch_model::{Address, Error, Result};
use anabranch_platform::{Env, Task};
use futures::future::{FutureExt, pending, ready};
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;

use super::faults::{Handling, classify, handling, unreachable};
use super::messages::{Event, Range, Txn, TxnReply, Watch};
use super::routing::{Route, Router};
use crate::tuning::{REFUSAL_PAUSE, REQUEST_TIMEOUT, RESEND_FACTOR};
use crate::{Incarnation, MemberId, Membership, RegistryFault, RegistryFaultKind, RegistryHealth, Session};

/// Replies to a watch that have already arrived are taken together, up to this many.
const REPLIES_AT_ONCE: usize = 4096;

pub struct Members {
    router: Arc<Router>,
    /// Started by the first request.
    routing: OnceLock<Task>,
    /// Why the last read failed, and the last write, if they did, and when.
    failures: Mutex<[Option<(RegistryFault, Instant)>; 2]>,
}

impl Members {
    pub fn new(env: &Env, addresses: &[Address], home: Option<usize>, absent_key: Range) -> Self {
        let router = Arc::new(Router::new(env, addresses, home, absent_key));
        Self { router, routing: OnceLock::new(), failures: Mutex::default() }
    }

    pub fn session(&self) -> Session {
        self.router.session()
    }

    pub fn serving_incarnation(&self) -> Option<Incarnation> {
        self.router.serving_incarnation()
    }

    pub fn health(&self) -> RegistryHealth {
        let fault = self.failures.lock().iter().flatten().next().map(|(fault, _)| fault.clone());
        RegistryHealth { fault, members: self.router.member_faults() }
    }

    pub fn connected(&self) -> Vec<MemberId> {
        self.router.connected_members()
    }

    pub async fn probe(&self) -> Membership {
        self.router.probe_members().await
    }

    /// `txn` may be carried out more than once, and may have been even if this fails.
    pub async fn run(&self, txn: &Txn) -> Result<TxnReply> {
        Ok(self.run_on_any(txn).await?.0)
    }

    /// Also names the connection that the answer came by.
    async fn run_on_any(&self, txn: &Txn) -> Result<(TxnReply, Incarnation)> {
        let (env, kind) = (&self.router.env, usize::from(txn.is_write()));
        self.routing.get_or_init(|| {
            let router = self.router.clone();
            env.spawn(async move { router.run().await })
        });
        if let Some((fault, at)) = &self.failures.lock()[kind]
            && fault.kind.needs_operator()
            && env.now() < *at + REFUSAL_PAUSE
        {
            return Err(error_for(fault));
        }
        let mut last_fault = None;
        let outcome = env.timeout(REQUEST_TIMEOUT, self.send_until_answered(txn, &mut last_fault)).await;
        let outcome = outcome.unwrap_or_else(|| Err(self.explain_silence(last_fault)));
        self.record_outcome(kind, outcome.as_ref().err());
        outcome.map_err(|fault| error_for(&fault))
    }

    async fn send_until_answered(
        &self,
        txn: &Txn,
        last_fault: &mut Option<RegistryFault>,
    ) -> Result<(TxnReply, Incarnation), RegistryFault> {
        let (router, env) = (&*self.router, &self.router.env);
        let (began, late_after) = (env.now(), router.late_after(txn));
        let (mut tries, mut sent_by) = (FuturesUnordered::new(), None);
        let (mut late, mut resend) = (pending().boxed(), pending().boxed());
        loop {
            tokio::select! {
                biased;
                Some(outcome) = tries.next() => match outcome {
                    Err::<_, RegistryFault>(fault) if handling(fault.kind) == Handling::Retry => {
                        // Members share their load, so there is no better one to look for.
                        resend = if fault.kind == RegistryFaultKind::Overloaded {
                            env.sleep(late_after * RESEND_FACTOR)
                        } else {
                            router.suspect();
                            router.pause(began).boxed()
                        };
                        *last_fault = Some(fault);
                    }
                    settled => return settled,
                },
                route = router.route(move |it| sent_by != Some((it.session, it.term))) => {
                    let incarnation = route.connection.incarnation;
                    sent_by = Some((route.session, route.term));
                    tries.push(router.send(route, txn).map(move |reply| Ok((reply?, incarnation))));
                    late = env.sleep(late_after);
                    resend = env.sleep(late_after * RESEND_FACTOR * tries.len() as u32);
                }
                () = &mut late, if !tries.is_empty() => {
                    router.suspect();
                    late = env.sleep(late_after);
                }
                () = &mut resend => (sent_by, resend) = (None, pending().boxed()),
            }
        }
    }

    /// The kind is that of a member which has said something, if any has.
    fn explain_silence(&self, last_fault: Option<RegistryFault>) -> RegistryFault {
        let faults = self.router.member_faults();
        let said = |kind: &RegistryFaultKind| *kind != RegistryFaultKind::Unreachable;
        match last_fault {
            Some(fault) if said(&fault.kind) || faults.is_empty() => fault,
            _ if faults.is_empty() => unreachable("every member is silent"),
            _ => RegistryFault {
                kind: faults
                    .iter()
                    .map(|(_, it)| it.kind)
                    .find(said)
                    .unwrap_or(RegistryFaultKind::Unreachable),
                detail: Vec::from_iter(faults.iter().map(|(at, it)| format!("{at}: {}", it.detail)))
                    .join(", "),
            },
        }
    }

    /// Each new kind of fault is logged once.
    fn record_outcome(&self, kind: usize, fault: Option<&RegistryFault>) {
        let failures = &mut *self.failures.lock();
        let known = failures[kind].take().map(|(known, _)| known.kind);
        match fault {
            Some(fault) => {
                if known != Some(fault.kind) {
                    tracing::warn!("etcd {fault}");
                }
                failures[kind] = Some((fault.clone(), self.router.env.now()));
            }
            // Any answer ends an outage, but a full etcd still answers reads.
            None => {
                drop(failures[1 - kind].take_if(|(it, _)| kind == 1 || handling(it.kind) == Handling::Retry))
            }
        }
    }

    /// Gives the watch's events, in batches. It fails once it might miss one, which includes any end of the `session`.
    pub fn watch(&self, session: Session, watch: Watch) -> BoxStream<'_, Result<Vec<Event>>> {
        let router = &*self.router;
        let start = async move {
            let Route { connection, .. } = router.route(|it| it.session == session).await;
            Ok(connection.watch(watch).await?.map_err(|status| classify(&status)))
        };
        let events = stream::once(start).try_flatten().and_then(|reply| {
            let cancelled = || RegistryFault {
                kind: RegistryFaultKind::Other,
                detail: format!("it has cancelled a watch: {:?}", reply.cancel_reason),
            };
            ready(if reply.canceled { Err(cancelled()) } else { Ok(reply.events) })
        });
        let events = events.chain(stream::iter([Err(unreachable("it has ended a watch"))]));
        let lost = async move {
            let moved = pin!(router.route(|it| it.session != session));
            tokio::select! {
                biased;
                _ = moved => Err(unreachable("the member that had a watch has been given up")),
                () = router.outage() => Err(self.explain_silence(None)),
            }
        };
        let batches =
            stream::select(events, stream::once(lost)).ready_chunks(REPLIES_AT_ONCE).map(|replies| {
                let replies: Result<Vec<_>, _> = replies.into_iter().collect();
                Ok(Vec::from_iter(replies.map_err(|fault| error_for(&fault))?.into_iter().flatten()))
            });
        batches.try_filter(|events| ready(!events.is_empty())).boxed()
    }

    pub fn begun_incarnations(&self) -> Vec<Incarnation> {
        self.router.connections().iter().map(|connection| connection.incarnation).collect()
    }

    /// A member that returns with an old or empty disk still votes, and can follow one that has missed writes. So etcd is
    /// known to have forgotten nothing only if most members have kept running. One of those then has each write.
    /// An unchanged term proves nothing, since an old disk forgets elections too.
    pub fn is_vouched_for_by(&self, lasting: &[Incarnation]) -> bool {
        self.router.are_most_members(lasting)
    }

    /// Names each connection whose member is in touch with a quorum. The one in use comes first, and the others are asked
    /// only if the caller wants more.
    pub fn incarnations(&self) -> BoxStream<'_, Incarnation> {
        let router = &*self.router;
        let with_others = move |(_, first): (TxnReply, Incarnation)| {
            let others = router.connections().into_iter().filter(|it| it.incarnation != first);
            let answers = others.map(|it| async move { it.run(&router.probe).await.map(|_| it.incarnation) });
            stream::iter([first]).chain(FuturesUnordered::from_iter(answers).flat_map(stream::iter))
        };
        let all = stream::once(self.run_on_any(&router.probe)).flat_map(stream::iter).flat_map(with_others);
        all.take_until(router.env.sleep(REQUEST_TIMEOUT)).boxed()
    }
}

fn error_for(fault: &RegistryFault) -> Error {
    match handling(fault.kind) {
        Handling::Retry | Handling::Hold => Error::Unavailable(format!("etcd {fault}")),
        Handling::Refuse => Error::Invalid(format!("etcd {fault}")),
    }
}
