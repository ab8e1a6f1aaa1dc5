//! CSV, a line at a time. A row becomes a JSON object, so its event is the same however the file was delimited and quoted.

use std::borrow::Cow;
use std::collections::BTreeSet;

use anabranch_http::json::Given;
use anabranch_model::MAX_PAYLOAD_BYTES;
use anyhow::{Context, Result, bail, ensure};
use csv_core::{ReadFieldResult, Reader, ReaderBuilder, Terminator};
use serde::Serializer;

use crate::output::note;

const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];
/// Even a row whose quotes are all doubled is then too long for an event.
const MAX_ROW_BYTES: usize = 2 * MAX_PAYLOAD_BYTES;

pub struct Rows<'a> {
    key_column: &'a str,
    /// One for each delimiter, until the header has shown which it is.
    splitters: Vec<Splitter>,
    header: Option<Header>,
    /// The lines of the row so far, and the number of the first.
    row: String,
    first_line: u64,
}

struct Header {
    names: Vec<String>,
    key_at: usize,
}

impl<'a> Rows<'a> {
    pub fn new(key_column: &'a str) -> Self {
        let splitters = DELIMITERS.map(Splitter::new).into();
        Self { key_column, splitters, header: None, row: String::new(), first_line: 0 }
    }

    /// Takes a line without its end, and gives the event that it completes, if any.
    pub fn push(&mut self, line: &[u8], number: u64) -> Result<Option<Given<'static>>> {
        if self.row.is_empty() {
            self.first_line = number;
        }
        // Python's `csv` module ends lines in CR CR LF on Windows, unless it is told otherwise.
        self.add(str::from_utf8(line)?.trim_end_matches('\r'))
            .with_context(|| format!("line {}", self.first_line))
    }

    pub fn finish(&self) -> Result<()> {
        ensure!(self.row.is_empty(), "line {}: it has a quote that is never closed", self.first_line);
        Ok(())
    }

    fn add(&mut self, line: &str) -> Result<Option<Given<'static>>> {
        // A spreadsheet's blank row has its delimiters.
        let is_filler = |it: char| it.is_whitespace() || self.splitters.iter().any(|by| by.delimiter == it);
        if self.row.is_empty() && line.chars().all(is_filler) {
            return Ok(None);
        }
        // Several rows would pass for the header.
        ensure!(
            self.header.is_some() || !line.trim_end().contains('\r'),
            "its lines end in CR alone; save it with LF or CRLF"
        );
        let start = self.row.len();
        self.row.extend([line, "\n"]);
        ensure!(
            self.row.len() <= MAX_ROW_BYTES,
            "it is too long for an event, or has a quote that is never closed"
        );
        let Some(header) = &self.header else { return self.seek_header(start).map(|()| None) };
        let Some(fields) = self.splitters[0].split(&self.row, start) else { return Ok(None) };
        self.row.clear();
        header.event(&fields?, self.first_line)
    }

    /// The delimiter is the one that gives the key's column, among the most others.
    fn seek_header(&mut self, start: usize) -> Result<()> {
        let (mut rows, mut flaw, mut is_open) = (Vec::new(), None, false);
        for (at, splitter) in self.splitters.iter_mut().enumerate() {
            match splitter.split(&self.row, start) {
                Some(Ok(names)) => {
                    rows.push((at, Vec::from_iter(names.iter().map(|it| it.trim().to_owned()))))
                }
                Some(Err(error)) => flaw = flaw.or(Some(error)),
                None => is_open = true,
            }
        }
        let position = |names: &[String]| names.iter().position(|name| name == self.key_column);
        // A name may have a line break in it.
        if is_open && rows.iter().all(|(_, names)| position(names).is_none()) {
            self.splitters.retain(|splitter| splitter.is_open);
            return Ok(());
        }
        self.row.clear();
        let best = rows.into_iter().rev().max_by_key(|(_, names)| (position(names).is_some(), names.len()));
        let (at, names) = best.ok_or_else(|| flaw.expect("each delimiter gives names or a flaw"))?;
        let Some(key_at) = position(&names) else {
            bail!(
                "it has no column {:?}, but {:.300}; the first row must name the columns",
                self.key_column,
                format!("{names:?}")
            );
        };
        let mut seen = BTreeSet::new();
        if let Some(name) = names.iter().find(|name| !name.is_empty() && !seen.insert(*name)) {
            bail!("it has two columns named {name:?}");
        }
        (self.splitters, self.header) =
            (vec![self.splitters.swap_remove(at)], Some(Header { names, key_at }));
        Ok(())
    }
}

