//! A lock that clients get in turn. Each has one place in its queue, however many of its calls are waiting.

use std::collections::BTreeMap;
use std::sync::Arc;

use anabranch_model::ClientId;
use tokio::sync::Mutex;

#[derive(Default)]
pub(super) struct FairLock {
    shared: Mutex<()>,
    /// Only an administrator can add a client, so these are never dropped.
    places: parking_lot::Mutex<BTreeMap<ClientId, Arc<Mutex<()>>>>,
}

impl FairLock {
    /// It is held until the result is dropped.
    pub async fn lock(&self, client: ClientId) -> impl Sized {
        let place = self.places.lock().entry(client).or_default().clone();
        let place = place.lock_owned().await;
        (self.shared.lock().await, place)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use anabranch_world::World;
    use futures::future::join_all;

    use super::*;

    #[test]
    fn a_client_waits_for_one_call_of_another_however_many_that_has() {
        World::run(0, async |world| {
            let (lock, served) = (FairLock::default(), RefCell::new(Vec::new()));
            let ask = async |client| {
                let _turn = lock.lock(ClientId(client)).await;
                served.borrow_mut().push(client);
                world.sleep(std::time::Duration::from_millis(1)).await;
            };
            join_all([1, 1, 1, 1, 2].map(ask)).await;
            assert_eq!(served.into_inner(), [1, 2, 1, 1, 1]);
        });
    }
}
