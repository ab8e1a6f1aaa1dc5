//! Callers that send garbage, stall or never read. Each tries to make a node hold far more than its bound.

use std::fs;

use anabranch_client::{Error, Right};
use anabranch_model::{Address, Event, KeyHash, Offset, Segment};
use anabranch_platform::{Env, Socket};
use anabranch_processes::{Node, Plan, Role};
use anabranch_wire::calls::events::{Append, GetRoutes, Source, Subscribe, Write};
use anabranch_wire::rpc::{MAX_BODY_BYTES, MAX_HEAD_BYTES, ServerLimits};
use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::security::cases::Scene;
use crate::security::raw::{self, Request};
use crate::security::rig::{AN_HOUR, Rig, connect, contents};

const MB: usize = 1 << 20;

fn limits(node: &Node) -> ServerLimits {
    if node.role == Role::Host { ServerLimits::for_memory(200_000_000) } else { ServerLimits::default() }
}

/// A node may hold its buffers, its calls, and as much again as a small host needs for its own work.
fn assert_bounded(node: &Node) -> Result<()> {
    let status = fs::read_to_string(format!("/proc/{}/status", node.process.id()))?;
    let peak_kb = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    let peak_mb = peak_kb.context("the node has ended")?.trim().parse::<usize>()? >> 10;
    let bound_mb = (limits(node).buffer_bytes + limits(node).call_bytes) / MB + 200;
    println!("{} peaked at {peak_mb} MB of {bound_mb}", node.name);
    assert!(peak_mb < bound_mb);
    Ok(())
}

fn subscription_to(Segment { id, container, range }: Segment) -> Request {
    let (from, until) = (Offset(0), None);
    Request::of(Subscribe {
        no_relay: false,
        container,
        segment: id,
        range,
        from,
        until,
        linger_ms: 0,
        ticks: None,
        preview: false,
    })
}

/// Writes and reads through new connections, starting from `host`.
async fn assert_serving(rig: &Rig, host: &Address) -> Result<()> {
    let client = connect(&attacker(rig).await?, std::slice::from_ref(host)).await?;
    let name = format!("check-{}", rig.env.random());
    let mut writer = client.create_stream(&name, 3, Default::default()).await?.writer();
    writer.write("key", "x".repeat(MB / 2)).await?;
    writer.flush().await?;
    assert_eq!(contents(&client, &name).await?.len(), 1);
    Ok(())
}

async fn attacker(rig: &Rig) -> Result<Env> {
    match rig.certs {
        Some(_) => {
            Ok(rig.bearing(&rig.token("mallory", &[(Right::Admin, "check"), (Right::Admin, "pay")]).await?))
        }
        None => Ok(rig.env.clone()),
    }
}

async fn crowd(env: &Env, address: &Address, count: usize, bytes: &[u8]) -> Result<Vec<Socket>> {
    let mut sockets = Vec::new();
    for _ in 0..count {
        sockets.push(raw::open(env, address, bytes).await?);
    }
    Ok(sockets)
}

fn half_a_frame(body_bytes: usize) -> Vec<u8> {
    Request { body: vec![1; body_bytes / 2], ..Request::of(GetRoutes) }.announcing(1, 0, body_bytes)
}

fn first_nodes(rig: &Rig) -> impl Iterator<Item = &Node> {
    rig.cluster.nodes.iter().filter(|node| node.index == 0)
}

#[test]
fn thousands_stalled_half_way_through_huge_frames_leave_every_role_bounded_and_serving() -> Result<()> {
    Rig::run(
        |plan| plan,
        async |rig| {
            for node in first_nodes(rig) {
                let _stalled = [
                    crowd(&rig.env, &node.address, 20, &half_a_frame(MAX_BODY_BYTES)).await?,
                    crowd(&rig.env, &node.address, 2000, &half_a_frame(4 * MB)).await?,
                ];
                assert_serving(rig, &rig.hosts()[0]).await?;
                assert_bounded(node)?;
            }
            Ok(())
        },
    )
}

