//! Keeps the server's `mark` up to date, and stops the server if the registry is stale or another has taken its name.
//!
//! A mark counts as confirmed only once the registry has then been found current. So a stale registry leaves no trace
//! on the disk, and the server accepts the right one when that is put back.
//!
//! An idle server makes no request, and a busy one only writes its mark. All the marks are read only when the registry
//! may have gone back: the server's session has changed, as it does with any restore, or the published total has fallen.

use std::convert::Infallible;
use std::io;
use std::time::{Duration, Instant};

use anabranch_model::{NodeName, Result, Timestamp};
use anabranch_platform::Env;
use anabranch_registry::records::LogServerRecord;
use anabranch_registry::{MarkTotal, Marks, Registry, Revision, Session, Watched};
use anabranch_wire::calls::log_server::ConfirmedMarks;
use tokio::sync::{Notify, watch};

use crate::folder::disk_failed;
use crate::mark::{MarkFile, Noted, StoredMark, name_taken};
use crate::mark_total::{Marked, covers, publish_totals};
use crate::server::Shared;
use crate::tuning::{ABSENCE, MARK_INTERVAL};

/// Returns once it has made a last mark, after `stopping` has been notified.
pub async fn note_marks(
    shared: &Shared,
    registry: &Registry,
    name: &NodeName,
    noted: Noted,
    stopping: &Notify,
) -> Result<()> {
    let (marked, marks) = watch::channel(Marked::default());
    let mut marker = Marker {
        shared,
        registry,
        name,
        first_mark: noted.revision,
        noted,
        marked,
        totals: registry.follow_one(MarkTotal::KEY),
        published: 0,
        servers: registry.follow(),
        checked_in: None,
        last_contact: Moment::now(&shared.env),
        back_at: None,
    };
    tokio::select! {
        biased;
        outcome = marker.run(stopping) => outcome,
        Err(error) = publish_totals(&shared.env, registry, name, marks) => Err(error),
    }
}

struct Marker<'a> {
    shared: &'a Shared,
    registry: &'a Registry,
    name: &'a NodeName,
    noted: Noted,
    first_mark: Revision,
    marked: watch::Sender<Marked>,
    totals: Watched<MarkTotal>,
    /// The total that the watch last showed.
    published: u64,
    servers: Watched<LogServerRecord>,
    /// The session in which the registry was last found current.
    checked_in: Option<Session>,
    last_contact: Moment,
    /// When the server last got the registry back, in another session or after an [`ABSENCE`].
    back_at: Option<Moment>,
}

