//! A location behind a link that is slow, but sound.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anabranch_platform::Env;

use super::location::Location;
use super::*;

const TICK: Duration = Duration::from_millis(100);

/// Its transfers share the link. As with S3, a read has 30 s, and a put's limit doubles whenever it is met.
struct SlowLink {
    env: Env,
    location: Location,
    bytes_per_tick: usize,
    transfers: Arc<()>,
    put_seconds: AtomicUsize,
    carried_bytes: AtomicUsize,
}

impl SlowLink {
    fn open(world: &World, bytes_per_tick: usize) -> (Arc<Self>, Target) {
        let (env, location, (transfers, carried_bytes)) =
            (world.env(), Location::new(world), Default::default());
        let link = Arc::new(Self {
            env,
            location,
            bytes_per_tick,
            transfers,
            put_seconds: 30.into(),
            carried_bytes,
        });
        (link.clone(), Target::new(&world.env(), link, Some(Duration::from_secs(60))))
    }

    async fn carry(&self, mut bytes: usize, seconds: usize) -> Result<()> {
        let _transfer = self.transfers.clone();
        for _ in 0..seconds * 10 {
            self.env.sleep(TICK).await;
            let share = bytes.min(self.bytes_per_tick / (Arc::strong_count(&self.transfers) - 1));
            self.carried_bytes.fetch_add(share, Relaxed);
            bytes -= share;
            if bytes == 0 {
                return Ok(());
            }
        }
        Err(Error::Interrupted("the request has timed out".into()))
    }
}

#[async_trait]
impl LongTerm for SlowLink {
    async fn put(&self, name: &str, parts: Vec<Bytes>) -> Result<()> {
        let seconds = self.put_seconds.load(Relaxed);
        let carried = self.carry(parts.iter().map(Bytes::len).sum(), seconds).await;
        carried.inspect_err(|_| self.put_seconds.store(2 * seconds, Relaxed))?;
        self.location.put(name, parts).await
    }

    async fn get(&self, name: &str, range: Range<u64>) -> Result<Bytes> {
        let bytes = self.location.get(name, range).await?;
        self.carry(bytes.len(), 30).await.map(|()| bytes)
    }

    async fn list(&self, prefix: &str) -> Result<Listing> {
        self.carry(1, 30).await?;
        let all = self.location.list(prefix).await?;
        self.env.sleep(listing_time(&all)).await;
        Ok(all)
    }

    async fn list_page(&self, prefix: &str, token: Option<&str>) -> Result<(Listing, Option<String>)> {
        self.carry(1, 30).await?;
        let all = self.location.list(prefix).await?;
        let page = Listing::from_iter(all.into_iter().find(|it| Some(it.0.as_str()) > token));
        self.env.sleep(listing_time(&page)).await;
        Ok((page.clone(), page.into_keys().next()))
    }

    async fn delete(&self, name: &str) -> Result<()> {
        self.location.delete(name).await
    }
}

/// Each object stands for very many.
fn listing_time(listing: &Listing) -> Duration {
    Duration::from_secs(20) * listing.keys().filter(|it| it.starts_with("cluster-")).count() as u32
}

#[test]
fn a_backup_is_taken_verified_and_pruned_over_a_slow_link_with_little_sent_twice() {
    for (bytes_per_tick, most_megabytes) in [(100_000, 130), (5_000, 150)] {
        World::run(1, async |world| {
            let ((_site, client, stream, _), (link, target)) =
                (start(&world).await, SlowLink::open(&world, bytes_per_tick));
            for _ in 0..120 {
                write(&stream, 500_000).await;
            }
            link.location.0.lock().denies_deletions = true;
            back_up(&client, &target).await.unwrap();
            link.location.0.lock().denies_deletions = false;
            assert_eq!(problems(&target, &newest(&target).await).await, 0);
            assert!(
                link.carried_bytes.load(Relaxed) < most_megabytes * 1_000_000,
                "{:?}",
                link.carried_bytes
            );

            let one_listing = listing_time(&link.location.list("").await.unwrap());
            assert!(one_listing > Duration::from_secs(60));
            let (progress, limit) = (Progress::default(), one_listing + Duration::from_secs(50));
            world.env().timeout(limit, prune(&target, Keep::default(), &progress)).await.unwrap().unwrap();
        });
    }
}

#[test]
fn a_link_that_carries_nothing_is_given_up_on_in_time() {
    World::run(1, async |world| {
        assert!(SlowLink::open(&world, 0).1.contents().await.is_err());
        assert!(world.elapsed() < Duration::from_secs(70));
    });
}

#[test]
#[should_panic(expected = "an idle backup has grown")] // Known bug 1096
fn what_an_idle_backup_sends_does_not_grow_with_the_history_of_scales() {
    World::run(1, async |world| {
        let ((_site, client, stream, _), (link, target)) =
            (start(&world).await, SlowLink::open(&world, 1 << 20));
        let mut run = Run::start(&client, &target, Kind::Standby, &Progress::default()).await.unwrap();
        let mut after_days = async |days| {
            for segments in [256, 16].repeat(days) {
                stream.scale(anabranch_client::ScalePlan::To(segments)).await.unwrap();
            }
            run.back_up().await.unwrap();
            link.carried_bytes.store(0, Relaxed);
            run.back_up().await.unwrap();
            link.carried_bytes.load(Relaxed)
        };
        let (young, old) = (after_days(1).await, after_days(30).await);
        assert!(old < 2 * young, "an idle backup has grown from {young} bytes to {old}");
    });
}
