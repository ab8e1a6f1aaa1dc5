//! What the documents say of single commands, and of what is left in storage.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::probe::within;
use super::rig::Rig;
use crate::chore::Step;
use crate::cluster::Role;
use crate::load::STALLED_AFTER;
use crate::record::Rule;

const LINES: usize = 100_000;
/// Snapshots and the like, of a cluster that has no events.
const MOST_LEFT_BYTES: u64 = 1 << 20;

pub fn commands(rig: &mut Rig) -> Result<()> {
    resume(rig)?;
    stored_size(rig)?;
    without_a_quorum(rig)?;
    timeouts_pause(rig)?;
    objects_go(rig)
}

/// `write --writer` is killed again and again, with a host each time, and is run again with `--resume`.
fn resume(rig: &mut Rig) -> Result<()> {
    rig.create(&rig.client()?, "imported", 6)?;
    let (input, recorder) = (rig.storm.cluster.aside("input"), rig.recorder());
    let log = rig.storm.cluster.aside("log");
    let lines: Vec<_> = (0..LINES).map(|line| format!("{},{line:0500}", line % 50)).collect();
    std::fs::write(&input, lines.join("\n") + "\n")?;
    let words = ["write", "imported", "--writer", "import", "--key-separator", ",", "--resume"];
    for host in rig.three(Role::Host).repeat(2) {
        let command = rig.storm.cluster.feed(&words, &input, &log)?;
        let span_ms = rig.rng.u64(100..1500);
        rig.pass_ms(span_ms)?;
        rig.restart(&[host])?;
        drop(command);
    }
    let code = |words| anyhow::Ok(rig.storm.cluster.feed(words, &input, &log)?.wait()?.code());
    recorder.compare(Rule::Resume, "the exit code with --resume", Some(0), code(&words)?);
    rig.storm.say(format!("  {}", std::fs::read_to_string(&log)?.lines().last().unwrap_or_default()));
    let succeeds = code(&words[..words.len() - 1])? == Some(0);
    recorder.compare(Rule::Resume, "whether a used name succeeds without --resume", false, succeeds);
    let printed =
        String::from_utf8(rig.storm.cluster.ask(&["read", "imported", "--key-separator", ","])?.stdout)?;
    let [expected, found] =
        [lines.iter().map(String::as_str).collect(), printed.lines().collect()].map(|mut lines: Vec<_>| {
            lines.sort_by_key(|line| line.split(',').next());
            lines
        });
    let what =
        format!("whether the {} lines that are read are those written, in each key's order", found.len());
    recorder.compare(Rule::Resume, &what, true, expected == found);
    Ok(())
}

/// Only one stream has events, so its objects are nearly all that storage holds, once those of killed hosts have gone.
fn stored_size(rig: &mut Rig) -> Result<()> {
    let (client, start) = (rig.client()?, Instant::now());
    let stream = rig.must("opening", client.stream("imported"))?;
    loop {
        rig.pass_ms(3000)?;
        let said = rig.must("describing", stream.describe())?.summary.stored_bytes;
        let found = size(&rig.storm.cluster.storage());
        let agree = said.is_some_and(|said| said <= found && found - said <= MOST_LEFT_BYTES);
        if agree || start.elapsed() > STALLED_AFTER {
            let what = format!("whether a stored size of {said:?} is that of the {found} bytes in storage");
            rig.recorder().compare(Rule::StoredSize, &what, true, agree);
            return Ok(());
        }
    }
}

/// Nodes are alive and not ready, and a command says why it waits, and that it has stopped waiting.
fn without_a_quorum(rig: &mut Rig) -> Result<()> {
    let ([one, other, _], hosts) = (rig.three(Role::LogServer), rig.all(&[Role::Host]));
    let [input, log] = ["input", "log"].map(|name| rig.storm.cluster.aside(name));
    let health = |rig: &Rig| -> Vec<_> {
        hosts
            .iter()
            .map(|&host| ["/healthz", "/readyz"].map(|path| rig.http_status(host, path, None)))
            .collect()
    };
    rig.operate(&[Step::Wait])?;
    rig.recorder().compare(
        Rule::Signals,
        "the hosts' health in a whole cluster",
        vec![[200; 2]; 3],
        health(rig),
    );
    rig.kill(&[one, other])?;
    std::fs::write(&input, "event\n")?;
    let mut write = rig.storm.cluster.feed(&["write", "imported", "--wait", "5m"], &input, &log)?;
    rig.pass_ms(45_000)?;
    rig.recorder().compare(Rule::Signals, "their health without a quorum", vec![[200, 503]; 3], health(rig));
    let waiting = std::fs::read_to_string(&log)?;
    let what = format!("whether a command has warned twice in 45 s, with {waiting:?},");
    rig.recorder().compare(Rule::Signals, &what, true, waiting.matches("WARN").count() >= 2);
    rig.start(&[one, other])?;
    rig.recorder().compare(Rule::Signals, "its exit code", Some(0), write.wait()?.code());
    let later = std::fs::read_to_string(&log)?.split_off(waiting.len());
    let what = format!("whether it says that the wait is over, with {later:?},");
    rig.recorder().compare(Rule::Signals, &what, true, later.contains("no longer waiting"));
    Ok(())
}

fn timeouts_pause(rig: &mut Rig) -> Result<()> {
    let (client, controllers) = (rig.client()?, rig.all(&[Role::Controller]));
    let mut transaction = rig.must("a transaction", async {
        let (stream, mut transaction) =
            (client.stream("imported").await?, client.begin(Duration::from_secs(20)).await?);
        transaction.write(&stream, "key", "event").await?;
        transaction.flush().await.map(|()| transaction)
    })?;
    rig.kill(&controllers)?;
    rig.pass_ms(30_000)?;
    rig.start(&controllers)?;
    let answer = within(STALLED_AFTER, transaction.commit()).map(drop);
    rig.recorder().compare(
        Rule::TimeoutsPause,
        "a commit after 30 s without a leader, of 20 s allowed",
        Ok(()),
        answer,
    );
    Ok(())
}

/// Storage has the objects of killed hosts and of an aborted transaction too.
fn objects_go(rig: &mut Rig) -> Result<()> {
    let (client, storage) = (rig.client()?, rig.storm.cluster.storage());
    let stream = rig.must("opening", client.stream("imported"))?;
    let mut transaction = rig.must("a transaction", async {
        let mut transaction = client.begin(Duration::from_secs(600)).await?;
        for key in 0..100_u8 {
            transaction.write(&stream, [key], [0; 100_000]).await?;
        }
        transaction.flush().await.map(|()| transaction)
    })?;
    rig.pass_ms(5000)?;
    rig.storm.say(format!("  storage holds {} bytes", size(&storage)));
    rig.must("an abort", transaction.abort())?;
    rig.must("a deletion", stream.delete())?;
    let deleted = Instant::now();
    while size(&storage) > MOST_LEFT_BYTES {
        if deleted.elapsed() > STALLED_AFTER {
            return rig
                .stalled(format!("storage still holds {} bytes, and no stream has events", size(&storage)));
        }
        rig.pass_ms(1000)?;
    }
    Ok(())
}

fn size(folder: &Path) -> u64 {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    entries
        .map(|it| if it.path().is_dir() { size(&it.path()) } else { it.metadata().map_or(0, |it| it.len()) })
        .sum()
}