impl Header {
    fn event(&self, fields: &[String], line: u64) -> Result<Option<Given<'static>>> {
        let trimmed = || fields.iter().map(|field| field.trim());
        if trimmed().all(str::is_empty) {
            return Ok(None);
        }
        // Files that have been joined repeat the header. But one value alone can well be its column's name.
        let may_be_header = self.names.len() > 1;
        if may_be_header && trimmed().eq(&self.names) {
            note(format_args!("line {line} repeats the header, and is left out"));
            return Ok(None);
        }
        ensure!(
            fields.len() == self.names.len(),
            "it has {} fields, where the header has {}",
            fields.len(),
            self.names.len()
        );
        let has_every_name =
            may_be_header && self.names.iter().all(|name| trimmed().any(|field| field == name));
        ensure!(!has_every_name, "it is a header with the columns in another order; write that file apart");
        let key = fields[self.key_at].trim();
        ensure!(!key.is_empty(), "its column {:?} is empty, so it has no key", self.names[self.key_at]);
        let columns =
            (1..).zip(&self.names).zip(fields).filter_map(|((number, name), field)| match name.is_empty() {
                true => (!field.is_empty()).then(|| (Cow::from(self.spare_name(number)), field)),
                false => Some((name.into(), field)),
            });
        let mut payload = Vec::new();
        serde_json::Serializer::new(&mut payload).collect_map(columns)?;
        Ok(Some(Given {
            key: Some(key.as_bytes().to_vec().into()),
            payload: payload.into(),
            ..Given::default()
        }))
    }

    /// For a column that has none. No other column has it.
    fn spare_name(&self, number: usize) -> String {
        let mut name = format!("column {number}");
        while self.names.contains(&name) {
            name.push('_');
        }
        name
    }
}

const STRAY_QUOTE: &str = "it has text after a closing quote; a quote inside a quoted field must be doubled";

struct Splitter {
    delimiter: char,
    reader: Reader,
    /// The row's fields so far, end to end, and where each ends.
    text: Vec<u8>,
    ends: Vec<usize>,
    /// Its last line ended inside a quote.
    is_open: bool,
}

impl Splitter {
    fn new(delimiter: char) -> Self {
        let reader =
            ReaderBuilder::new().delimiter(delimiter as u8).terminator(Terminator::Any(b'\n')).build();
        Self { delimiter, reader, text: Vec::new(), ends: Vec::new(), is_open: false }
    }

    /// Reads the line of `row` that begins at `start`. `None` means that the row goes on.
    fn split(&mut self, row: &str, start: usize) -> Option<Result<Vec<String>>> {
        let (mut line, mut filled) = (&row.as_bytes()[start..], self.text.len());
        self.text.resize(filled + line.len(), 0);
        self.is_open = true;
        while !line.is_empty() {
            let (result, read, written) = self.reader.read_field(line, &mut self.text[filled..]);
            (line, filled) = (&line[read..], filled + written);
            if let ReadFieldResult::Field { record_end } = result {
                self.ends.push(filled);
                self.is_open = !record_end;
            }
        }
        self.text.truncate(filled);
        (!self.is_open).then(|| self.take_fields(row))
    }

    /// The library accepts any quoting, and so would join two rows that each have a stray quote.
    fn take_fields(&mut self, mut row: &str) -> Result<Vec<String>> {
        let (text, mut start) = (String::from_utf8(std::mem::take(&mut self.text))?, 0);
        let take = |end| {
            let field = &text[std::mem::replace(&mut start, end)..end];
            let written = match row.starts_with('"') {
                true => Cow::from(format!("\"{}\"", field.replace('"', "\"\""))),
                false if field.trim_start().starts_with('"') => {
                    bail!("it has a space before an opening quote; take that out")
                }
                false => field.into(),
            };
            let rest = row.strip_prefix(&*written).and_then(|it| it.strip_prefix([self.delimiter, '\n']));
            row = rest.context(STRAY_QUOTE)?;
            Ok(field.to_owned())
        };
        self.ends.drain(..).map(take).collect()
    }
}
