//! A node's record of how promptly the others answer it, from which the controller judges their health.
//!
//! It only measures. One call at a time is timed on each link, so a busy link and a probed one weigh the same.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::NodeName;
use anabranch_platform::Env;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::calls::health::{Component, DelayCounts, LinkReport, PROBE_PADDING, Probe, TOLERATED_DELAY};
use crate::rpc::Inbound;

/// The least pause between two timed calls on a link. It is the grain of failure detection, and sets its cost.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
/// Probes are this many times as frequent while a suspicion is being confirmed. Each still waits for the last one's
/// answer, so a congested link gets few more.
const FASTER_BY: u32 = 10;
/// The pause while all the nodes that an observer probes are idle. It is just over the silence that earns a verdict, so the
/// next round of probes is enough to show that.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// The runtime rounds each deadline up by as much.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// A link that has not been used for this long says nothing about the present.
const FORGET_AFTER: Duration = Duration::from_secs(3);
/// A log has left a server that has failed for this long. Such links are looked for as often, and so before they are forgotten.
pub const ABANDONED_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Links(Arc<Shared>);

struct Shared {
    env: Env,
    links: Mutex<BTreeMap<Component, Link>>,
    overdue: Notify,
    faster_until: Mutex<Instant>,
    /// All links are probed together, since waking the thread costs more than a probe does.
    next_probe: Mutex<Instant>,
}

struct Link {
    samples: u64,
    waited: Duration,
    answers: DelayCounts,
    /// When the call that is being timed was sent.
    in_flight: Option<Instant>,
    /// When the first of the calls that have failed since the last answer was sent.
    failed: Option<Instant>,
    /// When the latest timed call that has been answered was sent.
    answered: Option<Instant>,
    next_sample: Instant,
    last_used: Instant,
    /// What its subject last said of itself, if that is probed.
    is_idle: Option<bool>,
}

impl Link {
    fn unanswered(&self) -> Option<Instant> {
        self.failed.into_iter().chain(self.in_flight).min()
    }

    /// Returns whether it counts toward the mean. One that was not `due` at the usual pace does only if it is late.
    fn record_answer(&mut self, delay: Duration, was_due: bool) -> bool {
        self.answers.record(delay);
        let counts = was_due || delay > TOLERATED_DELAY;
        if counts {
            (self.samples, self.waited) = (self.samples + 1, self.waited + delay);
        }
        counts
    }
}

/// A call that is being timed. Dropping it says nothing of the subject.
pub struct Sample {
    links: Links,
    subject: Component,
    sent: Instant,
}

impl Links {
    pub fn new(env: &Env) -> Self {
        let [faster_until, next_probe] = [env.now(); 2].map(Mutex::new);
        Self(Arc::new(Shared {
            env: env.clone(),
            links: Mutex::default(),
            overdue: Notify::new(),
            faster_until,
            next_probe,
        }))
    }

    /// Begins to time a call that is sent now, if the link is due for that.
    pub fn sample(&self, subject: &Component) -> Option<Sample> {
        self.with_link(subject, |link, now| now >= link.next_sample).then(|| self.sample_probe(subject))?
    }

    /// As [`Links::sample`], for a caller that keeps its own pace.
    pub fn sample_probe(&self, subject: &Component) -> Option<Sample> {
        self.with_link(subject, |link, now| {
            link.in_flight.is_none().then(|| {
                link.in_flight = Some(now);
                Sample { links: self.clone(), subject: subject.clone(), sent: now }
            })
        })
    }

    pub fn set_idle(&self, subject: &Component, is_idle: bool) {
        self.with_link(subject, |link, _| link.is_idle = Some(is_idle));
    }

    pub fn probe_faster(&self, span: Duration) {
        *self.0.faster_until.lock() = self.0.env.now() + span.min(FORGET_AFTER);
    }

    /// Waits until a probe is due again. The pause varies, or probes could keep in step with a stutter and always miss it.
    pub async fn pause(&self) {
        let (now, mut due) = (self.0.env.now(), *self.0.next_probe.lock());
        if due <= now {
            let are_all_idle = self.0.links.lock().values().filter_map(|it| it.is_idle).min() == Some(true);
            due = match are_all_idle {
                true => self.0.env.rough_deadline(IDLE_PROBE_INTERVAL),
                false => now + SAMPLE_INTERVAL.mul_f64(1.0 + self.0.env.random_fraction() / 2.0),
            };
            *self.0.next_probe.lock() = due;
        }
        self.sleep_until(due, true).await
    }

    /// The same, but shorter after [`Links::probe_faster`].
    pub async fn pause_between_peers(&self) {
        let now = self.0.env.now();
        if now >= *self.0.faster_until.lock() {
            return self.pause().await;
        }
        let chance = self.0.env.random_fraction();
        let due = now + SAMPLE_INTERVAL.mul_f64(1.0 + chance / 2.0) / FASTER_BY;
        self.sleep_until(due, chance * f64::from(FASTER_BY) <= 1.0).await
    }

