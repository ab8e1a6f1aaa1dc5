//! Tells whether the registry can have gone back in time between two moments, with no clock and no polling.
//!
//! An *incarnation* names a span of time in which it has not. There are three ways back, and each ends the incarnation:
//!
//! - A restore from a backup restarts the store, which the [`Backend`] notices.
//! - A member of etcd loses its disk, and makes a quorum with one that was behind. That one need not have restarted, so the
//!   backend says [how many must have lasted](Backend::is_vouched_for_by).
//! - Old values are written over the keys while the store runs. The store counts the writes of each key, and a log server
//!   raises its mark's number by exactly one with each write. So the marks' writes less their numbers, the *surplus*,
//!   stays the same until some mark is set back. It is part of the incarnation's name.

use std::convert::Infallible;
use std::future::ready;
use std::sync::{Arc, OnceLock};

use anabranch_model::Result;
use anabranch_platform::{Env, Task};
use futures::StreamExt;
use parking_lot::Mutex;

use crate::records::JournalMark;
use crate::tuning::{SESSION_CHECK, STRAGGLERS_WAIT};
use crate::{Backend, Incarnation, Record, Registry, Session};

/// What a process last learnt.
#[derive(Default)]
pub(crate) struct KnownIncarnations {
    known: Arc<Mutex<Known>>,
    refresh: OnceLock<Task<Infallible>>,
}

#[derive(Default)]
struct Known {
    /// As the backend names them.
    unrestarted: Vec<Incarnation>,
    surplus: Option<u64>,
    session: Option<Session>,
}

impl Registry {
    /// Asks the registry for its present incarnations. There are none if it does not answer.
    ///
    /// This reads every log server's mark, so it is for rare events, and not for a timer.
    pub async fn incarnations(&self) -> Vec<Incarnation> {
        learn(&self.env, &*self.backend, &self.incarnations.known).await
    }

    /// Whether the registry shows that it has not gone back since it gave one of these. It costs as much.
    pub async fn is_still_in_any(&self, incarnations: &[Incarnation]) -> bool {
        let ((first, others), surplus) =
            futures::join!(self.backend.incarnations().into_future(), read_surplus(&*self.backend));
        let Ok(surplus) = surplus else { return false };
        self.incarnations.known.lock().surplus = Some(surplus);
        let is_wanted = |it: Incarnation| incarnations.contains(&name(it, surplus));
        let mut lasting = Vec::new();
        let mut completes_proof = |it: Incarnation| {
            lasting.extend(is_wanted(it).then_some(it));
            self.backend.is_vouched_for_by(&lasting)
        };
        // A frozen member would be awaited for seconds, so the others are asked only if they could say yes.
        let hoped_for =
            Vec::from_iter(self.backend.begun_incarnations().into_iter().filter(|it| is_wanted(*it)));
        first.is_some_and(&mut completes_proof)
            || (self.backend.is_vouched_for_by(&hoped_for)
                && others.any(|it| ready(completes_proof(it))).await)
    }

    /// From now on, the process learns the incarnations again whenever its [`Session`] has changed.
    pub fn keep_incarnations_known(&self) {
        let KnownIncarnations { known, refresh } = &*self.incarnations;
        refresh.get_or_init(|| {
            self.env.spawn(keep_known(self.env.clone(), self.backend.clone(), known.clone()))
        });
    }

    /// Incarnations that have begun, and that usually still last. It asks nothing.
    pub fn known_incarnations(&self) -> Vec<Incarnation> {
        self.keep_incarnations_known();
        let known = self.incarnations.known.lock();
        let Some(surplus) = known.surplus else { return Vec::new() };
        let begun = self.backend.begun_incarnations();
        let mut all = if begun.is_empty() { known.unrestarted.clone() } else { begun };
        all.sort();
        all.into_iter().map(|it| name(it, surplus)).collect()
    }
}

async fn keep_known(env: Env, backend: Arc<dyn Backend>, known: Arc<Mutex<Known>>) -> Infallible {
    loop {
        if backend.session().is_none_or(|session| known.lock().session != Some(session)) {
            learn(&env, &*backend, &known).await;
        }
        env.sleep_roughly(SESSION_CHECK).await;
    }
}

async fn learn(env: &Env, backend: &dyn Backend, known: &Mutex<Known>) -> Vec<Incarnation> {
    let session = backend.session();
    let unrestarted = async {
        let (began, mut answers) = (env.now(), backend.incarnations());
        let first = answers.next().await?;
        let others: Vec<_> =
            answers.take_until(env.sleep(env.now() - began + STRAGGLERS_WAIT)).collect().await;
        Some([others, vec![first]].concat())
    };
    let (Some(unrestarted), Ok(surplus)) = futures::join!(unrestarted, read_surplus(backend)) else {
        return Vec::new();
    };
    let named = unrestarted.iter().map(|it| name(*it, surplus)).collect();
    *known.lock() = Known { unrestarted, surplus: Some(surplus), session };
    named
}

async fn read_surplus(backend: &dyn Backend) -> Result<u64> {
    backend.count_writes(JournalMark::FOLDER).await?.iter().try_fold(0u64, |surplus, (value, writes)| {
        let mark: JournalMark = crate::migration::decode(value)?;
        Ok(surplus.wrapping_add(*writes).wrapping_sub(mark.number.0))
    })
}

fn name(unrestarted: Incarnation, surplus: u64) -> Incarnation {
    Incarnation(unrestarted.0.wrapping_add(surplus))
}
