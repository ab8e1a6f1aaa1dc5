//! A topic's configuration as Kafka's clients see it, and what the store makes of it.
//!
//! The controller keeps whatever was set, since programs check that they get it back. Retention and compaction are the
//! stream's own settings, which native clients can change too, so those are always shown as they really are.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_client::{TopicDescription, TopicSettings};
use anabranch_model::{Compaction, Retention};
use anabranch_records::MAX_BATCH_BYTES;
use kafka_protocol::ResponseError as Code;

use crate::failure::{Failure, Outcome};

const POLICY: &str = "cleanup.policy";
const RETENTION_MS: &str = "retention.ms";
/// For each partition. The store limits their sum.
const RETENTION_BYTES: &str = "retention.bytes";
const TOMBSTONES_MS: &str = "delete.retention.ms";
const COMPACTION_LAG_MS: &str = "min.compaction.lag.ms";
const MAX_MESSAGE_BYTES: &str = "max.message.bytes";
const TIMESTAMP_TYPE: &str = "message.timestamp.type";
const COMPACT: &str = "compact";
const DELETE: &str = "delete";
const MAX_VALUE_BYTES: usize = 64;

/// They concern a Kafka broker's files, copies and checks. None changes what a consumer gets of a record that was taken.
const IGNORED: [&str; 28] = [
    "compression.gzip.level",
    "compression.lz4.level",
    "compression.type",
    "compression.zstd.level",
    "file.delete.delay.ms",
    "flush.messages",
    "flush.ms",
    "follower.replication.throttled.replicas",
    "index.interval.bytes",
    "leader.replication.throttled.replicas",
    "local.retention.bytes",
    "local.retention.ms",
    "max.compaction.lag.ms",
    "message.downconversion.enable",
    "message.format.version",
    "message.timestamp.after.max.ms",
    "message.timestamp.before.max.ms",
    "message.timestamp.difference.max.ms",
    "min.cleanable.dirty.ratio",
    "min.insync.replicas",
    "preallocate",
    "remote.log.copy.disable",
    "remote.storage.enable",
    "segment.bytes",
    "segment.index.bytes",
    "segment.jitter.ms",
    "segment.ms",
    "unclean.leader.election.enable",
];

