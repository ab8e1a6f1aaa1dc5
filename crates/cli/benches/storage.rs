//! What stored bytes take, and whether a cluster's cost follows its work or its inventory: `make bench-storage`.
//!
//! Each part runs at a usual size and at ten times that. Name the parts to run (`compression`, `streams`, `table`,
//! `readers`), or none for all. `SIZES=1` or `SIZES=10` runs one size, and `PROGRAM` names another build of the servers.
//! All events are read back and checked. It takes 12 GB under `TMPDIR`.
#![expect(clippy::disallowed_methods, reason = "this times real processes")]

use std::time::{Duration, Instant};

use anabranch_client::{Compaction, ReadOptions, Retention, Stream, StreamSettings};
use anabranch_drills::{Load, Shape, Site};
use anabranch_model::Checksum;
use anabranch_processes::{Plan, Role, cpu_time};
use anabranch_storage::file_store::Conditions;
use anyhow::{Result, ensure};
use fastrand::Rng;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WATCHED_FOR: Duration = Duration::from_secs(20);
const STEADY: Shape = Shape { writers: 10, payload_bytes: 1000, events_per_s: Some(1000), events: u64::MAX };

type Part = (&'static str, fn(usize) -> Result<()>);
const PARTS: [Part; 4] =
    [("compression", compression), ("streams", streams), ("table", table), ("readers", readers)];

fn main() -> Result<()> {
    let wanted = Vec::from_iter(std::env::args().skip(1).filter(|word| word != "--bench"));
    let sizes = std::env::var("SIZES").unwrap_or("1,10".into());
    for (_, run) in PARTS.iter().filter(|(name, _)| wanted.is_empty() || wanted.iter().any(|it| it == name)) {
        sizes.split(',').try_for_each(|size| run(size.parse()?))?;
    }
    Ok(())
}

fn start(host_flags: &[&str]) -> Result<Site> {
    let program = std::env::var("PROGRAM").unwrap_or(env!("CARGO_BIN_EXE_anabranch").into());
    Site::start(&program, |plan| {
        let plan = Plan { hosts: 3, ..plan }.flag(Role::LogServer, "--budget=2GB");
        host_flags.iter().fold(plan, |plan, flag| plan.flag(Role::Host, *flag))
    })
}

fn cpu_of(site: &Site, role: Role) -> Result<Duration> {
    site.nodes(role).map(|node| cpu_time(node.process.id())).sum()
}

fn stored_bytes(site: &Site) -> Result<u64> {
    Ok(site.objects()?.iter().map(|(_, bytes)| bytes).sum())
}

fn await_tiering(site: &Site) -> Result<()> {
    std::thread::sleep(Duration::from_secs(1));
    site.wait_for_containers("tiering", |all| all.iter().all(|it| it.backlog_bytes == 0))
}

/// Gives the sum of their checksums.
fn write(site: &Site, stream: &Stream, mut events: impl Iterator<Item = (String, Vec<u8>)>) -> Result<u64> {
    let (mut writer, mut sum) = (stream.writer(), 0);
    loop {
        let mut acks = Vec::new();
        site.run(async {
            for (key, payload) in events.by_ref().take(20_000) {
                sum += u64::from(Checksum::of(&payload).0);
                acks.push(writer.write(key, payload).await?);
            }
            anyhow::Ok(())
        })?;
        if site.run(try_join_all(acks))?.is_empty() {
            return Ok(sum);
        }
    }
}

async fn read(stream: &Stream) -> Result<u64> {
    let options =
        ReadOptions { until: Some(stream.tail().await?), until_or_later: true, ..Default::default() };
    let (mut reader, mut sum) = (stream.reader(options).await?, 0);
    while let Some(batch) = reader.next_batch().await? {
        sum += batch.iter().map(|it| u64::from(Checksum::of(it.event.payload()).0)).sum::<u64>();
    }
    Ok(sum)
}

/// About 800 bytes, with the random ids and cryptograms that a real one has.
fn payment(rng: &mut Rng, number: usize) -> (String, Vec<u8>) {
    let (card, shop) = (rng.u64(..5000), (300.0 * rng.f64().powi(2)) as usize);
    let (mut of_card, (city, country, currency)) = (
        Rng::with_seed(card),
        [("London", "GB", "GBP"), ("Leeds", "GB", "GBP"), ("Paris", "FR", "EUR"), ("Kraków", "PL", "PLN")]
            [shop % 4],
    );
    let (seconds, millis) = (number / 20, number % 20 * 50);
    let payment = json!({
        "payment_id": format!("{:032x}", rng.u128(..)), "schema_version": 3, "type": "authorization",
        "occurred_at": format!("2027-01-01T{:02}:{:02}:{:02}.{millis:03}+00:00", seconds / 3600 % 24, seconds / 60 % 60, seconds % 60),
        "card": {
            "id": format!("card-{card:06}"), "token": format!("tok_{:024x}", of_card.u128(..1 << 96)),
            "bin": of_card.choice(["424242", "555555", "400005"]), "last4": format!("{:04}", of_card.u32(..10_000)),
            "expiry": format!("{:02}/{}", of_card.u8(1..13), of_card.u8(27..32)), "funding": of_card.choice(["debit", "credit"]),
        },
        "customer": { "id": format!("cus-{card:06}"), "email": format!("customer{card:06}@example.com") },
        "amount": { "cents": rng.u32(100..20_000), "currency": currency }, "merchant_id": format!("m-{shop:05}"),
        "terminal": {
            "id": format!("t-{shop:05}-{}", rng.u8(..4)), "model": "countertop-v2", "firmware": format!("4.12.{}", shop % 3),
            "city": city, "country": country, "ip": format!("10.{}.{}.{}", shop % 250, shop % 7, rng.u8(10..14)),
        },
        "entry_mode": rng.choice(["contactless", "contactless", "chip", "wallet"]),
        "emv": {
            "aid": "A0000000031010", "atc": rng.u32(..2000), "arqc": format!("{:016X}", rng.u64(..)),
            "tvr": "0000008000", "cvm": rng.choice(["none", "pin", "device"]),
        },
        "auth": {
            "code": format!("{:06}", rng.u32(..1_000_000)), "stan": number % 1_000_000,
            "rrn": (700_100_000_000 + number).to_string(), "response": "00", "avs": "not_checked", "cvv": "not_checked",
        },
        "trace_id": format!("{:032x}", rng.u128(..)),
    });
    (format!("card-{card:06}"), payment.to_string().into())
}

fn noise(rng: &mut Rng, number: usize) -> (String, Vec<u8>) {
    let mut payload = vec![0; 800];
    rng.fill(&mut payload);
    (format!("card-{:06}", number % 5000), payload)
}

fn compression(size: usize) -> Result<()> {
    let count = 200_000 * size;
    for (kind, make) in [("payments", payment as fn(&mut Rng, usize) -> _), ("random bytes", noise)] {
        let mut rng = Rng::with_seed(1);
        let events = Vec::from_iter((0..count).map(|number| make(&mut rng, number)));
        let bytes: usize = events.iter().map(|(_, payload)| payload.len()).sum();
        for flags in [&["--no-compression"][..], &[]] {
            let mut site = start(flags)?;
            let stream = site.create_stream("events", StreamSettings::default())?;
            let (cpu, sum) = (cpu_of(&site, Role::Host)?, write(&site, &stream, events.iter().cloned())?);
            await_tiering(&site)?;
            let cpu = (cpu_of(&site, Role::Host)? - cpu) / count as u32;
            let each = (stored_bytes(&site)? / count as u64, bytes / count);
            print!("{count} {kind} {flags:?}: {} bytes for {}, hosts {cpu:.2?} each; cold", each.0, each.1);
            for latency in [0, 30].map(Duration::from_millis) {
                site.restart(&[Role::Host])?;
                site.wait_until_whole()?;
                site.set_storage(Conditions { latency, ..Conditions::default() })?;
                let began = Instant::now();
                ensure!(site.run(read(&stream))? == sum, "the events are not those that were written");
                print!(" {:.0} MB/s at {latency:?}", bytes as f64 / 1e6 / began.elapsed().as_secs_f64());
            }
            println!();
        }
    }
    Ok(())
}

/// Prints the cores that the servers use while `work` lasts, and the longest wait of a steady writer.
fn watch(site: &Site, steady: &Load, what: &str, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let cpu = || anyhow::Ok([cpu_of(site, Role::Host)?, cpu_of(site, Role::Controller)?]);
    let (before, began, _) = (cpu()?, Instant::now(), steady.take_longest_wait());
    work()?;
    std::thread::sleep(WATCHED_FOR.saturating_sub(began.elapsed()));
    let after = cpu()?;
    let [hosts, controllers] = [0, 1].map(|it| (after[it] - before[it]).div_duration_f64(began.elapsed()));
    let wait = steady.take_longest_wait();
    println!("{what}: hosts {hosts:.3} cores, controllers {controllers:.3}, longest wait {wait:.0?}");
    Ok(())
}

/// Every stream has a retention and an object, as those of a real cluster would.
fn streams(size: usize) -> Result<()> {
    const EVENTS_PER_S: usize = 1000;
    let (count, mut site) = (10_000 * size - 10, start(&[])?);
    let steady = Load::start(&site, &site.create_stream("steady", StreamSettings::default())?, STEADY);
    watch(&site, &steady, "1 stream", || Ok(()))?;
    let retention = Retention { age: Some(Duration::from_secs(86_400)), bytes: None };
    let create = async |number| {
        let settings = StreamSettings { retention, autoscale: None };
        site.client.create_stream(&format!("small-{number}"), 1, settings).await
    };
    let began = Instant::now();
    let all: Vec<_> = site.run(stream::iter(0..count).map(create).buffered(256).try_collect())?;
    println!("{count} streams were created in {:.1?}", began.elapsed());
    let write_one = async |stream: &Stream| stream.writer().write("key", stream.name().as_str()).await?.await;
    watch(&site, &steady, &format!("{EVENTS_PER_S} events a second, each to another"), || {
        let began = Instant::now();
        for (tenths, streams) in (1..).zip(all.chunks(EVENTS_PER_S / 10)) {
            site.run(try_join_all(streams.iter().map(write_one)))?;
            std::thread::sleep((Duration::from_millis(100) * tenths).saturating_sub(began.elapsed()));
        }
        Ok(())
    })?;
    std::thread::sleep(WATCHED_FOR);
    watch(&site, &steady, "all idle", || Ok(()))?;
    let memory_mb =
        |role| site.nodes(role).flat_map(|it| it.process.memory_bytes()).max().unwrap_or(0) / 1_000_000;
    println!("a host has {} MB, and a controller {} MB", memory_mb(Role::Host), memory_mb(Role::Controller));
    site.host(0).kill()?;
    site.wait_until_replaced(0)?;
    steady.advance(2000)?;
    println!("a host's crash stalled the steady writer for {:.2?}", steady.take_longest_wait());
    for stream in all.iter().step_by(count / 100) {
        let sum = u64::from(Checksum::of(stream.name().as_str().as_bytes()).0);
        ensure!(site.run(read(stream))? == sum, "{} has the wrong events", stream.name());
    }
    steady.stop(&site)?.check(&site)
}

fn table(size: usize) -> Result<()> {
    let (keys, site, mut rng) = (60_000 * size, start(&[])?, Rng::with_seed(1));
    let table = site.run(site.client.create_stream("table", 16, StreamSettings::default()))?;
    let sum = write(&site, &table, (0..keys).map(|key| (key.to_string(), noise(&mut rng, key).1)))?;
    site.run(table.set_compaction(Some(Compaction::default())))?;
    let mut base = anabranch_processes::wait_for("a pass", || site.run(table.compacted_until()))?;
    let mut passes = 0;
    for _ in 0..60 {
        write(&site, &table, [("updated".into(), Vec::new())].into_iter())?;
        std::thread::sleep(Duration::from_secs(1));
        let latest = site.run(table.compacted_until())?.expect("there has been a pass");
        passes += usize::from(std::mem::replace(&mut base, latest) != base);
    }
    ensure!(site.run(read(&table))? == sum, "the table has the wrong events");
    let megabytes = keys * 800 / 1_000_000;
    println!("60 updates in a minute to a table of {megabytes} MB rewrote {} MB", passes * megabytes);
    Ok(())
}

fn readers(size: usize) -> Result<()> {
    let (count, site) = (50 * size, start(&[])?);
    let quiet = site.run(site.client.create_stream("quiet", 256, StreamSettings::default()))?;
    let follow = |_| {
        let quiet = quiet.clone();
        site.env.spawn(async move { quiet.reader(ReadOptions::default()).await?.next_batch().await })
    };
    let readers = Vec::from_iter((0..count).map(follow));
    std::thread::sleep(WATCHED_FOR / 2);
    let before = cpu_time(std::process::id())?;
    std::thread::sleep(WATCHED_FOR);
    let cores = (cpu_time(std::process::id())? - before).div_duration_f64(WATCHED_FOR);
    let began = Instant::now();
    write(&site, &quiet, [("key".into(), b"news".to_vec())].into_iter())?;
    ensure!(site.run(try_join_all(readers))?.iter().all(|it| it.as_ref().is_some_and(|it| it.len() == 1)));
    println!(
        "{count} idle readers of 256 segments take {cores:.3} cores, and all have an event in {:.0?}",
        began.elapsed()
    );
    Ok(())
}
