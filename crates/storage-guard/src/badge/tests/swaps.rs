//! A put on another thread may reach a copy the moment that the storage is directed there.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;

use super::*;

/// Is on another volume at each look, and notes how many swaps had been counted when it was directed there.
#[derive(Default)]
struct Swapping {
    looks: AtomicU64,
    swaps: OnceLock<watch::Receiver<u64>>,
    counted: Mutex<Vec<u64>>,
}

#[async_trait]
impl LongTerm for Swapping {
    async fn volume_of(&self, _: &str) -> Result<Option<VolumeId>> {
        Ok(Some(VolumeId(self.looks.fetch_add(1, Relaxed))))
    }

    fn keep_to(&self, _: usize, _: VolumeId) {
        self.counted.lock().push(*self.swaps.get().unwrap().borrow());
    }

    async fn put(&self, _: &str, _: Vec<Bytes>) -> Result<()> {
        unreachable!()
    }

    async fn get(&self, _: &str, _: Range<u64>) -> Result<Bytes> {
        unreachable!()
    }

    async fn list(&self, _: &str) -> Result<Listing> {
        unreachable!()
    }

    async fn delete(&self, _: &str) -> Result<()> {
        unreachable!()
    }
}

#[test]
fn a_swap_is_counted_before_any_put_can_reach_the_copy() {
    World::run(0, async |world| {
        let storage = Arc::new(Swapping::default());
        let host = Badged::new(&world.env(), storage.clone(), CLUSTER);
        storage.swaps.set(host.swaps()).unwrap();
        for _ in 0..3 {
            host.follow_volume(0, host.latest()).await.unwrap();
        }
        assert_eq!(*storage.counted.lock(), [0, 1, 2]);
    });
}
