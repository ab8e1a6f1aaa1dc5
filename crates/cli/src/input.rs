//! Divides standard input into records, one for each event.
//!
//! Lines are text, so a file gives the same records however it was saved: with or without a byte order mark, with LF or
//! CRLF, and with or without empty lines at its end. With `--zero` or `--raw`, every byte is kept.

use std::io::{self, BufReader, Read};

use anabranch_model::{MAX_KEY_BYTES, MAX_PAYLOAD_BYTES};
use anabranch_platform::text;
use anyhow::{Context, Result, ensure};
use futures::stream::{self, BoxStream, IntoAsyncRead};
use futures::{AsyncBufReadExt, AsyncReadExt, StreamExt, TryStreamExt};
use tokio::sync::mpsc;

use crate::event_format::Format;

/// Room for the largest event, even if JSON escapes every byte of it.
const MAX_RECORD_BYTES: usize = 7 * (MAX_PAYLOAD_BYTES + MAX_KEY_BYTES);
/// As much as a pipe holds.
const CHUNK_BYTES: usize = 64 << 10;
/// Input goes on arriving while the store is waited for, so that it can be sent in large batches.
const CHUNKS_READ_AHEAD: usize = 64;

pub struct Input<'a> {
    format: &'a Format<'a>,
    bytes: IntoAsyncRead<BoxStream<'static, io::Result<Vec<u8>>>>,
    record: Vec<u8>,
    /// Counts those that are no event too.
    lines_read: u64,
    /// How many records are still to be given: `record`, and the empty lines before it.
    waiting: u64,
    first_blank_row: Option<u64>,
}

pub struct Place {
    pub line: u64,
    /// The first line before it that had only separators. Release 0.2.0 took that for an event, and gave it a number.
    pub first_blank_row: Option<u64>,
}

impl<'a> Input<'a> {
    pub fn stdin(format: &'a Format<'a>) -> Self {
        let ((sender, mut chunks), is_text) = (mpsc::channel(CHUNKS_READ_AHEAD), format.is_text());
        std::thread::spawn(move || {
            let stdin = BufReader::with_capacity(CHUNK_BYTES, io::stdin().lock());
            if !is_text {
                return send_chunks(stdin, &sender);
            }
            match text::decode_lines(stdin, MAX_RECORD_BYTES as u64) {
                Ok(text) => send_chunks(text, &sender),
                Err(error) => drop(sender.blocking_send(Err(error))),
            }
        });
        let bytes = stream::poll_fn(move |context| chunks.poll_recv(context)).boxed().into_async_read();
        Self { format, bytes, record: Vec::new(), lines_read: 0, waiting: 0, first_blank_row: None }
    }

    /// The next record without its terminator, and where it is.
    pub async fn next(&mut self) -> Result<Option<(&[u8], Place)>> {
        if self.waiting == 0 {
            // An empty line is known to be an event only once something has followed it.
            loop {
                if !self.read_record().await? {
                    return Ok(None);
                }
                if !self.format.is_filler(&self.record) {
                    self.waiting += 1;
                    if !(self.format.is_text() && self.record.is_empty()) {
                        break;
                    }
                } else if self.format.parse(&self.record).is_ok() {
                    self.first_blank_row.get_or_insert(self.lines_read);
                }
            }
        }
        self.waiting -= 1;
        let place = Place { line: self.lines_read - self.waiting, first_blank_row: self.first_blank_row };
        Ok(Some((if self.waiting == 0 { &self.record } else { &[] }, place)))
    }

    async fn read_record(&mut self) -> Result<bool> {
        let (record, terminator) = (&mut self.record, self.format.terminator);
        record.clear();
        let mut input = (&mut self.bytes).take(MAX_RECORD_BYTES as u64);
        let bytes = match terminator {
            Some(terminator) => input
                .read_until(terminator, record)
                .await
                .with_context(|| format!("line {}", self.lines_read + 1))?,
            None => input.read_to_end(record).await?,
        };
        if self.format.is_text() {
            text::trim_line(record);
        } else {
            record.pop_if(|last| Some(*last) == terminator);
        }
        ensure!(
            bytes < MAX_RECORD_BYTES,
            "it is far over the limit of {MAX_PAYLOAD_BYTES} bytes for a payload"
        );
        self.lines_read += 1;
        Ok(if terminator.is_some() { bytes > 0 } else { self.lines_read == 1 })
    }
}

fn send_chunks(mut input: impl Read, chunks: &mpsc::Sender<io::Result<Vec<u8>>>) {
    let mut buffer = vec![0; CHUNK_BYTES];
    loop {
        let chunk = match input.read(&mut buffer) {
            Ok(0) => return,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            read => read.map(|bytes| buffer[..bytes].to_vec()),
        };
        let has_failed = chunk.is_err();
        if chunks.blocking_send(chunk).is_err() || has_failed {
            return;
        }
    }
}
