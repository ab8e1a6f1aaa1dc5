//! Reads a workload. Each key is taken out of the file as it is used, so one that is left over is an error.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use toml::{Table, Value};

use super::numbers::{Amount, Count, Many, Megabytes, Millis, Seconds, Share, Whole, unless_zero};
use super::{
    Audit, Autoscale, Burst, Catchup, Hot, Limits, Mode, Rate, Source, Stage, Stages, Terminals, Workload,
};

const DEFAULTS: &str = r#"
    seed = 1
    duration_s = 60
    hosts = 3
    client_machines = 0
    zones = 1
    log_budget_mb = 0
    memory_mb = 0
    retention_s = 0
    load = [[0, 10000]]
    burst = []
    writers = 1000
    clients = 16
    cold_start = false
    writer_life_s = 0
    accounts = 1000000
    zipf = 0
    hot = []
    event_bytes = [[1, 1000, 1000]]
    direct_share = 0
    stages = [[4, 10000, "worker", true], [4, 10000, "worker", true], [4, 10000, "worker", true]]
    audit = []
    abort_share = 0
    abandon_share = 0
    state = false
    txn_timeout_s = 60
    segments = [[0, 16]]
    autoscale = []
    tail_readers = 0
    catchup = []
    faults = []
    ack_p99_ms = 20
    ack_p999_ms = 0
    commit_p99_ms = 250
    read_p99_ms = 0
    end_to_end_p99_ms = 0
    stall_s = 3
    commit_stall_s = 0
    recover_s = 10
"#;

/// A history counts time, events and attempts in 32 bits.
const LONGEST_RUN: Duration = Duration::from_secs(10 * 3600);
const MOST_RECORDS: f64 = 1e9;

impl Workload {
    pub fn new(source: Source) -> Result<Self> {
        let factor = source.load_factor;
        ensure!(factor > 0.0 && factor.is_finite(), "the load factor must be above 0");
        let mut keys = Keys(DEFAULTS.parse().expect("the defaults are TOML"));
        keys.0.extend(source.toml.parse::<Table>()?);
        let seed = seed(keys.take("seed")?)?;
        let segments: Vec<(Seconds, Count)> = keys.take("segments")?;
        let catchups: Vec<(Seconds, Whole, Seconds)> = keys.take("catchup")?;
        let catchup = |(start, stream, within): (Seconds, Whole, Seconds)| Catchup {
            start: start.0,
            stream: stream.0,
            within: within.0,
        };
        let autoscale = |(min, max, rate, react): (Count, Count, Amount, Seconds)| Autoscale {
            min_segments: min.0,
            max_segments: max.0,
            events_per_s: rate.0 * factor,
            react: react.0,
        };
        let workload = Self {
            seed: source.seed.unwrap_or(seed),
            duration: keys.take::<Seconds>("duration_s")?.0,
            hosts: keys.take::<Count>("hosts")?.0,
            client_machines: keys.take::<Whole>("client_machines")?.0,
            zones: keys.take::<Count>("zones")?.0,
            log_budget_bytes: unless_zero(keys.take::<Megabytes>("log_budget_mb")?.0),
            memory_bytes: unless_zero(keys.take::<Megabytes>("memory_mb")?.0),
            retention: unless_zero(keys.take::<Seconds>("retention_s")?.0),
            terminals: terminals(&mut keys, factor)?,
            stages: stages(&mut keys)?,
            segments: segments.into_iter().map(|(at, count)| (at.0, count.0)).collect(),
            autoscale: keys.take_unless_empty("autoscale")?.map(autoscale),
            tail_readers: keys.take::<Whole>("tail_readers")?.0,
            catchups: catchups.into_iter().map(catchup).collect(),
            faults: keys.take("faults")?,
            limits: limits(&mut keys)?,
            source,
        };
        if let Some(key) = keys.0.keys().next() {
            bail!("`{key}` is not a key of a workload");
        }
        workload.validate().map(|()| workload)
    }

