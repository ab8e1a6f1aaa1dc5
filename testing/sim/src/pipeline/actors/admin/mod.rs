//! Actors that change their minds: each sets, deletes or forgets something, and then relies on what it was told.
//!
//! One that must finish something which a crash or an unknown outcome left open keeps a [`Memo`] of it.

mod groups;
mod nodes;
mod streams;
mod tokens;
mod transactions;
mod writers;

use std::time::Duration;

use anabranch_client::{Stream, Writer};
use anabranch_model::{Error, Result};
use fastrand::Rng;
use futures::FutureExt;

use super::super::history::Draft;
use super::{Actor, Part};
use crate::Chance;

const LONGEST_WAIT: Duration = Duration::from_secs(2);

pub(super) const PARTS: &[Part] = &[
    ("configurer", |actor| actor.configure().boxed()),
    ("resizer", |actor| actor.resize().boxed()),
    ("recreator", |actor| actor.recreate().boxed()),
    ("regrouper", |actor| actor.use_and_delete_group().boxed()),
    ("forgetter", |actor| actor.use_and_forget_name().boxed()),
    ("renewer", |actor| actor.renew().boxed()),
    ("recommitter", |actor| actor.commit_again_and_again().boxed()),
    ("drainer", |actor| actor.drain_and_undrain().boxed()),
    ("revoker", |actor| actor.create_and_revoke_token().boxed()),
];

#[derive(Clone, Copy, Default)]
pub(super) struct Memo {
    /// Counts the times that its group has been deleted.
    life: u32,
    /// It has asked for a group to be deleted or a name forgotten, and has yet to see that through.
    is_unfinished: bool,
}

impl Actor {
    fn memo(&self) -> Memo {
        self.play.memos.lock().get(&self.name).copied().unwrap_or_default()
    }

    fn change_memo(&self, change: impl FnOnce(&mut Memo)) {
        change(self.play.memos.lock().entry(self.name.clone()).or_default());
    }

    /// Leaves time for a late copy to land.
    async fn wait(&mut self) {
        self.env.sleep(LONGEST_WAIT.mul_f64(self.rng.f64().powi(3))).await;
    }

    /// Writes a few events, and goes by what the flush says of them all.
    async fn write_and_flush(&mut self, stream: &Stream, writer: &mut Writer) -> Result<()> {
        let history = self.play.history.clone();
        let (author, mut accepted) = (history.new_author(), Vec::new());
        for _ in 0..self.rng.u32(1..=4) {
            let Draft { id, key, payload } = history.draft(author, stream, self.draw_event().0, 0);
            if let Err(stopped) = writer.write(key, payload).await {
                history.settle(id, &Err(stopped));
                break;
            }
            accepted.push(id);
        }
        let answer = writer.flush().await.map(drop);
        accepted.into_iter().for_each(|event| history.settle(event, &answer));
        answer
    }

    /// Now and then it gives a call up at once, so that it goes on while a copy that has never arrived is on its way.
    async fn impatiently<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        let mut rng = Rng::with_seed(self.env.random());
        if self.play.is_calm() || !rng.one_in(3) {
            return call.await;
        }
        let answer = self.env.timeout(Duration::from_micros(rng.up_to(100_000, 7)), call).await;
        answer.unwrap_or_else(|| Err(Error::Interrupted("the administrator gave up".into())))
    }

    fn seldom(&mut self) -> bool {
        !self.play.is_calm() && self.rng.one_in(4)
    }
}
