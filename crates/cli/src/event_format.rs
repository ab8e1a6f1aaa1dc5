//! Events in a pipe. With the same options, `write` takes what `read` gives.

use anabranch_client::StoredEvent;
use anabranch_http::json::{self, Given};
use anabranch_model::{MAX_KEY_BYTES, MAX_PAYLOAD_BYTES};
use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::NonEmptyStringValueParser;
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
            _ if self.json => Ok(json::parse_event(record)?),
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
            out.extend(json::event(event).as_bytes());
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
