//! Calls to one listener. Batches are made and read by the protocol's library, which shares no code with the store's.

use std::io;
use std::time::Duration;

use anabranch_model::Address;
use anabranch_platform::{Env, Socket};
use bytes::{Buf, BufMut, Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    FetchRequest, ListOffsetsRequest, ProduceRequest, RequestHeader, ResponseHeader, SaslAuthenticateRequest,
    SaslHandshakeRequest, TopicName,
};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes};
use kafka_protocol::records::{
    Compression, Record, RecordBatchDecoder, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

pub const PRODUCE_VERSION: i16 = 11;

/// A producer's id and epoch, and the number of a batch's first record.
pub type Sequence = (i64, i16, i32);

pub struct Connection {
    env: Env,
    socket: Socket,
    sent: i32,
    received: i32,
    /// How long it waits for a reply.
    pub timeout: Duration,
    pub client_id: Option<StrBytes>,
}

pub struct Fetched {
    pub records: Vec<Record>,
    pub bytes: Bytes,
    pub start: i64,
    pub end: i64,
}

impl Fetched {
    /// Just past its last batch, which may have no records.
    pub fn next_offset(&self) -> Option<i64> {
        let (mut rest, mut next) = (&self.bytes[..], None);
        while !rest.is_empty() {
            let (first, length, last_delta) = (rest.get_i64(), rest.get_i32(), (&rest[11..]).get_i32());
            (next, rest) = (Some(first + i64::from(last_delta) + 1), &rest[length as usize..]);
        }
        next
    }
}

impl Connection {
    pub async fn open(env: &Env, address: &Address) -> io::Result<Self> {
        let timeout = Duration::from_secs(40);
        let socket =
            env.timeout(timeout / 20, env.connect(address)).await.ok_or(io::ErrorKind::TimedOut)??;
        Ok(Self { env: env.clone(), socket, sent: 0, received: 0, timeout, client_id: None })
    }

    /// A request without its length, as the next to be sent.
    pub fn encode<R: Request>(&self, request: &R, version: i16) -> BytesMut {
        let header = RequestHeader::default().with_request_api_key(R::KEY).with_request_api_version(version);
        let mut bytes = BytesMut::new();
        header
            .with_correlation_id(self.sent)
            .with_client_id(self.client_id.clone())
            .encode(&mut bytes, R::header_version(version))
            .expect("it is valid");
        request.encode(&mut bytes, version).expect("the request suits its version");
        bytes
    }

    pub async fn send<R: Request>(&mut self, request: &R, version: i16) -> io::Result<()> {
        let bytes = self.encode(request, version);
        self.send_frame(bytes.len() as u32, &bytes).await
    }

    pub async fn send_frame(&mut self, length: u32, bytes: &[u8]) -> io::Result<()> {
        let mut frame = Vec::new();
        frame.put_u32(length);
        frame.put_slice(bytes);
        self.sent += 1;
        self.env
            .timeout(self.timeout, self.socket.writer.write_all(&frame))
            .await
            .ok_or(io::ErrorKind::TimedOut)?
    }

    /// For a request that gets no reply.
    pub fn skip_reply(&mut self) {
        self.received += 1;
    }

    pub async fn receive_frame(&mut self) -> io::Result<Bytes> {
        let read = async {
            let mut bytes = vec![0; self.socket.reader.read_u32().await? as usize];
            self.socket.reader.read_exact(&mut bytes).await.map(|_| bytes.into())
        };
        self.received += 1;
        self.env.timeout(self.timeout, read).await.ok_or(io::ErrorKind::TimedOut)?
    }

    pub async fn receive<R: Request>(&mut self, version: i16) -> io::Result<R::Response> {
        let (expected, mut bytes) = (self.received, self.receive_frame().await?);
        let header = ResponseHeader::decode(&mut bytes, R::Response::header_version(version));
        assert_eq!(header.expect("a reply has a header").correlation_id, expected, "replies come in order");
        let response = R::Response::decode(&mut bytes, version).expect("a reply is in its request's version");
        assert!(bytes.is_empty(), "a reply has bytes left over");
        Ok(response)
    }

    pub async fn call<R: Request>(&mut self, request: &R, version: i16) -> io::Result<R::Response> {
        self.send(request, version).await?;
        self.receive::<R>(version).await
    }

    pub async fn authenticate(
        &mut self,
        mechanism: &'static str,
        message: String,
    ) -> io::Result<Result<(), ResponseError>> {
        let mut code =
            self.call(&SaslHandshakeRequest::default().with_mechanism(mechanism.into()), 1).await?.error_code;
        if code == 0 {
            code = self
                .call(&SaslAuthenticateRequest::default().with_auth_bytes(message.into()), 2)
                .await?
                .error_code;
        }
        Ok(super::answer(code))
    }

    pub async fn send_batch(&mut self, topic: &str, partition: i32, batch: Bytes) -> io::Result<()> {
        self.send(&produce_request(topic, partition, batch), PRODUCE_VERSION).await
    }

    /// The answer to the oldest batch that has had none.
    pub async fn receive_offset(&mut self) -> io::Result<Result<i64, ResponseError>> {
        let response = self.receive::<ProduceRequest>(PRODUCE_VERSION).await?;
        let answer = &response.responses[0].partition_responses[0];
        Ok(outcome(answer.error_code, answer.base_offset))
    }

    pub async fn produce(
        &mut self,
        topic: &str,
        partition: i32,
        batch: Bytes,
    ) -> io::Result<Result<i64, ResponseError>> {
        self.send_batch(topic, partition, batch).await?;
        self.receive_offset().await
    }

    pub async fn fetch(&mut self, request: &FetchRequest) -> io::Result<Result<Fetched, ResponseError>> {
        let answer = self.call(request, 12).await?.responses.remove(0).partitions.remove(0);
        let bytes = answer.records.unwrap_or_default();
        let batches = RecordBatchDecoder::decode_all(&mut bytes.clone()).expect("batches are sound");
        let records = batches.into_iter().flat_map(|batch| batch.records).collect();
        let fetched = outcome(answer.error_code, answer.high_watermark);
        Ok(fetched.map(|end| Fetched { records, bytes, start: answer.log_start_offset, end }))
    }

    /// A time of -1 asks for the end, and -2 for the start.
    pub async fn offset_at(
        &mut self,
        topic: &str,
        partition: i32,
        time_ms: i64,
    ) -> io::Result<Result<i64, ResponseError>> {
        let asked = ListOffsetsPartition::default().with_partition_index(partition).with_timestamp(time_ms);
        let asked = ListOffsetsTopic::default().with_name(topic_name(topic)).with_partitions(vec![asked]);
        let response = self.call(&ListOffsetsRequest::default().with_topics(vec![asked]), 6).await?;
        let answer = &response.topics[0].partitions[0];
        Ok(outcome(answer.error_code, answer.offset))
    }
}

fn outcome(code: i16, offset: i64) -> Result<i64, ResponseError> {
    let Some(error) = ResponseError::try_from_code(code) else { return Ok(offset) };
    assert_eq!(offset, -1, "{error} comes with no offset that could be taken for true");
    Err(error)
}

pub fn topic_name(name: &str) -> TopicName {
    TopicName(name.to_owned().into())
}

pub fn produce_request(topic: &str, partition: i32, batch: Bytes) -> ProduceRequest {
    let data = PartitionProduceData::default().with_index(partition).with_records(Some(batch));
    let data = TopicProduceData::default().with_name(topic_name(topic)).with_partition_data(vec![data]);
    ProduceRequest::default().with_acks(-1).with_timeout_ms(30_000).with_topic_data(vec![data])
}

pub fn fetch_request(topic: &str, partition: i32, offset: i64, limit_bytes: i32) -> FetchRequest {
    let asked = FetchPartition::default().with_partition(partition).with_fetch_offset(offset);
    let asked = vec![asked.with_partition_max_bytes(limit_bytes)];
    let asked = FetchTopic::default().with_topic(topic_name(topic)).with_partitions(asked);
    FetchRequest::default().with_max_wait_ms(200).with_min_bytes(1).with_topics(vec![asked])
}

/// Each record has a time and a value.
pub fn batch(sequence: Option<Sequence>, records: impl IntoIterator<Item = (i64, Bytes)>) -> Bytes {
    keyed_batch(sequence, records.into_iter().map(|(time_ms, value)| (time_ms, None, Some(value))))
}

/// Each has a time, a key and a value.
pub fn keyed_batch(
    sequence: Option<Sequence>,
    records: impl IntoIterator<Item = (i64, Option<Bytes>, Option<Bytes>)>,
) -> Bytes {
    encode_batch(sequence, false, records)
}

pub(super) fn encode_batch(
    sequence: Option<Sequence>,
    transactional: bool,
    records: impl IntoIterator<Item = (i64, Option<Bytes>, Option<Bytes>)>,
) -> Bytes {
    let (producer_id, producer_epoch, first) = sequence.unwrap_or((-1, -1, -1));
    let record = |(index, (timestamp, key, value))| Record {
        transactional,
        control: false,
        delete_horizon: false,
        partition_leader_epoch: -1,
        producer_id,
        producer_epoch,
        timestamp_type: TimestampType::Creation,
        offset: i64::from(index),
        sequence: first.wrapping_add(index),
        timestamp,
        key,
        value,
        headers: Default::default(),
    };
    let (records, mut bytes) = (Vec::from_iter((0..).zip(records).map(record)), BytesMut::new());
    let options = RecordEncodeOptions { version: 2, compression: Compression::None };
    RecordBatchEncoder::encode(&mut bytes, &records, &options).expect("the records are valid");
    bytes.freeze()
}