    fn validate(&self) -> Result<()> {
        let end = self.drain_deadline();
        ensure!(!self.duration.is_zero(), "duration_s must be above 0");
        ensure!(end <= LONGEST_RUN, "a run and its drain may take {LONGEST_RUN:?} at most");
        ensure!(self.hosts == 1 || self.hosts >= 3, "hosts must be at least 3, or 1 to measure one host");
        ensure!(self.zones <= self.hosts, "each zone needs a host");
        let events = self.terminals.rate.events_before(self.duration.as_secs_f64());
        let spread = (f64::from(self.terminals.clients) / f64::from(self.terminals.writers)).max(1.0);
        ensure!(events * spread <= MOST_RECORDS, "that is more events than a history can hold");
        let workers: f64 = self.stages.rows.iter().map(|stage| f64::from(stage.workers)).sum();
        let fits = |stage: &Stage| end.div_duration_f64(stage.commit_every) * workers <= MOST_RECORDS;
        ensure!(self.stages.rows.iter().all(fits), "that is more transactions than a history can hold");
        ensure!(ascends_from_zero(self.segments.iter().map(|row| row.0)), "segments must ascend from t = 0");
        ensure!(self.segments.iter().all(|row| row.0 < end), "a row of segments comes after the run");
        if let Some(autoscale) = self.autoscale {
            ensure!(self.segments.len() == 1, "with autoscale, segments has one row");
            ensure!(autoscale.min_segments <= autoscale.max_segments, "autoscale's min is above its max");
            ensure!(autoscale.events_per_s > 0.0, "autoscale's rate must be above 0");
        }
        for catchup in &self.catchups {
            ensure!(catchup.stream <= self.last_stream(), "catchup: there is no stream {}", catchup.stream);
            ensure!(catchup.start < end, "a row of catchup comes after the run");
        }
        let mut faults = self.faults.iter().zip(1..);
        faults.try_for_each(|(fault, number)| fault.validate(self).with_context(|| format!("fault {number}")))
    }
}

struct Keys(Table);

impl Keys {
    fn take<T: DeserializeOwned>(&mut self, key: &str) -> Result<T> {
        self.0.remove(key).expect("every key has a default").try_into().with_context(|| format!("`{key}`"))
    }

    fn take_unless_empty<T: DeserializeOwned>(&mut self, key: &str) -> Result<Option<T>> {
        match self.0[key].as_array().is_some_and(Vec::is_empty) {
            true => self.take::<Value>(key).map(|_| None),
            false => self.take(key).map(Some),
        }
    }
}

fn seed(value: Value) -> Result<u64> {
    match value {
        Value::Integer(seed) => Ok(seed as u64),
        Value::Float(seed) if seed.fract() == 0.0 => Ok(seed as i64 as u64),
        Value::Float(seed) => Ok(seed.to_bits()),
        _ => bail!("seed must be a number"),
    }
}

fn ascends_from_zero(mut times: impl Iterator<Item = Duration>) -> bool {
    times.next() == Some(Duration::ZERO) && times.is_sorted()
}

