//! Keeps the server's `mark` up to date, and stops the server if the registry is stale or another has taken its name.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use anabranch_model::{Error, NodeName, Result};
use anabranch_platform::Env;
use anabranch_registry::Registry;
use anabranch_registry::records::{JournalMark, LogServerRecord};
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
    loop {
        let is_last = shared.env.timeout(MARK_INTERVAL, stopping.notified()).await.is_some();
        let (durable, has_news) = {
            let store = &mut shared.state.lock().store;
            (store.journal.durable(), std::mem::take(&mut store.has_news))
        };
        if has_news || durable.0 != noted.mark.position {
            noted.advance(registry, name, durable).await?;
            shared.confirmed_mark.send_replace(noted.mark.number);
        }
        if is_last {
            return Ok(());
        }
    }
}

pub async fn remember_marks(shared: &Shared, file: &MarkFile) -> io::Result<Infallible> {
    let mut marks = shared.confirmed_mark.subscribe();
    loop {
        let number = *marks.borrow_and_update();
        file.write(number).await?;
        marks.changed().await.expect("the server outlives its tasks");
    }
}

/// A busy server learns from its marks that it has been replaced, and spares the registry a watch.
pub async fn guard_name_when_idle(
    shared: &Shared,
    registry: &Registry,
    name: &NodeName,
    first: JournalMark,
) -> Error {
    let mut marks = shared.confirmed_mark.subscribe();
    loop {
        tokio::select! {
            biased;
            error = guard_name(&shared.env, registry, name, first) => return error,
            _ = marks.changed() => {}
        }
        while shared.env.timeout(2 * MARK_INTERVAL, marks.changed()).await.is_some() {}
    }
}

async fn guard_name(env: &Env, registry: &Registry, name: &NodeName, first: JournalMark) -> Error {
    loop {
        if let Ok(Some(record)) = registry.get::<LogServerRecord>(name).await {
            if record.value.identity.boot != first.identity.boot {
                let Ok(mark) = registry.get_patiently::<JournalMark>(name).await else {
                    return name_taken(name);
                };
                let found = JournalMark::require(mark.map(|mark| mark.value), name, first.number);
                return found.err().unwrap_or_else(|| name_taken(name));
            }
            registry.watch_one::<LogServerRecord>(name, record.revision).await.ok();
        }
        env.sleep(MARK_INTERVAL).await;
    }
}
