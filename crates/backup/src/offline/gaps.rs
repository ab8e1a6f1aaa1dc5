//! What an offline backup lacks. Unless a loss is accepted, the first gap fails it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;

use anabranch_client::Client;
use anabranch_model::{Error, Result};
use anabranch_platform::Env;
use parking_lot::Mutex;

use crate::tuning::UNREADABLE_PIECES_POLL_INTERVAL;

#[derive(Clone)]
pub struct Gaps {
    are_accepted: bool,
    noted: Arc<Mutex<Noted>>,
}

#[derive(Default)]
struct Noted {
    in_order: Vec<String>,
    distinct: BTreeSet<String>,
    is_any_in_a_log: bool,
    /// The objects whose last read or write has failed, though they may be sound.
    failing: BTreeMap<String, Error>,
}

impl Gaps {
    pub fn new(are_accepted: bool) -> Self {
        Self { are_accepted, noted: Arc::default() }
    }

    pub fn are_accepted(&self) -> bool {
        self.are_accepted
    }

    pub fn all(&self) -> Vec<String> {
        self.noted.lock().in_order.clone()
    }

    pub fn is_any_in_a_log(&self) -> bool {
        self.noted.lock().is_any_in_a_log
    }

    /// Gives the error back unless a loss is accepted.
    pub fn note(&self, gap: Error) -> Result<()> {
        if !self.are_accepted {
            return Err(gap);
        }
        self.name(match gap {
            // Its last sentence is advice for someone who has not accepted the loss.
            Error::Damaged(what) => what.rsplit_once(". ").map_or(&*what, |(evidence, _)| evidence).into(),
            other => other.reason(),
        });
        Ok(())
    }

    pub fn note_storage_call<T>(&self, object: &str, outcome: &Result<T>) {
        let failing = &mut self.noted.lock().failing;
        match outcome {
            Ok(_) | Err(Error::NotFound(_) | Error::Damaged(_)) => failing.remove(object),
            Err(error) => failing.insert(object.into(), error.clone()),
        };
    }

    /// Comes before anything is given up for this error. Unless that shows damage, failing storage may be all that is wrong.
    pub fn require_loss(&self, error: &Error) -> Result<()> {
        match self.noted.lock().failing.first_key_value() {
            Some((object, failure)) if self.are_accepted && !matches!(error, Error::Damaged(_)) => {
                Err(Error::Unavailable(format!("{object} may not be lost, but its storage fails: {failure}")))
            }
            _ => Ok(()),
        }
    }

    /// For one by which a log's state has gone back.
    pub fn note_in_log(&self, gap: Error) -> Result<()> {
        self.note(gap).inspect(|()| self.noted.lock().is_any_in_a_log = true)
    }

    pub fn name(&self, gap: String) {
        assert!(self.are_accepted, "a backup goes on past a gap only if told to");
        let noted = &mut *self.noted.lock();
        if noted.distinct.insert(gap.clone()) {
            noted.in_order.push(gap);
        }
    }

    /// If a loss is accepted, lets no merge wait for a piece that cannot be read. Readers then meet a marker in its place.
    pub async fn give_up_pieces(&self, env: &Env, client: &Client) -> Infallible {
        if !self.are_accepted {
            return std::future::pending().await;
        }
        loop {
            env.sleep(UNREADABLE_PIECES_POLL_INTERVAL).await;
            let reports =
                client.status().await.into_iter().flat_map(|it| it.hosts).flat_map(|it| it.containers);
            for piece in Vec::from_iter(reports.flat_map(|it| it.unreadable)) {
                self.name(format!("events of transaction {} cannot be read: {}", piece.txn, piece.reason));
                // If this fails, the status still shows the piece.
                client.give_up_pieces(piece.txn).await.ok();
            }
        }
    }
}
