//! How many requests the registry is sent: while records are only followed, and while it is slow.

use std::time::Duration;

use anabranch_model::Address;
use anabranch_platform::{Env, Task};
use anabranch_processes::Process;
use anabranch_registry::records::{HostRecord, WriteProbe};
use anabranch_registry::{Location, Registry, Swap};
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::registry::deployment::{Deployment, set, settle};
use crate::registry::lone_etcd::location;

/// Over twice as long as makes an answer late.
const DELAY: Duration = Duration::from_millis(600);

/// Passes requests on to `member` at once, and its answers back after the [`DELAY`].
async fn slow_way_to(env: &Env, member: Address) -> (Address, Task) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string().parse().unwrap();
    let relay = |env: Env, mut client: TcpStream, mut server: TcpStream| async move {
        let ((mut requests, mut to_client), (mut answers, mut to_server)) = (client.split(), server.split());
        let (held, mut due) = tokio::sync::mpsc::unbounded_channel();
        let hold = async {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(bytes @ 1..) = answers.read(&mut buffer).await {
                held.send((env.now() + DELAY, buffer[..bytes].to_vec())).ok();
            }
        };
        let release = async {
            while let Some((at, bytes)) = due.recv().await {
                env.sleep_until(at).await;
                to_client.write_all(&bytes).await.ok();
            }
        };
        tokio::join!(tokio::io::copy(&mut requests, &mut to_server), hold, release).0
    };
    let own = env.clone();
    let accept = async move {
        while let Ok((client, _)) = listener.accept().await {
            own.spawn(relay(own.clone(), client, TcpStream::connect(member.as_str()).await.unwrap()))
                .detach();
        }
    };
    (address, env.spawn(accept))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_etcd_is_sent_each_request_about_once() {
    let test = async |deployment: &mut Deployment| {
        let (env, members) = (&Env::real(), deployment.cluster().addresses());
        let ways = join_all(members.into_iter().map(|member| slow_way_to(env, member))).await;
        let backend = &*location(ways.iter().map(|(address, _)| address)).backend(env);
        settle(env, || backend.get("key")).await;
        let before = env.metrics().registry_requests();
        // Each reads and writes three times, which makes 60 requests.
        let writers = (0..10).map(async |key: u32| {
            for value in ["a", "b", "c"] {
                set(env, backend, &key.to_string(), Some(value)).await;
            }
        });
        join_all(writers).await;
        let sent = env.metrics().registry_requests() - before;
        assert!((60..90).contains(&sent), "{sent} requests");
    };
    Deployment::etcd().within_reason(test).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn following_records_in_etcd_takes_no_request_for_a_change() {
    let test = async |deployment: &mut Deployment| {
        let (env, writer) = (&Env::real(), Registry::new(&deployment.env, deployment.connect()));
        let mut probes = deployment.location.parse::<Location>().unwrap().connect(env).follow::<WriteProbe>();
        drop(probes.next().await);
        let before = env.metrics().registry_requests();
        for nonce in 0..100 {
            let name = format!("node-{nonce}").parse().unwrap();
            writer.swap(&name, None, &WriteProbe { nonce, padding: Vec::new() }).await.unwrap();
            while probes.next().await.get(&name).is_none() {}
        }
        assert_eq!(probes.view().values().map(|probe| probe.nonce).sum::<u64>(), 4950);
        let sent = env.metrics().registry_requests() - before;
        assert!(sent < 50, "{sent} requests for 100 changes");
    };
    Deployment::etcd().within_reason(test).await;
}

async fn a_followed_record_is_kept_up_to_date(deployment: &mut Deployment) {
    let [reader, writer] = [(); 2].map(|()| Registry::new(&deployment.env, deployment.connect()));
    let write = async |name: &str, expected, containers| {
        let (name, machine, address) = (name.parse().unwrap(), name.parse().unwrap(), "a:1".parse().unwrap());
        let boot = anabranch_model::BootId(1);
        let record = HostRecord { name, machine, address, boot, containers, draining: false, zone: None };
        let Ok(Swap::Written(revision)) = writer.swap(&record.name, expected, &record).await else {
            panic!()
        };
        revision
    };
    let name = "host-1".parse().unwrap();
    let mut followed = reader.follow_one::<HostRecord>(&name);
    let mut await_containers =
        async |wanted| while followed.next().await.only().map(|it| it.value.containers) != wanted {};
    write("host-10", None, 10).await;
    let first = write("host-1", None, 1).await;
    await_containers(Some(1)).await;

    let session = reader.session();
    assert!(session.is_some());
    deployment.for_each_process(Process::kill);
    deployment.for_each_process(Process::restart);
    let second = write("host-1", Some(first), 2).await;
    await_containers(Some(2)).await;
    assert!(!reader.is_in_session(session));

    assert_eq!(writer.delete::<HostRecord>(&name, second).await, Ok(true));
    await_containers(None).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_record_in_etcd_is_followed_through_a_restart_until_its_removal() {
    Deployment::etcd().within_reason(a_followed_record_is_kept_up_to_date).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_record_in_the_embedded_registry_is_followed_through_a_restart_until_its_removal() {
    Deployment::embedded().within_reason(a_followed_record_is_kept_up_to_date).await;
}
