//! Leaves a gateway that says that it is cut off from the other hosts.
//!
//! A whole zone may be cut off, so the next host may be no better. The client therefore asks one host after another, and
//! stays with the first that is not cut off. Its answer also brings the routes that the zone has not heard of.
//!
//! The client's retries at that gateway have usually spent its budget by now. So these dials do not wait for the budget,
//! and have a limit of their own. They go on only while hosts answer promptly, which a congested cluster's do not.

use std::sync::Arc;

use anabranch_model::Address;

use super::routing::pick;
use super::{Hosts, State};
use crate::tuning::{CUT_OFF_DIAL_INTERVAL, HOSTS_ASKED_WHEN_CUT_OFF, SLOW_PING};

impl Hosts {
    pub(super) fn on_cut_off(self: &Arc<Self>, state: &mut State, host: &Address) {
        let now = self.env.now();
        if state.routing.is_gateway(host) && now >= state.next_cut_off_dial_at {
            state.next_cut_off_dial_at = now + CUT_OFF_DIAL_INTERVAL;
            self.spawn(self.clone().find_gateway(host.clone()));
        }
    }

    async fn find_gateway(self: Arc<Self>, cut_off: Address) {
        let mut asked = vec![cut_off.clone()];
        loop {
            let peer = {
                let State { routing, health, peers, .. } = &*self.state.lock();
                let (others, dice) =
                    (routing.hosts().filter(|host| !asked.contains(host)), self.env.random());
                let sound = pick(others.clone().filter(|host| !health.has_failed(host)), dice);
                let Some(host) = sound.or_else(|| pick(others, dice)) else { return };
                peers.get(&host).cloned().unwrap_or_else(|| self.peer(&host))
            };
            let (host, sent) = (peer.address().clone(), self.env.now());
            let Some(reply) = self.refresh_routes(&peer, self.routes_request()).await else { return };
            let (state, now) = (&mut *self.state.lock(), self.env.now());
            if !state.routing.is_gateway(&cut_off) {
                return;
            }
            // One that is cut off too may still own the container that the client needs.
            let most = HOSTS_ASKED_WHEN_CUT_OFF.min(state.routing.hosts().count().saturating_sub(1));
            if !reply.is_cut_off || asked.len() >= most {
                self.env.count("client_left_home");
                state.routing.leave_erring_gateway(host.clone(), now);
                state.peers.entry(host).or_insert(peer);
                state.close(&cut_off);
                if !reply.is_cut_off {
                    self.on_reconnected(state);
                }
                return;
            }
            if now >= sent + SLOW_PING {
                return;
            }
            state.next_cut_off_dial_at += CUT_OFF_DIAL_INTERVAL;
            asked.push(host);
        }
    }
}
