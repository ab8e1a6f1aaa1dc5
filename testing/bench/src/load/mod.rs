//! One part's share of the terminals, workers and readers. Things are dealt out to the parts in turn.

mod cast;
mod life;
mod reader;
mod scene;
mod sizing;
mod terminals;
mod worker;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::StreamExt;
use tokio::sync::mpsc;

use self::cast::Cast;
use self::scene::Scene;
pub use self::sizing::{require_room_at_hosts, sockets, sockets_when_slow};
#[cfg(feature = "kafka")]
pub use self::terminals::LATE;
pub use self::terminals::record;
use crate::clock::Clock;
use crate::events::payload::{self, Header};
use crate::history::{AttemptId, History, Moment, Part, Seen};
use crate::link::{self, Cue, News};
use crate::meter::Counters;
use crate::store::{Address, Entrance, StoredEvent};
use crate::workload::Workload;

const PROGRESS_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy)]
pub struct Share {
    pub index: u32,
    pub parts: u32,
}

impl Share {
    fn of<T>(self, things: impl IntoIterator<Item = T>) -> impl Iterator<Item = T> {
        things.into_iter().skip(self.index as usize).step_by(self.parts as usize)
    }
}

pub async fn run(
    workload: Arc<Workload>,
    share: Share,
    entrance: Entrance,
    director: &Address,
) -> Result<History> {
    // A client that stops for fresh memory would add that to the store's latency.
    anabranch_memory::headroom::keep(|| true);
    let part = Part::Load(share.index);
    let (mut incoming, mut outgoing) = link::join(director, part, &workload.source).await?;
    let (news, mut urgent) = mpsc::unbounded_channel();
    let scene = Arc::new(Scene::new(workload, entrance, news));
    let mut cast = Cast::new(scene.clone(), share);
    let Cue::Prepare = incoming.receive().await? else { anyhow::bail!("the run began without this part") };
    let _threads = [
        cast.start_terminals()?,
        cast.start_workers()?,
        cast.start_readers(true)?,
        cast.start_readers(false)?,
    ];

    let (mut ticks, mut at_zero) = (tokio::time::interval(PROGRESS_EVERY), None);
    let (mut history, mut finished) = (History::default(), Vec::new());
    loop {
        tokio::select! {
            biased;
            Some(news) = urgent.recv() => outgoing.send(&news).await?,
            cue = incoming.receive() => match cue? {
                Cue::Prepare => {}
                Cue::Start { zero } => drop(scene.clock.set(Clock::new(zero))),
                Cue::Fault { index, targets } => targets.into_iter().for_each(|target| cast.hit(index, target)),
                Cue::Stop => {
                    history.notes.client_cpu_s = Counters::own().since(at_zero.unwrap_or_default()).cpu_s();
                    scene.stopped.set(()).ok();
                    cast.end_faults();
                }
                Cue::Inspect(cut) => drop(scene.last_cut.set(cut)),
                Cue::Done => break,
            },
            Some(record) = cast.running.next() => finished.push(record??),
            () = async { scene.clock().await.until(Duration::ZERO).await }, if at_zero.is_none() => {
                at_zero = Some(Counters::own());
            }
            _ = ticks.tick() => outgoing.send(&News::Progress(scene.progress())).await?,
        }
    }
    while let Some(record) = cast.running.next().await {
        finished.push(record??);
    }
    finished.into_iter().for_each(|record| history.absorb(record));
    history.notes.parts.push(part);
    history.notes.mishaps.append(&mut scene.mishaps.lock());
    Ok(history)
}

pub fn observe(
    workload: &Workload,
    stream: u32,
    event: &StoredEvent,
    at: Moment,
    consumer: AttemptId,
) -> (Header, Seen) {
    let (header, digest) = payload::read(workload, stream, event.key(), event.payload());
    let (segment, offset) = (event.segment.0 as u32, event.offset.0);
    (header, Seen { event: header.event, digest, origin: header.origin, segment, offset, at, consumer })
}
