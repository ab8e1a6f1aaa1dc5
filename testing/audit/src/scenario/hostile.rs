//! Tokens with few rights ask for as much as they can, by the public interfaces. Everyone else must go on.

use std::io::Write;
use std::net::TcpStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use anabranch_client::{KeyRange, Offset, Place, Right, Secret, Segment};
use anabranch_model::Token;
use anabranch_processes::Process;
use anyhow::Result;
use futures::future::join_all;

use super::probe::{RUNTIME, write};
use super::rig::Rig;
use crate::cluster::Role;
use crate::record::{Fact, Rule};

/// Its `--memory`, the two bounds of 128 MiB in docs/reference/limits.md, and the HTTP API's bodies and 64 readers of 2 MiB.
const HOST_BOUND_BYTES: u64 = (256 + 2 * 128 + 64 + 128) << 20;
/// An idle one takes under 100 MB, and one client may have 32 MiB of calls waiting and 128 MiB of state.
const CONTROLLER_BOUND_BYTES: u64 = 400 << 20;
const ATTACK_MS: u64 = 10_000;
/// As many as one client may have at a host.
const READERS: usize = 16;

/// What goes on until it is dropped.
type Attack = Vec<Box<dyn std::any::Any>>;
/// Begins an attack on a host.
type Attacker = fn(&Rig, usize) -> Result<Attack>;

pub fn client(rig: &mut Rig) -> Result<()> {
    let attacks: [(&str, Attacker); 6] = [
        ("reads from a made-up position", made_up_position),
        ("batches of tiny events with a long key", tiny_events),
        ("slow followers of large events", slow_followers),
        ("a flood of openings of a wide stream", openings),
        ("unknown tokens", unknown_tokens),
        ("idle sockets and garbage", idle_sockets),
    ];
    for (name, attack) in attacks {
        let [host, ..] = rig.three(Role::Host);
        let attack = attack(rig, host)?;
        let before = owners(rig)?;
        rig.note(name);
        rig.pass_ms(ATTACK_MS)?;
        rig.progress()?;
        let health = rig.http_status(host, "/healthz", None);
        rig.recorder().compare(
            Rule::OthersAreUnharmed,
            &format!("the host's health under {name}"),
            200,
            health,
        );
        drop(attack);
        rig.recorder().compare(
            Rule::OthersAreUnharmed,
            &format!("the logs' owners after {name}"),
            before,
            owners(rig)?,
        );
        rig.storm.say(format!(
            "  peaks in MB: {:?}",
            peaks(rig)?.iter().map(|(_, bytes)| bytes >> 20).collect::<Vec<_>>()
        ));
    }
    for (node, peak_bytes) in peaks(rig)? {
        let node = &rig.storm.cluster.nodes[node];
        let bound_bytes = if node.role == Role::Host { HOST_BOUND_BYTES } else { CONTROLLER_BOUND_BYTES };
        rig.recorder().add(Fact::Peaked { node: node.name.clone(), peak_bytes, bound_bytes });
    }
    rig.recover()
}

fn peaks(rig: &Rig) -> Result<Vec<(usize, u64)>> {
    let nodes = &rig.storm.cluster.nodes;
    rig.owners().into_iter().map(|node| Ok((node, nodes[node].process.peak_memory_bytes()?))).collect()
}

fn owners(rig: &Rig) -> Result<Vec<String>> {
    let status = rig.must("the status", rig.client()?.status())?;
    Ok(status.logs.iter().map(|log| format!("{} at {:?}", log.owner, log.epoch)).collect())
}

/// Sends one request again and again, on this many connections at once.
fn flood(mut curl: Command, connections: usize) -> Result<Attack> {
    curl.args(["--parallel", "--parallel-immediate", "--parallel-max", &connections.to_string()]);
    curl.stdout(Stdio::null()).stderr(Stdio::null());
    Ok(vec![Box::new(Process::start(curl)?)])
}