/// Both have the same limits. Only the larger uses huge pages, so only there does a barely touched buffer show.
#[test]
fn a_host_that_wakes_to_thousands_of_half_sent_frames_at_once_stays_bounded() -> Result<()> {
    ["--memory=200MB", "--memory=500MB"].into_iter().try_for_each(wake_to_half_sent_frames)
}

fn wake_to_half_sent_frames(memory: &str) -> Result<()> {
    Rig::run(
        |mut plan| {
            plan.flags.insert(Role::Host, vec![memory.into()]);
            plan
        },
        async |rig| {
            let start =
                Request { body: vec![1; 32 << 10], ..Request::of(GetRoutes) }.announcing(1, 0, 4 * MB);
            let host = rig.hosts().swap_remove(0);
            let mut sockets = crowd(&rig.env, &host, 2000, &[]).await?;
            for socket in &mut sockets {
                raw::read(socket, 24).await?;
            }
            rig.cluster.node(Role::Host, 0).process.freeze()?;
            for socket in &mut sockets {
                socket.writer.write_all(&start).await?;
            }
            rig.cluster.node(Role::Host, 0).process.resume()?;
            assert_serving(rig, &host).await?;
            assert_bounded(rig.cluster.node(Role::Host, 0))
        },
    )
}

#[test]
fn a_burst_of_connections_is_let_in_whole() -> Result<()> {
    Rig::run(
        |plan| plan,
        async |rig| {
            rig.cluster.node(Role::Host, 0).process.freeze()?;
            let mut sockets = crowd(&rig.env, &rig.hosts()[0], 2000, &[]).await?;
            rig.cluster.node(Role::Host, 0).process.resume()?;
            for socket in &mut sockets {
                assert!(raw::read(socket, 24).await?.starts_with(b"anabrnch"));
            }
            Ok(())
        },
    )
}

#[test]
fn a_client_with_a_token_that_stalls_or_idles_after_huge_frames_leaves_a_host_bounded() -> Result<()> {
    Rig::secure(async |rig| {
        let (env, host) = (attacker(rig).await?, &rig.hosts()[0]);
        let whole = Request { body: vec![1; 4 * MB], ..Request::of(GetRoutes) }.frame(1, 0);
        let _held =
            [crowd(&env, host, 2000, &half_a_frame(2 * MB)).await?, crowd(&env, host, 300, &whole).await?];
        assert_serving(rig, host).await?;
        assert_bounded(rig.cluster.node(Role::Host, 0))
    })
}

/// Each has sent enough at once to touch all of any buffer that it keeps.
#[test]
fn an_idle_tls_connection_takes_no_more_memory_than_the_bound_on_connections_allows_for() -> Result<()> {
    const CONNECTIONS: usize = 2000;
    Rig::secure(async |rig| {
        let (env, host) = (attacker(rig).await?, rig.cluster.node(Role::Host, 0));
        let resident_kib = || -> Result<usize> {
            let status = fs::read_to_string(format!("/proc/{}/status", host.process.id()))?;
            let field = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
            Ok(field.context("the node has ended")?.trim().parse()?)
        };
        let call = Request { body: vec![1; 64 << 10], ..Request::of(GetRoutes) }.frame(1, 0);
        let (before_kib, mut idle) = (resident_kib()?, Vec::new());
        while idle.len() < CONNECTIONS {
            let mut socket = raw::open(&env, &host.address, &call).await?;
            raw::read(&mut socket, raw::hello().len() + 32).await?;
            idle.push(socket);
        }
        let each_kib = resident_kib()?.saturating_sub(before_kib) / CONNECTIONS;
        println!("each connection takes {each_kib} KiB");
        assert!(each_kib < 32);
        Ok(())
    })
}

