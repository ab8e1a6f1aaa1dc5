//! Numbered events, and exact checks of what was read.

use std::collections::BTreeMap;
use std::ops::Range;

use anabranch_client::{ReadOptions, Reader, StoredEvent, Stream};

pub const KEYS: u64 = 61;

pub fn key(number: u64) -> [u8; 8] {
    (number % KEYS).to_le_bytes()
}

pub fn payload(number: u64) -> [u8; 8] {
    number.to_le_bytes()
}

pub fn number(event: &StoredEvent) -> u64 {
    u64::from_le_bytes(event.payload()[..8].try_into().unwrap())
}

pub async fn write(stream: &Stream, numbers: Range<u64>) {
    let mut writer = stream.writer();
    for number in numbers {
        writer.write(key(number), payload(number)).await.unwrap();
    }
    writer.flush().await.unwrap();
}

pub async fn drain(mut reader: Reader) -> Vec<StoredEvent> {
    let mut events = Vec::new();
    while let Some(batch) = reader.next_batch().await.unwrap() {
        events.extend(batch);
    }
    events
}

pub async fn read(stream: &Stream) -> Vec<StoredEvent> {
    let until = Some(stream.tail().await.unwrap());
    drain(stream.reader(ReadOptions { until, ..ReadOptions::default() }).await.unwrap()).await
}

/// Requires each of `numbers` once, in order for each key, and nothing else.
#[track_caller]
pub fn require_exactly(events: &[StoredEvent], numbers: Range<u64>) {
    let by_key = |numbers: &mut dyn Iterator<Item = u64>| {
        let mut by_key: BTreeMap<_, Vec<_>> = BTreeMap::new();
        numbers.for_each(|number| by_key.entry(number % KEYS).or_default().push(number));
        by_key
    };
    assert_eq!(events.len(), numbers.clone().count());
    assert_eq!(by_key(&mut events.iter().map(number)), by_key(&mut numbers.into_iter()));
}

/// A payload that does not compress, so that a cap on the storage's bandwidth binds.
pub fn noise(number: u64, bytes: usize) -> Vec<u8> {
    let mut payload = vec![0; bytes];
    fastrand::Rng::with_seed(number).fill(&mut payload);
    payload
}
