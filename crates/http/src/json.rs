//! Events and streams as JSON, the same over HTTP as from the command line.

use std::borrow::Cow;
use std::ops::Range;

use anabranch_client::{SegmentDescription, StoredEvent, StreamDescription, StreamSummary};
use anabranch_model::{Error, Event, NewEvent, Result, Sequence, StreamSettings, Timestamp};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::{Bytes, BytesMut};
use serde::Deserialize;
use serde::de::{Error as _, IgnoredAny};
use serde_json::ser::{CharEscape, CompactFormatter, Formatter};
use serde_json::value::RawValue;
use serde_json::{Value, json};

/// An event as it was given. What is missing is left to whoever writes it.
#[derive(Debug, Default, PartialEq)]
pub struct Given<'a> {
    pub key: Option<Cow<'a, [u8]>>,
    pub payload: Cow<'a, [u8]>,
    pub is_tombstone: bool,
    pub headers: Vec<(String, Vec<u8>)>,
    pub time: Option<Timestamp>,
    pub sequence: Option<Sequence>,
}

impl Given<'_> {
    /// With this key and this time, unless it has its own.
    pub fn encode(&self, buffer: &mut BytesMut, key: &[u8], now: Timestamp) -> Result<Event> {
        if self.is_tombstone && !self.payload.is_empty() {
            return Err(invalid("a tombstone cannot have a payload"));
        }
        let headers = Vec::from_iter(self.headers.iter().map(|(name, value)| (&name[..], &value[..])));
        let (key, payload) =
            (self.key.as_deref().unwrap_or(key), (!self.is_tombstone).then_some(&*self.payload));
        NewEvent { key, payload, headers: &headers, time: self.time.unwrap_or(now) }.encode_copy(buffer)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = r#"a header such as {"name": "n", "value": "text"}"#)]
struct JsonHeader {
    name: String,
    value: Option<String>,
    value_base64: Option<String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = r#"an object such as {"key": "k", "data": "text"}"#)]
struct JsonEvent<'a> {
    key: Option<String>,
    key_base64: Option<String>,
    #[serde(borrow)]
    data: Option<&'a RawValue>,
    data_base64: Option<String>,
    #[serde(default)]
    tombstone: NotText<bool>,
    #[serde(default)]
    headers: NotText<Vec<NotText<JsonHeader>>>,
    #[serde(default)]
    time_us: NotText<Option<Timestamp>>,
    #[serde(default)]
    sequence: NotText<Option<Sequence>>,
    /// Only an event that has been read has this.
    stored: Option<IgnoredAny>,
}

/// A field that is neither a string nor long.
#[derive(Default)]
struct NotText<T>(T);

/// Room for the most headers that an event can have, however they are escaped.
const MAX_FIELD_BYTES: usize = 2 << 20;

impl<'a, T: Deserialize<'a>> Deserialize<'a> for NotText<T> {
    fn deserialize<D: serde::Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        let json = <&RawValue>::deserialize(from)?.get().as_bytes();
        Error::require_size("a field", json.len(), MAX_FIELD_BYTES).map_err(D::Error::custom)?;
        parse_unless_text(json).map(Self).map_err(D::Error::custom)
    }
}

/// Serde would quote the whole of an unexpected string in its error, which can take a second.
fn parse_unless_text<'a, T: Deserialize<'a>>(json: &'a [u8]) -> serde_json::Result<T> {
    let is_long_text = json.len() > 100 && json.trim_ascii_start().starts_with(b"\"");
    serde_json::from_slice(if is_long_text { b"\"...\"" } else { json })
}

/// Takes what [`write_event`] gives, too.
pub fn parse_event(record: &[u8]) -> Result<Given<'static>> {
    let event: JsonEvent = parse_unless_text(record).map_err(invalid)?;
    let text = |data: &RawValue| match data.get().starts_with('"') {
        true => serde_json::from_str(data.get()).map_err(invalid),
        false => Ok(data.get().to_owned()),
    };
    let payload = either("data", event.data.map(text).transpose()?, event.data_base64)?;
    let payload = payload.or(event.tombstone.0.then(Vec::new));
    let header = |NotText(JsonHeader { name, value, value_base64 })| {
        Ok((name, either("value", value, value_base64)?.ok_or_else(|| invalid("a header has no `value`"))?))
    };
    Ok(Given {
        is_tombstone: event.tombstone.0,
        headers: event.headers.0.into_iter().map(header).collect::<Result<_>>()?,
        key: either("key", event.key, event.key_base64)?.map(Cow::Owned),
        payload: payload.ok_or_else(|| invalid("it has neither `data` nor `data_base64`"))?.into(),
        time: if event.stored.is_some() {
            event.time_us.0
        } else {
            event.time_us.0.map(in_microseconds).transpose()?
        },
        sequence: event.sequence.0,
    })
}

