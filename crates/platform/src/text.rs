//! Reads text as people's editors, shells and spreadsheets save it. Every file or body that is text comes through here.
//!
//! It gives what a clean UTF-8 file would, or an error that names the cause. It never guesses an encoding.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;

use encoding_rs::{Decoder, DecoderResult, UTF_8};

/// Bounds the copy that is made of an input which is all in memory.
const CHUNK_BYTES: usize = 64 << 10;

const MALFORMED: &str = "the text is not valid UTF-8, or UTF-16 with a byte order mark; save it as UTF-8";
const ZERO_BYTE: &str =
    "the text has a zero byte, as UTF-32 and UTF-16 without a byte order mark do; save it as UTF-8";
const CR_ALONE: &str = "the text's lines end in CR alone; save it with LF or CRLF";

/// Gives UTF-8 without a byte order mark, as soon as it arrives. All that precedes a fault is given before the error.
pub fn decode<R: BufRead>(input: R) -> impl Read + use<R> {
    Decoded { input, decoder: UTF_8.new_decoder(), text: Cursor::default(), end: None }
}

pub fn read_file(path: &Path) -> io::Result<String> {
    io::read_to_string(decode(BufReader::new(File::open(path)?)))
}

/// Decodes an input, and gives its lines without their ends.
pub fn lines<R: BufRead>(input: R) -> impl Iterator<Item = io::Result<Vec<u8>>> + use<R> {
    let mut text = BufReader::new(decode(input));
    (1_u64..).map_while(move |number| {
        let mut line = Vec::new();
        match text.read_until(b'\n', &mut line) {
            Ok(0) => None,
            read => Some(read.and_then(|_| strip_line_end(&mut line, number == 1)).map(|()| line)),
        }
    })
}

/// Removes the LF or CRLF from a line that was read up to an LF, or else to the end of its input.
///
/// Any other CR is part of its line, unless the whole input has no LF.
pub fn strip_line_end(line: &mut Vec<u8>, is_first: bool) -> io::Result<()> {
    let has_line_feed = line.pop_if(|last| *last == b'\n').is_some();
    line.pop_if(|last| *last == b'\r');
    if has_line_feed || !is_first || !line.contains(&b'\r') { Ok(()) } else { Err(invalid(CR_ALONE)) }
}

fn invalid(reason: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

struct Decoded<R> {
    input: R,
    decoder: Decoder,
    text: Cursor<String>,
    /// What follows `text`, if no more text does.
    end: Option<Result<(), &'static str>>,
}

impl<R: BufRead> Decoded<R> {
    fn decode_chunk(&mut self) -> io::Result<()> {
        let bytes = self.input.fill_buf()?;
        let (bytes, is_last) = (&bytes[..bytes.len().min(CHUNK_BYTES)], bytes.is_empty());
        let capacity = self.decoder.max_utf8_buffer_length_without_replacement(bytes.len());
        let mut text = String::with_capacity(capacity.expect("a chunk is small"));
        let (result, read) = self.decoder.decode_to_string_without_replacement(bytes, &mut text, is_last);
        self.input.consume(read);
        self.end = match result {
            DecoderResult::Malformed(..) => Some(Err(MALFORMED)),
            DecoderResult::InputEmpty | DecoderResult::OutputFull => is_last.then_some(Ok(())),
        };
        if let Some(at) = text.find('\0') {
            text.truncate(at);
            self.end = Some(Err(ZERO_BYTE));
        }
        self.text = Cursor::new(text);
        Ok(())
    }
}

impl<R: BufRead> Read for Decoded<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.text.fill_buf()?.is_empty() {
            match self.end {
                Some(end) => return end.map(|()| 0).map_err(invalid),
                None => self.decode_chunk()?,
            }
        }
        self.text.read(buffer)
    }
}
