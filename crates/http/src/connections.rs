//! Decides which connection is closed when a node has too many, so that a newcomer always gets in.
//!
//! A connection is *busy* while it serves a request whose token has been accepted, and *idle* at any other time,
//! whatever it is sending. The one that has been idle longest goes. Only so many count as busy, so there is always one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_platform::Env;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// A new connection has this long to show its token, however fast others arrive.
const GRACE: Duration = Duration::from_millis(250);

pub struct Connections(Mutex<Table>);

#[derive(Default)]
struct Table {
    limit: usize,
    /// By id.
    open: BTreeMap<u64, Entry>,
    /// Ids, by when they became idle.
    idle: BTreeMap<u64, u64>,
    /// Orders what happens, and gives the ids.
    ticks: u64,
}

struct Entry {
    accepted_at: Instant,
    /// Its key in `idle`, unless it is busy.
    idle_since: Option<u64>,
    evicted: Arc<Notify>,
}

/// One connection's place, until it is dropped or evicted.
pub struct Connection {
    all: Arc<Connections>,
    id: u64,
    evicted: Arc<Notify>,
}

/// Keeps a connection from being evicted.
pub struct Busy(Arc<Connection>);

impl Connections {
    pub fn new(env: &Env) -> Self {
        Self(Mutex::new(Table { limit: env.descriptor_shares().http, ..Table::default() }))
    }

    /// Waits only while all the idle connections are new.
    pub async fn admit(self: &Arc<Self>, env: &Env) -> Arc<Connection> {
        while self.0.lock().is_full() && !self.evict_one(env) {
            env.sleep(GRACE / 10).await;
        }
        let (mut table, evicted) = (self.0.lock(), Arc::new(Notify::new()));
        table.ticks += 1;
        let id = table.ticks;
        table
            .open
            .insert(id, Entry { accepted_at: env.now(), idle_since: Some(id), evicted: evicted.clone() });
        table.idle.insert(id, id);
        Arc::new(Connection { all: self.clone(), id, evicted })
    }

    /// Returns whether there was one that could go.
    pub fn evict_one(&self, env: &Env) -> bool {
        let (mut table, now) = (self.0.lock(), env.now());
        let id = table.idle.values().copied().find(|id| table.open[id].accepted_at + GRACE <= now);
        let Some(entry) = id.and_then(|id| table.remove(id)) else { return false };
        entry.evicted.notify_one();
        env.count("http_connection_evicted");
        true
    }
}

impl Table {
    fn is_full(&self) -> bool {
        self.open.len() >= self.limit
    }

    fn remove(&mut self, id: u64) -> Option<Entry> {
        let entry = self.open.remove(&id)?;
        entry.idle_since.and_then(|since| self.idle.remove(&since));
        Some(entry)
    }
}

impl Connection {
    pub async fn evicted(&self) {
        self.evicted.notified().await;
    }

    pub fn close(&self) {
        self.evicted.notify_one();
    }

    /// `None` if too many are busy. The request is served all the same.
    pub fn busy(self: &Arc<Self>) -> Option<Busy> {
        let Table { open, idle, limit, .. } = &mut *self.all.0.lock();
        let has_room = open.len() - idle.len() < *limit / 4 * 3;
        idle.remove(&open.get_mut(&self.id)?.idle_since.take_if(|_| has_room)?);
        Some(Busy(self.clone()))
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.all.0.lock().remove(self.id);
    }
}

impl Drop for Busy {
    fn drop(&mut self) {
        let Table { open, idle, ticks, .. } = &mut *self.0.all.0.lock();
        *ticks += 1;
        open.get_mut(&self.0.id).expect("a busy connection is not evicted").idle_since = Some(*ticks);
        idle.insert(*ticks, self.0.id);
    }
}
