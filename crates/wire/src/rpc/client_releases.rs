//! Counts a server's connections by their clients' releases, so that an operator can find the old ones.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::{ClientName, ReleaseNumber};
use parking_lot::Mutex;

use crate::calls::releases::ClientRelease;

type Key = (ReleaseNumber, Option<ClientName>);

#[derive(Clone, Default)]
pub struct ClientReleases(Arc<Mutex<BTreeMap<Key, u64>>>);

/// The connection counts until this is dropped.
pub(super) struct Counted(ClientReleases, Key);

impl ClientReleases {
    pub fn list(&self) -> Vec<ClientRelease> {
        let counts = self.0.lock().clone().into_iter();
        counts
            .map(|((release, client), connections)| ClientRelease { release, client, connections })
            .collect()
    }

    pub fn add(&self, ClientRelease { release, client, connections }: ClientRelease) {
        *self.0.lock().entry((release, client)).or_default() += connections;
    }

    pub(super) fn count(&self, release: ReleaseNumber, client: Option<ClientName>) -> Counted {
        self.add(ClientRelease { release, client: client.clone(), connections: 1 });
        Counted(self.clone(), (release, client))
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        let mut counts = self.0.0.lock();
        let count = counts.get_mut(&self.1).expect("it was counted");
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.1);
        }
    }
}
