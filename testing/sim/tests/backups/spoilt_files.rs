//! Each file of a location is lost, damaged and emptied in turn. The tests of restores do the like for those commands.

use anabranch_backup::list;

use super::location::Location;
use super::*;

async fn whole_backups(target: &Target) -> Vec<u64> {
    let mut whole = Vec::new();
    for (name, summary) in list(target).await.unwrap() {
        if summary.is_ok() && problems(target, &Backup::read(target, name).await.unwrap().unwrap()).await == 0
        {
            whole.push(name.number);
        }
    }
    whole
}

#[test]
fn no_spoilt_file_goes_unnoticed_or_makes_a_backup_or_a_prune_delete_the_last_whole_backup() {
    World::run(1, async |world| {
        world.set_tls(Credential::node());
        let ((_site, client, stream, _), (location, target)) = (start(&world).await, Location::open(&world));
        back_up(&client, &target).await.unwrap();
        write(&stream, 1).await;
        back_up(&client, &target).await.unwrap();
        let (second_run, progress) = (newest(&target).await.name.run.to_string(), Progress::default());
        drop(Run::start(&client, &target, Kind::Single, &progress).await.unwrap());
        let files = location.0.lock().files.clone();
        for kind in ["cluster-", "attachments/", "-standby-", "-progress-", "/run-", "/containers-"] {
            assert!(files.keys().any(|it| it.contains(kind)), "{kind}");
        }
        for (name, bytes) in &files {
            let flipped = [&[!bytes[0]], &bytes[1..]].concat();
            for spoilt in [None, Some(flipped.into()), Some(Bytes::new())] {
                let others = files.clone().into_iter().filter(|it| it.0 != *name);
                location.0.lock().files = others.chain(spoilt.map(|it| (name.clone(), it))).collect();
                let is_own = name.contains("attachments/") || name.contains("-standby-");
                let expected: &[u64] =
                    match (name.starts_with("cluster-"), is_own, name.contains(&second_run)) {
                        (false, false, _) => &[1, 2],
                        (.., true) => &[1],
                        (false, ..) => &[2],
                        (true, ..) => &[],
                    };
                assert_eq!(whole_backups(&target).await, expected, "{name}");
                for is_prune in [true, false, true] {
                    let outcome = match is_prune {
                        true => prune(&target, Keep::default(), &progress).await.map(drop),
                        false => back_up(&client, &target).await.map(drop),
                    };
                    assert!(matches!(outcome, Ok(()) | Err(Error::Damaged(_))), "{name}: {outcome:?}");
                    assert!(expected.is_empty() || !whole_backups(&target).await.is_empty(), "{name}");
                }
            }
        }
    });
}

#[test]
fn a_standby_that_can_list_its_location_quickly_confirms_no_backup_that_needs_a_lost_file() {
    for (kind, lost_at_ms) in [("cluster-", 3500), ("cluster-", 4500), ("backup-attachments/", 3500)] {
        World::run(1, async |world| {
            world.set_tls(Credential::node());
            let ((_site, client, ..), (location, target)) = (start(&world).await, Location::open(&world));
            let _standby = standby(&world, &client, &target);
            world.sleep(Duration::from_millis(lost_at_ms)).await;
            let last = newest(&target).await.name.number;
            location.0.lock().files.retain(|name, _| !name.starts_with(kind));
            world.sleep(Duration::from_secs(2)).await;
            assert_eq!(whole_backups(&target).await, [last + 1, last + 2]);
        });
    }
}

#[test]
fn an_index_that_names_more_objects_than_memory_holds_is_called_damaged() {
    World::run(1, async |world| {
        let (site, client, _, target) = start(&world).await;
        back_up(&client, &target).await.unwrap();
        let name = newest(&target).await.name;
        // A copy begins with its next object, and who made which.
        let [sound, edited] = [1, 1_u64 << 50].map(|next| codec::encode(&(next, vec![(0_u64, name.run)])));
        site.backend.damage(&name.to_string(), |file| {
            let mut index = open_file(&name.to_string(), &file.clone().into()).unwrap().to_vec();
            let at = index.windows(sound.len()).position(|it| it == sound).unwrap();
            index.splice(at..at + sound.len(), edited);
            *file = seal_file(&name.to_string(), index).into();
        });
        let read = Backup::read(&target, name).await;
        assert!(matches!(&read, Err(Error::Damaged(why)) if why.contains("far more objects")), "{read:?}");
    });
}
