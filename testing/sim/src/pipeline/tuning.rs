//! The size and settings of a whole cluster. Drawn limits are tiny, so that what is rare in production happens
//! in every run.

use std::time::Duration;

use anabranch_controller::{Limits, SegmentMemory};
use anabranch_ledger::LogSettings;
use fastrand::Rng;

use crate::{Chance, Shape};

#[derive(Clone, Debug)]
pub struct Tuning {
    pub shape: Shape,
    pub hosts: usize,
    pub file_stores: usize,
    pub host: anabranch_host::Settings,
    pub controller: anabranch_controller::Settings,
    /// Gives each host a Kafka listener, with so much.
    pub kafka_memory_bytes: Option<usize>,
    /// For how long the listeners keep idle groups and transactional ids, in place of weeks.
    pub kafka_idle_limit: Option<Duration>,
}

impl Default for Tuning {
    /// Three of everything, with the settings of production but for compression. Tests fill their events with one repeated
    /// byte, so sizes and caps on the storage's bandwidth would mean nothing with it. Drawn settings mostly have it.
    fn default() -> Self {
        let believe_after = LogSettings::default().believe_after;
        Self {
            shape: Shape {
                copies: 3,
                log_servers: 3,
                zones: 1,
                file_bytes: 1 << 20,
                budget_bytes: 1 << 30,
                believe_after,
            },
            hosts: 3,
            file_stores: 1,
            host: anabranch_host::Settings { compresses_objects: false, ..Default::default() },
            controller: Default::default(),
            kafka_memory_bytes: None,
            kafka_idle_limit: None,
        }
    }
}

impl Tuning {
    pub fn draw(rng: &mut Rng) -> Self {
        let shape = Shape::draw(rng);
        let log = crate::ledger::draw_settings(&shape, rng);
        Self {
            hosts: rng.pick(&[1, 2, 2, 3, 3, 4]),
            file_stores: rng.pick(&[1, 1, 2]),
            host: draw_host(&log, rng),
            controller: draw_controller(&log, rng),
            kafka_memory_bytes: None,
            kafka_idle_limit: None,
            shape,
        }
    }
}

pub(super) fn millis(rng: &mut Rng, options: &[u64]) -> Duration {
    Duration::from_millis(rng.pick(options))
}

fn draw_host(log: &LogSettings, rng: &mut Rng) -> anabranch_host::Settings {
    let drawn = anabranch_host::Settings {
        containers: rng.pick(&[1, 1, 2]),
        memory_bytes: rng.pick(&[32 << 10, 256 << 10, 64 << 20]),
        log: log.clone(),
        rpc_timeout: millis(rng, &[500, 1000]),
        gather: millis(rng, &[0, 4, 30]),
        relay_gather: millis(rng, &[0, 1, 20]),
        bulk_window_bytes: log.max_unacknowledged_bytes / rng.pick(&[1, 8]),
        object_bytes: rng.pick(&[200, 2 << 10, 1 << 20]),
        tier_after: millis(rng, &[2000, 10_000]),
        uploads: rng.pick(&[1, 2, 4]),
        page_extents: rng.pick(&[2, 3, 256]),
        cache_for: millis(rng, &[0, 500, 15_000]),
        collect_interval: millis(rng, &[200, 500]),
        marks_for: millis(rng, &[300, 3000, 3_600_000]),
        max_writers: rng.pick(&[4, 1000]),
        ..Default::default()
    };
    // In half of all runs, each of a call's merges is a step of its own.
    let pieces_per_step = if drawn.rpc_timeout.as_secs() == 0 { 1 } else { drawn.pieces_per_step };
    let compresses_objects = !drawn.gather.is_zero();
    anabranch_host::Settings { pieces_per_step, compresses_objects, ..drawn }
}

fn draw_controller(log: &LogSettings, rng: &mut Rng) -> anabranch_controller::Settings {
    let settings = anabranch_controller::Settings {
        rpc_timeout: millis(rng, &[400, 800]),
        report_interval: millis(rng, &[200, 500]),
        takeover_timeout: millis(rng, &[3000, 5000]),
        settle_time: millis(rng, &[300, 5000]),
        retire_time: millis(rng, &[500, 120_000]),
        sweep_interval: millis(rng, &[100, 1000]),
        outcome_memory: millis(rng, &[500, 600_000, 600_000]),
        retention_interval: millis(rng, &[300, 1000]),
        retention_patience: millis(rng, &[0, 3000]),
        sample_interval: millis(rng, &[100, 300]),
        map_wait: millis(rng, &[200, 2000]),
        master_key_interval: millis(rng, &[3000, 3_600_000]),
        host_calls_per_s: rng.pick(&[100, 4000]),
        log_writes_per_s: rng.pick(&[50, 500]),
        shed_after: millis(rng, &[1000, 30_000]),
        least_hot_bytes_per_s: 0,
        limits: Limits {
            retention_cuts: rng.pick(&[2, 2048]),
            open_transactions: rng.pick(&[12, 100_000]),
            queue_weight: rng.pick(&[16, 1_000_000, 1_000_000]),
            unmerged_bytes: rng.pick(&[1, 2000, 1 << 30]),
            batch_weight: rng.pick(&[1, 5, 20_000]),
            ..Limits::default()
        },
        log: log.clone(),
        ..Default::default()
    };
    // Far shorter than any client trusts a map for, so that every kind of client meets forgotten segments.
    let memory = settings.retention_patience / 3;
    anabranch_controller::Settings {
        segment_memory: SegmentMemory { usual: memory, least: memory },
        ..settings
    }
}
