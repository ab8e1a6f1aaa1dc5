//! Events in a pipe. With the same options, `write` takes what `read` gives.

use anabranch_client::StoredEvent;
use anabranch_http::json::{self, Given};
use anyhow::{Context, Result};
use clap::Args;
use clap::builder::NonEmptyStringValueParser;

#[derive(Args)]
pub struct FormatArgs {
    /// Each line is a key, this text, and then the payload
    #[arg(long, value_parser = NonEmptyStringValueParser::new(), conflicts_with = "json", value_name = "TEXT")]
    key_separator: Option<String>,

    /// Events end in a zero byte, not a newline, and all other bytes are kept as they are
    #[arg(short = 'z', long, conflicts_with = "json")]
    zero: bool,

    /// Nothing comes between events, so all of an input is one event, even if it is empty. For binary payloads
    #[arg(long, conflicts_with_all = ["json", "zero", "key_separator"])]
    raw: bool,
}

pub struct Format<'a> {
    json: bool,
    key_separator: Option<&'a [u8]>,
    pub terminator: Option<u8>,
}

impl FormatArgs {
    pub fn format(&self, json: bool) -> Format<'_> {
        let terminator = (!self.raw).then_some(if self.zero { 0 } else { b'\n' });
        Format { json, key_separator: self.key_separator.as_deref().map(str::as_bytes), terminator }
    }
}

impl Format<'_> {
    pub fn is_text(&self) -> bool {
        self.terminator == Some(b'\n')
    }

    pub fn has_keys(&self) -> bool {
        self.json || self.key_separator.is_some()
    }

    /// Whether this is a blank line among lines that have keys. A spreadsheet's blank row has its separators.
    pub fn is_filler(&self, mut record: &[u8]) -> bool {
        let is_space = |it: &&u8| it.is_ascii_whitespace();
        while let Some(rest) = (self.key_separator.and_then(|it| record.strip_prefix(it)))
            .or_else(|| record.first().filter(is_space).map(|_| &record[1..]))
        {
            record = rest;
        }
        self.is_text() && self.has_keys() && record.is_empty()
    }

    pub fn parse<'r>(&self, record: &'r [u8]) -> Result<Given<'r>> {
        match self.key_separator {
            _ if self.json => Ok(json::parse_event(record)?),
            None => Ok(Given { payload: record.into(), ..Given::default() }),
            Some(separator) => {
                let at = record.windows(separator.len()).position(|window| window == separator);
                let lacks = || format!("it has no key separator {:?}", String::from_utf8_lossy(separator));
                let (key, rest) = record.split_at(at.with_context(lacks)?);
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
            json::write_event(event, out);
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
