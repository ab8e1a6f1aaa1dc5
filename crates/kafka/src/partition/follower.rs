//! A partition's task. It counts all that is stored, and sends what producers submit.
//!
//! It writes only to the segment that it is reading. So it has counted every earlier segment to its sealed end, and no
//! batch that was stored before a scale can be stored again after it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::Chain;
use anabranch_model::{Error, Offset, OffsetGap, Result, Segment};
use anabranch_platform::Backoff;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::counter::{Checkpoint, Counted, Counter};
use super::log::Log;
use super::pipeline::Pipeline;
use super::probe::Prober;
use super::saved::Saved;
use super::saver::Saver;
use super::{Context, Followed};
use crate::tuning::*;

/// The number of the last probe that had begun when some appends were sent, and each one's link and whether it was stored.
type Flight = BoxFuture<'static, (u64, Vec<(u64, Result<bool>)>)>;

struct Follower {
    context: Arc<Context>,
    followed: Arc<Followed>,
    chain: Chain,
    counter: Counter,
    pipeline: Pipeline,
    /// Where the last batch with a link lies in this segment.
    last_link_at: Option<Offset>,
    /// Nothing is sent until this probe is done. It follows each change of segment, and each append that has gone wrong.
    sends_after: u64,
    is_paused: bool,
    backoff: Backoff,
    prober: Prober,
    flights: FuturesUnordered<Flight>,
    loading: Fuse<BoxFuture<'static, Option<Saved>>>,
    saver: Saver,
}

pub async fn run(context: Arc<Context>, followed: Arc<Followed>, gaps: Vec<OffsetGap>) {
    let (env, head) = (context.env.clone(), followed.state.lock().log.head());
    let (store, own) = (context.clone(), followed.clone());
    let load = async move { store.saved.load(&store.env, &own.stream, own.partition, &gaps).await };
    // Retention saves some that cover no records, just before it moves the head there.
    let is_early =
        move |it: &Saved| head.offset < it.end.offset && it.stretches[0].from.offset == it.end.offset;
    let mut loading = load.map(move |it| it.filter(|it| !is_early(it))).boxed().fuse();
    let saved = env.timeout(CHECKPOINTS_PATIENCE, &mut loading).await.flatten();
    let chain = Chain::new(&followed.stream, followed.partition.index() as u16);
    let mut follower = Follower {
        prober: Prober::new(chain.clone()),
        chain,
        counter: followed.counter(head, window_bytes(&context)),
        pipeline: Pipeline::new(followed.partition, context.producers.share()),
        last_link_at: None,
        sends_after: 1,
        is_paused: true,
        backoff: Backoff::default(),
        flights: FuturesUnordered::new(),
        loading,
        saver: Saver::new(head, env.now()),
        context,
        followed,
    };
    if let Some(saved) = saved {
        follower.take_saved(saved);
    }
    let Err(error) = follower.follow().await;
    tracing::info!(topic = %follower.followed.stream.name(), partition = %follower.followed.partition, %error, "stopped following a partition");
    if matches!(error, Error::NotFound(_) | Error::UnknownStream(_)) {
        // The topic has been deleted, and its name may be another's by the next request.
        follower.context.topics.forget(follower.followed.stream.name());
    }
    follower.pipeline.fail(&error.clone().into());
    follower.followed.fail(error);
}

fn window_bytes(context: &Context) -> u32 {
    (context.share_bytes() / 2).clamp(FOLLOW_WINDOW_BYTES.0, FOLLOW_WINDOW_BYTES.1) as u32
}

impl Follower {
    async fn follow(&mut self) -> Result<Infallible> {
        let mut counted_bytes = 0;
        loop {
            self.step();
            self.context.bulk.wait(std::mem::take(&mut counted_bytes)).await;
            let segment = self.counter.reached().place.segment;
            tokio::select! {
                biased;
                probed = self.prober.await_answer() => probed?,
                Some((probe, outcomes)) = self.flights.next() => self.note_answered(probe, outcomes)?,
                saved = &mut self.loading => if saved.is_some_and(|saved| self.take_saved(saved)) {
                    self.begin_probe(Duration::ZERO);
                },
                counted = self.counter.next() => {
                    let counted = counted?;
                    counted_bytes = counted.iter().map(|it| it.batch.bytes().len()).sum();
                    self.note_counted(segment, counted);
                }
                () = self.followed.nudge.notified() => {}
            }
        }
    }

