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
