//! A client that is kept waiting says so, and why, but not often.

use anabranch_client::{ReadOptions, Stream};

use crate::SECOND;
use crate::cluster::log::Log;
use crate::events::write;
use crate::rig::{Cluster, run};

/// Requires that so many requests at once, kept waiting for 50 s, give two warnings and then one at the end.
async fn require_reports(
    cluster: &Cluster,
    nodes: &str,
    request: impl AsyncFn(&Stream),
    (awaited, why): (&str, &str),
) {
    let (stream, log) = (cluster.stream("s", 3).await, Log::capture());
    write(&stream, 0..100).await;
    request(&stream).await;
    assert_eq!(log.take(), [""; 0]);

    let nodes: Vec<_> = (0..3).map(|index| cluster.world.node(&format!("{nodes}-{index}"))).collect();
    nodes.iter().for_each(|node| node.pause());
    let requests = futures::future::join_all((0..20).map(|_| request(&stream)));
    futures::join!(requests, async {
        cluster.world.sleep(50 * SECOND).await;
        nodes.iter().for_each(|node| node.resume());
    });
    cluster.world.sleep(10 * SECOND).await;
    let lines: Vec<_> = log.take().into_iter().filter(|line| line.contains(awaited)).collect();
    let [first, second, last] = &lines[..] else { panic!("{lines:#?}") };
    assert!(first.contains(&format!("waiting for {awaited}")) && first.contains(why), "{lines:#?}");
    assert!(second.contains("for 35 s") && second.contains(why), "{lines:#?}");
    assert!(last.contains(&format!("no longer waiting for {awaited}")), "{lines:#?}");
}

async fn write_some(stream: &Stream) {
    write(stream, 0..10).await;
}

#[test]
fn writers_say_that_there_is_no_quorum() {
    run(1, async |cluster| require_reports(&cluster, "log", write_some, ("writes", "no quorum")).await);
}

#[test]
fn writers_say_that_no_host_answers() {
    run(1, async |cluster| require_reports(&cluster, "host", write_some, ("writes", "host does not")).await);
}

#[test]
fn a_call_says_that_no_controller_leads() {
    run(1, async |cluster| {
        let client = cluster.client("caller").await;
        let begin = async |_: &Stream| drop(client.begin(SECOND).await.unwrap());
        require_reports(&cluster, "controller", begin, ("the controller", "no controller leads")).await;
    });
}

#[test]
fn a_reader_says_that_no_host_answers_but_nothing_of_a_quiet_stream_or_a_failover() {
    run(1, async |cluster| {
        let (stream, log, world) = (cluster.stream("s", 3).await, Log::capture(), &cluster.world);
        let _reader = stream.reader(ReadOptions::default()).await.unwrap();
        world.sleep(20 * SECOND).await;
        cluster.hosts[0].pause();
        world.sleep(20 * SECOND).await;
        assert_eq!(log.take(), [""; 0]);

        cluster.hosts.iter().for_each(|host| host.pause());
        world.sleep(25 * SECOND).await;
        cluster.hosts.iter().for_each(|host| host.resume());
        world.sleep(60 * SECOND).await;
        let lines = log.take();
        let [first, last] = &lines[..] else { panic!("{lines:#?}") };
        assert!(first.contains("waiting for reads") && first.contains("host does not"), "{lines:#?}");
        assert!(last.contains("no longer waiting for reads"), "{lines:#?}");
    });
}

#[test]
fn a_transaction_says_that_it_is_throttled() {
    run(1, async |cluster| {
        let log = Log::capture();
        cluster.set_budget(32 << 20);
        let (stream, client) = (cluster.stream("s", 1).await, cluster.client("caller").await);
        let mut transaction = client.begin(100 * SECOND).await.unwrap();
        cluster.world.node("files-0").pause();
        let fill = async {
            loop {
                transaction.write(&stream, "key", [0; 100_000]).await.unwrap();
            }
        };
        cluster.world.env().timeout(60 * SECOND, fill).await;
        let lines = log.take();
        let waits: Vec<_> = lines.iter().filter(|line| line.contains(": waiting for writes")).collect();
        assert!(!waits.is_empty() && waits.iter().all(|line| line.contains("throttled")), "{lines:#?}");
    });
}
