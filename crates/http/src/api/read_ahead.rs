//! Bounds what readers hold, however many segments they read and however large the events.
//!
//! Each reader has a little room of its own. A delivery that is larger takes all of that, and waits for room that all
//! readers share, of which one client gets a quarter at most. No event is fetched before there is room for it.
//! A reader runs further ahead with spare room while there is any, but never has to wait for that.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use anabranch_client::{Allowance, Room};
use anabranch_model::{ClientId, Resource, Result};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::admission::Admitted;

const OWN_BYTES: usize = 256 << 10;
/// Two full pages, so that the next is fetched while one is being sent.
pub const SPARE_BYTES_PER_READER: usize = 2 << 20;
const SPARE_BYTES: usize = 16 << 20;
const SHARED_BYTES: usize = 128 << 20;
const CLIENT_BYTES: usize = SHARED_BYTES / 4;
/// Each place has a subscription, so a reader counts once for each so many. The widest stream takes a default quota.
const PLACES_PER_READER: usize = 256;

pub struct SharedRoom {
    total: Arc<Semaphore>,
    spare: Arc<Semaphore>,
    clients: Mutex<BTreeMap<ClientId, Weak<Semaphore>>>,
}

impl Default for SharedRoom {
    fn default() -> Self {
        Self {
            total: Arc::new(Semaphore::new(SHARED_BYTES)),
            spare: Arc::new(Semaphore::new(SPARE_BYTES)),
            clients: Mutex::default(),
        }
    }
}

impl SharedRoom {
    pub fn allowance(&self, admitted: &Admitted) -> Arc<ReadAhead> {
        let (own, client) = (Arc::new(Semaphore::new(OWN_BYTES)), admitted.client().map(|id| self.of(id)));
        Arc::new(ReadAhead {
            admitted: Mutex::new(Some(admitted.clone())),
            own_spare: Arc::new(Semaphore::new(SPARE_BYTES_PER_READER)),
            spare: self.spare.clone(),
            own,
            client,
            total: self.total.clone(),
        })
    }

    fn of(&self, client: ClientId) -> Arc<Semaphore> {
        let mut clients = self.clients.lock();
        clients.retain(|_, room| room.strong_count() > 0);
        let room = clients.get(&client).and_then(Weak::upgrade);
        let room = room.unwrap_or_else(|| Arc::new(Semaphore::new(CLIENT_BYTES)));
        clients.insert(client, Arc::downgrade(&room));
        room
    }
}

pub struct ReadAhead {
    /// The request that the reader is serving, if any.
    pub admitted: Mutex<Option<Admitted>>,
    own_spare: Arc<Semaphore>,
    own: Arc<Semaphore>,
    /// `None` without security.
    client: Option<Arc<Semaphore>>,
    total: Arc<Semaphore>,
    spare: Arc<Semaphore>,
}

impl ReadAhead {
    /// A large copy counts as several readers. It cannot wait for room, since its original holds some.
    pub fn charge_for_copy(&self, bytes: usize) -> Result<()> {
        let admitted = self.admitted.lock().clone().filter(|_| bytes > SPARE_BYTES_PER_READER);
        admitted.map_or(Ok(()), |it| {
            it.take_up_to(Resource::HttpReaders, bytes.div_ceil(SPARE_BYTES_PER_READER) as u64)
        })
    }

    pub fn take_spare(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.spare.clone().try_acquire_many_owned(bytes as u32).ok()
    }
}

impl Allowance for ReadAhead {
    fn allow_places(&self, places: usize) -> Result<()> {
        let readers = places.div_ceil(PLACES_PER_READER) as u64;
        self.admitted.lock().as_ref().map_or(Ok(()), |it| it.take_up_to(Resource::HttpReaders, readers))
    }

    fn allow_unpacked(&self, bytes: usize) -> Result<()> {
        self.charge_for_copy(bytes)
    }

    fn room_for(&self, bytes: usize) -> BoxFuture<'_, Room> {
        async move {
            let spare = async { vec![take(&self.own_spare, bytes).await, take(&self.spare, bytes).await] };
            let mut permits = tokio::select! {
                biased;
                own = take(&self.own, bytes.min(OWN_BYTES)) => vec![own],
                spare = spare, if bytes <= OWN_BYTES => spare,
            };
            for shared in self.client.iter().chain([&self.total]).filter(|_| bytes > OWN_BYTES) {
                permits.push(take(shared, bytes.min(CLIENT_BYTES)).await);
            }
            Arc::new(permits) as Room
        }
        .boxed()
    }
}

async fn take(room: &Arc<Semaphore>, bytes: usize) -> OwnedSemaphorePermit {
    room.clone().acquire_many_owned(bytes as u32).await.expect("it is never closed")
}
