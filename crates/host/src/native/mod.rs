//! The front end for Anabranch's own protocol: connections, datagrams, tickets and subscriptions.
//!
//! It decodes requests and encodes answers. What is allowed and what is done is the service's affair.

mod backpressure;
mod calls;
mod datagram_answers;
mod datagrams;
mod gate;
mod latency;
mod refusals;
mod seen;
mod subscription;
mod tickets;
mod write;

use std::pin::pin;
use std::sync::Arc;

use anabranch_model::Address;
use anabranch_platform::{Env, Lull, Priority, Task, TokenBucket};
use anabranch_wire::calls::backup::BackupCall;
use anabranch_wire::calls::control::ControlCall;
use anabranch_wire::calls::events::EventsCall;
use anabranch_wire::encryption::MasterKeys;
use anabranch_wire::rpc::{Server, Unparsed};
use futures::FutureExt;

use self::calls::Calls;
use self::datagrams::Datagrams;
use self::gate::TokenGate;
use self::seen::Seen;
use self::tickets::Tickets;
use self::write::Writes;
use crate::node::NodeHandle;
use crate::service::{Caller, Service};
use crate::tuning::{EARLY_LOOK_INTERVAL, EARLY_LOOKS_AT_ONCE};

pub(crate) struct FrontEnd {
    calls: Arc<Calls>,
    _datagram_tasks: Vec<Task>,
}

impl FrontEnd {
    /// Takes datagrams at `address` until it is dropped. A busy host's sockets are read only as `lull` allows.
    pub fn start(
        env: &Env,
        node: &NodeHandle,
        service: Arc<Service>,
        address: &Address,
        lull: &Arc<Lull>,
    ) -> Self {
        let tickets = |it| Arc::new(Tickets::new(env, it, node.recipient(), node.settings().max_tickets()));
        let tickets = node.credentials().cloned().map(tickets);
        let seen = Arc::new(Seen::new(env.now()));
        let (mut datagrams, mut _datagram_tasks) = (Vec::new(), Vec::new());
        for shard in (0..node.settings().shards).map(|_| env.shard(Priority::Urgent)) {
            let Some(socket) = Datagrams::open(&shard, address, node, &service, tickets.clone(), &seen)
            else {
                break;
            };
            _datagram_tasks.push(shard.spawn(socket.clone().serve(lull.clone())));
            _datagram_tasks.push(shard.spawn(socket.clone().send_answers()));
            datagrams.push(socket);
        }
        let early_looks = TokenBucket::new(EARLY_LOOK_INTERVAL, EARLY_LOOKS_AT_ONCE).into();
        let writes =
            Writes { early_looks, env: env.clone(), service: service.clone(), lull: lull.clone(), datagrams };
        let calls = Arc::new(Calls { env: env.clone(), node: node.clone(), service, writes, tickets });
        Self { calls, _datagram_tasks }
    }

    /// Gives what takes the keys from which tickets are made.
    pub fn master_key_setter(&self) -> impl Fn(&MasterKeys) + use<> {
        let tickets = self.calls.tickets.clone();
        move |keys| tickets.iter().for_each(|tickets| tickets.set_keys(keys))
    }

    /// Adds the services that clients use. The gate takes the calls of those that have a token, and the handlers all others.
    pub fn serve(&self, server: Server) -> Server {
        let [events, backup, control, calls] = std::array::from_fn(|_| self.calls.clone());
        let server = server
            .serve_unparsed::<EventsCall>(move |it| {
                at_once(pin!(events.take_events_call(caller_of(&it), it)))
            })
            .serve_unparsed::<BackupCall>(move |it| {
                at_once(pin!(backup.take_backup_call(caller_of(&it), it)))
            })
            .serve_unparsed::<ControlCall>(move |it| {
                at_once(pin!(control.take_control_call(caller_of(&it), it)))
            });
        match calls.node.credentials().cloned() {
            Some(credentials) => server.with_gate(Arc::new(TokenGate { credentials, calls })),
            None => server,
        }
    }
}

fn caller_of(call: &Unparsed) -> Caller<'static> {
    call.trusted().map_or(Caller::Anonymous, Caller::Trusted)
}

fn at_once(take: impl Future<Output = ()>) {
    take.now_or_never().expect("only a client's check waits");
}