pub fn defaults() -> [(&'static str, String); 8] {
    [
        (RETENTION_MS, "-1".into()),
        (RETENTION_BYTES, "-1".into()),
        (POLICY, DELETE.into()),
        (TOMBSTONES_MS, Compaction::default().keep_tombstones.as_millis().to_string()),
        (COMPACTION_LAG_MS, "0".into()),
        (MAX_MESSAGE_BYTES, MAX_BATCH_BYTES.to_string()),
        (TIMESTAMP_TYPE, "CreateTime".into()),
        ("compression.type", "producer".into()),
    ]
}

/// Those that have been set.
#[derive(Clone, Default, PartialEq)]
pub struct Configs(pub BTreeMap<String, String>);

impl Configs {
    pub fn of(topic: &TopicDescription) -> Self {
        let TopicSettings { configs, compaction } = &topic.settings;
        let mut shown = Self(configs.clone());
        let (retention, stored) = shown.to_settings(topic.partitions());
        if stored.compaction != *compaction {
            let policy = if compaction.is_some() { COMPACT } else { DELETE };
            shown.0.insert(POLICY.into(), policy.into());
            shown.0.remove(COMPACTION_LAG_MS);
            shown.show(TOMBSTONES_MS, compaction.map(|it| it.keep_tombstones.as_millis()));
        }
        if retention != topic.retention || stored.compaction != *compaction {
            if topic.retention != Retention::default() && !shown.has_policy(DELETE) {
                shown.0.insert(POLICY.into(), format!("{COMPACT},{DELETE}"));
            }
            shown.show(RETENTION_MS, topic.retention.age.map(|age| age.as_millis()));
            shown.show(RETENTION_BYTES, topic.retention.bytes.map(|it| it / u64::from(topic.partitions())));
        }
        shown
    }

    /// Without a value, it goes back to its default.
    pub fn set(&mut self, name: &str, value: Option<&str>) -> Outcome<()> {
        let text = value.map(str::trim);
        let is_within = |least: i64, most: usize| {
            text.is_none_or(|text| {
                text.parse().is_ok_and(|it: i64| it >= least && it.max(0) as u64 <= most as u64)
            })
        };
        let is_policy = |it: &str| [COMPACT, DELETE].contains(&it.trim());
        let objection: String = match name {
            _ if text.is_some_and(|text| text.len() > MAX_VALUE_BYTES) => "is too long".into(),
            POLICY if !text.is_none_or(|it| it.split(',').all(is_policy)) => {
                "must be compact, delete or both".into()
            }
            RETENTION_MS | RETENTION_BYTES if !is_within(-1, usize::MAX) => {
                "must be a whole number, or -1 for no limit".into()
            }
            TOMBSTONES_MS | COMPACTION_LAG_MS | MAX_MESSAGE_BYTES if !is_within(0, usize::MAX) => {
                "must be a whole number".into()
            }
            // Many clusters allow more than they need, and their topics could otherwise not be mirrored.
            MAX_MESSAGE_BYTES if !is_within(0, MAX_BATCH_BYTES) => return self.set(name, None),
            TIMESTAMP_TYPE if text.is_some_and(|it| it != "CreateTime") => {
                "can only be CreateTime here".into()
            }
            _ if !IGNORED.contains(&name) && defaults().iter().all(|(known, _)| *known != name) => {
                "is not a setting that a topic has here".into()
            }
            _ => {
                self.show(name, text);
                return Ok(());
            }
        };
        Err(Failure::new(Code::InvalidConfig, format!("{name} {objection}")))
    }

    /// Adds items to the one setting that is a list, or takes them out.
    pub fn change_list(&mut self, name: &str, items: &str, is_addition: bool) -> Outcome<()> {
        if name != POLICY {
            return Err(Failure::new(Code::InvalidConfig, format!("only {POLICY} is a list here")));
        }
        Self::default().set(POLICY, Some(items))?;
        let stays = |it: &&str| if items.contains(it) { is_addition } else { self.has_policy(it) };
        self.set(POLICY, Some(&Vec::from_iter([COMPACT, DELETE].into_iter().filter(stays)).join(",")))
    }

    /// A stream has either retention or compaction, and a pass spares nothing for being new. Keeping more is always allowed.
    pub fn to_settings(&self, partitions: u32) -> (Retention, TopicSettings) {
        let number = |name| self.0.get(name).and_then(|value| value.parse::<u64>().ok());
        let limit = |name| number(name).filter(|_| self.has_policy(DELETE));
        let retention = Retention {
            age: limit(RETENTION_MS).map(Duration::from_millis),
            bytes: limit(RETENTION_BYTES).map(|bytes| bytes.saturating_mul(partitions.into())),
        };
        let compaction =
            number(TOMBSTONES_MS).map(|ms| Compaction { keep_tombstones: Duration::from_millis(ms) });
        let is_compacted = !self.has_policy(DELETE) && number(COMPACTION_LAG_MS).unwrap_or(0) == 0;
        let compaction = is_compacted.then(|| compaction.unwrap_or_default());
        (retention, TopicSettings { configs: self.0.clone(), compaction })
    }

    pub fn allows_deletion(&self) -> bool {
        self.has_policy(DELETE)
    }

    pub fn has_policy(&self, policy: &str) -> bool {
        self.0.get(POLICY).map_or(DELETE, String::as_str).contains(policy)
    }

    fn show(&mut self, name: &str, value: Option<impl ToString>) {
        match value {
            Some(value) => self.0.insert(name.into(), value.to_string()),
            None => self.0.remove(name),
        };
    }
}
