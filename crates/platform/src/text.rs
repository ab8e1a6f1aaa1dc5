//! Reads text as people's editors, shells and spreadsheets save it. Every file or body that is text comes through here.
//!
//! It gives what a clean UTF-8 file would, or an error that names the cause. It never guesses an encoding.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::path::Path;

use encoding_rs::{Decoder, DecoderResult, UTF_8};

/// Bounds the copy that is made of an input which is all in memory.
const CHUNK_BYTES: usize = 64 << 10;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

const MALFORMED: &str = "the text is not valid UTF-8, or UTF-16 with a byte order mark; save it as UTF-8";
const ZERO_BYTE: &str =
    "the text has a zero byte, as UTF-32 and UTF-16 without a byte order mark do; save it as UTF-8";
const CR_ALONE: &str = "the text's lines end in CR alone; save it with LF or CRLF";

/// Gives UTF-8 without a byte order mark, as soon as it arrives. All that precedes a fault is given before the error.
pub fn decode<R: BufRead>(input: R) -> impl Read + use<R> {
    Decoded { input, decoder: UTF_8.new_decoder(), text: Cursor::default(), end: None }
}

/// For settings, keys and positions. A path that leads to a device or to data by mistake is refused before it fills memory.
pub fn read_file(path: &Path) -> io::Result<String> {
    const MAX_BYTES: u64 = 64 << 20;
    let mut limited = decode(BufReader::new(File::open(path)?)).take(MAX_BYTES + 1);
    let text = io::read_to_string(&mut limited);
    if limited.limit() == 0 { Err(invalid("it is larger than 64 MiB")) } else { text }
}

/// Decodes an input that is to be divided into lines, and refuses it if they end in CR alone.
///
/// That is so if its only line has a CR within it. Any other CR that is not at a line's end is part of the line.
pub fn decode_lines<R: BufRead>(input: R, max_line_bytes: u64) -> io::Result<impl BufRead + use<R>> {
    let (mut text, mut start) = (BufReader::new(decode(input)).take(max_line_bytes), Vec::new());
    text.read_until(b'\n', &mut start)?;
    if start.trim_ascii_end().contains(&b'\r') {
        while let Some(&byte) = text.fill_buf()?.first().filter(|byte| b"\r\n".contains(byte)) {
            start.push(byte);
            text.consume(1);
        }
        if text.fill_buf()?.is_empty() {
            return Err(invalid(CR_ALONE));
        }
    }
    Ok(Cursor::new(start).chain(text.into_inner()))
}

/// Decodes an input, and gives its lines without their ends.
pub fn lines<R: BufRead>(input: R) -> impl Iterator<Item = io::Result<Vec<u8>>> + use<R> {
    let (text, error) = match decode_lines(input, u64::MAX) {
        Ok(text) => (Some(text), None),
        Err(error) => (None, Some(Err(error))),
    };
    let lines = text.into_iter().flat_map(|text| text.split(b'\n')).chain(error);
    lines.map(|mut line| {
        line.iter_mut().for_each(trim_line);
        line
    })
}

/// Removes a line's LF or CRLF, and any byte order mark at its start, which joining files leaves there.
pub fn trim_line(line: &mut Vec<u8>) {
    line.pop_if(|last| *last == b'\n');
    line.pop_if(|last| *last == b'\r');
    let marks = line.chunks(BYTE_ORDER_MARK.len()).take_while(|it| *it == BYTE_ORDER_MARK).count();
    line.drain(..marks * BYTE_ORDER_MARK.len());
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
