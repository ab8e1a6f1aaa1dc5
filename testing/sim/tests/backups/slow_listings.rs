//! A standby's location loses files, and is slow to show that.

use std::cell::RefCell;

use super::location::Location;
use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn lose_objects(location: &Location) {
    location.0.lock().files.retain(|name, _| !name.contains("/container-"));
}

/// Counts the backups that a standby begins after `scene` and a loss of all objects, and confirms though they are not whole.
fn wrongly_confirmed(scene: impl AsyncFnOnce(&World, &Location, &Target)) -> usize {
    World::run(1, async |world| {
        let ((_site, client, ..), (location, target)) = (start(&world).await, Location::open(&world));
        let (confirmed, progress) = (RefCell::new(Vec::new()), Progress::default());
        let following =
            Following { interval: SECOND, keep_for: Duration::ZERO, assurances: Default::default() };
        let on_saved = |saved: &anabranch_backup::Saved| {
            let has_objects = location.0.lock().files.keys().any(|it| it.contains("/container-"));
            confirmed.borrow_mut().push((saved.backup.name.time, has_objects));
        };
        let lose = async {
            world.sleep(SECOND / 2).await;
            scene(&world, &location, &target).await;
            lose_objects(&location);
            // A listing that is under way may have seen them.
            let seen_until = world.env().wall_clock() + location.0.lock().listing_time;
            world.sleep(120 * SECOND).await;
            let confirmed = confirmed.borrow();
            assert!(confirmed.last().is_some_and(|&(time, is_whole)| time > seen_until && is_whole));
            confirmed.iter().filter(|&&(time, is_whole)| time > seen_until && !is_whole).count()
        };
        tokio::select! {
            biased;
            count = lose => count,
            Err(error) = follow(async { Ok(client) }, &target, following, &progress, on_saved) => panic!("{error}"),
        }
    })
}

#[test]
fn a_standby_lists_a_small_location_before_each_backup_however_slow_that_is() {
    for listing_time in [SECOND / 2, 3 * SECOND, 8 * SECOND] {
        let count = wrongly_confirmed(async |world, location, _| {
            location.0.lock().listing_time = listing_time;
            world.sleep(12 * SECOND).await;
        });
        assert_eq!(count, 0, "with listings of {listing_time:?}");
    }
}

/// Its listings then have as many names as a long history's.
async fn enlarge(location: &Location, target: &Target) {
    let folder = format!("cluster-{}", newest(target).await.heir());
    location.0.lock().files.extend((0..12_000).map(|it| (format!("{folder}/other-{it}"), Bytes::new())));
}

#[test]
fn a_listing_that_an_outage_drew_out_does_not_put_off_the_next() {
    let count = wrongly_confirmed(async |world, location, target| {
        enlarge(location, target).await;
        location.0.lock().listing_time = 60 * SECOND;
        world.sleep(30 * SECOND).await;
        location.0.lock().listing_time = Duration::ZERO;
        world.sleep(60 * SECOND).await;
    });
    assert_eq!(count, 0);
}

#[test]
#[should_panic(expected = "were confirmed without their objects")] // Known bug 1392
fn a_standby_with_a_large_location_confirms_no_backup_that_needs_a_lost_file() {
    let count = wrongly_confirmed(async |world, location, target| {
        enlarge(location, target).await;
        location.0.lock().listing_time = 2 * SECOND;
        world.sleep(2 * SECOND).await;
    });
    assert!(count == 0, "{count} backups were confirmed without their objects");
}

#[test]
fn a_standby_that_starts_builds_on_no_lost_file_however_slow_its_small_location_is() {
    World::run(1, async |world| {
        let ((_site, client, ..), (location, target)) = (start(&world).await, Location::open(&world));
        back_up(&client, &target).await.unwrap();
        lose_objects(&location);
        location.0.lock().listing_time = 8 * SECOND;
        back_up(&client, &target).await.unwrap();
        assert_eq!(problems(&target, &newest(&target).await).await, 0);
    });
}

#[test]
fn a_standby_stops_once_its_location_refuses_to_be_listed() {
    World::run(1, async |world| {
        let ((_site, client, ..), (location, target)) = (start(&world).await, Location::open(&world));
        let (following, progress) = (
            Following { interval: SECOND, keep_for: SECOND, assurances: Default::default() },
            Progress::default(),
        );
        let refuse = |_: &_| location.0.lock().refuses_listings = true;
        let standby = follow(async { Ok(client) }, &target, following, &progress, refuse);
        let Err(error) = world.env().timeout(60 * SECOND, standby).await.expect("it goes on unchecked");
        assert!(error.to_string().contains("may not be listed"), "{error}");
    });
}
