//! The ways in which ordinary programs save the same lines.

pub fn forms_of(clean: &str) -> Vec<Vec<u8>> {
    let crlf = clean.replace('\n', "\r\n");
    let utf16 =
        |bytes: fn(u16) -> [u8; 2]| format!("\u{feff}{crlf}").encode_utf16().flat_map(bytes).collect();
    vec![
        format!("\u{feff}{clean}").into(),
        crlf.clone().into(),
        format!("{clean}\n").into(),
        format!("\u{feff}{crlf}\r\n\r\n").into(),
        clean.trim_end().into(),
        utf16(u16::to_le_bytes),
        utf16(u16::to_be_bytes),
    ]
}
