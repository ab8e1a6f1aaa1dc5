//! Looks elsewhere when a host says that it is cut off from the others.
//!
//! A whole zone may be cut off, so the next host may be no better. The client therefore asks one host after another, until
//! one is not cut off. Its answer brings the routes that the zone has not heard of, and it replaces a gateway that is cut off.
//!
//! The client's retries at that gateway have usually spent its budget by now. So these dials do not wait for the budget,
//! and have a limit of their own. They go on only while hosts answer promptly, which a congested cluster's do not.

use std::sync::Arc;

use anabranch_model::Address;
use anabranch_wire::rpc::Peer;

use super::routing::pick;
use super::{Hosts, State};
use crate::tuning::{
    CUT_OFF_DIAL_INTERVAL, CUT_OFF_DIALS_ON_CREDIT, CUT_OFF_SEARCH_PAUSE, HOSTS_ASKED_WHEN_CUT_OFF, SLOW_PING,
};

impl Hosts {
    pub(super) fn on_cut_off(self: &Arc<Self>, state: &mut State, host: &Address) {
        let now = self.env.now();
        let is_affordable =
            now + CUT_OFF_DIAL_INTERVAL * CUT_OFF_DIALS_ON_CREDIT >= state.cut_off_dials_paid_at;
        if state.relies_on(host) && is_affordable && now >= state.next_cut_off_search_at {
            state.cut_off_dials_paid_at = state.cut_off_dials_paid_at.max(now) + CUT_OFF_DIAL_INTERVAL;
            state.next_cut_off_search_at = now + CUT_OFF_SEARCH_PAUSE;
            self.spawn(self.clone().look_beyond(host.clone()));
        }
    }

    async fn look_beyond(self: Arc<Self>, cut_off: Address) {
        let (mut asked, mut answered) = (vec![cut_off.clone()], None);
        let mut next = self.next_to_ask(&self.state.lock(), &asked);
        while let Some(peer) = next {
            let (host, sent) = (peer.address().clone(), self.env.now());
            let reply = self.refresh_routes(&peer, self.routes_request()).await;
            let (state, now) = (&mut *self.state.lock(), self.env.now());
            asked.push(host.clone());
            next = self.next_to_ask(state, &asked);
            let reply = reply.filter(|_| state.routing.lists(&host));
            let is_sound = reply.as_ref().is_some_and(|it| !it.is_cut_off);
            tracing::debug!(%cut_off, %host, is_sound, "asked another host");
            if reply.is_some() {
                answered = Some(peer);
            }
            let is_last = is_sound || next.is_none() || now >= sent + SLOW_PING;
            // One that is cut off too may yet own the container that the client needs.
            if let Some(peer) = answered.take_if(|_| is_last && state.routing.is_gateway(&cut_off)) {
                self.env.count("client_left_home");
                state.routing.leave_erring_gateway(peer.address().clone(), now);
                state.peers.entry(peer.address().clone()).or_insert(peer);
                state.close(&cut_off);
                if is_sound {
                    self.on_reconnected(state);
                }
            }
            if is_last || !state.relies_on(&cut_off) {
                return;
            }
            state.cut_off_dials_paid_at += CUT_OFF_DIAL_INTERVAL;
        }
    }

    /// Hosts that the routes leave out come in turn with the others, since all that they list may be cut off together.
    fn next_to_ask(&self, State { routing, health, peers, .. }: &State, asked: &[Address]) -> Option<Peer> {
        let (known, dice) = (routing.known_addresses(), self.env.random());
        let others =
            known.into_iter().filter(|host| asked.len() <= HOSTS_ASKED_WHEN_CUT_OFF && !asked.contains(host));
        let rank =
            |host: &Address| (routing.lists(host) == asked.len().is_multiple_of(2), health.has_failed(host));
        let others = Vec::from_iter(others);
        let best = others.iter().map(|host| rank(host)).min()?;
        let host = pick(others.into_iter().filter(|host| rank(host) == best), dice)?;
        Some(peers.get(&host).cloned().unwrap_or_else(|| self.peer(&host)))
    }
}

impl State {
    fn relies_on(&self, host: &Address) -> bool {
        self.routing.lists(host) || self.routing.is_gateway(host)
    }
}
