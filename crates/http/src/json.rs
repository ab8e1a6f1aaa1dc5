//! Events and streams as JSON, the same over HTTP as from the command line.

use std::borrow::Cow;

use anabranch_client::{SegmentDescription, StoredEvent, StreamDescription, StreamSummary};
use anabranch_model::{Error, Result, Sequence, StreamSettings, Timestamp};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use serde_json::{Value, json};

/// An event as it was given. What is missing is left to whoever writes it.
#[derive(Debug, Default, PartialEq)]
pub struct Given<'a> {
    pub key: Option<Cow<'a, [u8]>>,
    pub payload: Cow<'a, [u8]>,
    pub time: Option<Timestamp>,
    pub sequence: Option<Sequence>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = r#"an object such as {"key": "k", "data": "text"}"#)]
struct JsonEvent<'a> {
    key: Option<String>,
    key_base64: Option<String>,
    #[serde(borrow)]
    data: Option<&'a RawValue>,
    data_base64: Option<String>,
    time_us: Option<Timestamp>,
    sequence: Option<Sequence>,
    #[serde(default, rename = "stored")]
    _stored: IgnoredAny,
}

/// Takes what [`event`] gives, too.
pub fn parse_event(record: &[u8]) -> Result<Given<'static>> {
    let event: JsonEvent = serde_json::from_slice(record).map_err(invalid)?;
    let text = |data: &RawValue| match data.get().starts_with('"') {
        true => serde_json::from_str(data.get()).map_err(invalid),
        false => Ok(data.get().to_owned()),
    };
    let payload = either("data", event.data.map(text).transpose()?, event.data_base64)?;
    Ok(Given {
        key: either("key", event.key, event.key_base64)?.map(Cow::Owned),
        payload: payload.ok_or_else(|| invalid("it has neither `data` nor `data_base64`"))?.into(),
        time: event.time_us,
        sequence: event.sequence,
    })
}

pub(crate) fn either(name: &str, text: Option<String>, base64: Option<String>) -> Result<Option<Vec<u8>>> {
    match (text, base64) {
        (Some(_), Some(_)) => Err(invalid(format!("it has both `{name}` and `{name}_base64`"))),
        (_, Some(base64)) => BASE64_STANDARD
            .decode(base64)
            .map(Some)
            .map_err(|error| invalid(format!("bad `{name}_base64`: {error}"))),
        (text, None) => Ok(text.map(String::into_bytes)),
    }
}

pub(crate) fn invalid(reason: impl ToString) -> Error {
    Error::Invalid(reason.to_string())
}

pub fn event(event: &StoredEvent) -> String {
    let (key, data) = (field("key", event.key()), field("data", event.payload()));
    format!("{{{key},{data},{}", last_fields(event))
}

fn last_fields(event: &StoredEvent) -> String {
    let stored = json!({ "segment": event.segment, "offset": event.offset, "commit": event.commit });
    format!(r#""time_us":{},"stored":{stored}}}"#, event.time().0)
}

/// A multiple of three, so that pieces of base64 can be joined.
const PIECE_BYTES: usize = 24 << 10;

pub(crate) type Pieces = Box<dyn Iterator<Item = String> + Send>;

/// The same text as [`event`], of which each piece is made only when it is wanted.
pub(crate) fn event_in_pieces(whole: StoredEvent) -> Pieces {
    if whole.payload().len() <= PIECE_BYTES {
        return Box::new([event(&whole)].into_iter());
    }
    let (mut rest, is_text) =
        (whole.encoded().slice_ref(whole.payload()), str::from_utf8(whole.payload()).is_ok());
    let first =
        format!(r#"{{{},"{}":""#, field("key", whole.key()), if is_text { "data" } else { "data_base64" });
    let payload = std::iter::from_fn(move || (!rest.is_empty()).then(|| take_piece(&mut rest, is_text)));
    Box::new([first].into_iter().chain(payload).chain([format!(r#"",{}"#, last_fields(&whole))]))
}

fn take_piece(payload: &mut Bytes, is_text: bool) -> String {
    let piece = &payload[..payload.len().min(PIECE_BYTES)];
    let (bytes, encoded) = match piece.utf8_chunks().next().filter(|_| is_text) {
        Some(whole_characters) => {
            let quoted = Value::from(whole_characters.valid()).to_string();
            (whole_characters.valid().len(), quoted[1..quoted.len() - 1].to_owned())
        }
        None => (piece.len(), BASE64_STANDARD.encode(piece)),
    };
    *payload = payload.slice(bytes..);
    encoded
}

fn field(name: &str, bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) => format!(r#""{name}":{}"#, Value::from(text)),
        Err(_) => format!(r#""{name}_base64":"{}""#, BASE64_STANDARD.encode(bytes)),
    }
}

pub fn summary(stream: &StreamSummary) -> Value {
    let StreamSettings { retention, autoscale } = stream.settings;
    json!({
        "name": stream.name,
        "segments": stream.segments,
        "epoch": stream.epoch,
        "bytes": stream.bytes,
        "stored_bytes": stream.stored_bytes,
        "events_per_s": stream.events_per_s,
        "retain_for_s": retention.age.map(|age| age.as_secs_f64()),
        "retain_bytes": retention.bytes,
        "autoscale": autoscale,
    })
}

/// The summary, and the present segments.
pub fn description(stream: &StreamDescription) -> Value {
    let mut json = summary(&stream.summary);
    json["active"] = active_segments(stream).into_iter().map(segment).collect();
    json
}

/// Those that are not sealed, in key order.
pub fn active_segments(stream: &StreamDescription) -> Vec<&SegmentDescription> {
    let mut active: Vec<_> = stream.segments.iter().filter(|segment| segment.sealed.is_none()).collect();
    active.sort_by_key(|described| described.segment.range);
    active
}

fn segment(SegmentDescription { segment, created, length, .. }: &SegmentDescription) -> Value {
    json!({ "id": segment.id, "keys": segment.range.to_string(), "container": segment.container, "since_epoch": created, "length": length })
}

#[cfg(test)]
mod tests {
    use anabranch_model::{Event, Offset, SegmentId};

    use super::*;

    #[test]
    fn an_events_pieces_join_up_to_the_event() {
        let texts =
            (0..4).map(|shift| ("x".repeat(shift) + &"\u{1}\"\u{1f30a}".repeat(PIECE_BYTES)).into_bytes());
        for payload in texts.chain((0..4).map(|more| vec![255; 2 * PIECE_BYTES + more])).chain([Vec::new()]) {
            let encoded = Event::encode(&mut Default::default(), b"key", &payload, Timestamp(1)).unwrap();
            let stored =
                StoredEvent { event: encoded, segment: SegmentId(1), offset: Offset(2), commit: None };
            assert_eq!(String::from_iter(event_in_pieces(stored.clone())), event(&stored));
        }
    }
}
