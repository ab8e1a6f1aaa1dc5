//! A named writer may crash at any moment, and start again from the top of its outbox.

use std::io::Write;
use std::process::{Child, Command, Stdio};

use anabranch_client::{ReadOptions, Reader, ScalePlan, StreamSettings};
use anabranch_drills::Site;
use anabranch_processes::Role;
use anyhow::{Context, Result, ensure};

use crate::BINARY;

const KEYS: usize = 64;
const EVENTS_PER_LIFE: usize = 20_000;
const LIVES: usize = 4;

/// Starts `anabranch write`, and gives it the first `events` of the outbox. Its input stays open.
fn start_writer(site: &Site, events: usize) -> Result<Child> {
    let mut command = Command::new(BINARY);
    command.args([
        "write",
        "events",
        "--writer=till",
        "--resume",
        "--key-separator=,",
        "--wait=2m",
        "--connect",
    ]);
    let mut writer = command.arg(site.cluster.hosts()).stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?;
    let lines: String = (0..events).map(|number| format!("{},{number}\n", number % KEYS)).collect();
    writer.stdin.as_mut().context("its input is a pipe")?.write_all(lines.as_bytes())?;
    Ok(writer)
}

/// Gives the next event's number, which must be the next of its key.
fn read_next(site: &Site, reader: &mut Reader, next_of_key: &mut [usize]) -> Result<Option<usize>> {
    let Some(event) = site.run(reader.next_event())? else { return Ok(None) };
    let number: usize = str::from_utf8(event.payload())?.parse()?;
    let expected = std::mem::replace(&mut next_of_key[number % KEYS], number + KEYS);
    ensure!(number == expected, "event {number} is where {expected} should be");
    Ok(Some(number))
}

#[test]
fn a_named_writer_killed_in_mid_flight_replays_its_outbox_and_stores_each_event_once() -> Result<()> {
    let mut site = Site::start(BINARY, |plan| plan)?;
    let stream = site.create_stream("events", StreamSettings::default())?;
    let mut follower = site.run(stream.reader(ReadOptions::default()))?;
    let mut next_of_key = Vec::from_iter(0..KEYS);
    for life in 1..LIVES {
        let mut writer = start_writer(&site, life * EVENTS_PER_LIFE)?;
        let is_new = |number| number >= (life - 1) * EVENTS_PER_LIFE;
        while !read_next(&site, &mut follower, &mut next_of_key)?.is_some_and(is_new) {}
        writer.kill()?;
        writer.wait()?;
        match life {
            1 => site.restart(&[Role::Host])?,
            _ => drop(site.run(stream.scale(ScalePlan::To(3 * life as u32 + 1)))?),
        }
    }
    ensure!(start_writer(&site, LIVES * EVENTS_PER_LIFE)?.wait()?.success(), "the last life failed");

    let until = Some(site.run(stream.tail())?);
    let mut reader = site.run(stream.reader(ReadOptions { until, ..ReadOptions::default() }))?;
    let (mut next_of_key, mut count) = (Vec::from_iter(0..KEYS), 0);
    while read_next(&site, &mut reader, &mut next_of_key)?.is_some() {
        count += 1;
    }
    ensure!(count == LIVES * EVENTS_PER_LIFE, "{count} events are stored");
    Ok(())
}
