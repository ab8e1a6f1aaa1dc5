//! Most of these tests have rustls's own record layer at the other end. Those in `node.rs` do too.

use std::io::{self, IoSlice, Write};
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Waker};

use anabranch_platform::{Socket, TlsLayer};
use rustls::ClientConnection;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::{KEY_UPDATE, OVERHEAD_BYTES, connect};
use crate::stream::split;
use crate::{Authority, NodeCerts};

fn certs() -> NodeCerts {
    let folder = tempfile::tempdir().unwrap();
    NodeCerts::load(&Authority::open(folder.path()).unwrap().issue(&["a"]).unwrap()).unwrap()
}

/// A caller whose records pass through the test's hands.
struct Caller {
    wire: DuplexStream,
    tls: ClientConnection,
}

impl Caller {
    async fn connect(certs: &NodeCerts) -> (Self, Socket) {
        let (near, far) = tokio::io::duplex(1 << 20);
        let connect =
            TlsConnector::from(certs.credentials().config.get()).connect("a".try_into().unwrap(), near);
        let (caller, (server, _)) = tokio::try_join!(connect, certs.accept(split(far))).unwrap();
        let (wire, tls) = caller.into_inner();
        (Self { wire, tls }, server)
    }

    fn seal(&mut self, data: &[u8]) -> Vec<u8> {
        let mut records = Vec::new();
        self.tls.writer().write_all(data).unwrap();
        while self.tls.write_tls(&mut records).unwrap() > 0 {}
        records
    }

    /// Gives all that the server reads, and how that ends.
    async fn finish(mut self, records: &[u8], server: &mut Socket) -> (Vec<u8>, io::Result<usize>) {
        self.wire.write_all(records).await.unwrap();
        self.wire.shutdown().await.unwrap();
        let mut read = Vec::new();
        let outcome = server.reader.read_to_end(&mut read).await;
        (read, outcome)
    }
}

#[tokio::test]
async fn a_caller_that_has_given_up_is_sent_no_handshake() {
    let (certs, (mut near, far), mut hello) = (certs(), tokio::io::duplex(1 << 20), Vec::new());
    let mut tls = ClientConnection::new(certs.credentials().config.get(), "a".try_into().unwrap()).unwrap();
    tls.write_tls(&mut hello).unwrap();
    near.write_all(&hello).await.unwrap();
    near.shutdown().await.unwrap();
    assert!(certs.accept(split(far)).await.is_err());
    assert_eq!(near.read_to_end(&mut Vec::new()).await.unwrap(), 0);
}

#[tokio::test]
async fn data_comes_back_whole_from_rustls_however_it_is_cut_up() {
    let certs = certs();
    for seed in 0..40 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let size = |rng: &mut fastrand::Rng| (1 << rng.usize(..19)) + rng.usize(..40) - 1;
        let pipe_bytes = size(&mut rng) + 1;
        let data = Vec::from_iter((0..1_000_000.min(1000 * pipe_bytes)).map(|_| rng.u8(..)));
        let (near, far) = tokio::io::duplex(pipe_bytes);
        let echo = async {
            let mut server = TlsAcceptor::from(certs.calls.get()).accept(far).await?;
            let (mut rng, mut buffer) = (fastrand::Rng::with_seed(seed), vec![0; 1 << 19]);
            while let bytes @ 1.. = server.read(&mut buffer[..=size(&mut rng)]).await? {
                if rng.u8(..8) == 0 {
                    server.get_mut().1.refresh_traffic_keys().unwrap();
                }
                server.write_all(&buffer[..bytes]).await?;
            }
            server.shutdown().await
        };
        let call = async {
            let Socket { mut reader, mut writer, kept_bytes, .. } =
                connect(split(near), certs.credentials().config.get(), "a".try_into().unwrap()).await?;
            let (mut rest, mut write_rng) = (&data[..], rng.fork());
            let write = async {
                while !rest.is_empty() {
                    let offered = &rest[..rest.len().min(size(&mut write_rng))];
                    let (first, second) = offered.split_at(write_rng.usize(..=offered.len()));
                    rest = &rest[writer.write_vectored(&[first, &[], second].map(IoSlice::new)).await?..];
                }
                writer.shutdown().await
            };
            let read = async {
                let (mut all, mut buffer) = (Vec::<u8>::new(), vec![0; 1 << 19]);
                while let bytes @ 1.. = reader.read(&mut buffer[..=size(&mut rng)]).await? {
                    all.extend(&buffer[..bytes]);
                }
                Ok(all)
            };
            assert!(tokio::try_join!(write, read)?.1 == data, "seed {seed}");
            assert_eq!(kept_bytes.unwrap().load(Relaxed), 0);
            Ok(())
        };
        tokio::try_join!(echo, call).unwrap();
    }
}

#[tokio::test]
async fn nothing_is_read_from_a_changed_byte_onwards() {
    let certs = certs();
    for changed in 0..OVERHEAD_BYTES + 3 {
        let (mut caller, mut server) = Caller::connect(&certs).await;
        let mut records = [b"one", b"two", b"six"].map(|data| caller.seal(data));
        records[1][changed] ^= 1;
        let (read, outcome) = caller.finish(&records.concat(), &mut server).await;
        assert!(read == b"one" && outcome.is_err(), "byte {changed}");
        assert!(server.reader.read_u8().await.is_err());
    }
}

