//! One client's connection. Its requests take effect, and are answered, in the order sent.
//!
//! Only Produce is pipelined. After any other request nothing more is read until that has been answered, as in Kafka.

use std::convert::Infallible;
use std::sync::Arc;

use anabranch_platform::Socket;
use bytes::Bytes;
use kafka_protocol::messages::ApiKey;
use tokio::io::{
    AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader,
};
use tokio::sync::{mpsc, watch};

use crate::api::{self, Pending, Session};
use crate::broker::Broker;
use crate::request::{Close, Frame};
use crate::tuning::*;

pub async fn serve(broker: Arc<Broker>, Socket { reader, writer, peer, .. }: Socket) {
    let session = Arc::new(Session::new(broker));
    let ((sender, pending), unanswered) = (mpsc::channel(PIPELINED_REQUESTS), watch::Sender::new(0));
    let reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
    let Err(Close(why)) = tokio::select! {
        biased;
        ended = write_replies(&session.broker, writer, pending, &unanswered) => ended,
        ended = take_requests(&session, reader, sender, &unanswered) => ended,
    };
    tracing::debug!(?peer, why, "a Kafka connection has ended");
}

async fn take_requests(
    session: &Arc<Session>,
    mut reader: impl AsyncBufRead + Unpin,
    sender: mpsc::Sender<Pending>,
    unanswered: &watch::Sender<usize>,
) -> Result<Infallible, Close> {
    let (env, mut count) = (&session.broker.env, unanswered.subscribe());
    loop {
        let frame = read_frame(&session.broker, &mut reader).await?;
        let is_pipelined = frame.header()?.key == ApiKey::Produce;
        unanswered.send_modify(|count| *count += 1);
        let fills_window = *count.borrow() >= PRODUCER_WINDOW;
        let serve = async {
            let taken = api::take(session, frame, fills_window).await;
            sender.send(taken.inspect_err(|_| env.count("kafka_request_not_understood"))?).await?;
            count.wait_for(|count| is_pipelined || *count == 0).await?;
            Ok::<_, Close>(())
        };
        // A producer that wants no answer may leave at once, and its batches are still stored.
        tokio::select! {
            biased;
            served = env.timeout(REQUEST_TIMEOUT, serve) => served.ok_or("a request took too long")??,
            () = has_left(&mut reader), if !is_pipelined => return Err("the client has left".into()),
        }
    }
}

async fn has_left(reader: &mut (impl AsyncBufRead + Unpin)) {
    if reader.fill_buf().await.is_ok_and(|next| !next.is_empty()) {
        std::future::pending().await
    }
}

async fn read_frame(broker: &Broker, reader: &mut (impl AsyncRead + Unpin)) -> Result<Frame, Close> {
    let Broker { env, memory, .. } = broker;
    let begin = async { Ok::<_, Close>((reader.read_u32().await? as usize, reader.read_i16().await?)) };
    let (length, key) = env.timeout(IDLE_CONNECTION_TIMEOUT, begin).await.ok_or("it was idle")??;
    let limit = if key == ApiKey::Produce as i16 { MAX_PRODUCE_BYTES } else { MAX_REQUEST_BYTES };
    if length > limit {
        env.count("kafka_request_too_large");
        return Err(format!("a request of {length} bytes is over the limit of {limit}").into());
    }
    let room =
        if length > SMALL_REQUEST_BYTES { Some(memory.large_requests.take(length).await) } else { None };
    let mut bytes = Vec::with_capacity(length);
    bytes.extend(key.to_be_bytes());
    let read_rest = async {
        while let missing @ 1.. = length.saturating_sub(bytes.len()) {
            if reader.take(missing as u64).read_buf(&mut bytes).await? == 0 {
                return Err(Close::from("a request was cut short"));
            }
        }
        Ok(())
    };
    env.timeout(FRAME_TIMEOUT, read_rest).await.ok_or("a request took too long to arrive")??;
    Ok(Frame { bytes: Bytes::from(bytes), room })
}

async fn write_replies(
    broker: &Broker,
    mut writer: impl AsyncWrite + Unpin,
    mut pending: mpsc::Receiver<Pending>,
    unanswered: &watch::Sender<usize>,
) -> Result<Infallible, Close> {
    loop {
        if let Some(reply) = pending.recv().await.ok_or("it has no more requests")?.await? {
            let write = async { writer.write_all(&reply.bytes).await.and(writer.flush().await) };
            broker.env.timeout(FRAME_TIMEOUT, write).await.ok_or("a reply was not read")??;
        }
        unanswered.send_modify(|count| *count -= 1);
    }
}