fn terminals(keys: &mut Keys, factor: f64) -> Result<Terminals> {
    let load: Vec<(Seconds, Amount)> = keys.take("load")?;
    ensure!(ascends_from_zero(load.iter().map(|row| row.0.0)), "load must ascend from t = 0");
    let load: Vec<_> = load.iter().map(|(at, rate)| (at.0.as_secs_f64(), rate.0 * factor)).collect();

    let burst: Option<(Millis, Millis, Share)> = keys.take_unless_empty("burst")?;
    let burst =
        burst.map(|(period, width, share)| Burst { period: period.0, width: width.0, share: share.0 });
    let fits = |burst: Burst| !burst.period.is_zero() && burst.width <= burst.period;
    ensure!(burst.is_none_or(fits), "a burst's period must be above 0, and at least its width");

    let sizes: Vec<(Amount, Count, Count)> = keys.take("event_bytes")?;
    ensure!(sizes.iter().any(|row| row.0.0 > 0.0), "event_bytes needs a row with a weight above 0");
    let fits = |(_, min, max): &(Amount, Count, Count)| [64, min.0, max.0, 1 << 20].is_sorted();
    ensure!(sizes.iter().all(fits), "event_bytes needs 64 <= min <= max <= 1048576");

    let accounts = keys.take::<Many>("accounts")?.0;
    Ok(Terminals {
        rate: Rate::new(&load),
        burst,
        writers: keys.take::<Count>("writers")?.0,
        clients: keys.take::<Count>("clients")?.0,
        cold_start: keys.take("cold_start")?,
        writer_life: unless_zero(keys.take::<Seconds>("writer_life_s")?.0),
        accounts,
        zipf: keys.take::<Amount>("zipf")?.0,
        hot: hot(keys, accounts)?,
        event_bytes: sizes.iter().map(|(weight, min, max)| (weight.0, min.0..=max.0)).collect(),
        direct_share: keys.take::<Share>("direct_share")?.0,
    })
}

fn hot(keys: &mut Keys, accounts: u64) -> Result<Vec<Hot>> {
    let row = |(from, until, count, share, drift): (Seconds, Seconds, Many, Share, Seconds)| Hot {
        span: from.0..until.0,
        accounts: count.0,
        share: share.0,
        drift: unless_zero(drift.0),
    };
    let mut rows: Vec<_> = keys.take::<Vec<_>>("hot")?.into_iter().map(row).collect();
    rows.sort_by_key(|row| row.span.start);
    let ends = rows.iter().flat_map(|row| [row.span.start, row.span.end]);
    ensure!(ends.is_sorted(), "rows of hot must not overlap, or end before they start");
    ensure!(rows.iter().all(|row| row.accounts <= accounts), "hot picks more accounts than there are");
    Ok(rows)
}

fn stages(keys: &mut Keys) -> Result<Stages> {
    let row = |(workers, every, mode, rekey): (Count, Millis, Mode, bool)| Stage {
        workers: workers.0,
        commit_every: every.0,
        mode,
        rekey,
    };
    let audit: Option<(Share, Count)> = keys.take_unless_empty("audit")?;
    let stages = Stages {
        rows: keys.take::<Vec<_>>("stages")?.into_iter().map(row).collect(),
        audit: audit.map(|(share, segments)| Audit { share: share.0, segments: segments.0 }),
        abort_share: keys.take::<Share>("abort_share")?.0,
        abandon_share: keys.take::<Share>("abandon_share")?.0,
        state: keys.take("state")?,
        txn_timeout: keys.take::<Seconds>("txn_timeout_s")?.0,
    };
    ensure!(stages.rows.iter().all(|row| !row.commit_every.is_zero()), "commit_ms must be above 0");
    ensure!(
        stages.abort_share + stages.abandon_share <= 1.0,
        "abort_share and abandon_share add up to over 1"
    );
    ensure!(!stages.txn_timeout.is_zero(), "txn_timeout_s must be above 0");
    Ok(stages)
}

fn limits(keys: &mut Keys) -> Result<Limits> {
    let mut millis = |key| keys.take::<Millis>(key).map(|limit| unless_zero(limit.0));
    Ok(Limits {
        ack_p99: millis("ack_p99_ms")?,
        ack_p999: millis("ack_p999_ms")?,
        commit_p99: millis("commit_p99_ms")?,
        read_p99: millis("read_p99_ms")?,
        end_to_end_p99: millis("end_to_end_p99_ms")?,
        stall: unless_zero(keys.take::<Seconds>("stall_s")?.0),
        commit_stall: unless_zero(keys.take::<Seconds>("commit_stall_s")?.0),
        recover: keys.take::<Seconds>("recover_s")?.0,
    })
}