impl Marker<'_> {
    async fn run(&mut self, stopping: &Notify) -> Result<()> {
        let Shared { env, mark_wanted, .. } = self.shared;
        let (mut due, mut is_idle) = (env.now() + MARK_INTERVAL, false);
        loop {
            let (may_mark, is_last) = tokio::select! {
                biased;
                () = stopping.notified() => (true, true),
                _ = env.timeout(due.saturating_duration_since(env.now()), mark_wanted.notified()) => (true, false),
                // A busy server takes the total with its next mark, and so writes its disk once for both.
                () = async { drop(self.totals.next().await) }, if is_idle => (false, false),
            };
            let (seen, has_fallen) = self.take_published_total();
            let marked = if may_mark { self.mark_any_news().await? } else { None };
            if is_last {
                return Ok(());
            }
            if may_mark {
                (due, is_idle) = (env.now() + MARK_INTERVAL, marked.is_none());
            }
            // The total was seen before the mark was sent, so it cannot include that.
            let mut total = seen + u64::from(marked.is_some());
            if has_fallen || self.is_name_contested() || !self.registry.is_in_session(self.checked_in) {
                total = self.check_all_marks(total).await?;
            }
            self.confirm(ConfirmedMarks { own: self.noted.mark.number, total });
            marked.into_iter().for_each(|marked| _ = self.marked.send_replace(marked));
        }
    }

    /// Gives the highest total that the server knows of, and whether the published one has fallen.
    fn take_published_total(&mut self) -> (u64, bool) {
        let view = self.totals.view();
        // The server has read the marks themselves since any earlier one.
        let published =
            view.only().filter(|it| covers(Some(it), self.first_mark)).map_or(0, |it| it.value.total);
        let has_fallen = published < std::mem::replace(&mut self.published, published);
        (published.max(self.shared.confirmed.borrow().total), has_fallen)
    }

    async fn mark_any_news(&mut self) -> Result<Option<Marked>> {
        let (durable, has_news) = {
            let store = &mut self.shared.state.lock().store;
            (store.journal.durable(), std::mem::take(&mut store.has_news))
        };
        if !has_news && durable.0 == self.noted.mark.position {
            return Ok(None);
        }
        let began = self.shared.env.now();
        self.noted.advance(self.registry, self.name, durable).await?;
        let (boot, mark) = (self.noted.mark.identity.boot, self.noted.mark.number);
        self.shared
            .update(|state| {
                state.memo_mark = mark;
                self.shared.note_synced(state, boot)
            })
            .map_err(disk_failed)?;
        let took = (self.shared.env.now() - began).min(ABSENCE);
        Ok(Some(Marked { revision: self.noted.revision, took }))
    }

    fn is_name_contested(&self) -> bool {
        self.servers.view().get(self.name).is_some_and(|it| it.value.identity != self.noted.mark.identity)
    }

    /// Fails unless the registry has this server's marks, and `total` in all. Gives how many it has.
    async fn check_all_marks(&mut self, total: u64) -> Result<u64> {
        let (session, own) = (self.registry.session(), self.shared.confirmed.borrow().own);
        let marks = Marks::read(self.registry).await?;
        marks.require(self.name, ConfirmedMarks { own, total })?;
        if marks.of(self.name).is_some_and(|mark| mark.identity != self.noted.mark.identity) {
            return Err(name_taken(self.name));
        }
        marks.require(self.name, ConfirmedMarks { own: self.noted.mark.number, total })?;
        let now = Moment::now(&self.shared.env);
        if now.since(self.last_contact) > ABSENCE || self.checked_in.is_some_and(|it| Some(it) != session) {
            self.back_at = Some(now);
        }
        (self.checked_in, self.last_contact) = (session, now);
        Ok(marks.total())
    }

    fn confirm(&mut self, confirmed: ConfirmedMarks) {
        let (before, now) = (*self.shared.confirmed.borrow(), Moment::now(&self.shared.env));
        let lasting = &mut self.shared.state.lock().lasting_mark;
        let was_lasting = *lasting;
        if self.back_at.is_none_or(|back| now.since(back) >= ABSENCE) {
            if confirmed.own != before.own {
                *lasting = StoredMark { confirmed, boot: Some(self.noted.mark.identity.boot) };
            }
            lasting.confirmed.total = lasting.confirmed.total.max(self.published);
        }
        if confirmed != before {
            self.last_contact = now;
        }
        if confirmed != before || *lasting != was_lasting {
            self.shared.confirmed.send_replace(confirmed);
        }
    }
}

/// By both clocks, since the monotonic one stands still while a machine is suspended.
#[derive(Clone, Copy)]
struct Moment(Instant, Timestamp);

impl Moment {
    fn now(env: &Env) -> Self {
        Self(env.now(), env.wall_clock())
    }

    fn since(self, earlier: Self) -> Duration {
        (self.0 - earlier.0).max(self.1.since(earlier.1))
    }
}

/// Fails if the registry lacks something that it has confirmed to this server.
pub async fn require_current_registry(
    shared: &Shared,
    registry: &Registry,
    name: &NodeName,
) -> Result<Marks> {
    let confirmed = *shared.confirmed.borrow();
    let marks = Marks::read(registry).await?;
    marks.require(name, confirmed)?;
    Ok(marks)
}

/// A boot's first mark is not stored, nor those just after a time without the registry, when calls that were held up arrive
/// and another server may yet [object](anabranch_registry::Objection) to it.
/// A total is stored only with a mark, or once a busy server has published it, since starts raise it too.
/// So a server that could not tell that a registry was stale, and has done nothing on it but
/// come back, still accepts the right one.
pub async fn remember_marks(shared: &Shared, file: &MarkFile) -> io::Result<Infallible> {
    let mut marks = shared.confirmed.subscribe();
    loop {
        marks.mark_unchanged();
        let lasting = shared.state.lock().lasting_mark;
        let durable = shared.state.lock().store.journal.durable();
        shared.mark_writes.begin();
        file.write(lasting, durable).await?;
        shared.state.lock().stored_mark = lasting.confirmed.own;
        shared.mark_writes.finish();
        tokio::select! {
            biased;
            changed = marks.changed() => changed.expect("the server outlives its tasks"),
            () = shared.mark_write_wanted.notified() => {}
        }
    }
}