#[tokio::test]
async fn a_record_that_is_repeated_left_out_or_moved_ends_the_connection() {
    let certs = certs();
    for (order, expected, is_clean) in [
        (&[0, 1, 2][..], &b"onetwo"[..], true),
        (&[0, 0, 1, 2], b"one", false),
        (&[1, 0, 2], b"", false),
        (&[0, 2], b"one", false),
        (&[0, 1], b"onetwo", false),
    ] {
        let (mut caller, mut server) = Caller::connect(&certs).await;
        let mut records = vec![caller.seal(b"one"), caller.seal(b"two")];
        caller.tls.send_close_notify();
        records.push(caller.seal(b""));
        let sent = Vec::from_iter(order.iter().flat_map(|&index| records[index].clone()));
        let (read, outcome) = caller.finish(&sent, &mut server).await;
        assert_eq!((&read[..], outcome.is_ok()), (expected, is_clean), "{order:?}");
    }
}

#[tokio::test]
async fn the_key_is_updated_when_the_peer_asks_and_before_it_wears_out() {
    for (is_asked, writes, updates) in [(false, 100, 0), (true, 100, 1), (false, 250, 2)] {
        let (mut caller, mut server) = Caller::connect(&certs()).await;
        if is_asked {
            caller.tls.refresh_traffic_keys().unwrap();
        }
        let records = caller.seal(b"?");
        caller.wire.write_all(&records).await.unwrap();
        server.reader.read_u8().await.unwrap();
        for _ in 0..writes {
            server.writer.write_u8(1).await.unwrap();
        }
        server.writer.flush().await.unwrap();
        drop(server);
        let sent_bytes = caller.wire.read_to_end(&mut Vec::new()).await.unwrap();
        assert_eq!(sent_bytes, writes * (1 + OVERHEAD_BYTES) + updates * (KEY_UPDATE.len() + OVERHEAD_BYTES));
    }
}

#[tokio::test]
async fn a_record_that_is_too_long_is_not_waited_for() {
    let (caller, mut server) = Caller::connect(&certs()).await;
    let (_, outcome) = caller.finish(&[23, 3, 3, 0x40, 18], &mut server).await;
    assert_eq!(outcome.unwrap_err().kind(), io::ErrorKind::InvalidData);
}

#[tokio::test]
async fn a_caller_with_another_authoritys_certificate_is_told_why_it_is_refused() {
    let (certs, (near, far)) = (certs(), tokio::io::duplex(1 << 16));
    let mut config = rustls::ClientConfig::clone(&certs.credentials().config.get());
    config.client_auth_cert_resolver =
        self::certs().credentials().config.get().client_auth_cert_resolver.clone();
    let call =
        async { connect(split(near), config.into(), "a".try_into().unwrap()).await?.reader.read_u8().await };
    let (called, accepted) = tokio::join!(call, certs.accept(split(far)));
    assert!(accepted.is_err());
    assert!(matches!(called.unwrap_err().downcast(), Ok(rustls::Error::AlertReceived(_))));
}

/// Passes bytes on, with one of them changed.
async fn relay(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    (at, change): (usize, u8),
) -> io::Result<()> {
    for place in 0.. {
        to.write_u8(from.read_u8().await? ^ if place == at { change } else { 0 }).await?;
    }
    Ok(())
}

/// A changed length can leave both ends waiting, which their callers' timeouts end. A few bytes are ignored by design.
#[test]
fn a_changed_byte_in_a_handshake_brings_no_panic_and_no_wrong_data() {
    let (certs, mut rng, mut intact) = (certs(), fastrand::Rng::with_seed(0), 0);
    let places = 800;
    for (at, is_from_caller) in (0..places).chain([usize::MAX]).flat_map(|at| [(at, false), (at, true)]) {
        let ((caller, near), (far, server)) = (tokio::io::duplex(1 << 16), tokio::io::duplex(1 << 16));
        let (near, far, change) = (split(near), split(far), rng.u8(1..));
        let relays = async {
            tokio::join!(
                relay(near.reader, far.writer, (at, change * u8::from(is_from_caller))),
                relay(far.reader, near.writer, (at, change * u8::from(!is_from_caller)))
            )
        };
        let call = async {
            let mut socket =
                connect(split(caller), certs.credentials().config.get(), "a".try_into().unwrap()).await?;
            socket.writer.write_u64(42).await.map(|()| socket)
        };
        let serve = async {
            let (mut socket, who) = certs.accept(split(server)).await?;
            if !matches!(who, anabranch_platform::Caller::Stranger) {
                assert_eq!(socket.reader.read_u64().await?, 42);
                intact += 1;
            }
            io::Result::Ok(())
        };
        let mut all = pin!(async { tokio::join!(call, relays, serve) });
        (0..20).any(|_| all.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready());
    }
    assert!((2..20).contains(&intact), "{intact} handshakes succeeded");
}
