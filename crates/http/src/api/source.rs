//! The events of one request.
//!
//! A page without `until` is done only at a cut that was taken after it was asked for. A cut waits for a write to every log
//! that the stream is in, and most pages are full long before they reach it. So a page first reads up to the last cut that was
//! taken here, and takes its own only if it gets that far.
//!
//! The reader of a page that was full is kept for a moment, and drafts the next. A request that goes on from just there takes it over.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use anabranch_client::{
    Allowance, Position, ReadOptions, Reader, Result, Start, StoredEvent, Stream, find_last,
};
use anabranch_platform::Env;
use parking_lot::Mutex;

use super::draft::Draft;
use super::read_ahead::ReadAhead;
use crate::admission::Admitted;

/// They count against no quota, so they are few, and soon give their room back.
const MAX_IDLE_SOURCES: usize = 8;
const IDLE_FOR: Duration = Duration::from_millis(250);

/// Of one stream, for one caller.
pub type LastCut = Arc<Mutex<Option<Position>>>;

pub struct Source {
    pub reader: Reader,
    pub draft: Option<Draft>,
    /// What a search for the last event found. The reader is past it.
    last: Option<StoredEvent>,
    /// It has given no event, and so follows the head if that moves.
    is_at_head: bool,
    /// The reader is to stop at a cut from before the request.
    needs_cut: bool,
    stream: Stream,
    options: ReadOptions,
    allowance: Arc<ReadAhead>,
    last_cut: LastCut,
}

#[derive(Default)]
pub struct IdleSources {
    next: AtomicU64,
    sources: Mutex<BTreeMap<u64, Source>>,
}

impl IdleSources {
    pub fn keep(self: &Arc<Self>, env: &Env, mut source: Source, limit: usize) {
        let (this, id, mut sources) = (self.clone(), self.next.fetch_add(1, Relaxed), self.sources.lock());
        if sources.len() < MAX_IDLE_SOURCES {
            source.allowance.admitted.lock().take();
            source.draft = Some(Draft::new(source.reader.position(), limit));
            sources.insert(id, source);
            let clock = env.clone();
            let expire = async move {
                clock.timeout(IDLE_FOR, this.draft(id)).await;
                this.sources.lock().remove(&id);
            };
            env.spawn(expire).detach();
        }
    }

    async fn draft(&self, id: u64) -> Infallible {
        let chunk = |cx: &mut Context<'_>| match self.sources.lock().get_mut(&id) {
            Some(Source { draft: Some(draft), reader, allowance, .. }) => {
                draft.poll_chunk(cx, reader, allowance)
            }
            _ => Poll::Ready(false),
        };
        loop {
            // The end of the last page, and the host's own work, share this thread.
            tokio::task::yield_now().await;
            if !poll_fn(chunk).await {
                return std::future::pending().await;
            }
        }
    }

    /// One that was opened by the same caller, and would give just what a new one would.
    pub fn take(
        &self,
        wanted: &ReadOptions,
        limit: usize,
        last_cut: &LastCut,
        admitted: &Admitted,
    ) -> Option<Source> {
        let Start::At(from) = &wanted.from else { return None };
        let fits = |_: &u64, Source { options, draft, last_cut: its_cut, .. }: &mut Source| {
            Arc::ptr_eq(its_cut, last_cut)
                && (options.keys, &options.key) == (wanted.keys, &wanted.key)
                && options.until_or_later == wanted.until_or_later
                && (wanted.until_or_later || options.until == wanted.until)
                && draft.as_ref().is_some_and(|draft| draft.from == *from && draft.filling.limit == limit)
        };
        let (_, mut source) = self.sources.lock().extract_if(.., fits).next()?;
        *source.allowance.admitted.lock() = Some(admitted.clone());
        source.needs_cut = wanted.until_or_later;
        source.allowance.allow_places(from.places.len()).is_ok().then_some(source)
    }
}

impl Source {
    /// With `until_or_later`, it reads up to the present.
    pub async fn open(
        stream: Stream,
        mut options: ReadOptions,
        allowance: Arc<ReadAhead>,
        last_cut: LastCut,
    ) -> Result<Self> {
        let earlier = last_cut.lock().clone().filter(|_| options.until_or_later);
        let (needs_cut, is_at_head) = (earlier.is_some(), matches!(options.from, Start::Head));
        if options.until_or_later {
            options.until = if needs_cut { earlier } else { Some(take_cut(&stream, &last_cut).await?) };
        }
        let reader = stream.reader_within(options.clone(), allowance.clone()).await?;
        Ok(Self {
            reader,
            draft: None,
            last: None,
            is_at_head,
            needs_cut,
            stream,
            options,
            allowance,
            last_cut,
        })
    }

    /// Gives only the last event. It keeps a copy, since the event might be gone if it were read again.
    pub async fn open_at_last(
        stream: Stream,
        options: ReadOptions,
        allowance: Arc<ReadAhead>,
        last_cut: LastCut,
    ) -> Result<Self> {
        let copy = |found: StoredEvent| {
            allowance.charge_for_copy(found.encoded().len())?;
            Ok(StoredEvent { event: found.detached(), ..found })
        };
        let (last, reader) = find_last(&stream, &options, Some(allowance.clone()), copy).await?;
        let (is_at_head, needs_cut) = (false, false);
        Ok(Self { reader, draft: None, last, is_at_head, needs_cut, stream, options, allowance, last_cut })
    }

    /// Before the first event that it gives to a request which has just opened or taken it.
    pub fn start(&self) -> Position {
        self.draft.as_ref().map_or_else(|| self.reader.position(), |draft| draft.from.clone())
    }

    /// Safe to cancel.
    pub async fn next_event(&mut self) -> Result<Option<StoredEvent>> {
        if let Some(last) = self.last.take() {
            return Ok(Some(last));
        }
        loop {
            let event = self.reader.next_event().await?;
            self.is_at_head &= event.is_none();
            if event.is_some() || !self.needs_cut {
                return Ok(event);
            }
            self.options.until = Some(take_cut(&self.stream, &self.last_cut).await?);
            self.go_on_from(if self.is_at_head { Start::Head } else { Start::At(self.reader.position()) })
                .await?;
            self.needs_cut = false;
        }
    }

    async fn go_on_from(&mut self, from: Start) -> Result<()> {
        let options = ReadOptions { from, ..self.options.clone() };
        self.reader = self.stream.reader_within(options, self.allowance.clone()).await?;
        Ok(())
    }
}

async fn take_cut(stream: &Stream, last_cut: &LastCut) -> Result<Position> {
    stream.tail().await.inspect(|cut| *last_cut.lock() = Some(cut.clone()))
}
