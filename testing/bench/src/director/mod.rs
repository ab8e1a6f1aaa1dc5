//! Directs a run: creates the streams, sets time 0, scales, times the faults and chooses their targets, takes cuts, and
//! decides when the drain is over. It reaches the store only through the public client.

mod company;
mod targets;
mod view;

use std::cell::RefCell;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anabranch_platform::Env;
use anyhow::{Context, Result};
use futures::future::{join_all, try_join_all};
use tokio::net::TcpListener;
use tokio::sync::broadcast;
use tokio::time::{sleep, timeout, timeout_at};

use self::company::Company;
use self::targets::Circumstances;
use self::view::View;
use crate::clock::{Alarm, Clock};
use crate::history::{Cut, Ending, Moment, Notes, Part, Shape, Target};
use crate::link::{Cue, Progress};
use crate::store::{self, Client, Position, ScalePlan, Stream, StreamMap};
use crate::workload::{Action, Fault, Role, Trigger, Workload};

const SET_UP_WITHIN: Duration = Duration::from_secs(180);
const LAST_CUT_WITHIN: Duration = Duration::from_secs(60);
/// Workers join their groups between the news of time 0 and time 0 itself.
const NOTICE: Duration = Duration::from_millis(500);
const NOTICE_PER_WORKER: Duration = Duration::from_millis(2);
const MOST_FAULT_DELAY: Duration = Duration::from_millis(5);
const CUTS: u32 = 5;
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

/// Looking costs the servers CPU, so it is done often only when something depends on it.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const LOOK_CLOSELY_EVERY: Duration = Duration::from_millis(100);
const LOOK_FOR_A_SCALE_EVERY: Duration = Duration::from_millis(3);

/// A commit request or a scale, which a fault or a cut may be waiting for.
#[derive(Clone)]
pub struct Occasion {
    on: Trigger,
    at: Moment,
    segments: Vec<u64>,
}

pub struct Venue<'a> {
    pub workload: &'a Workload,
    pub entrance: &'a store::Entrance,
    pub parts: Vec<Part>,
    /// The earliest time 0.
    pub not_before: SystemTime,
}

struct Director<'a> {
    workload: &'a Workload,
    company: &'a Company,
    occasions: &'a broadcast::Sender<Occasion>,
    client: Client,
    streams: Vec<Stream>,
    clock: Clock,
    view: RefCell<View>,
    /// For each of the workload's faults.
    started: RefCell<Vec<Option<Started>>>,
    notes: RefCell<Notes>,
}

#[derive(Clone)]
struct Started {
    targets: Vec<Target>,
    undone: Moment,
}

/// The times from which the director waits for a commit request, in order.
pub fn awaited_commits(workload: &Workload) -> Vec<Duration> {
    let faults = workload.faults.iter().filter(|fault| fault.on == Trigger::Commit).map(|fault| fault.at);
    let mut times: Vec<_> = faults.chain(cut_times(workload)).collect();
    times.sort();
    times
}

fn cut_times(workload: &Workload) -> impl Iterator<Item = Duration> {
    (1..=CUTS).map(|cut| workload.duration * cut / (CUTS + 1))
}

pub async fn run(listener: TcpListener, venue: Venue<'_>) -> Result<Notes> {
    let (company, incoming) = Company::gather(&listener, venue.parts.clone(), &venue.workload.source).await?;
    let occasions = broadcast::Sender::new(4096);
    let direct = async {
        let set_up = timeout(SET_UP_WITHIN, Director::set_up(&venue, &company, &occasions)).await;
        let director =
            set_up.with_context(|| format!("the store was not ready within {SET_UP_WITHIN:?}"))??;
        director.direct(venue.parts.len() as u32).await
    };
    Ok(tokio::try_join!(direct, company.listen(incoming, &occasions))?.0)
}

impl<'a> Director<'a> {
    async fn set_up(
        venue: &Venue<'a>,
        company: &'a Company,
        occasions: &'a broadcast::Sender<Occasion>,
    ) -> Result<Self> {
        let (workload, client) = (venue.workload, store::connect(&Env::real(), venue.entrance).await?);
        store::wait_for_hosts(&client, workload).await?;
        let streams =
            try_join_all(workload.streams().map(|stream| store::create(&client, workload, stream))).await?;
        company.cue(Cue::Prepare).await;
        company.until(|progress| progress.connecting == 0).await;

        let view =
            View::new(client.status().await?, try_join_all(streams.iter().map(Stream::map)).await?).into();
        let zero = venue.not_before.max(SystemTime::now() + NOTICE + NOTICE_PER_WORKER * workload.workers());
        company.cue(Cue::Start { zero }).await;
        let (clock, started) = (Clock::new(zero), vec![None; workload.faults.len()].into());
        Ok(Self {
            workload,
            company,
            occasions,
            client,
            streams,
            clock,
            view,
            started,
            notes: RefCell::default(),
        })
    }

