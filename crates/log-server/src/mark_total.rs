//! Publishes the sum of all servers' marks, so that an idle server can tell a stale registry without reading them all.
//!
//! Every mark is covered by a later total, and about one total is written each second, however many servers are busy.
//! The server that wrote the last one writes the next after each mark of its own. Any other steps in only if a mark of its
//! own stays uncovered, and so becomes the publisher. Nothing is lost if two do so at once, or none for a while.

use std::convert::Infallible;
use std::time::Duration;

use anabranch_model::{NodeName, Result};
use anabranch_platform::Env;
use anabranch_registry::records::LogServerRecord;
use anabranch_registry::{MarkTotal, Marks, Registry, Revision, Swap, Versioned};
use tokio::sync::watch;

use crate::tuning::{LEAST_PUBLISHING_INTERVAL, PUBLISHER_HEAD_START, PUBLISHER_SPACING};

/// The server's latest mark.
#[derive(Clone, Copy, Default)]
pub struct Marked {
    pub revision: Revision,
    /// How long the registry took to write it.
    pub took: Duration,
}

pub async fn publish_totals(
    env: &Env,
    registry: &Registry,
    name: &NodeName,
    mut marks: watch::Receiver<Marked>,
) -> Result<Infallible> {
    let mut totals = registry.follow_one::<MarkTotal>(MarkTotal::KEY);
    let servers = registry.follow::<LogServerRecord>();
    loop {
        marks.changed().await.expect("marks are made for as long as this runs");
        let Marked { revision, took } = *marks.borrow_and_update();
        if totals.view().only().is_none_or(|last| last.value.publisher != *name) {
            // Publishing takes two requests, and its news a third trip. So a slower registry gets no more publishers.
            let spacing = PUBLISHER_SPACING.max(3 * took);
            let turn = 1.0 + env.random_fraction() * servers.view().records.len() as f64;
            let covered = async {
                while !covers(totals.view().only(), revision) {
                    drop(totals.next().await);
                }
            };
            if env.timeout(PUBLISHER_HEAD_START + spacing.mul_f64(turn), covered).await.is_some() {
                continue;
            }
        }
        let (last, began) = (totals.view().only().cloned(), env.now());
        publish(registry, name, last, revision).await?;
        env.sleep_until(began + LEAST_PUBLISHING_INTERVAL).await;
    }
}

/// A total replaces only one that was read earlier, so it never falls in a sound registry.
async fn publish(
    registry: &Registry,
    name: &NodeName,
    mut last: Option<Versioned<MarkTotal>>,
    mark: Revision,
) -> Result<()> {
    let marks = Marks::read(registry).await?;
    let own = MarkTotal { total: marks.total(), as_of: marks.revision(), publisher: name.clone() };
    // A registry that is behind the mark has been restored, which the server is about to find.
    while own.as_of >= mark && !covers(last.as_ref(), mark) {
        match registry.swap(MarkTotal::KEY, last.map(|it| it.revision), &own).await? {
            Swap::Written(_) => break,
            Swap::Conflict(other) => last = other,
        }
    }
    Ok(())
}

pub fn covers(total: Option<&Versioned<MarkTotal>>, mark: Revision) -> bool {
    total.is_some_and(|total| total.value.as_of >= mark)
}