    fn step(&mut self) {
        let (followed, env, reached) =
            (self.followed.clone(), self.context.env.clone(), self.counter.reached());
        let mut state = followed.state.lock();
        let now = env.now();
        self.pipeline.add(state.submitted.drain(..), now);
        state.scans.retain(|scan| now < scan.until);
        if let Some(is_done) = self.reach_target(reached) {
            if is_done {
                state.probes.done = state.probes.begun;
                self.loading = Fuse::terminated();
                followed.changed.notify_waiters();
            } else {
                self.begin_probe(Duration::ZERO);
            }
        }
        let mut wanted = state.probes.wanted.max(self.sends_after);
        if state.probes.done >= self.sends_after {
            if std::mem::take(&mut self.is_paused) {
                self.pipeline.send_again();
            }
            let least = followed.gaps.least_offset_at(reached);
            let whole = least.max(state.log.head().offset)..least.max(reached.offset);
            wanted = wanted.max(self.pipeline.admit(whole, state.probes.done, &env).unwrap_or(0));
            self.send(reached.place.segment, state.probes.begun);
        }
        if state.probes.done == state.probes.begun && wanted > state.probes.done {
            state.probes.begun += 1;
            self.begin_probe(Duration::ZERO);
        }
        state.log.trim_cache(self.context.share_bytes());
        self.pipeline.trim_producers((state.probes.done > 0).then_some(reached.offset), now, &env);
        if self.loading.is_terminated() {
            self.saver.save_if_due(
                &followed,
                &state.log,
                &self.pipeline.producers,
                state.probes.done > 0,
                now,
            );
        }
    }

    fn begin_probe(&mut self, pause: Duration) {
        self.prober.begin(self.counter.reached().place, pause, &self.context.env);
    }

    /// Once all that the probe found has been counted, gives whether that was the end. If not, the segment was sealed.
    fn reach_target(&mut self, Checkpoint { place, .. }: Checkpoint) -> Option<bool> {
        let (segment, end) = self.prober.take_if_counted(place)?;
        // The batch that set the container's link may have expired, or the container may have been restored without one.
        if place.segment.id == segment && self.last_link_at < Some(end.length) {
            self.pipeline.set_link(end.link, &self.context.env);
        }
        Some(!end.is_sealed)
    }

    fn note_counted(&mut self, segment: Segment, counted: Vec<Counted>) {
        let (followed, reached) = (self.followed.clone(), self.counter.reached());
        let mut state = followed.state.lock();
        if !counted.is_empty() {
            followed.changed.notify_waiters();
        }
        for batch in counted {
            self.pipeline.note_counted(&batch, &self.context.env);
            self.saver.note_counted(&batch);
            self.last_link_at = batch.link.map(|_| batch.from.place.offset).or(self.last_link_at);
            self.backoff.reset();
            state.log.add(batch);
        }
        state.log.advance(reached);
        followed.advanced.notify_waiters();
        if reached.place.segment != segment {
            self.pipeline.begin_segment();
            self.last_link_at = None;
            (self.sends_after, self.is_paused) = (state.probes.begun + 1, true);
            if state.probes.begun > state.probes.done && self.prober.is_idle() {
                self.begin_probe(Duration::ZERO);
            }
        }
    }

    fn send(&mut self, segment: Segment, probe: u64) {
        let appends = self.pipeline.take_due();
        if !appends.is_empty() {
            let links = Vec::from_iter(appends.iter().map(|append| append.link));
            let outcomes = self.chain.append(segment, appends);
            self.flights
                .push(async move { (probe, links.into_iter().zip(outcomes.await).collect()) }.boxed());
        }
    }

    /// After any trouble, a probe shows what has been stored, and the rest is sent again.
    fn note_answered(&mut self, probe: u64, outcomes: Vec<(u64, Result<bool>)>) -> Result<()> {
        let Some((link, outcome)) = outcomes.into_iter().find(|(_, outcome)| *outcome != Ok(true)) else {
            return Ok(());
        };
        if let Err(error) = outcome
            && error.is_refusal()
        {
            // No earlier copy can have been stored either.
            if matches!(error, Error::TooLarge { .. }) {
                self.pipeline.refuse(link, &error.clone().into());
            }
            return Err(error);
        }
        if probe >= self.sends_after {
            self.context.env.count("kafka_append_not_stored");
            let mut state = self.followed.state.lock();
            (self.sends_after, self.is_paused) = (state.probes.begun + 1, true);
            state.probes.begun += 1;
            drop(state);
            let pause = self.backoff.next_pause(&self.context.env);
            self.begin_probe(pause);
        }
        Ok(())
    }

    /// Gives whether it has skipped ahead. Checkpoints that it has passed may still know producers whose batches have expired.
    fn take_saved(&mut self, Saved { stretches, end, producers, .. }: Saved) -> bool {
        let log = &mut self.followed.state.lock().log;
        if end.rank() <= self.counter.reached().rank() {
            self.pipeline.producers.add_missing(producers, log.head().offset);
            return false;
        }
        self.context.env.count("kafka_checkpoints_loaded");
        self.counter = self.followed.counter(end, window_bytes(&self.context));
        let head = std::mem::replace(log, Log::resumed(stretches, end)).head();
        log.drop_before(head);
        (self.pipeline.producers, self.last_link_at) = (producers, None);
        self.saver = Saver::new(end, self.context.env.now());
        true
    }
}