/// `curl` makes a request of each number in the brackets, and sends nothing that follows the `#`.
fn again(path: &str) -> String {
    format!("/v1/streams/{path}#[1-1000000]")
}

fn made_up_position(rig: &Rig, host: usize) -> Result<Attack> {
    const PLACES: u64 = 4500;
    let stream = rig.create(&rig.client()?, "public", 1)?;
    rig.must("a write", write(stream.clone(), "news"))?;
    let mut position = rig.must("the head", stream.head())?;
    let range = KeyRange::new(0, 2 * PLACES).expect("it is a range");
    let segment = Segment { range, ..position.places[0].segment };
    let ranges = (0..PLACES).filter_map(|index| KeyRange::new(2 * index, 2 * index + 1));
    position.places = ranges.map(|range| Place { range, segment, offset: Offset(0) }).collect();
    let path = again(&format!("public/events?from={}", Token::from(position)));
    flood(rig.curl(host, &path, Some(&rig.mint("mallory", Right::Read, "public")?)), READERS)
}

fn tiny_events(rig: &Rig, host: usize) -> Result<Attack> {
    let batch = rig.storm.cluster.aside("batch");
    std::fs::write(&batch, "{\"data\":1}\n".repeat(10_000))?;
    let path = again(&format!("public/batch?key={}", "k".repeat(1024)));
    let mut curl = rig.curl(host, &path, Some(&rig.mint("mallory", Right::Monitor, "")?));
    curl.arg("--data-binary").arg(format!("@{}", batch.display()));
    flood(curl, 150)
}

pub fn fill_with_large_events(rig: &Rig, name: &str) -> Result<()> {
    let stream = rig.create(&rig.client()?, name, 48)?;
    rig.must("large events", async {
        let mut writer = stream.writer();
        for key in 0..128_u8 {
            writer.write([key], vec![b'x'; 1 << 20]).await?.await?;
        }
        Ok(())
    })
}

fn slow_followers(rig: &Rig, host: usize) -> Result<Attack> {
    fill_with_large_events(rig, "scans")?;
    let mut curl = rig.curl(host, &again("scans/follow"), Some(&rig.mint("mallory", Right::Read, "scans")?));
    curl.args(["--limit-rate", "1k"]);
    flood(curl, READERS)
}

fn openings(rig: &Rig, _: usize) -> Result<Attack> {
    struct Task(tokio::task::JoinHandle<()>);
    impl Drop for Task {
        fn drop(&mut self) {
            self.0.abort();
        }
    }
    rig.create(&rig.client()?, "wide", 4096)?;
    let token = rig.mint("mallory", Right::Read, "wide")?;
    let flood = |host| {
        let client = rig.client_at(host, Some(&token))?;
        let task = RUNTIME.spawn(async move {
            join_all((0..10_000).map(async |_| client.stream("wide").await.is_ok())).await;
        });
        Ok(Box::new(Task(task)) as _)
    };
    rig.all(&[Role::Host]).into_iter().map(flood).collect()
}

fn unknown_tokens(rig: &Rig, host: usize) -> Result<Attack> {
    let mut curl = rig.curl(host, &again("public"), Some(&Secret::draw()));
    curl.args(["-H", "Connection: close", "--no-sessionid"]);
    flood(curl, 64)
}

/// Half of them send bytes that are not TLS.
fn idle_sockets(rig: &Rig, host: usize) -> Result<Attack> {
    let mut sockets = Attack::new();
    for address in rig.storm.cluster.addresses(host) {
        for number in 0..400 {
            let Ok(mut socket) = TcpStream::connect_timeout(&address.parse()?, Duration::from_secs(1)) else {
                break;
            };
            let garbage: Vec<_> =
                std::iter::repeat_with(|| fastrand::u8(..)).take(number % 2 * number).collect();
            socket.write_all(&garbage).ok();
            sockets.push(Box::new(socket));
        }
    }
    Ok(sockets)
}
