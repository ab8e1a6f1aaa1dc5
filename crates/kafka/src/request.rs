//! Decodes a request in bounded memory, and encodes its reply.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, BufMut, Bytes};
use kafka_protocol::messages::{ApiKey, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::buf::{ByteBuf, NotEnoughBytesError};
use kafka_protocol::protocol::{Decodable, Encodable};

use crate::memory::{Memory, Room};
use crate::tuning::{MAX_REQUEST_FIELDS, MEMORY_BYTES_PER_FIELD, UNCOUNTED_BYTES};

const HEADER_BYTES: usize = 8;

/// Why a connection is closed. Kafka's protocol has no reply to a request that cannot be understood.
#[derive(Debug)]
pub struct Close(pub String);

impl<E: std::fmt::Display> From<E> for Close {
    fn from(error: E) -> Self {
        Self(error.to_string())
    }
}

/// A request's bytes. A large one has its room already.
pub struct Frame {
    pub bytes: Bytes,
    pub room: Option<Room>,
}

#[derive(Clone, Copy)]
pub struct Header {
    pub key: ApiKey,
    pub version: i16,
    correlation_id: i32,
}

/// Whatever keeps some of a request's bytes keeps this too.
pub type RequestRoom = Arc<(Option<Room>, Room)>;

pub struct Reply {
    pub bytes: Vec<u8>,
    _room: Option<Room>,
    _request_room: Option<RequestRoom>,
}

impl Reply {
    /// One that has no room of its own keeps its request's, until it has been sent.
    pub fn within(self, request_room: RequestRoom) -> Self {
        Self { _request_room: Some(request_room).filter(|_| self._room.is_none()), ..self }
    }
}

impl Frame {
    /// This much is the same in every version.
    pub fn header(&self) -> Result<Header, Close> {
        let mut bytes = &self.bytes[..];
        let (key, version, correlation_id) =
            (bytes.try_get_i16()?, bytes.try_get_i16()?, bytes.try_get_i32()?);
        let key = ApiKey::try_from(key).map_err(|()| format!("there is no call {key}"))?;
        Ok(Header { key, version, correlation_id })
    }

    /// It follows the header's numbers, in the same form in every version.
    pub fn client_id(&self) -> String {
        let read = |mut rest: &[u8]| {
            let length = usize::try_from(rest.try_get_i16().ok()?).ok()?;
            Some(String::from_utf8_lossy(rest.get(..length)?).into_owned())
        };
        self.bytes.get(HEADER_BYTES..).and_then(read).unwrap_or_default()
    }

    pub async fn decode<R: Decodable + Send>(self, memory: &Memory) -> Result<(R, RequestRoom), Close> {
        let Header { key, version, .. } = self.header()?;
        let decode = || {
            let mut fields = Fields { bytes: self.bytes.clone(), left: MAX_REQUEST_FIELDS };
            RequestHeader::decode(&mut fields, key.request_header_version(version))?;
            Ok::<_, Close>((R::decode(&mut fields, version)?, MAX_REQUEST_FIELDS - fields.left))
        };
        let (request, fields) = decode()?;
        let decoded_bytes = fields * MEMORY_BYTES_PER_FIELD;
        let bytes = decoded_bytes + if self.room.is_none() { self.bytes.len() } else { 0 };
        let pool = match key {
            _ if decoded_bytes > UNCOUNTED_BYTES => &memory.wide_requests,
            ApiKey::Produce => &memory.produce_requests,
            _ => return Ok((request, Arc::new((self.room, Room::default())))),
        };
        if let Some(room) = pool.try_take(bytes) {
            return Ok((request, Arc::new((self.room, room))));
        }
        // It is decoded again, so that it takes only its bytes while it waits for room.
        drop(request);
        let room = pool.take(bytes).await;
        Ok((decode()?.0, Arc::new((self.room, room))))
    }
}

impl Header {
    /// A reply that can be much larger than its request must have had `room` since before it was made.
    pub fn reply(self, response: &impl Encodable, mut room: Option<Room>) -> Result<Reply, Close> {
        let header = ResponseHeader::default().with_correlation_id(self.correlation_id);
        let header_version = self.key.response_header_version(self.version);
        let length = header.compute_size(header_version)? + response.compute_size(self.version)?;
        let mut bytes = Vec::with_capacity(size_of::<i32>() + length);
        bytes.put_i32(length.try_into()?);
        header.encode(&mut bytes, header_version)?;
        response.encode(&mut bytes, self.version)?;
        room.iter_mut().for_each(|room| room.shrink_to(length));
        Ok(Reply { bytes, _room: room, _request_room: None })
    }

    /// For a client that is too new, which is told so in the first version.
    pub fn as_oldest(self) -> Self {
        Self { version: 0, ..self }
    }
}

/// Bytes that seem to end once so many fields have been read.
///
/// The library allocates for any list that claims no more elements than there are bytes left, and an element can take a
/// hundred times its bytes. So this never admits to more bytes than it has fields left, except to a string or a blob.
struct Fields {
    bytes: Bytes,
    left: usize,
}

impl Buf for Fields {
    fn remaining(&self) -> usize {
        self.bytes.len().min(self.left)
    }

    fn chunk(&self) -> &[u8] {
        &self.bytes[..self.remaining()]
    }

    fn advance(&mut self, bytes: usize) {
        self.left = self.left.saturating_sub(1);
        self.bytes.advance(bytes);
    }
}

impl ByteBuf for Fields {
    fn peek_bytes(&mut self, range: Range<usize>) -> Bytes {
        self.bytes.slice(range)
    }

    fn get_bytes(&mut self, bytes: usize) -> Bytes {
        self.bytes.split_to(bytes)
    }

    fn try_get_bytes(&mut self, bytes: usize) -> Result<Bytes, NotEnoughBytesError> {
        self.bytes.try_get_bytes(bytes)
    }
}

#[test]
fn a_list_may_not_claim_more_elements_than_a_request_may_have_fields() {
    let decode = |topics: usize| {
        let bytes = [&(topics as i32).to_be_bytes()[..], &vec![0; 2 * topics]].concat().into();
        kafka_protocol::messages::MetadataRequest::decode(&mut Fields { bytes, left: MAX_REQUEST_FIELDS }, 1)
    };
    assert_eq!(decode(1000).unwrap().topics.unwrap().len(), 1000);
    assert!(decode(MAX_REQUEST_FIELDS + 1).unwrap_err().to_string().contains("exceeds"));
}
