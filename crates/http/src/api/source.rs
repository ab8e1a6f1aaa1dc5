//! The events of one request.
//!
//! A page without `until` is done only at a cut that was taken after it was asked for. A cut waits for a write to every log
//! that the stream is in, and most pages are full long before they reach it. So a page first reads up to the last cut that was
//! taken here, and takes its own only if it gets that far.

use std::sync::Arc;

use anabranch_client::{Allowance, Position, ReadOptions, Reader, Result, Start, StoredEvent, Stream};
use parking_lot::Mutex;

/// Of one stream, for one caller.
pub type LastCut = Arc<Mutex<Option<Position>>>;

pub struct Source {
    pub reader: Reader,
    /// It has given no event, and so follows the head if that moves.
    is_at_head: bool,
    stream: Stream,
    options: ReadOptions,
    allowance: Arc<dyn Allowance>,
    /// While the reader is to stop at a cut from before the request.
    last_cut: Option<LastCut>,
}

impl Source {
    /// With `last_cut`, it reads up to the present.
    pub async fn open(
        stream: Stream,
        mut options: ReadOptions,
        allowance: Arc<dyn Allowance>,
        mut last_cut: Option<LastCut>,
    ) -> Result<Self> {
        if let Some(last_cut) = &last_cut {
            (options.until, options.until_or_later) = (last_cut.lock().clone(), true);
        }
        if let Some(last_cut) = last_cut.take_if(|_| options.until.is_none()) {
            options.until = Some(take_cut(&stream, &last_cut).await?);
        }
        let reader = stream.reader_within(options.clone(), allowance.clone()).await?;
        let is_at_head = matches!(options.from, Start::Head);
        Ok(Self { reader, is_at_head, stream, options, allowance, last_cut })
    }

    /// Safe to cancel.
    pub async fn next_event(&mut self) -> Result<Option<StoredEvent>> {
        loop {
            let (event, last_cut) = (self.reader.next_event().await?, self.last_cut.clone());
            self.is_at_head &= event.is_none();
            let Some(last_cut) = last_cut.filter(|_| event.is_none()) else { return Ok(event) };
            self.options.until = Some(take_cut(&self.stream, &last_cut).await?);
            self.go_on_from(if self.is_at_head { Start::Head } else { Start::At(self.reader.position()) })
                .await?;
            self.last_cut = None;
        }
    }

    /// Leaves only the last event to be read. It keeps none meanwhile, since that would keep the room for the next.
    pub async fn skip_to_last(&mut self) -> Result<()> {
        let (mut before_last, mut after_last) = (None, self.reader.position());
        while self.next_event().await?.is_some() {
            before_last = Some(std::mem::replace(&mut after_last, self.reader.position()));
        }
        match before_last {
            Some(position) => self.go_on_from(Start::At(position)).await,
            None => Ok(()),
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
