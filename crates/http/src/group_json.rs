//! Reader groups and their keyed state as JSON, the same over HTTP as from the command line.

use std::time::{Duration, UNIX_EPOCH};

use anabranch_client::{GroupDescription, KeyState};
use anabranch_model::{Cut, EventId, GroupName, Timestamp, Token};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};

/// RFC 3339 ends with the year 9999.
const LAST_DATE: Duration = Duration::from_secs(Timestamp::LATEST.0 / 1_000_000);

pub fn skip(group: &GroupName, event: EventId, may_be_stored: bool) -> Value {
    json!({ "group": group, "skipped": event.to_string(), "may_be_stored": may_be_stored })
}

pub fn group(group: &GroupDescription) -> Value {
    let mut json = json!(group);
    json["position"] = json!(position(group).to_string());
    json["start"] = json!(group.start.clone().map(|start| Token::from(start).to_string()));
    json["other_sources"] = group.other_sources.iter().map(|source| json!(source.stream)).collect();
    json["skipped"] = group.skipped.iter().map(|event| json!(event.to_string())).collect();
    json["lag_limit_seconds"] = json!(group.lag_limit_seconds());
    for (at, member) in group.members.iter().enumerate() {
        json["members"][at]["last_commit"] = json!(member.last_commit.map(date));
        json["members"][at]["commit_every"] = json!(member.commit_every.as_secs_f64());
    }
    json
}

/// What it has committed, in all its sources.
pub fn position(group: &GroupDescription) -> Token {
    Token(Cut { positions: group.sources().into_iter().map(|source| source.position).collect() })
}

pub fn reset(before: Option<&GroupDescription>, after: &GroupDescription, is_dry_run: bool) -> Value {
    json!({ "dry_run": is_dry_run, "before": before.map(group), "after": group(after) })
}

pub fn key_state(KeyState { value, expires_at, timers }: &KeyState) -> Value {
    let timers = Vec::from_iter(timers.iter().copied().map(date));
    let mut json = json!({ "expires_at": expires_at.map(date), "timers": timers });
    match value {
        Some(value) => text_or_base64(&mut json, "value", value),
        None => json["value"] = Value::Null,
    }
    json
}

/// Adds a field to an object. Its name ends in `_base64` unless the bytes are text.
pub fn text_or_base64(object: &mut Value, name: &str, bytes: &[u8]) {
    match str::from_utf8(bytes) {
        Ok(text) => object[name] = json!(text),
        Err(_) => object[format!("{name}_base64")] = json!(BASE64_STANDARD.encode(bytes)),
    }
}

pub fn date(at: Timestamp) -> String {
    humantime::format_rfc3339_micros(UNIX_EPOCH + Duration::from_micros(at.0).min(LAST_DATE)).to_string()
}