#[test]
fn readers_that_never_read_leave_owners_and_relays_bounded_and_serving() -> Result<()> {
    Rig::secure(async |rig| {
        let stream = rig.stream("payments").await?;
        let mut writer = stream.writer();
        for _ in 0..1000 {
            writer.write("key", [1; 10_000]).await?;
        }
        writer.flush().await?;
        let read = subscription_to(stream.map().await?.segments[0]);
        let env = attacker(rig).await?;
        let reads =
            |count, credit_bytes| (1..=count).flat_map(|id| read.frame(id, credit_bytes)).collect::<Vec<_>>();
        for node in rig.cluster.nodes.iter().filter(|node| node.role == Role::Host) {
            let mut greedy = crowd(&env, &node.address, 200, &reads(2, u32::MAX)).await?;
            let mut stingy = crowd(&env, &node.address, 100, &reads(40, 1)).await?;
            for socket in &mut greedy {
                // A relay fails its subscriptions if their owner stalls or moves, and a reader then asks again.
                while !raw::read_unless_all_fail(socket, 1000, 2).await {
                    *socket = raw::open(&env, &node.address, &reads(2, u32::MAX)).await?;
                }
            }
            for socket in &mut stingy {
                raw::read(socket, 1000).await.ok();
            }
            assert_serving(rig, &node.address).await?;
            assert_bounded(node)?;
        }
        Ok(())
    })
}

#[test]
fn subscriptions_beyond_the_bound_are_turned_away() -> Result<()> {
    Rig::secure(async |rig| {
        let wait = subscription_to(rig.stream("payments").await?.map().await?.segments[0]);
        let env = attacker(rig).await?;
        let frames: Vec<_> = (1..=50_000).flat_map(|id| wait.frame(id, 1)).collect();
        let (host, mut sockets) = (&rig.hosts()[0], Vec::new());
        for mut socket in crowd(&env, host, 10, &frames).await? {
            // Far more than heartbeats come to.
            raw::read(&mut socket, MB).await?;
            sockets.push(socket);
        }
        assert_serving(rig, host).await?;
        assert_bounded(rig.cluster.node(Role::Host, 0))
    })
}

/// Each arrives at the end of a large frame's buffer.
#[test]
fn tiny_appends_that_are_held_for_an_object_leave_a_host_bounded() -> Result<()> {
    Rig::secure(async |rig| {
        let (scene, env) = (Scene::set(rig).await?, attacker(rig).await?);
        let Segment { id: segment, container, range } = scene.segment;
        let transaction = connect(&env, &rig.hosts()).await?.begin(AN_HOUR).await?;
        let key = (0..u32::MAX).map(u32::to_le_bytes).find(|key| range.contains(KeyHash::of(key))).unwrap();
        let body = Event::encode(&mut Default::default(), &key, &[], env.wall_clock())?.encoded().to_vec();
        let source = Source::Shadow {
            txn: transaction.id(),
            participant: Default::default(),
            offset: Offset(0),
            permit: Default::default(),
        };
        let appends =
            vec![Append { container, segment, bytes: body.len() as u32, source, caller: Default::default() }];
        let tiny = Request {
            body,
            ..Request::of(Write { no_relay: true, from_relay: false, max_defer_ms: u16::MAX, appends })
        };
        let large = Request { body: vec![1; 4 * MB], ..Request::of(GetRoutes) };
        let routes = rig.root.routes().await?.hosts;
        let (owner, _) = routes.iter().find(|(_, containers)| containers.contains(&container)).unwrap();
        let mut socket = raw::open(&env, owner, &[]).await?;
        for id in (1..500).step_by(2) {
            socket.writer.write_all(&[large.frame(id, 0), tiny.frame(id + 1, 0)].concat()).await?;
        }
        assert_serving(rig, owner).await?;
        assert_bounded(rig.cluster.nodes.iter().find(|node| node.address == *owner).unwrap())
    })
}

