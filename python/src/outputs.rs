//! The streams that a transaction or a worker writes to. A write opens its stream within its own turn, so that no later
//! call overtakes it meanwhile.

use std::collections::BTreeMap;

use anabranch_client::{Client, Result, Stream};

pub struct Outputs {
    client: Client,
    streams: BTreeMap<String, Stream>,
}

impl Outputs {
    pub fn new(client: Client) -> Self {
        Self { client, streams: BTreeMap::new() }
    }

    pub async fn open(&mut self, name: &str) -> Result<&Stream> {
        if !self.streams.contains_key(name) {
            self.streams.insert(name.into(), Box::pin(self.client.stream_to_write(name)).await?);
        }
        Ok(&self.streams[name])
    }
}
