//! How fast a stateful stage runs, and how soon a worker takes over a million keys: `make bench-state`.
//!
//! A takeover lasts from a replacement's call to join until it has its first batch. Every count is checked after each.
//! The arguments are the number of keys, and the number of updates of each before the second set of takeovers. Beyond a
//! million keys or so, state spills to disk.

use std::time::Duration;

use anabranch_client::{Stream, StreamSettings, Worker, WorkerOptions};
use anabranch_drills::Site;
use anyhow::{Result, ensure};

const SEGMENTS: u32 = 8;
/// About so many updates come from input, and are timed. The rest are made without any, which is quicker.
const TIMED_EVENTS: u64 = 4_000_000;

struct Bench<'a> {
    site: &'a Site,
    input: Stream,
    output: Stream,
    keys: u64,
}

fn main() -> Result<()> {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<u64>().ok());
    let (keys, updates) = (numbers.next().unwrap_or(1_000_000), numbers.next().unwrap_or(100));
    let site = Site::start(env!("CARGO_BIN_EXE_anabranch"), |plan| plan)?;
    let create = |name| site.run(site.client.create_stream(name, SEGMENTS, StreamSettings::default()));
    let bench = Bench { site: &site, input: create("input")?, output: create("output")?, keys };
    site.run(bench.count(1))?;
    site.run(bench.take_over(1))?;
    let timed = TIMED_EVENTS.div_ceil(keys);
    let events_per_s = (timed * keys) as f64 / site.run(bench.count(timed))?.as_secs_f64();
    println!("one worker counts {events_per_s:.0} events a second");
    let (mut worker, _) = site.run(bench.restore())?;
    (timed + 2..=updates).try_for_each(|count| site.run(bench.update(&mut worker, count)))?;
    drop(worker);
    site.run(bench.take_over(updates.max(timed + 1)))?;
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!(
        "peak memory: {}",
        status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("?").trim()
    );
    Ok(())
}

fn key(number: u64) -> String {
    format!("card-{number}")
}

fn decode(value: Vec<u8>) -> u64 {
    u64::from_le_bytes(value.try_into().expect("a count has 8 bytes"))
}

impl Bench<'_> {
    async fn join(&self) -> Result<Worker> {
        let (name, commit_every) = (Some("only".into()), Duration::from_secs(1));
        Ok(self
            .input
            .worker("counts", WorkerOptions { name, commit_every, ..WorkerOptions::default() })
            .await?)
    }

    /// Gives the time from the first batch to the last commit.
    async fn count(&self, updates: u64) -> Result<Duration> {
        let mut writer = self.input.writer();
        for number in 0..updates * self.keys {
            writer.write(key(number % self.keys), "1").await?;
        }
        writer.flush().await?;
        let (mut worker, mut began, mut counted) = (self.join().await?, None, 0);
        while counted < updates * self.keys {
            let batch = worker.next_batch().await?;
            began.get_or_insert(self.site.env.now());
            for event in batch.into_iter().filter(|event| event.key() != b"probe") {
                let count = (worker.state().get(event.key())?.map_or(0, decode) + 1).to_le_bytes();
                worker.state().put(event.key(), count)?;
                worker.write(&self.output, event.key(), count).await?;
                counted += 1;
            }
            worker.finish_batch();
        }
        worker.leave().await?;
        Ok(began.map_or(Duration::ZERO, |began| self.site.env.now() - began))
    }

    async fn update(&self, worker: &mut Worker, count: u64) -> Result<()> {
        for number in 0..self.keys {
            worker.state().put(key(number), count.to_le_bytes())?;
            if (self.keys - number) % 200_000 == 1 {
                worker.commit().await?;
            }
        }
        Ok(())
    }

    async fn restore(&self) -> Result<(Worker, Duration)> {
        self.input.writer().write("probe", "").await?.await?;
        let began = self.site.env.now();
        let mut worker = self.join().await?;
        worker.next_batch().await?;
        worker.finish_batch();
        Ok((worker, self.site.env.now() - began))
    }

    async fn take_over(&self, updates: u64) -> Result<()> {
        for _ in 0..3 {
            let (mut worker, took) = self.restore().await?;
            let right = worker
                .state()
                .scan()
                .try_fold(0, |right, found| anyhow::Ok(right + u64::from(decode(found?.1) == updates)))?;
            ensure!(right == self.keys, "only {right} keys have the count {updates}");
            println!("a takeover of {right} keys, after {updates} updates of each, took {took:.2?}");
        }
        Ok(())
    }
}
