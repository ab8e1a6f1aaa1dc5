//! A location apart from the cluster's own storage, with faults of its own.

use std::collections::BTreeMap;

use anabranch_platform::Env;
use parking_lot::Mutex;

use super::*;

pub struct Location(pub Mutex<Disks>, Env);

#[derive(Default)]
pub struct Disks {
    pub files: BTreeMap<String, Bytes>,
    beneath_the_mount: BTreeMap<String, Bytes>,
    pub calls: usize,
    pub unmounted_for: Range<usize>,
    pub denies_deletions: bool,
    pub room_bytes: Option<usize>,
    /// Of the objects.
    pub listing_time: Duration,
    pub refuses_listings: bool,
}

impl Location {
    pub fn new(world: &World) -> Self {
        Self(Mutex::default(), world.env())
    }

    pub fn open(world: &World) -> (Arc<Self>, Target) {
        let location = Arc::new(Self::new(world));
        (location.clone(), Target::new(&world.env(), location, Some(Duration::from_secs(60))))
    }

    fn call<T>(&self, work: impl FnOnce(&mut BTreeMap<String, Bytes>) -> T) -> T {
        let disks = &mut *self.0.lock();
        disks.calls += 1;
        let is_unmounted = disks.unmounted_for.contains(&disks.calls);
        work(if is_unmounted { &mut disks.beneath_the_mount } else { &mut disks.files })
    }
}

#[async_trait]
impl LongTerm for Location {
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        let (room, bytes) = (self.0.lock().room_bytes, Bytes::from(parts.concat()));
        self.call(|files| {
            if room.is_some_and(|room| files.values().chain([&bytes]).map(Bytes::len).sum::<usize>() > room) {
                return Err(Error::Unavailable("the disk is full".into()));
            }
            files.insert(name.into(), bytes);
            Ok(())
        })
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let file = self.call(|files| files.get(name).cloned()).ok_or_else(|| Error::NotFound(name.into()))?;
        Ok(file.slice(file.len().min(range.start as usize)..file.len().min(range.end as usize)))
    }

    async fn list(&self, prefix: &str) -> Result<Listing> {
        let files = self.call(|files| files.clone()).into_iter().filter(|it| it.0.starts_with(prefix));
        if prefix.starts_with("cluster-") {
            let Disks { listing_time, refuses_listings, .. } = *self.0.lock();
            if refuses_listings {
                return Err(Error::Invalid("that folder may not be listed".into()));
            } else if !listing_time.is_zero() {
                self.1.sleep(listing_time).await;
            }
        }
        Ok(files.map(|(name, bytes)| (name, bytes.len() as u64)).collect())
    }

    async fn delete(&self, name: &str) -> Result<()> {
        if self.0.lock().denies_deletions {
            return Err(Error::Interrupted("access is denied".into()));
        }
        self.call(|files| files.remove(name));
        Ok(())
    }
}
