//! Compares the registry with the marks that log servers have told this process of.
//!
//! Every answer to a survey or a fence says what the registry has confirmed to that server. The answers are
//! remembered, because a server that finds the registry stale exits, and the only ones left may be those that have not
//! noticed yet.
//!
//! A full check reads every server's mark, which is too much for each truncation of each log. It need not be repeated while
//! the process stays in one session, since the registry has then not been restored. What servers have said since is either
//! within the marks that were read, or comes from a server that has had a mark confirmed by this same registry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anabranch_model::{NodeName, Result};
use anabranch_registry::records::JournalMark;
use anabranch_registry::{Marks, Registry, Session};
use anabranch_wire::calls::log_server::{ConfirmedMarks, MarkNumber};
use parking_lot::Mutex;

/// Clones share it.
#[derive(Clone, Default)]
pub(crate) struct MarkCheck(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    heard: BTreeMap<NodeName, ConfirmedMarks>,
    /// The last mark that a server has been seen to move on to.
    newest: Option<(NodeName, MarkNumber)>,
    checked: Option<Checked>,
}

/// The full checks that have passed in one session.
struct Checked {
    session: Option<Session>,
    first: Marks,
    last: Marks,
    /// Servers that have confirmed a mark since the first. Each has itself found this registry current.
    in_step: BTreeSet<NodeName>,
}

impl MarkCheck {
    pub fn record(&self, server: &NodeName, confirmed: ConfirmedMarks) {
        let state = &mut *self.0.lock();
        if state.heard.insert(server.clone(), confirmed).is_some_and(|before| before.own < confirmed.own) {
            state.newest = Some((server.clone(), confirmed.own));
        }
    }

    /// Fails if the registry lacks something that it has confirmed. Waits for it for as long as it takes.
    pub async fn require_current(&self, registry: &Registry) -> Result<()> {
        // What is heard during the read may be later than the read.
        let (heard, session) = (self.0.lock().heard.clone(), registry.session());
        let last = Marks::read(registry).await?;
        let checked = &mut self.0.lock().checked;
        let earlier = checked.take().filter(|earlier| earlier.session == session);
        heard.iter().try_for_each(|(server, confirmed)| last.require(server, *confirmed))?;
        let first = earlier.map_or_else(|| last.clone(), |earlier| earlier.first);
        let is_new = |server: &NodeName, own| first.of(server).is_none_or(|mark| mark.number < own);
        let in_step =
            heard.into_iter().filter(|(server, it)| is_new(server, it.own)).map(|it| it.0).collect();
        *checked = Some(Checked { session, first, last, in_step });
        Ok(())
    }

    /// Fails if `marks` lack something that has been heard of by now, which may be later than they were read.
    pub fn require_all_heard(&self, marks: &Marks) -> Result<()> {
        self.0.lock().heard.iter().try_for_each(|(server, heard)| marks.require(server, *heard))
    }

    /// As [`MarkCheck::require_current`], but it usually reads one mark, which shows if the running registry has been set back.
    pub async fn require_still_current(&self, registry: &Registry) -> Result<()> {
        let newest = self.0.lock().newest.clone();
        if let Some((server, number)) = newest.filter(|_| self.is_checked(registry)) {
            let found = registry.get_patiently::<JournalMark>(&server).await?;
            JournalMark::require(found.map(|found| found.value), &server, number)?;
            if self.is_checked(registry) {
                return Ok(());
            }
        }
        self.require_current(registry).await
    }

    /// Whether a full check would pass, unless someone has written old values over the keys of the running registry.
    pub fn is_checked(&self, registry: &Registry) -> bool {
        let State { heard, checked: Some(checked), .. } = &*self.0.lock() else { return false };
        let is_covered = |(server, confirmed): (&NodeName, &ConfirmedMarks)| {
            checked.in_step.contains(server) || checked.last.require(server, *confirmed).is_ok()
        };
        registry.is_in_session(checked.session) && heard.iter().all(is_covered)
    }
}
