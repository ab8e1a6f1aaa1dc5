//! Real TLS records that are changed, cut, repeated and reordered on their way, and read in pieces of any size.
//!
//! The server must read a prefix of what was sent, and see a clean end only after all of it. Keys are drawn by the system,
//! so an input gives other bytes each time.

use std::sync::LazyLock;

use anabranch_platform::{Socket, TlsLayer};
use anabranch_tls::{Authority, NodeCerts};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, duplex};

use crate::Dice;

const PIPE_BYTES: usize = 1 << 20;

static CERTS: LazyLock<NodeCerts> = LazyLock::new(|| {
    let folder = tempfile::tempdir().expect("there is room for a folder");
    let issued = Authority::open(folder.path()).and_then(|it| it.issue(&["a"]));
    issued.and_then(|it| NodeCerts::load(&it)).expect("the folder is new")
});

pub fn records(dice: Dice) {
    let runtime = tokio::runtime::Builder::new_current_thread().build().expect("it needs nothing");
    runtime.block_on(attack(dice)).expect("nothing is spoilt until all has been sent");
}

async fn attack(mut dice: Dice<'_>) -> std::io::Result<()> {
    let [(from_client, mut tap), (mut wire, to_server), (from_server, to_client)] =
        [PIPE_BYTES; 3].map(duplex);
    let address = "a:1".parse().expect("it is valid");
    let handshake = futures::future::try_join(
        CERTS.connect(Socket::new(to_client, from_client), &address),
        CERTS.accept(Socket::new(to_server, from_server)),
    );
    let (mut client, (mut server, _)) = tokio::select! {
        biased;
        sockets = handshake => sockets?,
        _ = copy(&mut tap, &mut wire) => unreachable!("the client is still there"),
    };

    let (mut sent, mut writes) = (Vec::new(), Vec::new());
    for number in 0..dice.below(8) {
        let data = Vec::from_iter(
            (0..dice.pick(&[1, 20, 300, 16_384, 16_385])).map(|it: usize| (it + number) as u8),
        );
        client.writer.write_all(&data).await?;
        client.writer.flush().await?;
        sent.extend(data);
        let mut records = Vec::with_capacity(20_000);
        tap.read_buf(&mut records).await?;
        writes.push(records);
    }
    client.writer.shutdown().await?;
    let mut alert = Vec::new();
    tap.read_to_end(&mut alert).await?;
    writes.push(alert);

    let arriving = tamper(&mut dice, writes.clone());
    let [piece_bytes, read_bytes] = [(); 2].map(|()| dice.pick(&[1, 4000, 16_300, 60_000]) + dice.below(256));
    let deliver = async {
        for piece in arriving.chunks(piece_bytes) {
            wire.write_all(piece).await?;
            tokio::task::yield_now().await;
        }
        wire.shutdown().await
    };
    let read = async {
        let (mut all, mut buffer) = (Vec::new(), vec![0; read_bytes]);
        loop {
            match server.reader.read(&mut buffer).await {
                Ok(bytes @ 1..) => all.extend_from_slice(&buffer[..bytes]),
                end => return Ok((all, end.is_ok())),
            }
        }
    };
    let ((), (read, is_clean)) = futures::try_join!(deliver, read)?;
    assert!(if is_clean { read == sent } else { sent.starts_with(&read) });
    assert_eq!(is_clean, arriving.starts_with(&writes.concat()));
    Ok(())
}

fn tamper(dice: &mut Dice, mut writes: Vec<Vec<u8>>) -> Vec<u8> {
    for _ in 0..dice.below(3) {
        let (one, other) = (dice.below(writes.len()), dice.below(writes.len()));
        let at = dice.below(writes[one].len());
        match dice.below(5) {
            0 => writes.swap(one, other),
            1 => writes.insert(one, writes[other].clone()),
            2 => writes[one].truncate(at),
            3 => writes.insert(one, dice.bytes(30).to_vec()),
            _ => dice.spoil(&mut writes[one]),
        }
    }
    writes.concat()
}
