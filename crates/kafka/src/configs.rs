//! A topic's configuration as Kafka's clients see it, and what the store makes of it.
//!
//! The controller keeps whatever was set, since programs check that they get it back. But a limit that is in force is kept
//! only in the stream's own settings, which native clients can change too. So what is shown is what really holds.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_client::{TopicDescription, TopicSettings};
use anabranch_model::{Compaction, Level, Retention};
use anabranch_records::MAX_BATCH_BYTES;
use kafka_protocol::ResponseError as Code;

use crate::failure::{Failure, Outcome};

const POLICY: &str = TopicSettings::POLICY;
const RETENTION_MS: &str = "retention.ms";
/// For each partition. The stream's own limit is their sum.
const RETENTION_BYTES: &str = TopicSettings::RETENTION_BYTES;
const TOMBSTONES_MS: &str = "delete.retention.ms";
const MIN_LAG_MS: &str = TopicSettings::MIN_COMPACTION_LAG_MS.0;
const MAX_MESSAGE_BYTES: &str = "max.message.bytes";
const TIMESTAMP_TYPE: &str = "message.timestamp.type";
/// They delay a pass of compaction.
const PACE: [(&str, u64); 4] = [
    TopicSettings::MIN_COMPACTION_LAG_MS,
    TopicSettings::MAX_COMPACTION_LAG_MS,
    TopicSettings::SEGMENT_MS,
    TopicSettings::SEGMENT_BYTES,
];
const COMPACT: &str = "compact";
const DELETE: &str = "delete";
const NO_LIMIT: &str = "-1";

/// Those that are shown though they have not been set.
pub fn defaults() -> impl Iterator<Item = (&'static str, String)> {
    let usual = [
        (RETENTION_MS, NO_LIMIT.into()),
        (RETENTION_BYTES, NO_LIMIT.into()),
        (POLICY, DELETE.into()),
        (TOMBSTONES_MS, Compaction::default().keep_tombstones.as_millis().to_string()),
        (MAX_MESSAGE_BYTES, MAX_BATCH_BYTES.to_string()),
        (TIMESTAMP_TYPE, "CreateTime".into()),
        ("compression.type", "producer".into()),
        ("min.insync.replicas", "1".into()),
    ];
    usual.into_iter().chain(PACE.map(|(name, value)| (name, value.to_string())))
}

/// Those that have been set.
#[derive(Clone, Default)]
pub struct Configs {
    pub values: BTreeMap<String, String>,
    /// A setting has been named that decides whether the topic is compacted. No other starts that.
    may_start_compaction: bool,
}

impl Configs {
    pub fn of(topic: &TopicDescription) -> Self {
        let (Retention { age, bytes }, TopicSettings { configs, compaction }) =
            (topic.retention, &topic.settings);
        let mut shown = Self { values: configs.clone(), may_start_compaction: false };
        let is_policy_true = match compaction {
            Some(_) => shown.has_policy(COMPACT),
            None if shown.has_policy(DELETE) => true,
            // Until an upgrade is finalised, a lag keeps a topic from being compacted.
            None => {
                topic.retention == Retention::default() && (!shown.has_policy(COMPACT) || shown.has_lag())
            }
        };
        if !is_policy_true {
            shown.show(POLICY, Some(if compaction.is_some() { COMPACT } else { DELETE }));
            // A native client has changed it, and may have lifted limits whose text release 0.4.0 kept.
            shown.values.retain(|name, _| ![RETENTION_MS, RETENTION_BYTES].contains(&name.as_str()));
        }
        if let Some(it) = compaction.filter(|it| !is_policy_true || *it != shown.compaction()) {
            shown.show(TOMBSTONES_MS, Some(it.keep_tombstones.as_millis()));
        }
        if shown.has_policy(DELETE) {
            shown.show_limit(RETENTION_MS, age.map(|age| age.as_millis() as u64));
            if compaction.is_none() {
                shown.show_limit(RETENTION_BYTES, bytes.map(|it| it / u64::from(topic.partitions())));
            }
        }
        shown
    }