    async fn direct(self, parts: u32) -> Result<Notes> {
        let drained = tokio::select! {
            biased;
            drained = self.run_and_drain() => drained?,
            never = self.watch_owners() => match never {},
            never = self.watch_segments() => match never {},
            never = self.take_cuts() => match never {},
            never = self.show_progress() => match never {},
        };
        self.notes.borrow_mut().ending = Some(Ending { at: self.clock.now(), drained, parts });
        self.company.cue(Cue::Stop).await;
        eprintln!("{}; reading every stream again", if drained { "drained" } else { "NOT drained" });
        let has_seen_owners = timeout(LOOK_EVERY, self.look_at_owners()).await.is_ok();
        self.company.until(|progress| progress.working == 0).await;

        let cut = timeout(LAST_CUT_WITHIN, self.cut()).await.ok().and_then(Result::ok);
        self.notes
            .borrow_mut()
            .mishaps
            .extend(cut.is_none().then(|| "the store gave no cut after the drain".into()));
        if !has_seen_owners {
            timeout(LAST_CUT_WITHIN, self.look_at_owners()).await.ok();
        }
        self.company.cue(Cue::Inspect(cut)).await;
        self.company.until(|progress| progress.reading == 0).await;
        self.company.cue(Cue::Done).await;
        Ok(self.notes.into_inner())
    }

    /// Tells whether the pipeline drained in time. The run also stays for any fault, scale or catch-up that is left.
    async fn run_and_drain(&self) -> Result<bool> {
        let deadline = self.clock.instant(self.workload.drain_deadline()).into();
        let tails = u64::from(self.workload.tail_readers);
        let drain = async {
            self.clock.until(self.workload.duration).await;
            let drained = |p: &Progress| {
                p.producing == 0 && p.final_events >= p.acknowledged && p.tail_events >= tails * p.entered
            };
            self.company.until(drained).await;
        };
        let rest = async {
            let faults = try_join_all((0..self.workload.faults.len()).map(|index| self.inflict(index)));
            let scales = try_join_all((0..=self.workload.last_stream()).map(|stream| self.scale(stream)));
            tokio::try_join!(faults, scales)?;
            self.company.until(|progress| progress.catching_up == 0).await;
            anyhow::Ok(())
        };
        let drain = async { Ok(timeout_at(deadline, drain).await.is_ok()) };
        Ok(tokio::try_join!(drain, async { timeout_at(deadline, rest).await.unwrap_or(Ok(())) })?.0)
    }

    /// The first commit request or scale from `from` on, if there is one soon enough.
    async fn first(&self, on: Trigger, from: Duration) -> Option<Occasion> {
        let mut occasions = self.occasions.subscribe();
        let first = async {
            loop {
                match occasions.recv().await {
                    Ok(occasion) if occasion.on == on && occasion.at >= from.into() => return occasion,
                    _ => {}
                }
            }
        };
        let patience = if on == Trigger::Time { Duration::ZERO } else { Fault::PATIENCE };
        timeout_at(self.clock.instant(from + patience).into(), first).await.ok()
    }

    async fn inflict(&self, index: usize) -> Result<()> {
        let (fault, mut alarm) = (self.workload.faults[index], Alarm::new()?);
        let occasion = self.first(fault.on, fault.at).await;
        if let Some(Occasion { at, .. }) = occasion {
            let delay = MOST_FAULT_DELAY.mul_f64(self.workload.chance("delay", [index as u64, 0]));
            alarm.until(self.clock.instant(at.time() + delay)).await;
            self.notes.borrow_mut().triggers.push((index, at));
        }
        if fault.role == Role::Zone {
            self.company.until_etcd_leader_is_known().await;
        }
        let targets = self.targets(index, occasion.map(|occasion| occasion.segments).unwrap_or_default());
        let undone = self.clock.now() + fault.lasts;
        self.started.borrow_mut()[index] = Some(Started { targets: targets.clone(), undone });
        self.company.cue(Cue::Fault { index, targets }).await;
        eprintln!(
            "{:>6.1} s  fault {}: {:?} of {}",
            self.clock.now().seconds(),
            index + 1,
            fault.action,
            fault.role
        );
        if undone.time() < self.workload.drain_deadline() {
            self.clock.until(undone.time() + LOOK_CLOSELY_EVERY).await;
        }
        Ok(())
    }

    fn targets(&self, index: usize, segments: Vec<u64>) -> Vec<Target> {
        let (started, now) = (self.started.borrow(), self.clock.now());
        let holding =
            started.iter().zip(&self.workload.faults).filter(|(_, fault)| fault.action != Action::Slow);
        let holding = holding.filter_map(|(started, _)| started.as_ref()).filter(|it| it.undone > now);
        let down = holding.flat_map(|it| &it.targets).copied().collect();
        let workers_with_input = self.company.progress().workers_with_input;
        targets::choose(
            self.workload,
            index,
            &Circumstances {
                view: &self.view.borrow(),
                segments,
                workers_with_input,
                down,
                etcd_leader: self.company.etcd_leader(),
            },
        )
    }

