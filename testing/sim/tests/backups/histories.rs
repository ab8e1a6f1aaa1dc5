//! A cluster that has other events than its last backup, as after a start from old disks.

use anabranch_model::{Retention, StreamSettings};

use super::*;

/// Changes each copy of a value in an index, and gives that a new checksum.
fn falsify(site: &Deployment, index: IndexName, value: &[u8]) {
    let name = index.to_string();
    site.backend.damage(&name, |file| {
        let mut index = open_file(&name, &file.clone().into()).unwrap().to_vec();
        let places = Vec::from_iter((0..index.len()).filter(|at| index[*at..].starts_with(value)));
        assert!(!places.is_empty());
        places.into_iter().for_each(|at| index[at + 1] ^= 1);
        *file = seal_file(&name, index).into();
    });
}

#[test]
fn a_backup_copies_again_an_end_that_truncation_keeps_it_from_comparing() {
    World::run(1, async |world| {
        let (_site, client, stream, target) = start(&world).await;
        let retention = Retention { age: Some(Duration::from_secs(600)), bytes: None };
        stream.configure(StreamSettings { retention, ..Default::default() }).await.unwrap();
        world.sleep(Duration::from_secs(400)).await;
        write(&stream, 100).await;
        back_up(&client, &target).await.unwrap();
        world.sleep(Duration::from_secs(400)).await;
        assert!(back_up(&client, &target).await.unwrap() > 100);
        assert_eq!(back_up(&client, &target).await, Ok(0));
        assert_eq!(problems(&target, &newest(&target).await).await, 0);
    });
}

#[test]
fn an_end_that_the_cluster_cannot_read_passes_only_if_its_time_is_the_backups() {
    World::run(1, async |world| {
        let (site, client, stream, target) = start(&world).await;
        let time =
            stream.reader(Default::default()).await.unwrap().next_event().await.unwrap().unwrap().time();
        back_up(&client, &target).await.unwrap();
        empty_the_cache(&site).await;
        let folder = format!("cluster-{}/", site.cluster.id);
        for name in
            site.backend.objects().keys().filter(|it| it.starts_with(&folder) && it.contains("/stream-"))
        {
            site.backend.damage(name, |bytes| bytes.fill(0));
        }
        assert_eq!(back_up(&client, &target).await, Ok(0));
        falsify(&site, newest(&target).await.name, &codec::encode(&time));
        let outcome = back_up(&client, &target).await;
        assert!(matches!(outcome, Err(Error::Damaged(_))), "{outcome:?}");
    });
}
