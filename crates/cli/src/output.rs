//! Results on stdout: in columns for people, or as JSON for programs.

use std::ffi::OsStr;
use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, SystemTime};

use anabranch_model::{Secret, Timestamp};
use anyhow::Result;
use serde::Serialize;
use tabwriter::TabWriter;

use crate::exit::after_change;

#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

impl Output {
    /// Tabs in `text` line up as columns.
    pub fn show(self, json: &impl Serialize, text: impl Display) -> Result<()> {
        let mut lines = TabWriter::new(Vec::new());
        match self.json {
            true => writeln!(lines, "{}", serde_json::to_string(json)?)?,
            false => writeln!(lines, "{text}")?,
        }
        print(&lines.into_inner()?)
    }

    /// As [`Output::show`], for the result of a change.
    pub fn confirm(self, json: &impl Serialize, text: impl Display) -> Result<()> {
        after_change(self.show(json, text))
    }

    /// A row, or a line of JSON, for each item.
    pub fn list<T, J: Serialize>(
        self,
        items: &[T],
        json: impl Fn(&T) -> J,
        heading: &str,
        row: impl Fn(&T) -> String,
    ) -> Result<()> {
        match self.json {
            true => items.iter().try_for_each(|item| self.show(&json(item), "")),
            false => self.show(&(), table(heading, items.iter().map(row))),
        }
    }
}

/// Whoever was reading has had enough, as `head` does. That is no failure.
#[derive(Debug, thiserror::Error)]
#[error("the output was closed")]
pub struct Closed;

pub fn print(bytes: &[u8]) -> Result<()> {
    let mut stdout = io::stdout().lock();
    stdout.write_all(bytes).and_then(|()| stdout.flush()).map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => Closed.into(),
        _ => anyhow::Error::new(error).context("cannot write the output"),
    })
}

/// A line on stderr, without any token. If that cannot be written, the exit code must still tell the truth.
pub fn note(line: impl Display) {
    writeln!(io::stderr(), "{}", Secret::redact(&line.to_string())).ok();
}

/// Stderr for the log, without any token. A caller may have given one in place of a name. Each write must be a whole line.
pub struct LogWriter;

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        io::stderr().write_all(Secret::redact(&String::from_utf8_lossy(line)).as_bytes()).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn table(heading: &str, rows: impl IntoIterator<Item = String>) -> String {
    joined(std::iter::once(heading.into()).chain(rows), "\n")
}

pub fn joined(items: impl IntoIterator<Item = impl Display>, separator: &str) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}

/// For a command that is printed to be pasted.
pub fn shell_word(text: impl AsRef<OsStr>) -> String {
    shlex::try_quote(&text.as_ref().to_string_lossy()).expect("no path or argument has a zero byte").into()
}

pub fn size(bytes: u64) -> impl Display {
    bytesize::ByteSize(bytes).display().si()
}

pub fn time(Timestamp(micros): Timestamp) -> impl Display {
    humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_micros(micros))
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}
