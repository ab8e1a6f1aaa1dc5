//! Reads text as people's editors, shells and spreadsheets save it. Every file or body that is text comes through here.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

/// Drops a byte order mark, and turns UTF-16 that begins with one into UTF-8. All other bytes pass unchanged.
pub fn decode<R: Read>(input: R) -> impl Read + use<R> {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input)
}

pub fn read_file(path: &Path) -> io::Result<String> {
    io::read_to_string(decode(File::open(path)?))
}
