//! A location that is unmounted or full, and a cluster whose own long-term storage is down.

use super::location::Location;
use super::*;

#[test]
fn no_backup_is_confirmed_with_a_file_beneath_a_mount_that_went_and_came_back() {
    World::run(1, async |world| {
        world.set_tls(Credential::node());
        let ((_site, client, stream, _), mut failures) = (start(&world).await, 0);
        for (from, calls) in (1..10).flat_map(|from| (1..10).map(move |calls| (from, calls))) {
            let (location, target) = Location::open(&world);
            back_up(&client, &target).await.unwrap();
            write(&stream, 1).await;
            let mut run = Run::start(&client, &target, Kind::Single, &Progress::default()).await.unwrap();
            let first = location.0.lock().calls + from;
            location.0.lock().unmounted_for = first..first + calls;
            let outcome = run.back_up().await;
            location.0.lock().unmounted_for = 0..0;
            match outcome {
                Ok(saved) => assert_eq!(problems(&target, &saved.backup).await, 0),
                Err(_) => failures += 1,
            }
            assert_eq!(problems(&target, &newest(&target).await).await, 0);
        }
        assert!(failures > 0);
    });
}

#[test]
fn a_location_that_a_failed_backup_has_found_full_can_be_pruned() {
    for (spare_bytes, is_standby) in [(0, false), (50_000, false), (50_000, true)] {
        World::run(1, async |world| {
            let ((_site, client, stream, _), (location, target)) =
                (start(&world).await, Location::open(&world));
            write(&stream, 200_000).await;
            back_up(&client, &target).await.unwrap();
            stream.delete().await.unwrap();
            back_up(&client, &target).await.unwrap();
            write(&client.create_stream("orders", 1, Default::default()).await.unwrap(), 100_000).await;
            let used: usize = location.0.lock().files.values().map(Bytes::len).sum();
            location.0.lock().room_bytes = Some(used + spare_bytes);
            for _ in 0..2 {
                back_up(&client, &target).await.unwrap_err();
            }
            if is_standby {
                let _standby = standby(&world, &client, &target);
                world.sleep(Duration::from_secs(50)).await;
            } else {
                let pruned = prune(&target, Keep::default(), &Progress::default()).await.unwrap();
                assert!(!pruned.is_put_off && pruned.deleted_backups == 1, "{pruned:?}");
                back_up(&client, &target).await.unwrap();
            }
            let newest = newest(&target).await;
            assert!(newest.name.number > 2 && problems(&target, &newest).await == 0);
        });
    }
}

#[test]
fn backups_go_on_without_long_term_storage_if_the_location_has_all_that_is_there() {
    for is_standby in [false, true] {
        World::run(1, async |world| {
            let ((site, client, waking, _), (_, target)) = (start(&world).await, Location::open(&world));
            let create = async |name| client.create_stream(name, 1, Default::default()).await.unwrap();
            write(&create("idle").await, 1).await;
            let busy = create("busy").await;
            let start_run = async || Run::start(&client, &target, Kind::Standby, &Progress::default()).await;
            let mut run = start_run().await.unwrap();
            run.back_up().await.unwrap();
            empty_the_cache(&site).await;
            let processes = site.cluster.processes();
            processes.iter().find(|it| it.node.name() == site.file_stores()[0].host()).unwrap().node.pause();
            write(&busy, 1).await;
            match is_standby {
                true => write(&waking, 1).await,
                false => run = start_run().await.unwrap(),
            }
            let saved = world.env().timeout(Duration::from_secs(10), run.back_up()).await;
            assert_eq!(problems(&target, &saved.expect("the backup waits").unwrap().backup).await, 0);
        });
    }
}

#[test]
fn a_standby_goes_on_while_deletions_are_denied_and_deletes_once_they_are_allowed() {
    World::run(1, async |world| {
        let ((_site, client, ..), (location, target)) = (start(&world).await, Location::open(&world));
        location.0.lock().denies_deletions = true;
        let _standby = standby(&world, &client, &target);
        world.sleep(Duration::from_secs(30)).await;
        assert!(target.contents().await.unwrap().backups().count() > 25);
        location.0.lock().denies_deletions = false;
        world.sleep(Duration::from_secs(120)).await;
        assert!(target.contents().await.unwrap().backups().count() < 15);
    });
}

#[test]
fn a_standby_prunes_nothing_until_it_knows_whose_backups_they_are() {
    World::run(1, async |world| {
        let ((_site, client, ..), (location, target)) = (start(&world).await, Location::open(&world));
        let own = standby(&world, &client, &target);
        world.sleep(Duration::from_millis(5500)).await;
        drop(own);
        let (before, progress) = (location.0.lock().files.len(), Progress::default());
        let following = Following {
            interval: Duration::from_secs(1),
            keep_for: Duration::ZERO,
            assurances: Default::default(),
        };
        let stray = follow(std::future::pending(), &target, following, &progress, |_| {});
        assert!(world.env().timeout(Duration::from_secs(60), stray).await.is_none());
        assert_eq!(location.0.lock().files.len(), before);
    });
}
