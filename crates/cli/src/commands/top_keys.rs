//! `anabranch stream top-keys`.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;

use anabranch_client::{StoredEvent, Stream};
use anabranch_http::group_json::{date, text_or_base64};
use anabranch_model::Timestamp;
use anyhow::Result;
use serde_json::json;

use crate::output::{Output, size, table};

#[derive(Clone, Copy, Default)]
struct Load {
    events: u64,
    bytes: u64,
}

#[derive(Default)]
struct Tally {
    keys: BTreeMap<Vec<u8>, Load>,
    /// The earliest and the latest.
    times: Option<(Timestamp, Timestamp)>,
}

impl Tally {
    fn add(&mut self, event: &StoredEvent) {
        let load = self.keys.entry(event.key().into()).or_default();
        load.events += 1;
        load.bytes += event.payload().len() as u64;
        let (first, last) = self.times.unwrap_or((event.time(), event.time()));
        self.times = Some((first.min(event.time()), last.max(event.time())));
    }
}

pub async fn show(stream: &Stream, count: usize, sample_bytes: u64, output: Output) -> Result<()> {
    let tally = RefCell::new(Tally::default());
    stream.sample(sample_bytes, |event| tally.borrow_mut().add(&event)).await?;
    let Tally { keys, times } = tally.into_inner();
    let (events, distinct) = (keys.values().map(|load| load.events).sum::<u64>(), keys.len());
    let mut top = Vec::from_iter(keys);
    top.sort_by_key(|(_, load)| Reverse(load.events));
    top.truncate(count);

    let share = |load: &Load| load.events as f64 / events as f64;
    let listed = top.iter().map(|(key, load)| {
        let mut json = json!({ "events": load.events, "share": share(load), "payload_bytes": load.bytes });
        text_or_base64(&mut json, "key", key);
        json
    });
    let (from, to) = times.map(|(first, last)| (date(first), date(last))).unzip();
    let json = json!({ "events": events, "distinct_keys": distinct, "from": from, "to": to, "keys": Vec::from_iter(listed) });
    let Some((from, to)) = from.zip(to) else {
        return output
            .show(&json, "There are no events to sample. Those that have been compacted do not count.");
    };
    let rows = top.iter().map(|(key, load)| {
        let key = str::from_utf8(key)
            .map_or_else(|_| format!("\"{}\"", key.escape_ascii()), |it| format!("{it:?}"));
        format!("{key}\t{}\t{:.1}%\t{}", load.events, 100.0 * share(load), size(load.bytes))
    });
    let rows = table("KEY\tEVENTS\tSHARE\tPAYLOADS", rows);
    output.show(
        &json,
        format!("{rows}\n\nThe sample is from {from} to {to}. Events: {events}. Keys: {distinct}."),
    )
}