    /// A row that comes due while the store is busy with an earlier one replaces any between them.
    async fn scale(&self, stream: u32) -> Result<()> {
        let rows = &self.workload.segments;
        for (index, &(at, count)) in rows.iter().enumerate().skip(1) {
            self.clock.until(at).await;
            let map = self.view.borrow().maps[stream as usize].clone();
            let replaced = rows.get(index + 1).is_some_and(|next| Moment::from(next.0) <= self.clock.now());
            if replaced || map.segments.len() == count as usize {
                continue;
            }
            let segments = view::sealed_on_the_way(&map.segments, count);
            self.occasions.send(Occasion { on: Trigger::Scale, at: self.clock.now(), segments }).ok();
            let scaled = self.streams[stream as usize].scale(ScalePlan::To(count)).await;
            self.learn_map(stream, scaled.with_context(|| format!("the store refused {count} segments"))?);
        }
        Ok(())
    }

    fn learn_map(&self, stream: u32, map: Arc<StreamMap>) -> Option<Vec<u64>> {
        let shape = Shape { at: self.clock.now(), stream, segments: map.segments.len() as u32 };
        let sealed = self.view.borrow_mut().learn_map(stream, map)?;
        self.notes.borrow_mut().shapes.push(shape);
        Some(sealed)
    }

    /// Whether a fault of which `such` holds is about to start, or is waiting for its occasion.
    fn expects(&self, such: impl Fn(&Fault) -> bool) -> bool {
        let (started, soon) = (self.started.borrow(), self.clock.now().time() + LOOK_EVERY);
        self.workload
            .faults
            .iter()
            .zip(started.iter())
            .any(|(fault, started)| started.is_none() && fault.at <= soon && such(fault))
    }

    async fn watch_owners(&self) -> Infallible {
        loop {
            self.look_at_owners().await;
            sleep(if self.expects(|_| true) { LOOK_CLOSELY_EVERY } else { LOOK_EVERY }).await;
        }
    }

    async fn look_at_owners(&self) {
        if let Ok(status) = self.client.status().await {
            let takeovers = self.view.borrow_mut().learn_status(status, self.clock.now());
            self.notes.borrow_mut().takeovers.extend(takeovers);
        }
    }

    /// Without autoscaling, every scale is the director's own.
    async fn watch_segments(&self) -> Infallible {
        while self.workload.autoscale.is_some() {
            for summary in self.client.streams().await.unwrap_or_default() {
                let Some(stream) = self.streams.iter().position(|stream| stream.id() == summary.id) else {
                    continue;
                };
                if summary.epoch > self.view.borrow().maps[stream].epoch
                    && let Ok(map) = self.streams[stream].map().await
                    && let Some(segments) = self.learn_map(stream as u32, map)
                {
                    self.occasions.send(Occasion { on: Trigger::Scale, at: self.clock.now(), segments }).ok();
                }
            }
            let awaited = self.expects(|fault| fault.on == Trigger::Scale);
            sleep(if awaited { LOOK_FOR_A_SCALE_EVERY } else { LOOK_CLOSELY_EVERY }).await;
        }
        std::future::pending().await
    }

    /// Each is taken as a commit is requested, when it has the best chance of splitting one.
    async fn take_cuts(&self) -> Infallible {
        let take = async |from| {
            self.first(Trigger::Commit, from).await;
            let at = self.clock.now();
            let places = |position: &Position| {
                position.places.iter().map(|place| (place.segment.id.0 as u32, place.offset.0)).collect()
            };
            if let Ok(cut) = self.cut().await {
                let streams = cut.positions.iter().map(places).collect();
                self.notes.borrow_mut().cuts.push(Cut { at, answered: self.clock.now(), streams });
            }
        };
        join_all(cut_times(self.workload).map(take)).await;
        std::future::pending().await
    }

    async fn cut(&self) -> store::Result<store::Cut> {
        self.client.cut(&self.streams.iter().collect::<Vec<_>>()).await
    }

    async fn show_progress(&self) -> Infallible {
        let mut at = Duration::ZERO;
        loop {
            at += PROGRESS_EVERY;
            self.clock.until(at).await;
            let Progress { sent, acknowledged, final_events, commits, .. } = self.company.progress();
            let (waiting, segments) =
                (sent.saturating_sub(acknowledged), self.view.borrow().maps[0].segments.len());
            eprintln!(
                "{:>6.1} s  {sent} sent, {waiting} unacknowledged, {final_events} at the end; {commits} commits, {segments} segments",
                at.as_secs_f64()
            );
        }
    }
}
