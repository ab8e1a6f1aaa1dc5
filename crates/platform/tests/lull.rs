//! Real sockets in and out of a lull.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anabranch_platform::{Env, Lull, LullReader, Socket};
use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Far more than the kernel holds for a socket.
const FLOOD_BYTES: usize = 32 << 20;

struct Pair {
    env: Env,
    lull: Arc<Lull>,
    client: Socket,
    server: Socket,
}

impl Pair {
    /// The server's end is in the lull, and a byte has been sent to it.
    async fn lulled() -> Self {
        let (env, lull) = (Env::real(), Arc::new(Lull::default()));
        let mut listener = env.listen(&"127.0.0.1:0".parse().unwrap()).await.unwrap();
        let mut client = env.connect(&listener.address()).await.unwrap();
        let mut server = listener.accept().await.unwrap();
        lull.begin();
        server.damper.set(Some(lull.clone()));
        assert!(server.reader.read_u8().now_or_never().is_none());
        client.writer.write_u8(1).await.unwrap();
        Self { env, lull, client, server }
    }
}

async fn keep_looking<T>(env: &Env, lull: &Lull, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    loop {
        match env.timeout(Duration::from_millis(1), &mut work).await {
            Some(output) => return output,
            None => lull.look(),
        }
    }
}

#[tokio::test]
async fn what_arrives_is_read_only_once_the_lull_is_looked_at() {
    let Pair { env, lull, mut server, client: _client } = Pair::lulled().await;
    let mut read = env.spawn(async move { server.reader.read_u8().await.unwrap() });
    assert_eq!(env.timeout(Duration::from_millis(50), &mut read).await, None);
    assert_eq!(keep_looking(&env, &lull, read).await, 1);
}

#[tokio::test]
async fn a_waiting_read_goes_on_by_itself_when_the_lull_ends() {
    let Pair { env, lull, mut server, mut client } = Pair::lulled().await;
    let read = env.spawn(async move {
        let first = server.reader.read_u8().await.unwrap();
        server.damper.set(Some(Arc::default()));
        (first, server.reader.read_u8().await.unwrap())
    });
    tokio::task::yield_now().await;
    lull.end();
    tokio::task::yield_now().await;
    client.writer.write_u8(2).await.unwrap();
    assert_eq!(read.await, (1, 2));
}

#[tokio::test]
async fn only_the_read_that_was_asked_for_waits() {
    let Pair { env, lull, mut server, mut client } = Pair::lulled().await;
    keep_looking(&env, &lull, server.reader.read_u8()).await.unwrap();
    let (sent, mut read) = (vec![7; FLOOD_BYTES], vec![0; FLOOD_BYTES]);
    tokio::try_join!(server.reader.read_exact(&mut read), client.writer.write_all(&sent)).unwrap();
    assert!(read == sent);
}

#[tokio::test]
async fn one_look_lets_in_all_that_has_arrived_however_small_the_reads() {
    let Pair { env, lull, mut server, mut client } = Pair::lulled().await;
    keep_looking(&env, &lull, server.reader.read(&mut [0; 8])).await.unwrap();
    server.damper.set(Some(lull.clone()));
    client.writer.write_all(&[2, 3, 4]).await.unwrap();
    assert_eq!(keep_looking(&env, &lull, server.reader.read_u8()).await.unwrap(), 2);
    for byte in [3, 4] {
        server.damper.set(Some(lull.clone()));
        assert_eq!(server.reader.read_u8().now_or_never().expect("it waits for a look").unwrap(), byte);
    }
}

/// TLS reads again before it hands over what it has, and so before the server can ask for the lull.
#[tokio::test]
async fn one_read_ahead_does_not_take_a_socket_out_of_the_lull() {
    let Pair { env, lull, mut server, mut client } = Pair::lulled().await;
    keep_looking(&env, &lull, server.reader.read(&mut [0; 8])).await.unwrap();
    assert!(server.reader.read_u8().now_or_never().is_none());
    assert_eq!(Arc::strong_count(&lull), 2, "the socket has left");
    client.writer.write_u8(2).await.unwrap();
    assert_eq!(server.reader.read_u8().await.unwrap(), 2);
}

#[tokio::test]
async fn a_write_that_must_wait_is_woken_and_so_is_the_read_beside_it() {
    let Pair { env, server: Socket { mut reader, mut writer, .. }, mut client, lull: _lull } =
        Pair::lulled().await;
    let first = env.spawn(async move { reader.read_u8().await.unwrap() });
    tokio::task::yield_now().await;
    let write = env.spawn(async move { writer.write_all(&vec![7; FLOOD_BYTES]).await.unwrap() });
    assert_eq!(first.await, 1);
    client.reader.read_exact(&mut vec![0; FLOOD_BYTES]).await.unwrap();
    write.await;
}

#[tokio::test]
async fn a_close_is_seen_in_a_lull_and_a_dropped_socket_leaves_it() {
    let Pair { env, lull, mut server, client } = Pair::lulled().await;
    drop(client);
    keep_looking(&env, &lull, server.reader.read_u8()).await.unwrap();
    server.damper.set(Some(lull.clone()));
    assert_eq!(keep_looking(&env, &lull, server.reader.read(&mut [0])).await.unwrap(), 0);
    drop(server);
    assert_eq!(Arc::strong_count(&lull), 1);
}

#[tokio::test]
async fn a_damper_that_is_kept_does_not_keep_its_socket_open() {
    let Pair { env, server: Socket { reader, writer, damper, .. }, mut client, lull } = Pair::lulled().await;
    drop((reader, writer));
    assert_eq!(Arc::strong_count(&lull), 1);
    let end = env.timeout(Duration::from_secs(60), client.reader.read_u8()).await;
    assert!(end.expect("the socket is still open").is_err());
    damper.set(None);
}

#[tokio::test]
async fn dropping_the_writer_closes_only_that_direction() {
    let Pair { env, server: Socket { mut reader, writer, .. }, mut client, lull } = Pair::lulled().await;
    drop(writer);
    let end = env.timeout(Duration::from_secs(60), client.reader.read(&mut [0])).await;
    assert_eq!(end.expect("the socket is still open").unwrap(), 0);
    assert_eq!(keep_looking(&env, &lull, reader.read_u8()).await.unwrap(), 1);
}

#[tokio::test]
async fn a_look_is_over_once_every_reader_that_it_woke_is_waiting_again_or_gone() {
    let lull = Arc::new(Lull::default());
    lull.begin();
    let [mut first, mut second, _never_waiting] = [(); 3].map(|()| LullReader::new(&lull));
    let looks = [first.next_look().unwrap(), second.next_look().unwrap()];
    assert!(lull.all_read().is_none());
    lull.look();
    let mut all_read = pin!(lull.all_read().unwrap());
    futures::future::join_all(looks).await;
    let _next = first.next_look();
    assert!(all_read.as_mut().now_or_never().is_none());
    drop(second);
    assert!(all_read.now_or_never().is_some() && lull.all_read().is_none());
}

#[tokio::test]
async fn a_connection_that_stops_reading_holds_up_only_one_look() {
    let Pair { env, lull, mut server, client: _client } = Pair::lulled().await;
    while lull.all_read().is_none() {
        env.sleep(Duration::from_millis(1)).await;
        lull.look();
    }
    lull.give_up_on_connections();
    lull.look();
    assert!(lull.all_read().is_none());
    assert_eq!(server.reader.read_u8().await.unwrap(), 1);
}