    async fn sleep_until(&self, due: Instant, is_at_usual_pace: bool) {
        self.0.env.sleep_until(due).await;
        self.with_link(&Component::Timers, |link, now| {
            link.record_answer(now.saturating_duration_since(due + TIMER_RESOLUTION), is_at_usual_pace);
        });
    }

    /// For a call that is not timed. Its answer proves only that the link works, and not that the subject's disk does.
    pub fn record(&self, subject: &Component, sent: Instant, is_answered: bool) {
        self.with_link(subject, |link, _| {
            link.failed = link.unanswered().into_iter().chain([sent]).min().filter(|_| !is_answered);
        });
    }

    /// For a subject that is no longer watched. What was measured would otherwise be held against its next life.
    pub fn forget(&self, subject: &Component) {
        self.0.links.lock().remove(subject);
    }

    /// The log servers whose calls have been failing for some time.
    pub fn abandoned(&self) -> Vec<NodeName> {
        let (links, now) = (self.0.links.lock(), self.0.env.now());
        let failing =
            links.iter().filter(|(_, link)| link.failed.is_some_and(|at| now >= at + ABANDONED_AFTER));
        let name = |(subject, _): (&Component, _)| match subject {
            Component::LogServer(name) => Some(name.clone()),
            _ => None,
        };
        failing.filter_map(name).collect()
    }

    pub fn are_most_hosts_silent(&self, for_at_least: Duration) -> bool {
        let (links, now) = (self.0.links.lock(), self.0.env.now());
        let hosts = || links.iter().filter(|(subject, _)| matches!(subject, Component::Host(_)));
        let silent = hosts().filter(|(_, link)| link.unanswered().is_some_and(|at| now >= at + for_at_least));
        2 * silent.count() > hosts().count()
    }

    /// Waits until an answer shows that another link is overdue.
    pub fn overdue(&self) -> impl Future<Output = ()> {
        self.0.overdue.notified()
    }

    pub fn report(&self) -> Vec<LinkReport> {
        let (mut links, now) = (self.0.links.lock(), self.0.env.now());
        links.retain(|_, link| link.in_flight.is_some() || now < link.last_used + FORGET_AFTER);
        let report = |(subject, link): (&Component, &Link)| LinkReport {
            subject: subject.clone(),
            samples: link.samples,
            waited: link.waited,
            answers: link.answers,
            unanswered_age: link.unanswered().map(|sent| now - sent),
            answered_age: link.answered.map(|sent| now - sent),
            places: None,
        };
        links.iter().map(report).collect()
    }

    fn with_link<T>(&self, subject: &Component, change: impl FnOnce(&mut Link, Instant) -> T) -> T {
        let (mut links, now) = (self.0.links.lock(), self.0.env.now());
        let link = links.entry(subject.clone()).or_insert(Link {
            samples: 0,
            waited: Duration::ZERO,
            answers: DelayCounts::default(),
            in_flight: None,
            failed: None,
            answered: None,
            next_sample: now,
            last_used: now,
            is_idle: None,
        });
        link.last_used = now;
        change(link, now)
    }
}

impl Sample {
    /// The call has been answered. If the wait `is_excused`, as by throttling or by work, it counts as no delay.
    pub fn finish(self, is_excused: bool) {
        self.finish_less(if is_excused { Duration::MAX } else { Duration::ZERO });
    }

    /// The call has been answered, and so much of the wait is `excused`.
    pub fn finish_less(self, excused: Duration) {
        self.links.with_link(&self.subject, |link, now| {
            if link.record_answer((now - self.sent).saturating_sub(excused), self.sent >= link.next_sample) {
                link.next_sample = now + SAMPLE_INTERVAL;
            }
            (link.answered, link.failed) = (Some(self.sent), None);
        });
        let is_overtaken = |(other, link): (&Component, &Link)| {
            other.link_kind() == self.subject.link_kind()
                && link.unanswered().is_some_and(|since| since + SAMPLE_INTERVAL < self.sent)
        };
        if self.links.0.links.lock().iter().any(is_overtaken) {
            self.links.0.overdue.notify_waiters();
        }
    }

    pub fn fail(self) {
        self.links.record(&self.subject, self.sent, false);
    }
}

impl Drop for Sample {
    fn drop(&mut self) {
        if let Some(link) = self.links.0.links.lock().get_mut(&self.subject) {
            link.in_flight.take_if(|sent| *sent == self.sent);
        }
    }
}

pub fn answer_probe(Inbound { responder, .. }: Inbound<Probe>) {
    responder.hasten();
    responder.reply_with(&(), &[Bytes::from_static(&PROBE_PADDING)]);
}
