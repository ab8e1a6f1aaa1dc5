//! Keeps the server's `mark` up to date, and stops the server if the registry is stale or another has taken its name.
//!
//! A mark counts as confirmed only once the registry has then been found current. So a stale registry leaves no trace
//! on the disk, and the server accepts the right one when that is put back.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use anabranch_model::{NodeName, Result};
use anabranch_registry::{Marks, Registry};
use anabranch_wire::calls::log_server::ConfirmedMarks;
use tokio::sync::Notify;

use crate::mark::{MarkFile, Noted, name_taken};
use crate::server::Shared;

const MARK_INTERVAL: Duration = Duration::from_secs(1);

pub async fn note_marks(
    shared: &Shared,
    registry: &Registry,
    name: &NodeName,
    mut noted: Noted,
    stopping: &Notify,
) -> Result<()> {
    let mut due = shared.env.now() + MARK_INTERVAL;
    loop {
        let pause = due.saturating_duration_since(shared.env.now());
        let is_last = tokio::select! {
            biased;
            () = stopping.notified() => true,
            _ = shared.env.timeout(pause, shared.mark_wanted.notified()) => false,
        };
        let (durable, has_news) = {
            let store = &mut shared.state.lock().store;
            (store.journal.durable(), std::mem::take(&mut store.has_news))
        };
        if has_news || durable.0 != noted.mark.position {
            noted.advance(registry, name, durable).await?;
        }
        if is_last {
            return Ok(());
        }
        due = shared.env.now() + MARK_INTERVAL;
        let marks = require_current_registry(shared, registry, name).await?;
        if marks.of(name).is_some_and(|mark| mark.identity != noted.mark.identity) {
            return Err(name_taken(name));
        }
        let confirmed = ConfirmedMarks { own: noted.mark.number, total: marks.total() };
        marks.require(name, confirmed)?;
        {
            let state = &mut *shared.state.lock();
            state.contacts.note_registry_read();
            if confirmed.own != shared.confirmed.borrow().own && !state.contacts.is_just_back() {
                state.lasting_mark = confirmed.own;
            }
        }
        shared.confirmed.send_if_modified(|known| std::mem::replace(known, confirmed) != confirmed);
    }
}

/// The logs' owners quote these, so that a takeover can tell whether the registry has been restarted since.
pub async fn note_incarnations(shared: &Shared, registry: &Registry) -> Infallible {
    loop {
        shared.env.sleep(MARK_INTERVAL).await;
        let incarnations = registry.incarnations().await;
        shared.state.lock().contacts.note_incarnations(incarnations);
    }
}

/// Fails if the registry lacks something that it has confirmed to this server.
pub async fn require_current_registry(
    shared: &Shared,
    registry: &Registry,
    name: &NodeName,
) -> Result<Marks> {
    let confirmed = *shared.confirmed.borrow();
    let marks = Marks::read(registry).await?;
    marks.require(name, confirmed)?;
    Ok(marks)
}

/// A boot's first mark counts only in the total, and so do those just after a time without the registry, when calls
/// that were held up arrive. So a server that could not tell that a registry was stale, and has done nothing on it but
/// come back, still accepts the right one.
pub async fn remember_marks(shared: &Shared, file: &MarkFile) -> io::Result<Infallible> {
    let mut marks = shared.confirmed.subscribe();
    loop {
        let total = marks.borrow_and_update().total;
        let own = shared.state.lock().lasting_mark;
        file.write(ConfirmedMarks { own, total }).await?;
        shared.state.lock().stored_mark = own;
        marks.changed().await.expect("the server outlives its tasks");
    }
}
