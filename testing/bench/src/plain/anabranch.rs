//! Plain writes through Anabranch's public client.

use std::path::Path;
use std::sync::Arc;

use anabranch_platform::Env;
use anyhow::Result;
use rustc_hash::FxHashMap;
use tokio::task::yield_now;

use super::Subject;
use crate::clock::Clock;
use crate::events::{Planned, payload};
use crate::history::{AttemptId, Reader, Reading, Sent};
use crate::load::{observe, record};
use crate::servers::{Registry, Site};
use crate::store::{self, ReadOptions, Start, Stream};
use crate::threads::block_on;
use crate::workload::Workload;

/// The client's own tasks get a turn after this many.
const EVENTS_AT_ONCE: usize = 4096;

pub struct Anabranch {
    workload: Arc<Workload>,
    entrance: store::Entrance,
}

impl Anabranch {
    pub fn start(workload: &Arc<Workload>, registry: Registry, folder: &Path) -> Result<(Site, Self)> {
        let site = Site::whole(workload, folder, registry, false)?;
        let entrance = site.entrance();
        block_on(async {
            let client = store::connect(&Env::real(), &entrance).await?;
            store::wait_for_hosts(&client, workload).await?;
            Ok(store::create(&client, workload, 0).await.map(drop)?)
        })?;
        Ok((site, Self { workload: workload.clone(), entrance }))
    }

    async fn open(&self) -> store::Result<Stream> {
        store::open(&store::connect(&Env::real(), &self.entrance).await?, 0).await
    }
}

impl Subject for Anabranch {
    fn write(&self, events: &mut dyn Iterator<Item = Planned>, clock: &Clock) -> Result<Vec<Sent>> {
        block_on(async {
            let (mut writer, mut sent, mut buffer) = (self.open().await?.writer(), Vec::new(), Vec::new());
            for planned @ Planned { header, bytes, filler, .. } in events {
                sent.push(record(&planned, payload::write(&mut buffer, &header, bytes, filler)));
                // The flush answers for them all.
                drop(writer.write(payload::routing_key(&self.workload, 0, header.account), &buffer).await?);
                if sent.len().is_multiple_of(EVENTS_AT_ONCE) {
                    yield_now().await;
                }
            }
            let answer = (store::answer(&writer.flush().await), clock.now());
            sent.iter_mut().for_each(|sent| (sent.answer, sent.answered) = answer);
            Ok(sent)
        })
    }

    fn read(&self, clock: &Clock) -> Result<Reading> {
        block_on(async {
            let (stream, mut balances) = (self.open().await?, FxHashMap::<u64, i64>::default());
            let (from, until) = (Start::At(stream.head().await?), Some(stream.tail().await?));
            let mut reader = stream.reader(ReadOptions { from, until, ..ReadOptions::default() }).await?;
            let mut reading = Reading::new(Reader::Final, 0, clock.now());
            while let Some(events) = reader.next_batch().await? {
                for event in &events {
                    let (header, seen) = observe(&self.workload, 0, event, clock.now(), AttemptId::NONE);
                    reading.push(seen);
                    *balances.entry(header.account).or_default() += i64::from(header.amount);
                }
            }
            Ok(Reading { complete: true, balances: balances.into_iter().collect(), ..reading })
        })
    }
}
