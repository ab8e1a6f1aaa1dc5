//! Asks the container where a partition ends, and tells when the follower has counted that far.

use std::time::Duration;

use anabranch_client::{Chain, ChainEnd};
use anabranch_model::{Error, Offset, Place, Result, Segment, SegmentId};
use anabranch_platform::Env;
use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture, OptionFuture};

pub struct Prober {
    chain: Chain,
    call: Fuse<BoxFuture<'static, (Segment, Result<ChainEnd>)>>,
    /// The answer to the latest call, until that much has been counted.
    target: Option<(SegmentId, ChainEnd)>,
}

impl Prober {
    pub fn new(chain: Chain) -> Self {
        Self { chain, call: Fuse::terminated(), target: None }
    }

    /// It takes the place of any probe that is under way.
    pub fn begin(&mut self, reached: Place, pause: Duration, env: &Env) {
        let (chain, pause) =
            (self.chain.clone(), OptionFuture::from((!pause.is_zero()).then(|| env.sleep(pause))));
        let segment = reached.segment;
        self.target = None;
        // No container has the compacted part. It begins again once that has been read.
        self.call = match reached.is_compacted() {
            true => Fuse::terminated(),
            false => {
                pause.then(move |_| async move { (segment, chain.end_in(segment).await) }).boxed().fuse()
            }
        };
    }

    pub fn is_idle(&self) -> bool {
        self.call.is_terminated() && self.target.is_none()
    }

    /// Never returns if no call is under way. Safe to cancel.
    pub async fn await_answer(&mut self) -> Result<()> {
        let (segment, end) = (&mut self.call).await;
        // The reader will find out whether the segment has been forgotten, or the topic deleted.
        let forgotten = ChainEnd { link: 0, length: Offset(0), is_sealed: true };
        let end = end
            .or_else(|error| if matches!(error, Error::NotFound(_)) { Ok(forgotten) } else { Err(error) })?;
        self.target = Some((segment.id, end));
        Ok(())
    }

    /// Gives the answer, once, when all that it found lies before `reached`.
    pub fn take_if_counted(&mut self, reached: Place) -> Option<(SegmentId, ChainEnd)> {
        self.target.take_if(|(segment, end)| {
            reached.segment.id > *segment || (!end.is_sealed && reached.offset >= end.length)
        })
    }
}