    /// Without a value, it goes back to its default. A name that means nothing here is kept and ignored, since each release
    /// of Kafka adds some, and a mirror passes on a topic's settings all together or not at all.
    pub fn set(&mut self, name: &str, value: Option<&str>) -> Outcome<()> {
        let text = value.map(str::trim);
        let is_within = |least: i64, most: usize| {
            text.is_none_or(|text| {
                text.parse().is_ok_and(|it: i64| it >= least && it.max(0) as u64 <= most as u64)
            })
        };
        let is_policy = |it: &str| [COMPACT, DELETE].contains(&it.trim());
        let is_count =
            [TOMBSTONES_MS, MAX_MESSAGE_BYTES].contains(&name) || PACE.iter().any(|it| it.0 == name);
        let objection = match name {
            POLICY if !text.is_none_or(|it| it.is_empty() || it.split(',').all(is_policy)) => {
                "must be compact, delete, both or empty"
            }
            RETENTION_MS | RETENTION_BYTES if !is_within(-1, usize::MAX) => {
                "must be a whole number, or -1 for no limit"
            }
            _ if is_count && !is_within(0, usize::MAX) => "must be a whole number",
            // Many clusters allow more than they need, and their topics could otherwise not be mirrored.
            MAX_MESSAGE_BYTES if !is_within(0, MAX_BATCH_BYTES) => return self.set(name, None),
            TIMESTAMP_TYPE if text.is_some_and(|it| it != "CreateTime") => "can only be CreateTime here",
            _ => {
                self.may_start_compaction |= [POLICY, RETENTION_MS, MIN_LAG_MS].contains(&name);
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

    /// What is stored for a new topic, or in place of those of the `present` one.
    ///
    /// A stream has either retention or compaction. So one that asks for both gets its limit of age. With only a limit of
    /// bytes it is compacted if it still can be, and with neither it stays free to delete. Either way it keeps all that Kafka would.
    pub fn to_settings(
        &self,
        partitions: u32,
        present: Option<&TopicDescription>,
        level: Level,
    ) -> Outcome<(Retention, TopicSettings)> {
        let was_compacted = present.is_some_and(|it| it.settings.compaction.is_some());
        let has_base = present.is_some_and(|it| it.head.places[0].is_compacted());
        let has_expired = present.is_some_and(|it| it.first_offsets.iter().any(|first| *first > 0));
        let deletes = self.has_policy(DELETE);
        let age = self.number(RETENTION_MS).filter(|_| deletes).map(Duration::from_millis);
        let is_compacted = self.has_policy(COMPACT)
            && (was_compacted || self.may_start_compaction)
            && !(deletes && (age.is_some() || has_expired))
            && (!deletes || was_compacted || self.number(RETENTION_BYTES).is_some())
            // A controller of release 0.4.0 would not wait.
            && (!self.has_lag() || level >= Level(4));
        let sum = |each: u64| {
            let unchanged =
                present.and_then(|it| it.retention.bytes).filter(|it| it / u64::from(partitions) == each);
            unchanged.unwrap_or(each.saturating_mul(partitions.into()))
        };
        let bytes = self.number(RETENTION_BYTES).filter(|_| deletes && !is_compacted).map(sum);
        let retention = Retention { age, bytes };
        if (has_base && retention != Retention::default()) || (has_expired && is_compacted) {
            let why =
                "a topic that has lost records to either retention or compaction cannot change to the other";
            return Err(Failure::new(Code::InvalidConfig, why));
        }
        let mut configs = self.values.clone();
        configs.retain(|name, _| {
            !(name == RETENTION_MS && age.is_some() || name == RETENTION_BYTES && bytes.is_some())
        });
        Ok((retention, TopicSettings { configs, compaction: is_compacted.then(|| self.compaction()) }))
    }

    pub fn is_only_compacted(&self) -> bool {
        self.has_policy(COMPACT) && !self.has_policy(DELETE)
    }

    fn compaction(&self) -> Compaction {
        self.number(TOMBSTONES_MS)
            .map(|ms| Compaction { keep_tombstones: Duration::from_millis(ms) })
            .unwrap_or_default()
    }

    fn has_lag(&self) -> bool {
        self.number(MIN_LAG_MS) > Some(0)
    }

    pub fn has_policy(&self, policy: &str) -> bool {
        self.values.get(POLICY).map_or(DELETE, String::as_str).contains(policy)
    }

    fn number(&self, name: &str) -> Option<u64> {
        self.values.get(name)?.parse().ok()
    }

    /// It stays -1 if it was set to that.
    fn show_limit(&mut self, name: &str, limit: Option<u64>) {
        if self.number(name) != limit {
            self.show(name, limit);
        }
    }

    fn show(&mut self, name: &str, value: Option<impl ToString>) {
        match value {
            Some(value) => self.values.insert(name.into(), value.to_string()),
            None => self.values.remove(name),
        };
    }
}
