//! Clients that rest until a storm calls for a flood. They then write and ask for cuts as fast as the cluster lets them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use anabranch_client::{Result, StoredEvent, Stream};
use futures::future::join_all;

use super::actor::{Actor, Life};
use super::applications::{open, read_on};
use crate::event::{Author, EventId, Key};
use crate::record::Rule;

pub const FLOODERS: u8 = 3;
const WRITERS: usize = 200;
/// Each writer's, in one stream. That is then read back and deleted, and another begun.
const MOST_EVENTS: usize = 200;

type Lanes = BTreeMap<(Author, Key), Vec<u32>>;

/// How many of each kind are under way.
type Calls = RefCell<BTreeMap<&'static str, i32>>;

pub struct Flooder(pub u8);

impl Actor for Flooder {
    fn name(&self) -> String {
        format!("flooder {}", self.0)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        while !is_flooding(life) {
            life.progressed(life.now());
            life.pause(50..100).await;
        }
        let stream =
            open(life, &format!("{}-flood-{}", life.shared.prefix, life.shared.new_author().0)).await?;
        let (life, calls) = (&*life, RefCell::default());
        let writers = join_all((0..WRITERS).map(|_| write(life, &stream, &calls))).await;
        life.awaits("the read".into());
        let mut stored = Lanes::new();
        let keep = |event: &StoredEvent| {
            if let Some((id, key)) = life.recognize(event.key(), event.payload()) {
                stored.entry((id.author, key)).or_default().push(id.number);
            }
        };
        read_on(&stream, &mut None, &stream.tail().await?, keep).await?;
        // A writer that has failed may lack the end of each lane.
        let wrong = writers.iter().find_map(|(given, is_flushed)| {
            given.iter().find_map(|(lane, given)| {
                let stored = stored.remove(lane).unwrap_or_default();
                let is_right = if *is_flushed { *given == stored } else { given.starts_with(&stored) };
                (!is_right).then_some((lane, given, stored))
            })
        });
        life.shared.recorder.compare(Rule::Floods, "a lane that differs from what it was given", None, wrong);
        stream.delete().await
    }
}

fn is_flooding(life: &Life) -> bool {
    life.shared.floods.load(Ordering::Relaxed) > 0
}

async fn counted<T>(life: &Life, calls: &Calls, kind: &'static str, call: impl Future<Output = T>) -> T {
    let add = |change| {
        *calls.borrow_mut().entry(kind).or_default() += change;
        life.awaits(format!("{:?}", calls.borrow()));
    };
    add(1);
    let answer = call.await;
    add(-1);
    answer
}

/// Gives what it wrote, and whether all of that was acknowledged.
async fn write(life: &Life, stream: &Stream, calls: &Calls) -> (Lanes, bool) {
    let (mut writer, mut given) = (stream.writer(), Lanes::new());
    let ids = EventId::first_of(life.shared.new_author()).onwards().take(MOST_EVENTS);
    let written = async {
        for id in ids.take_while(|_| is_flooding(life)) {
            given.entry((id.author, id.key())).or_default().push(id.number);
            writer.write(id.key().bytes(), id.payload()).await?;
            match fastrand::u8(..100) {
                0 => drop(counted(life, calls, "cuts", stream.tail()).await?),
                1..10 => counted(life, calls, "flushes", writer.flush()).await?,
                _ => {}
            }
        }
        counted(life, calls, "flushes", writer.flush()).await
    };
    let is_flushed = written.await.is_ok();
    (given, is_flushed)
}