/// Refuses a time early in 1970 that would be one of this century in seconds or in milliseconds.
fn in_microseconds(time: Timestamp) -> Result<Timestamp> {
    const THIS_CENTURY_S: Range<u64> = 1_000_000_000..4_102_444_800;
    for (unit, per_second) in [("seconds", 1), ("milliseconds", 1000)] {
        if THIS_CENTURY_S.contains(&(time.0 / per_second)) {
            return Err(invalid(format!(
                "`time_us` is {}, which looks like {unit}; give microseconds since 1970",
                time.0
            )));
        }
    }
    time.require_plausible()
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

/// Appends the event's JSON.
pub fn write_event(event: &StoredEvent, out: &mut Vec<u8>) {
    let is_text = write_start(event, out);
    write_encoded(event.payload(), is_text, out);
    write_end(event, out);
}

/// Up to the payload's opening quote. Gives whether the payload is text.
fn write_start(event: &StoredEvent, out: &mut Vec<u8>) -> bool {
    write_field("{\"key", event.key(), out);
    write_name(",\"data", event.payload(), out)
}

fn write_end(event: &StoredEvent, out: &mut Vec<u8>) {
    out.push(b'"');
    if event.is_tombstone() {
        out.extend(b",\"tombstone\":true");
    }
    let mut separator = ",\"headers\":[{\"name";
    for (name, value) in event.headers() {
        write_field(std::mem::replace(&mut separator, "},{\"name"), name.as_bytes(), out);
        write_field(",\"value", value, out);
    }
    if event.headers().next().is_some() {
        out.extend(b"}]");
    }
    let StoredEvent { segment, offset, commit, .. } = event;
    for (name, number) in [
        (",\"time_us\":", Some(event.time().0)),
        (",\"stored\":{\"commit\":", commit.map(|it| it.0)),
        (",\"offset\":", Some(offset.0)),
        (",\"segment\":", Some(segment.0)),
    ] {
        out.extend(name.as_bytes());
        serde_json::to_writer(&mut *out, &number).expect(IN_MEMORY);
    }
    out.extend(b",\"id\":\"");
    out.extend(event.id().to_ascii());
    out.extend(b"\"}}");
}

fn write_field(start: &str, bytes: &[u8], out: &mut Vec<u8>) {
    let is_text = write_name(start, bytes, out);
    write_encoded(bytes, is_text, out);
    out.push(b'"');
}

/// Finishes the name in `start` as suits these bytes, and opens their quotes. Gives whether they are text.
fn write_name(start: &str, bytes: &[u8], out: &mut Vec<u8>) -> bool {
    let is_text = str::from_utf8(bytes).is_ok();
    out.extend(start.as_bytes());
    out.extend(if is_text { &b"\":\""[..] } else { b"_base64\":\"" });
    is_text
}

/// Without quotes.
fn write_encoded(bytes: &[u8], is_text: bool, out: &mut Vec<u8>) {
    if !is_text {
        return out.extend(BASE64_STANDARD.encode(bytes).as_bytes());
    }
    for block in bytes.chunks(ESCAPE_BLOCK_BYTES) {
        // It has no early exit, so that it is vectorised.
        match block.iter().fold(false, |any, &byte| any | (byte < b' ') | (byte == b'"') | (byte == b'\\')) {
            true => block.iter().for_each(|&byte| write_escaped(byte, out)),
            false => out.extend(block),
        }
    }
}

fn write_escaped(byte: u8, out: &mut Vec<u8>) {
    let escape = match byte {
        b'"' => CharEscape::Quote,
        b'\\' => CharEscape::ReverseSolidus,
        b' '.. => return out.push(byte),
        b'\n' => CharEscape::LineFeed,
        b'\r' => CharEscape::CarriageReturn,
        b'\t' => CharEscape::Tab,
        0x08 => CharEscape::Backspace,
        0x0c => CharEscape::FormFeed,
        _ => CharEscape::AsciiControl(byte),
    };
    CompactFormatter.write_char_escape(out, escape).expect(IN_MEMORY);
}

/// Text is searched for what needs an escape this much at a time, which is many times as fast as byte by byte.
const ESCAPE_BLOCK_BYTES: usize = 32;
const IN_MEMORY: &str = "writing to memory does not fail";
/// A multiple of three, so that pieces of base64 can be joined.
const PIECE_BYTES: usize = 24 << 10;

/// What is left of a large event, whose text is made only as it is wanted.
pub(crate) struct Unwritten {
    event: StoredEvent,
    payload: Bytes,
    is_text: bool,
}

/// Appends the first piece of what [`write_event`] would.
pub(crate) fn write_first_piece(event: StoredEvent, out: &mut Vec<u8>) -> Option<Unwritten> {
    if event.payload().len() <= PIECE_BYTES {
        write_event(&event, out);
        return None;
    }
    Some(Unwritten {
        is_text: write_start(&event, out),
        payload: event.encoded().slice_ref(event.payload()),
        event,
    })
}

impl Unwritten {
    pub(crate) fn write_piece(mut self, out: &mut Vec<u8>) -> Option<Self> {
        let piece = &self.payload[..self.payload.len().min(PIECE_BYTES)];
        let cut_short = self.is_text.then(|| str::from_utf8(piece).err()).flatten();
        let bytes = cut_short.map_or(piece.len(), |within_a_character| within_a_character.valid_up_to());
        write_encoded(&self.payload.split_to(bytes), self.is_text, out);
        if self.payload.is_empty() {
            write_end(&self.event, out);
            return None;
        }
        Some(self)
    }
}

pub fn summary(stream: &StreamSummary) -> Value {
    let StreamSettings { retention, autoscale } = stream.settings;
    let mut json = json!({
        "name": stream.name,
        "segments": stream.segments,
        "epoch": stream.epoch,
        "bytes": stream.bytes,
        "stored_bytes": stream.stored_bytes,
        "events_per_s": stream.events_per_s,
        "retain_for_s": retention.age.map(|age| age.as_secs_f64()),
        "retain_bytes": retention.bytes,
        "autoscale": autoscale,
        "compaction": stream.compaction.map(|it| json!({ "keep_tombstones_s": it.keep_tombstones.as_secs_f64() })),
    });
    if let Some(partitions) = stream.partitions {
        json["partitions"] = partitions.into();
    }
    json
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
    fn text_is_escaped_just_as_serde_would() {
        let (text, mut out) = (String::from_iter('\0'..'\u{900}'), Vec::new());
        write_encoded(text.as_bytes(), true, &mut out);
        assert_eq!([b"\"", &out[..], b"\""].concat(), serde_json::to_vec(&text).unwrap());
    }

    #[test]
    fn a_long_string_in_the_wrong_place_is_not_quoted() {
        let text = format!("\"{}\"", "\u{d55c}".repeat(10_000));
        let fields =
            ["tombstone", "headers", "time_us", "sequence"].map(|it| format!("{{\"{it}\": {text}}}"));
        for line in fields.into_iter().chain([format!(" {text}"), format!("{{\"headers\": [{text}]}}")]) {
            let message = parse_event(line.as_bytes()).unwrap_err().to_string();
            assert!(message.contains("invalid type: string") && message.len() < 200, "{message}");
        }
    }

    #[test]
    fn a_time_in_the_wrong_unit_is_refused_unless_it_was_read_from_a_stream() {
        let parse = |time: u64, more: &str| {
            let given = parse_event(format!(r#"{{"data": 1, "time_us": {time}{more}}}"#).as_bytes())?;
            given.encode(&mut BytesMut::new(), b"", Timestamp(0)).map(|event| event.time().0)
        };
        let seconds = 1_800_000_000;
        for (time, cause) in [
            (seconds, "like seconds"),
            (seconds * 1000, "like milliseconds"),
            (seconds * 1_000_000_000, "wrong unit"),
        ] {
            assert!(parse(time, "").unwrap_err().to_string().contains(cause));
            assert_eq!(parse(time, r#", "stored": {}"#), Ok(time));
        }
        for time in [0, 60_000_000, seconds * 1_000_000] {
            assert_eq!(parse(time, ""), Ok(time));
        }
    }

    #[test]
    fn an_events_pieces_join_up_to_the_event() {
        let texts =
            (0..4).map(|shift| ("x".repeat(shift) + &"\u{1}\"\u{1f30a}".repeat(PIECE_BYTES)).into_bytes());
        for payload in texts.chain((0..4).map(|more| vec![255; 2 * PIECE_BYTES + more])).chain([Vec::new()]) {
            let encoded = Event::encode(&mut Default::default(), b"key", &payload, Timestamp(1)).unwrap();
            let stored =
                StoredEvent { event: encoded, segment: SegmentId(1), offset: Offset(2), commit: None };
            let (mut whole, mut joined) = (Vec::new(), Vec::new());
            write_event(&stored, &mut whole);
            let mut rest = write_first_piece(stored, &mut joined);
            while let Some(unwritten) = rest {
                rest = unwritten.write_piece(&mut joined);
            }
            assert!(joined == whole && parse_event(&whole).unwrap().payload == payload);
        }
    }
}
