//! Backups of a stream that has lost an object for good.

use anabranch_model::Position;

use super::*;

const ROUNDS: usize = 3;

/// Each round of events gets an object of its own. Also gives the position after each event.
async fn fill(site: &Deployment, stream: &Stream) -> (Vec<String>, Vec<Position>) {
    let (mut objects, mut positions) = (Vec::new(), Vec::new());
    let mut reader = stream.reader(Default::default()).await.unwrap();
    for round in 0..ROUNDS {
        for key in keys_of([round]) {
            write(stream, key).await;
            reader.next_event().await.unwrap();
            positions.push(reader.position());
        }
        site.world().sleep(30 * SECOND).await;
        objects
            .extend(site.objects().into_keys().find(|it| it.contains("/stream-") && !objects.contains(it)));
    }
    (objects, positions)
}

fn keys_of(rounds: impl IntoIterator<Item = usize>) -> Vec<Vec<u8>> {
    rounds.into_iter().flat_map(|round| ["a", "b"].map(|it| format!("{round}{it}").into_bytes())).collect()
}

async fn spoil(site: &Deployment, objects: impl Iterator<Item = &String>) {
    objects.for_each(|it| site.backend.damage(it, |bytes| *bytes = b"gone".into()));
    site.world().sleep(900 * SECOND).await;
    site.hosts()[0].crash();
    site.hosts()[0].start();
    site.world().sleep(30 * SECOND).await;
}

async fn accept_losses(stream: &Stream) {
    stream.accept_losses(&stream.find_losses().await.unwrap()).await.unwrap();
}

async fn require_no_backup(site: &Deployment, client: &Client) {
    let mut run = Run::start(client, &target(site), Kind::Single, &Progress::default()).await.unwrap();
    let outcome = run.back_up().await.map(drop);
    assert!(matches!(outcome, Err(Error::Damaged(_))), "{outcome:?}");
}

#[test]
fn a_backup_has_the_gaps_that_were_accepted_and_readers_of_its_restore_pass_them() {
    for lost in [0..1, 1..2, 2..3, 0..3] {
        World::run(1, async |world| {
            let (mut site, mut client, stream) = start(&world).await;
            let (objects, positions) = fill(&site, &stream).await;
            spoil(&site, objects[lost.clone()].iter()).await;
            require_no_backup(&site, &client).await;
            accept_losses(&stream).await;
            back_up(&site, &client).await;
            let backup = back_up(&site, &client).await;
            assert!(verify(&target(&site), &backup, &Progress::default()).await.unwrap().is_empty());

            (site, client) = promote(&site, &backup, 1).await;
            let stream = client.stream("payments").await.unwrap();
            let kept = keys_of((0..ROUNDS).filter(|it| !lost.contains(it)));
            assert_eq!(keys_from(&stream, Start::Head).await.unwrap(), kept);
            assert_eq!(keys_from(&stream, Start::Time(Default::default())).await.unwrap(), kept);
            for (key, position) in keys_of(0..ROUNDS).into_iter().zip(positions) {
                let later = &kept[kept.partition_point(|it| *it <= key)..];
                assert_eq!(keys_from(&stream, Start::At(position)).await.unwrap(), later);
            }
            assert!(stream.find_losses().await.unwrap().is_empty());
            back_up_elsewhere(&site, &client).await;
        });
    }
}

#[test]
fn a_backup_passes_no_damage_but_what_was_accepted() {
    World::run(1, async |world| {
        let (site, client, stream) = start(&world).await;
        let (objects, _) = fill(&site, &stream).await;
        spoil(&site, objects[..1].iter()).await;
        accept_losses(&stream).await;
        spoil(&site, objects[1..2].iter()).await;
        require_no_backup(&site, &client).await;
    });
}

#[test]
fn a_location_that_has_the_lost_events_keeps_them_and_goes_on() {
    World::run(1, async |world| {
        let (site, client, stream) = start(&world).await;
        let (objects, _) = fill(&site, &stream).await;
        back_up(&site, &client).await;
        spoil(&site, objects.iter()).await;
        accept_losses(&stream).await;
        for key in keys_of([ROUNDS]) {
            write(&stream, key).await;
        }
        let (_site, client) = promote(&site, &back_up(&site, &client).await, 1).await;
        let stream = client.stream("payments").await.unwrap();
        for start in [Start::Head, Start::Time(anabranch_model::Timestamp(1))] {
            assert_eq!(keys_from(&stream, start).await.unwrap(), keys_of(0..=ROUNDS));
        }
    });
}

#[test]
fn a_compacted_stream_is_backed_up_with_a_gap_in_its_base_which_a_pass_removes_after_the_restore() {
    World::run(1, async |world| {
        let (site, client, stream) = start(&world).await;
        let compact = async |site: &Deployment| {
            let (host, address) = ("host-0".parse().unwrap(), site.host_addresses().remove(0));
            world
                .env()
                .timeout(600 * SECOND, Compactor { host, address, max_keys: 10 }.run(world.env()))
                .await;
        };
        stream.set_compaction(Some(Compaction::default())).await.unwrap();
        fill(&site, &stream).await;
        compact(&site).await;
        assert!(stream.compacted_until().await.unwrap().is_some());
        spoil(&site, site.objects().keys().filter(|it| it.contains("/stream-"))).await;
        write(&stream, "later").await;
        accept_losses(&stream).await;

        let (site, client) = promote(&site, &back_up(&site, &client).await, 1).await;
        let stream = client.stream("payments").await.unwrap();
        let before = stream.compacted_until().await.unwrap();
        assert_eq!(keys_from(&stream, Start::Head).await.unwrap(), [b"later"]);
        compact(&site).await;
        assert_ne!(stream.compacted_until().await.unwrap(), before);
        assert_eq!(keys_from(&stream, Start::Head).await.unwrap(), [b"later"]);
    });
}
