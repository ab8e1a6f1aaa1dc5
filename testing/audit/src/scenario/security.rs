//! What a secure cluster lets callers do, apart from the rights that a storm's intruders try.

use std::fs::File;
use std::process::{Command, Stdio};
use std::time::Duration;

use anabranch_client::{Error, ErrorKind, Resource, Right, Settings, StreamSettings, TxnStatus};
use anyhow::Result;

use super::probe::{A_WHILE, Tags, within, write};
use super::rig::Rig;
use crate::cluster::{End, Network, Role, Tap, Weather};
use crate::load::STALLED_AFTER;
use crate::record::{Fact, Rule};
use crate::schedule::Harm;

const AMPLE_TIMEOUT: Duration = Duration::from_secs(600);
/// No limit is promised. A host that has not heard by then is taken never to hear.
const HEARD_WITHIN_MS: u64 = 30_000;
/// The kernel's buffers can hold a few megabytes of what was sent before a revocation.
const MOST_BUFFERED_BYTES: u64 = 20 << 20;

fn kind<T>(answer: Result<T, Error>) -> Result<(), ErrorKind> {
    answer.map(drop).map_err(|error| error.kind())
}

pub fn doors(rig: &mut Rig) -> Result<()> {
    other_nodes(rig)?;
    quotas(rig)?;
    rotation(rig)?;
    rig.recover()
}

/// Only hosts let clients in, and nothing that any node has written holds a token.
fn other_nodes(rig: &Rig) -> Result<()> {
    let recorder = rig.recorder();
    let (writer, monitor) = (rig.mint("ann", Right::Write, "probe")?, rig.mint("ann", Right::Monitor, "")?);
    for node in rig.all(&[Role::Host, Role::Controller, Role::LogServer]) {
        let name = &rig.storm.cluster.nodes[node].name;
        let asked = [
            ("/healthz", None),
            ("/metrics", None),
            ("/metrics", Some(&writer)),
            ("/metrics", Some(&monitor)),
        ];
        let let_in = asked.map(|(path, token)| rig.http_status(node, path, token) == 200);
        recorder.compare(Rule::Doors, &format!("who {name} answers"), [true, false, false, true], let_in);
    }
    for role in [Role::Controller, Role::LogServer, Role::FileStore, Role::Etcd] {
        let connected =
            within(Duration::from_secs(3), rig.connect(Some(rig.all(&[role])[0]), None, Settings::default()));
        recorder.compare(
            Rule::Doors,
            &format!("whether a token gets into a {role:?}"),
            false,
            connected.is_ok(),
        );
    }
    let stream = rig.create(&rig.client()?, "probe", 6)?;
    let stream = rig.must(
        "opening",
        rig.client_at(rig.all(&[Role::Host])[0], Some(&writer))?.stream(&stream.name().to_string()),
    )?;
    rig.must("a write", write(stream, "event"))?;
    let cluster = &rig.storm.cluster;
    let everything = cluster.nodes[0].log.parent().expect("the logs are in a folder, above the data");
    let text = writer.reveal().to_string();
    let digits = &text[text.len() - 32..];
    let bytes: String =
        hex::decode(digits).unwrap_or_default().iter().map(|byte| format!("\\x{byte:02x}")).collect();
    let pattern = if bytes.is_empty() { digits.into() } else { format!("{digits}|{bytes}") };
    let files =
        Command::new("grep").env("LC_ALL", "C").args(["-rlaP", &pattern]).arg(everything).output()?.stdout;
    recorder.compare(Rule::OnlyHashes, "the files that hold a token", "", &String::from_utf8(files)?);
    Ok(())
}

/// One client fills its quotas, and is then freed.
fn quotas(rig: &mut Rig) -> Result<()> {
    let (administrator, recorder, host) = (rig.client()?, rig.recorder(), rig.all(&[Role::Host])[0]);
    let limits = [(Resource::Streams, Some(2)), (Resource::OpenTransactions, Some(1))];
    rig.must("setting quotas", administrator.set_quotas(Some("greedy"), &limits))?;
    let token = rig.mint("greedy", Right::Admin, "greedy")?;
    rig.pass_ms(3000)?;
    let client = rig.client_at(host, Some(&token))?;
    let (stream, _) = (rig.create(&client, "greedy-1", 1)?, rig.create(&client, "greedy-2", 1)?);
    let third =
        within(STALLED_AFTER, client.create_stream("greedy-3", 1, StreamSettings::default())).map(drop);
    let over = Err(Error::OverQuota { resource: Resource::Streams, limit: 2 });
    recorder.compare(Rule::Quotas, "the answer to a third stream", over, third);
    let open = rig.must("a transaction", client.begin(AMPLE_TIMEOUT))?;
    let second = within(Duration::from_secs(3), client.begin(AMPLE_TIMEOUT));
    recorder.compare(Rule::Quotas, "whether a second transaction begins", false, second.is_ok());
    rig.must("lowering a quota", administrator.set_quotas(Some("greedy"), &[(Resource::Streams, Some(1))]))?;
    rig.must("a write under a lowered quota", write(stream, "kept"))?;
    rig.progress()?;

    let early = kind(within(STALLED_AFTER, administrator.free_client("greedy", false)));
    recorder.compare(Rule::Quotas, "freeing a client that has a token", Err(ErrorKind::Refused), early);
    rig.must("revoking", administrator.revoke_token(token.hash().id()))?;
    rig.pass_ms(3000)?;
    rig.must("freeing", administrator.free_client("greedy", false))?;
    let outcome = rig.must("an outcome", administrator.outcome(open.id()))?;
    let is_aborted = matches!(outcome, TxnStatus::Aborted(_));
    recorder.compare(Rule::Quotas, "whether a freed client's transaction is aborted", true, is_aborted);
    let kept =
        String::from_utf8(rig.storm.cluster.ask(&["read", "greedy-1"])?.stdout)?.matches("kept").count();
    recorder.compare(
        Rule::Quotas,
        "the number of a freed client's events",
        super::probe::EVENTS,
        kept as u64,
    );
    Ok(())
}

