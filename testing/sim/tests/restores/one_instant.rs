//! A program writes a record, and then notes its progress in another stream, whose container hears late of every cut.

use anabranch_storage::file_store::Conditions;
use anabranch_wire::calls::control::BeginBackupCut;
use anabranch_world::Impairment;

use super::*;

/// Gives two streams, and slows the controllers' messages to the second one's host.
async fn records_and_progress(site: &Deployment, client: &Client, delay: Duration) -> [Stream; 2] {
    let mut streams = Vec::new();
    for name in ["records", "progress"] {
        streams.push(client.create_stream(name, 1, Default::default()).await.unwrap());
        write(streams.last().unwrap(), "first").await;
    }
    let hosts = client.status().await.unwrap().hosts;
    let host_of = |stream: &Stream| {
        let container = stream.known_map().segments[0].container;
        let host = hosts.iter().find(|host| host.containers.iter().any(|it| it.container == container));
        site.host_addresses().iter().position(|it| *it == host.unwrap().address).unwrap()
    };
    assert_ne!(host_of(&streams[0]), host_of(&streams[1]));
    let (slow, late) =
        (site.hosts().swap_remove(host_of(&streams[1])), Impairment { delay, ..Default::default() });
    site.controllers.iter().for_each(|controller| site.world().impair(&controller.node, &slow.node, late));
    streams.try_into().ok().unwrap()
}

async fn count(client: &Client, stream: &str) -> usize {
    keys_from(&client.stream(stream).await.unwrap(), Start::Head).await.unwrap().len()
}

/// The longer delay outlasts the first pause, so that cut must be taken again.
#[test]
fn a_backup_that_has_a_write_has_every_write_and_commit_that_was_acknowledged_before_it_was_sent() {
    for (is_in_transaction, delay_ms) in [(false, 60), (true, 60), (false, 300)] {
        World::run(1, async |world| {
            let old = Deployment::start(&world, tuning(3)).await;
            let client = old.client().await;
            let [records, progress] =
                records_and_progress(&old, &client, Duration::from_millis(delay_ms)).await;
            let copy = async {
                loop {
                    if is_in_transaction {
                        let mut transaction = client.begin(60 * SECOND).await.unwrap();
                        transaction.write(&records, "key", "event").await.unwrap();
                        transaction.commit().await.unwrap();
                    } else {
                        write(&records, "key").await;
                    }
                    write(&progress, "key").await;
                }
            };
            let backup = tokio::select! {
                biased;
                backup = async { world.sleep(SECOND).await; back_up(&old, &client).await } => backup,
                () = copy => unreachable!(),
            };
            assert_eq!(world.count("backup_cut_taken_again") > 0, delay_ms == 300);
            let (_site, client) = promote(&old, &backup, 1).await;
            let (records, noted) = (count(&client, "records").await, count(&client, "progress").await);
            assert!(noted > 1 && (noted..=noted + 1).contains(&records), "{noted} are noted, of {records}");
        });
    }
}

#[test]
fn a_backups_cut_does_not_have_writers_wait_for_a_slow_host_that_is_not_theirs() {
    World::run(1, async |world| {
        let site = Deployment::start(&world, tuning(3)).await;
        let (client, delay) = (site.client().await, SECOND / 10);
        let [records, _] = records_and_progress(&site, &client, delay).await;
        let (env, mut longest) = (world.env(), Duration::ZERO);
        let keep_writing = async {
            loop {
                let began = env.now();
                write(&records, "key").await;
                longest = longest.max(env.now() - began);
            }
        };
        tokio::select! {
            biased;
            _ = back_up(&site, &client) => {}
            () = keep_writing => unreachable!(),
        }
        assert!(longest < delay / 2, "{longest:?}");
    });
}

#[test]
fn a_backups_cut_that_waits_for_a_merge_holds_up_no_other_streams_writers() {
    World::run(1, async |world| {
        let (site, client, bulk) = start(&world).await;
        let other = client.create_stream("other", 1, Default::default()).await.unwrap();
        let mut transaction = client.begin(600 * SECOND).await.unwrap();
        transaction.write(&bulk, "key", vec![7; 1 << 20]).await.unwrap();
        transaction.flush().await.unwrap();
        world.sleep(30 * SECOND).await;
        site.hosts()[0].crash();
        site.hosts()[0].start();
        bulk.scale(anabranch_client::ScalePlan::To(2)).await.unwrap();
        for stream in [&bulk, &other] {
            write(stream, "key").await;
        }
        site.set_storage(Conditions { latency: 3 * SECOND, ..Default::default() }).await;
        let env = world.env();
        let mut commit = Box::pin(transaction.commit());
        assert!(env.timeout(SECOND / 5, &mut commit).await.is_none(), "it waits for its merge");

        let longest_wait = async |stream: &Stream| {
            let (ends, mut longest) = (env.now() + 2 * SECOND, Duration::ZERO);
            while env.now() < ends {
                let began = env.now();
                write(stream, "key").await;
                longest = longest.max(env.now() - began);
            }
            longest
        };
        let (_, held, passed) =
            tokio::join!(client.query(&BeginBackupCut), longest_wait(&bulk), longest_wait(&other));
        assert!(held > SECOND / 5 && passed < SECOND / 10, "{held:?} and {passed:?}");
    });
}
