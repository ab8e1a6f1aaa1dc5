//! Gives each object only a share of the turns to fetch, so that one whose reads hang cannot take them all.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use anabranch_container_state::ObjectNumber;
use anabranch_model::StreamId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::tuning::FETCHES_PER_OBJECT;

#[derive(Default)]
pub(crate) struct ObjectTurns(Mutex<BTreeMap<(StreamId, ObjectNumber), Weak<Semaphore>>>);

impl ObjectTurns {
    pub async fn take(&self, object: (StreamId, ObjectNumber)) -> OwnedSemaphorePermit {
        self.turns_of(object).acquire_owned().await.expect("it is never closed")
    }

    fn turns_of(&self, object: (StreamId, ObjectNumber)) -> Arc<Semaphore> {
        let mut all = self.0.lock();
        all.get(&object).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turns = Arc::new(Semaphore::new(FETCHES_PER_OBJECT));
            all.retain(|_, it| it.strong_count() > 0);
            all.insert(object, Arc::downgrade(&turns));
            turns
        })
    }
}
