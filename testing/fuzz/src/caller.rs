//! Bends calls and sends them, without waiting long for one before it sends the next.

use std::fmt::Debug;
use std::time::Duration;

use anabranch_platform::{Env, Task};
use anabranch_wire::rpc::{Call, Peer, PeerSettings};
use anabranch_world::World;
use bytes::Bytes;
use futures::{FutureExt, StreamExt};

use crate::{Dice, PORT, SECOND};

const GLANCE: Duration = Duration::from_millis(100);
const ANSWER_WITHIN: Duration = Duration::from_secs(60);

pub struct Caller<'a> {
    pub dice: Dice<'a>,
    pub peer: Peer,
    env: Env,
    owed: Vec<(String, Task)>,
    subscriptions: Vec<Task>,
}

impl<'a> Caller<'a> {
    pub fn new(world: &World, server: &str, dice: Dice<'a>) -> Self {
        let (env, settings) = (world.env(), PeerSettings { cluster: None, rpc_timeout: SECOND });
        let peer = Peer::new(&env, world.node(server).address(PORT), settings);
        Self { dice, peer, env, owed: Vec::new(), subscriptions: Vec::new() }
    }

    /// Gives the reply, if it is a prompt success.
    pub async fn call<C: Call + Debug>(&mut self, request: C) -> Option<C::Reply> {
        self.call_with(request, Bytes::new()).await
    }

    pub async fn call_with<C: Call + Debug>(&mut self, request: C, body: Bytes) -> Option<C::Reply> {
        if self.dice.one_in(32) {
            return self.subscribe(request).await;
        }
        let request = self.dice.bend(request);
        println!("{request:?}");
        let reply = self.peer.call_with(&request, &[body]).map(|reply| reply.map(|(reply, _)| reply));
        self.await_or_owe(request, reply).await
    }

    /// For a stream of one reply, which is owed as a call's is.
    pub async fn call_while_wanted<C: Call + Debug>(&mut self, request: C) -> Option<C::Reply> {
        if self.dice.one_in(8) {
            return self.subscribe(request).await;
        }
        let request = self.dice.bend(request);
        println!("as a stream of one: {request:?}");
        let reply = self.peer.call_while_wanted(&request);
        self.await_or_owe(request, reply).await
    }

    async fn await_or_owe<C: Call + Debug>(
        &mut self,
        request: C,
        reply: impl Future<Output = anabranch_model::Result<C::Reply>> + Send + 'static,
    ) -> Option<C::Reply> {
        let mut reply = Box::pin(reply);
        let wait = if self.dice.one_in(8) { Duration::ZERO } else { GLANCE };
        let Some(prompt) = self.env.timeout(wait, &mut reply).await else {
            self.owed.push((format!("{request:?}"), self.env.spawn(reply.map(drop))));
            return None;
        };
        prompt.ok()
    }

    /// For a call that may wait for ever. Gives its first reply, and takes the rest.
    pub async fn subscribe<C: Call + Debug>(&mut self, request: C) -> Option<C::Reply> {
        let request = self.dice.bend(request);
        println!("as a stream: {request:?}");
        if self.dice.one_in(8) {
            self.subscriptions.push(self.env.spawn(self.peer.call(&request).map(drop)));
            return None;
        }
        let mut replies = self.peer.subscribe(&request, self.dice.pick(&[1 << 20, 1, u32::MAX]));
        let first = self.env.timeout(GLANCE, replies.next()).await;
        self.subscriptions.push(self.env.spawn(replies.count().map(drop)));
        first??.ok().map(|(reply, _)| reply)
    }

    pub async fn require_answers(&mut self) {
        for (request, answer) in self.owed.drain(..) {
            assert!(self.env.timeout(ANSWER_WITHIN, answer).await.is_some(), "no answer to {request}");
        }
    }
}