#[test]
fn a_head_that_would_swell_is_not_decoded_and_an_impossible_length_is_not_awaited() -> Result<()> {
    Rig::secure(async |rig| {
        let (scene, env, host) = (Scene::set(rig).await?, attacker(rig).await?, &rig.hosts()[0]);
        let source = Source::Shadow {
            txn: scene.txn,
            participant: Default::default(),
            offset: Offset(0),
            permit: Default::default(),
        };
        let tiny = Append {
            container: scene.segment.container,
            segment: scene.segment.id,
            bytes: 0,
            source,
            caller: Default::default(),
        };
        let swelling = Request::of(Write {
            no_relay: false,
            from_relay: false,
            max_defer_ms: 0,
            appends: vec![tiny; (MAX_HEAD_BYTES - 16) / anabranch_model::codec::encoded_bytes(&tiny)],
        });
        assert!(matches!(swelling.ask(&env, host).await?, Some(Error::Unavailable(_))));
        let mut socket =
            raw::open(&env, host, &Request::of(GetRoutes).announcing(1, 0, u32::MAX as usize)).await?;
        socket.reader.read_to_end(&mut Vec::new()).await.ok();
        assert_bounded(rig.cluster.node(Role::Host, 0))
    })
}

#[test]
fn connections_beyond_the_bound_are_closed_and_silent_strangers_keep_no_one_out() -> Result<()> {
    for secure in [false, true] {
        Rig::run(
            |plan| Plan { secure, ..plan },
            async |rig| {
                let host = rig.cluster.node(Role::Host, 0);
                let (address, files, limit) = (
                    host.address.clone(),
                    format!("/proc/{}/fd", host.process.id()),
                    limits(host).connections,
                );
                let mut silent = Vec::new();
                for _ in 0..limit + 1000 {
                    silent.push(rig.env.connect(&address).await?);
                }
                // The last is closed only if the host is full. The first only if it has made room, or lost patience.
                let closed = if secure { silent.first_mut() } else { silent.last_mut() };
                let mut said = Vec::new();
                closed.unwrap().reader.read_to_end(&mut said).await.ok();
                assert_eq!(said, b"", "it was let in");
                assert!(fs::read_dir(&files)?.count() < limit + 500);
                silent.truncate(if secure { usize::MAX } else { 0 });
                assert_serving(rig, &address).await
            },
        )?;
    }
    Ok(())
}

#[test]
fn garbage_before_and_inside_tls_and_mangled_requests_crash_no_node() -> Result<()> {
    Rig::secure(async |rig| {
        let (scene, env, mut dice) =
            (Scene::set(rig).await?, attacker(rig).await?, fastrand::Rng::with_seed(7));
        for (node, round) in first_nodes(rig).flat_map(|node| (0..60).map(move |round| (node, round))) {
            let mut garbage = [&[0x16, 3, 1][..], &raw::hello(), &[]][round % 3].to_vec();
            garbage.extend((0..dice.usize(..20_000)).map(|_| dice.u8(..)));
            let mut socket = [&rig.env, &env][round % 2].connect(&node.address).await?;
            socket.writer.write_all(&garbage).await.ok();
            socket.writer.shutdown().await.ok();
            socket.reader.read_to_end(&mut Vec::new()).await.ok();
        }
        let owner = rig.bearing(&rig.token("owner", &[(Right::Admin, "pay")]).await?);
        let mut sockets = Vec::new();
        for (request, _) in scene.cases() {
            let mangle = |id| {
                let mut request = request.clone();
                let at = dice.usize(..=request.head.len());
                // The largest numbers of two widths, and any byte.
                let new = dice
                    .choice([
                        &[255, 255, 255, 255, 15][..],
                        &[255, 255, 255, 255, 255, 255, 255, 255, 255, 1],
                        &[dice.clone().u8(..)],
                    ])
                    .unwrap()
                    .to_vec();
                request.head.splice(at..request.head.len().min(at + dice.usize(1..=5)), new);
                request.frame(id, 1)
            };
            let frames: Vec<_> = (1..=500).flat_map(mangle).collect();
            let mut socket = raw::open(&owner, &rig.hosts()[0], &frames).await?;
            raw::read(&mut socket, 24 + 32).await?;
            sockets.push(socket);
        }
        assert_serving(rig, &rig.hosts()[0]).await
    })
}
