//! How long clients waited for each thing that they asked for.

use std::fmt::Write;
use std::ops::Range;
use std::time::Duration;

use anabranch_world::World;
use parking_lot::Mutex;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The acknowledgement of a terminal that may use datagrams.
    Write,
    /// The same, for one that has only connections, as where UDP is blocked.
    WriteByConnection,
    /// From a write until a reader at the tail has the event.
    Read,
    Commit,
    /// From a write until a reader has what the stage made of it.
    StageOutput,
}

pub const WRITES: [Kind; 2] = [Kind::Write, Kind::WriteByConnection];

#[derive(Clone, Copy)]
pub struct WaitId(usize);

struct Wait {
    kind: Kind,
    began: Duration,
    ended: Option<Duration>,
}

pub struct Waits {
    world: World,
    all: Mutex<Vec<Wait>>,
}

impl Waits {
    pub fn new(world: &World) -> Self {
        Self { world: world.clone(), all: Mutex::default() }
    }

    pub fn begin(&self, kind: Kind) -> WaitId {
        let mut all = self.all.lock();
        all.push(Wait { kind, began: self.world.elapsed(), ended: None });
        WaitId(all.len() - 1)
    }

    pub fn end(&self, id: WaitId) {
        self.all.lock()[id.0].ended.get_or_insert(self.world.elapsed());
    }

    pub fn unfinished(&self) -> Vec<Kind> {
        self.all.lock().iter().filter(|it| it.ended.is_none()).map(|it| it.kind).collect()
    }

    /// How much of each wait lay within `span`, shortest first. So one that is stuck from earlier counts too.
    pub fn within(&self, kind: Kind, span: &Range<Duration>) -> Vec<Duration> {
        let part =
            |it: &Wait| it.ended.unwrap_or(span.end).min(span.end).checked_sub(it.began.max(span.start));
        let mut parts: Vec<_> =
            self.all.lock().iter().filter(|it| it.kind == kind).filter_map(part).collect();
        parts.sort();
        parts
    }

    pub fn longest(&self, kind: Kind, span: &Range<Duration>) -> Duration {
        self.within(kind, span).pop().unwrap_or_default()
    }

    /// For a failure's message: the longest wait that began in each second since `origin`, if it is over `limit`.
    pub fn over(&self, kind: Kind, limit: Duration, origin: Duration) -> String {
        let (now, mut text) = (self.world.elapsed(), String::new());
        let mut longest = vec![Duration::ZERO; (now - origin).as_secs() as usize + 1];
        for wait in self.all.lock().iter().filter(|it| it.kind == kind && it.began >= origin) {
            let second = &mut longest[(wait.began - origin).as_secs() as usize];
            *second = (*second).max(wait.ended.unwrap_or(now) - wait.began);
        }
        for (second, wait) in longest.iter().enumerate().filter(|(_, wait)| **wait > limit) {
            write!(text, " {second}:{}", wait.as_millis()).unwrap();
        }
        format!("second:ms{text}")
    }
}
