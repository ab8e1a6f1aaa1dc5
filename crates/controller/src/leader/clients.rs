//! Shows what each client holds, and frees what one without a token has left behind.

use anabranch_ledger::SpaceClass;
use anabranch_model::{ClientId, ContainerId, Error, OrderNumber, Result};
use anabranch_registry::{Registry, Tokens};
use anabranch_wire::calls::control::{ClusterUsage, FreeClient, GetUsage};
use anabranch_wire::calls::orders::GetClientUsage;
use anabranch_wire::rpc::{Inbound, Responder};
use futures::FutureExt;
use futures::future::join_all;

use super::backlog::SURVEY_BYTES;
use super::{Event, Leader};
use crate::state::{Record, Subject};

/// Calls to free a client, each with the orders that containers must obey before it is answered.
pub type Freeing = Vec<(Responder<FreeClient>, Vec<(ContainerId, OrderNumber)>)>;

impl Leader {
    pub(super) fn get_usage(&mut self, mut call: Inbound<GetUsage>) {
        call.responder.charge_more(SURVEY_BYTES);
        let (state, peers) = (self.state(), &self.context.peers);
        let clients = state.usage().into_iter().map(|(client, usage)| (ClientId::of(&client), usage));
        let mut all = ClusterUsage { clients: clients.collect(), unanswered: Vec::new() };
        let asks = join_all(state.placement.seats.iter().map(|(&container, seat)| {
            let host = state.placement.hosts.get(&seat.host);
            let ask = host.map(|address| peers.node(&seat.host, address).call(&GetClientUsage { container }));
            async move { (container, async { ask?.await.ok() }.await) }
        }));
        let answer = asks.map(move |answers| {
            for (container, held) in answers {
                all.unanswered.extend(held.is_none().then_some(container));
                for (client, usage) in held.into_iter().flatten() {
                    all.clients.entry(client).or_default().keep_highest(&usage);
                }
            }
            call.responder.reply(&all);
        });
        self.context.env.spawn(answer).detach();
    }

    pub(super) fn free_client(&mut self, call: Inbound<FreeClient>) {
        let (registry, events) = (self.context.registry.clone(), self.events.clone());
        let check = async move {
            let has_no_token = require_no_token(&registry, &call.request).await;
            events.send(Event::TokensChecked(Box::new(call), has_no_token)).ok();
        };
        self.context.env.spawn(check).detach();
    }

    pub(super) fn admit_free_client(&mut self, call: Inbound<FreeClient>, has_no_token: Result<()>) {
        let FreeClient { request_id, client, deletes_groups, .. } = call.request;
        let subject = Subject::Client(client.clone());
        let record = has_no_token
            .map(|()| Some(Record::FreeClient { client, deletes_groups, passes_groups_on: true }));
        match self
            .require_quorum()
            .and(self.journal.require_room(SpaceClass::Administration))
            .and_then(|()| self.once(request_id, subject, |_| record))
        {
            Ok(()) => {
                let orders = self.state().queues.iter().map(|(container, queue)| (container, queue.last()));
                self.freeing.push((call.responder, orders.collect()));
                self.answer_freed();
            }
            Err(error) => self.journal.answer(call.responder, Err(error)),
        }
    }

    pub(super) fn answer_freed(&mut self) {
        let queues = &self.journal.state().queues;
        let is_obeyed = |&(container, order): &(_, _)| queues.accepted(container) >= order;
        let freed: Vec<_> = self.freeing.extract_if(.., |(_, orders)| orders.iter().all(is_obeyed)).collect();
        for (responder, _) in freed {
            self.journal.answer(responder, Ok(()));
        }
    }
}

async fn require_no_token(registry: &Registry, FreeClient { client, tokens, .. }: &FreeClient) -> Result<()> {
    let mut own = Tokens::list(registry).await.map_err(Error::without_effect)?;
    own.retain(|token| token.principal.client == *client);
    let obstacle = match own.iter().find(|token| !token.revoked) {
        Some(token) => format!("still has the token {}; revoke it first", token.id),
        None if own.len() as u64 != *tokens => "has been given another token since this was asked for".into(),
        None => return Ok(()),
    };
    Err(Error::Invalid(format!("{client} {obstacle}")))
}
