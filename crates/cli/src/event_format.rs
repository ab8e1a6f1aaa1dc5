//! Events in a pipe. With the same options, `write` takes what `read` gives.

use std::borrow::Cow;

use anabranch_client::StoredEvent;
use anabranch_model::{MAX_KEY_BYTES, MAX_PAYLOAD_BYTES, Sequence, Timestamp};
use anyhow::{Context, Result, bail, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

/// Room for the largest event, even if JSON escapes every byte of it.
const MAX_RECORD_BYTES: usize = 7 * (MAX_PAYLOAD_BYTES + MAX_KEY_BYTES);

#[derive(Args)]
pub struct FormatArgs {
    /// Each line is a key, this text, and then the payload
    #[arg(long, value_parser = NonEmptyStringValueParser::new(), conflicts_with = "json", value_name = "TEXT")]
    key_separator: Option<String>,

    /// Events end in a zero byte, not a newline
    #[arg(short = 'z', long, conflicts_with = "json")]
    zero: bool,

    /// Nothing comes between events, so all of an input is one event. For binary payloads
    #[arg(long, conflicts_with_all = ["json", "zero", "key_separator"])]
    raw: bool,
}

pub struct Format<'a> {
    json: bool,
    key_separator: Option<&'a [u8]>,
    terminator: Option<u8>,
}

/// An event as it was given. What is missing is left to the command.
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

impl FormatArgs {
    pub fn format(&self, json: bool) -> Format<'_> {
        let terminator = (!self.raw).then_some(if self.zero { 0 } else { b'\n' });
        Format { json, key_separator: self.key_separator.as_deref().map(str::as_bytes), terminator }
    }
}

impl Format<'_> {
    /// Replaces `record` with the next one, without its terminator. Gives `false` at the end of the input.
    pub async fn next_record(&self, input: impl AsyncBufRead + Unpin, record: &mut Vec<u8>) -> Result<bool> {
        record.clear();
        let mut input = input.take(MAX_RECORD_BYTES as u64);
        let bytes = match self.terminator {
            Some(terminator) => input.read_until(terminator, record).await?,
            None => input.read_to_end(record).await?,
        };
        ensure!(
            bytes < MAX_RECORD_BYTES,
            "it is far over the limit of {MAX_PAYLOAD_BYTES} bytes for a payload"
        );
        record.pop_if(|last| Some(*last) == self.terminator);
        Ok(bytes > 0)
    }

    pub fn parse<'r>(&self, record: &'r [u8]) -> Result<Given<'r>> {
        match self.key_separator {
            _ if self.json => parse_json(record),
            None => Ok(Given { payload: record.into(), ..Given::default() }),
            Some(separator) => {
                let at = record.windows(separator.len()).position(|window| window == separator);
                let (key, rest) = record.split_at(at.context("it has no key separator")?);
                Ok(Given {
                    key: Some(key.into()),
                    payload: rest[separator.len()..].into(),
                    ..Given::default()
                })
            }
        }
    }

    pub fn append(&self, event: &StoredEvent, out: &mut Vec<u8>) -> Result<()> {
        if self.json {
            let stored = serde_json::json!({ "segment": event.segment, "offset": event.offset, "commit": event.commit });
            let (key, data) = (json_field("key", event.key())?, json_field("data", event.payload())?);
            out.extend(
                format!(r#"{{{key},{data},"time_us":{},"stored":{stored}}}"#, event.time().0).as_bytes(),
            );
        } else {
            if let Some(separator) = self.key_separator {
                out.extend(event.key().iter().chain(separator));
            }
            out.extend(event.payload());
        }
        out.extend(self.terminator);
        Ok(())
    }
}

fn json_field(name: &str, bytes: &[u8]) -> Result<String> {
    Ok(match str::from_utf8(bytes) {
        Ok(text) => format!(r#""{name}":{}"#, serde_json::to_string(text)?),
        Err(_) => format!(r#""{name}_base64":"{}""#, BASE64_STANDARD.encode(bytes)),
    })
}

fn parse_json(record: &[u8]) -> Result<Given<'static>> {
    let event: JsonEvent = serde_json::from_slice(record)?;
    let text = |data: &RawValue| match data.get().starts_with('"') {
        true => serde_json::from_str(data.get()),
        false => Ok(data.get().to_owned()),
    };
    let payload = either("data", event.data.map(text).transpose()?, event.data_base64)?;
    Ok(Given {
        key: either("key", event.key, event.key_base64)?.map(Cow::Owned),
        payload: payload.context("it has neither `data` nor `data_base64`")?.into(),
        time: event.time_us,
        sequence: event.sequence,
    })
}

fn either(name: &str, text: Option<String>, base64: Option<String>) -> Result<Option<Vec<u8>>> {
    match (text, base64) {
        (Some(_), Some(_)) => bail!("it has both `{name}` and `{name}_base64`"),
        (_, Some(base64)) => {
            BASE64_STANDARD.decode(base64).map(Some).with_context(|| format!("bad `{name}_base64`"))
        }
        (text, None) => Ok(text.map(String::into_bytes)),
    }
}
