//! The offset that a Produce reply gives for a transaction's batch.
//!
//! A record gets its offset at the commit, and any other writer may come first. So a reply says that the offset is unknown.
//!
//! | the client | is told |
//! | --- | --- |
//! | Kafka Streams and Connect | the least that it can be. They note it as a point to resume from, and log an error for each record without one. It is exact in a changelog or a mirror, which has one writer |
//! | any other of Java's | -1, which it takes for unknown in each of the batch's records |
//! | any other | minus the number of records, since it adds each record's place in the batch |

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::request::Frame;

/// What Java's client calls itself in ApiVersions.
const JAVA: &[u8] = b"apache-kafka-java";

/// What is known of a connection's client.
#[derive(Default)]
pub struct Software {
    is_java: AtomicBool,
    resumes_from_offsets: OnceLock<bool>,
}

impl Software {
    pub fn note_api_versions(&self, frame: &Frame) {
        self.is_java.fetch_or(frame.bytes.windows(JAVA.len()).any(|it| it == JAVA), Relaxed);
    }

    pub fn note_produce(&self, frame: &Frame) {
        self.resumes_from_offsets.get_or_init(|| {
            let id = frame.client_id();
            id.contains("-StreamThread-") || id.starts_with("connector-producer-")
        });
    }

    pub(super) fn first_offset(&self, least: i64, records: i64) -> i64 {
        match (self.resumes_from_offsets.get(), self.is_java.load(Relaxed)) {
            (Some(true), _) => least,
            (_, true) => -1,
            (_, false) => -records,
        }
    }
}
