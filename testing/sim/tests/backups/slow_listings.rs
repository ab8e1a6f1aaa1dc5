//! A standby's location loses files, and is slow to show that.

use std::cell::{Cell, RefCell};

use super::location::Location;
use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn lose_objects(location: &Location) {
    location.0.lock().files.retain(|name, _| !name.contains("/container-"));
}

/// Counts the backups that a standby begins after `scene` and a loss of all objects, and confirms though they are not whole.
/// None of those may say that its files have been seen since the loss.
fn wrongly_confirmed(scene: impl AsyncFnOnce(&World, &Location, &Target)) -> usize {
    World::run(1, async |world| {
        let ((_site, client, ..), (location, target)) = (start(&world).await, Location::open(&world));
        let (confirmed, progress) = (RefCell::new(Vec::new()), Progress::default());
        let following =
            Following { interval: SECOND, keep_for: Duration::ZERO, assurances: Default::default() };
        let lost_at = Cell::new(None);
        let on_saved = |saved: &anabranch_backup::Saved| {
            let has_objects = location.0.lock().files.keys().any(|it| it.contains("/container-"));
            let claims_too_much = lost_at.get().is_some_and(|at| saved.files_checked > Some(at));
            assert!(has_objects || !claims_too_much, "a backup says that its lost files have been seen");
            confirmed.borrow_mut().push((saved.backup.name.time, has_objects));
        };
        let lose = async {
            world.sleep(SECOND / 2).await;
            scene(&world, &location, &target).await;
            lose_objects(&location);
            lost_at.set(Some(world.env().wall_clock()));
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
fn a_standby_with_a_large_location_says_truly_when_it_saw_a_lost_file_and_replaces_it_after_its_next_listing()
{
    let count = wrongly_confirmed(async |world, location, target| {
        enlarge(location, target).await;
        location.0.lock().listing_time = 2 * SECOND;
        world.sleep(2 * SECOND).await;
    });
    // The pause is 2 ms for each of 7,000 files, and then comes the listing.
    assert!(count <= 16, "{count} backups were confirmed without their objects");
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
