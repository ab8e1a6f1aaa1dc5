//! Whoever sends a log server nonsense is told what was wrong with it, and the log's writer never notices.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};

use anabranch_model::{Address, Checksum, Error, codec};
use anabranch_wire::calls::log_server::Append;
use anabranch_wire::rpc::{Call, MAX_BODY_BYTES, PROTOCOL_VERSION};
use anyhow::{Context, Result, ensure};

use crate::log_faults::rig::{Rig, SOME};

const HELLO_BYTES: usize = 24;
const HEADER_BYTES: usize = 32;

fn hello(version: u32) -> Vec<u8> {
    [&b"anabrnch"[..], &version.to_le_bytes(), &u32::MAX.to_le_bytes(), &[0; 8]].concat()
}

/// A hello, then an append with this head. It announces a body, but does not include it.
fn append(head: &[u8], body_bytes: u32) -> Vec<u8> {
    let numbers = [1, 0, 0, head.len() as u32, body_bytes, Checksum::of(head).0].map(u32::to_le_bytes);
    let fields = [&[0, Append::METHOD.service, Append::METHOD.call, 0][..], numbers.as_flattened()].concat();
    [&hello(PROTOCOL_VERSION)[..], &Checksum::of(&fields).0.to_le_bytes(), &fields, head].concat()
}

/// The error in the server's first frame.
fn answer_to(server: &Address, bytes: &[u8]) -> Result<Error> {
    let mut socket = TcpStream::connect(server.as_str())?;
    socket.write_all(bytes)?;
    socket.shutdown(Shutdown::Write)?;
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer)?;
    Ok(codec::decode_next(&mut answer.get(HELLO_BYTES + HEADER_BYTES..).context("the server said nothing")?)?)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_or_oversized_frame_or_a_wrong_version_gets_a_clear_error_and_harms_nothing() -> Result<()>
{
    let mut rig = Rig::start(3).await?;
    rig.take_over()?;
    let offences = [
        (b"GET / HTTP/1.1\r\nHost: server\r\n\r\n".to_vec(), "does not speak Anabranch's protocol"),
        (hello(PROTOCOL_VERSION + 2), "run matching releases"),
        ([hello(PROTOCOL_VERSION), vec![7; HEADER_BYTES]].concat(), "does not match its checksum"),
        (append(&[], MAX_BODY_BYTES as u32 + 1), "is over the limit"),
        (append(&[0xff; 40], 0), "malformed data"),
    ];
    for (bytes, words) in offences {
        for server in &rig.servers {
            let error = answer_to(&server.address, &bytes).context(words)?;
            ensure!(error.is_refusal() && error.to_string().contains(words), "{error}, for {words:?}");
        }
        rig.writer().advance(SOME)?;
    }
    rig.wait_until_whole()?;
    rig.check().await
}