/// The load's stages have transactions under way too, and must do their work again.
fn rotation(rig: &mut Rig) -> Result<()> {
    let (client, mut tags) = (rig.client()?, Tags::create(rig, "rotated")?);
    let stream = rig.must("opening", client.stream(&tags.name))?;
    for round in 0..3 {
        let begin = async || {
            let mut transaction = client.begin(AMPLE_TIMEOUT).await?;
            transaction.write(&stream, "key", "event").await?;
            transaction.flush().await.map(|()| transaction)
        };
        let (mut decided, mut undecided) = (rig.must("a write", begin())?, rig.must("a write", begin())?);
        let number = rig.must("a commit", decided.commit())?;
        rig.note("the keys are replaced");
        rig.must("a rotation", client.rotate_key())?;
        let is_aborted = matches!(within(STALLED_AFTER, undecided.commit()), Err(Error::Aborted { .. }));
        rig.recorder().compare(
            Rule::Rotation,
            "whether an undecided transaction is aborted",
            true,
            is_aborted,
        );
        let readable = within(STALLED_AFTER, decided.wait_until_readable());
        rig.recorder().compare(Rule::Rotation, "a decided commit", Ok(number), readable);
        tags.must_write(rig, &format!("round {round}"))?;
        rig.progress()?;
    }
    tags.must_read(rig)
}

/// A token is revoked while one host is cut off from the registry, and while a follower is far behind at another.
pub fn revocation(rig: &mut Rig) -> Result<()> {
    let ([cut_off, other, third], client, recorder) = (rig.three(Role::Host), rig.client()?, rig.recorder());
    super::hostile::fill_with_large_events(rig, "probe-scans")?;
    rig.create(&client, "probe-small", 6)?;
    let token = rig.mint("leaver", Right::Admin, "probe")?;
    let stream = rig.must("opening", rig.client_at(cut_off, Some(&token))?.stream("probe-small"))?;
    rig.must("a write", write(stream.clone(), "before"))?;
    let mut follower = rig.curl(other, "/v1/streams/probe-scans/follow", Some(&token));
    let mut follower = follower.args(["-m", "60"]).stdout(Stdio::piped()).spawn()?;
    rig.cut(&[cut_off], &rig.all(&[Role::Etcd]))?;
    rig.pass_ms(4000)?;
    rig.must("revoking", rig.client_at(other, None)?.revoke_token(token.hash().id()))?;

    rig.pass_ms(5000)?;
    let mut output = follower.stdout.take().expect("it is piped");
    let sent_bytes = std::io::copy(&mut output, &mut File::create("/dev/null")?)?;
    follower.wait()?;
    let what = format!("whether a follower, which then read {sent_bytes} bytes, was stopped");
    recorder.compare(Rule::Revocation, &what, true, sent_bytes < MOST_BUFFERED_BYTES);

    // Or the client would turn to a host that has heard.
    let only_that_host =
        Harm::Cut { from: vec![End::Clients], to: vec![End::Node(other), End::Node(third)], both_ways: true };
    rig.storm.inflict(1, &only_that_host)?;
    rig.pass_ms(HEARD_WITHIN_MS)?;
    let writes = within(A_WHILE, write(stream.clone(), "after")).is_ok();
    let reads = rig.http_status(cut_off, "/v1/streams/probe-small/events", Some(&token)) == 200;
    let deletes = within(A_WHILE, stream.delete()).is_ok();
    let what = "whether it writes, reads and deletes at a host that is cut off from the registry";
    recorder.compare(Rule::Revocation, what, [false; 3], [writes, reads, deletes]);
    rig.storm.heal(1, &only_that_host)?;
    rig.mend()?;
    rig.recover()
}

/// Someone between clients and hosts changes, diverts and repeats datagrams, and then changes connections' bytes too.
/// Half of the true datagrams are lost, so that a false one often comes first.
pub fn tampering(rig: &mut Rig) -> Result<()> {
    let (hosts, tap) = (rig.all(&[Role::Host]), Tap::start(rig.rng.u64(..))?);
    rig.note("datagrams are changed, diverted and repeated");
    tap.tamper(hosts.iter().copied().map(Network::ip).collect());
    tap.copy_up_to(2);
    for (host, percent) in rig.three(Role::Host).into_iter().zip([10, 50, 10]) {
        let weather = Weather { writes_lost_percent: percent, answers_lost_percent: percent, most_copies: 2 };
        rig.storm.network()?.lose_datagrams(weather)?;
        rig.pass_ms(8000)?;
        rig.progress()?;
        rig.restart(&[host])?;
    }
    rig.note("bytes of connections are changed");
    rig.storm.network()?.change_packets(1)?;
    rig.pass_ms(15_000)?;
    rig.storm.network()?.mend(1)?;
    rig.progress()?;
    let nodes = &rig.storm.cluster.nodes;
    let are_counted = ["datagram_forged", "datagram_replayed"]
        .map(|what| hosts.iter().any(|&host| nodes[host].occurrences.get(what) > Some(&0)));
    rig.recorder().compare(
        Rule::Forgeries,
        "whether forgeries and replays are counted",
        [true; 2],
        are_counted,
    );
    rig.recorder().add(Fact::Tapped { is_secure: true, seen: tap.stop()? });
    rig.recover()
}
