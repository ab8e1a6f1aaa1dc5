//! Answers calls. Writes that arrive during one save share the next, and a watch sleeps until its keys change.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use anabranch_model::{Error, Result};
use anabranch_platform::{Env, Listener};
use anabranch_wire::calls::registry::{CompareAndSet, Incarnation, RegistryCall, Revision, Swap, Watch};
use anabranch_wire::rpc::{Inbound, Server};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

use super::table::{Table, under};
use super::{Rows, Store};

const MAX_WAITING_WRITES: usize = 4096;

/// Serves until the store fails. A failed write is never tried again, since what the disk holds is then unknown.
pub async fn serve(env: &Env, store: impl Store, listener: Box<dyn Listener>) -> Result<Infallible> {
    let table = Table::new(store.load().await?);
    let state = Arc::new(Mutex::new(State { table, watched: BTreeMap::new() }));
    let (writes, waiting_writes) = mpsc::channel(MAX_WAITING_WRITES);
    let handler =
        Handler { env: env.clone(), incarnation: Incarnation(env.secret()), state: state.clone(), writes };
    let count_request = env.metrics().report_requests();
    let server = Server::new(env, None).serve(move |call| {
        count_request();
        handler.handle(call)
    });
    tokio::select! {
        biased;
        failed = write(&state, &store, waiting_writes) => failed,
        never = server.run(listener) => match never {},
    }
}

struct State {
    table: Table,
    /// By prefix. Dropping a sender wakes its watchers.
    watched: BTreeMap<String, watch::Sender<()>>,
}

impl State {
    fn apply(&mut self, changes: Rows) {
        self.watched
            .retain(|prefix, watchers| !watchers.is_closed() && under(&changes, prefix).next().is_none());
        self.table.apply(changes);
    }
}

struct Handler {
    env: Env,
    incarnation: Incarnation,
    state: Arc<Mutex<State>>,
    writes: mpsc::Sender<Inbound<CompareAndSet>>,
}

impl Handler {
    fn handle(&self, call: RegistryCall) {
        match call {
            RegistryCall::Get(call) => call.responder.reply(&self.state.lock().table.get(&call.request.key)),
            RegistryCall::List(call) => {
                call.responder.reply(&self.state.lock().table.list(&call.request.prefix, Revision::default()))
            }
            RegistryCall::ListChanges(Inbound { request, responder, .. }) => {
                responder.reply(&self.state.lock().table.list(&request.prefix, request.since))
            }
            RegistryCall::CompareAndSet(call) => {
                if let Err(full) = self.writes.try_send(call) {
                    full.into_inner()
                        .responder
                        .fail(&Error::Unavailable("the registry's disk is behind".into()));
                }
            }
            RegistryCall::Watch(call) => self.watch(call),
            RegistryCall::GetIncarnation(call) => call.responder.reply(&self.incarnation),
            RegistryCall::CountWrites(call) => {
                call.responder.reply(&self.state.lock().table.count_writes(&call.request.prefix))
            }
        }
    }

    fn watch(&self, Inbound { request, responder, .. }: Inbound<Watch>) {
        let mut state = self.state.lock();
        if state.table.changed_since(&request.prefix, request.since) {
            return responder.reply(&());
        }
        let mut changes = state.watched.entry(request.prefix).or_default().subscribe();
        let wait = async move {
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                () = responder.left() => {}
            }
            responder.reply(&());
        };
        self.env.spawn(wait).detach();
    }
}

async fn write(
    state: &Mutex<State>,
    store: &impl Store,
    mut waiting: mpsc::Receiver<Inbound<CompareAndSet>>,
) -> Result<Infallible> {
    let mut batch = Vec::new();
    loop {
        waiting.recv_many(&mut batch, MAX_WAITING_WRITES).await;
        let (requests, responders): (Vec<_>, Vec<_>) =
            batch.drain(..).map(|call| (call.request, call.responder)).unzip();
        let keys = Vec::from_iter(requests.iter().map(|request| request.key.clone()));
        let (outcomes, changes) = state.lock().table.decide(requests);
        if !changes.is_empty() {
            store.save(changes.clone()).await?;
            let state = &mut *state.lock();
            state.apply(changes);
            let written = keys.into_iter().zip(&outcomes).filter(|(_, it)| matches!(it, Swap::Written(_)));
            written.for_each(|(key, _)| state.table.record_write(key));
        }
        responders.into_iter().zip(outcomes).for_each(|(responder, outcome)| responder.reply(&outcome));
    }
}
