use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anabranch_wire::calls::health::{Component, LinkReport, Verdict};
use anabranch_world::World;

use crate::Settings;
use crate::policy::overload::Overload;
use crate::policy::{Health, Quarantine};

const HOSTS: usize = 8;
const STEP: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);

fn host(number: usize) -> Component {
    Component::Host(format!("host-{}", number % HOSTS).parse().unwrap())
}

fn log_server(number: usize) -> Component {
    Component::LogServer(format!("log-{}", number % HOSTS).parse().unwrap())
}

fn some_instant() -> Instant {
    World::run(0, |world| async move { world.env().now() })
}

/// Each host probes the next three, and writes to three log servers.
struct Ring {
    health: Health,
    now: Instant,
    overload: Overload,
    links: BTreeMap<(usize, Component), LinkReport>,
}

impl Ring {
    fn new() -> Self {
        let mut ring = Self {
            health: Health::new(&Settings::default()),
            now: some_instant(),
            overload: Overload::default(),
            links: BTreeMap::new(),
        };
        assert_eq!(ring.run(SECOND, |_, _| Some(0)), []);
        ring
    }

    /// `delay_ms` is that of a link's answers, or `None` if there are none. Returns every node that was ever found sick.
    fn run(
        &mut self,
        span: Duration,
        delay_ms: impl Fn(usize, &Component) -> Option<u64>,
    ) -> Vec<(Component, Verdict)> {
        let mut verdicts = BTreeMap::new();
        for _ in 0..span.div_duration_f64(STEP).round() as u32 {
            self.now += STEP;
            for observer in 0..HOSTS {
                let subjects =
                    (0..3).flat_map(|next| [host(observer + next + 1), log_server(observer + next)]);
                let reports =
                    Vec::from_iter(subjects.map(|it| self.step(observer, delay_ms(observer, &it), it)));
                self.health.record(host(observer), &reports, self.now);
            }
            self.health.record_overload(self.overload.clone());
            let sick = BTreeSet::from_iter(verdicts.keys().cloned());
            let mut evidence = self.health.evidence(sick, Settings::default().silence_timeout(0), self.now);
            for node in evidence.accused() {
                if let Some(verdict) = evidence.verdict(node) {
                    evidence.convict(node.clone());
                    verdicts.insert(node.clone(), verdict);
                }
            }
        }
        verdicts.into_iter().collect()
    }

    fn step(&mut self, observer: usize, delay_ms: Option<u64>, subject: Component) -> LinkReport {
        let (samples, waited, answers, unanswered_age, answered_age, places) = Default::default();
        let new = LinkReport {
            subject: subject.clone(),
            samples,
            waited,
            answers,
            unanswered_age,
            answered_age,
            places,
        };
        let link = self.links.entry((observer, subject)).or_insert(new);
        if let Some(delay) = delay_ms.map(Duration::from_millis) {
            (link.samples, link.waited) = (link.samples + 1, link.waited + delay);
            link.answers.record(delay);
            (link.unanswered_age, link.answered_age) = (None, Some(Duration::ZERO));
        } else {
            link.unanswered_age = Some(link.unanswered_age.unwrap_or_default() + STEP);
            link.answered_age = link.answered_age.map(|age| age + STEP);
        }
        link.clone()
    }
}

fn nodes(verdicts: Vec<(Component, Verdict)>) -> Vec<Component> {
    verdicts.into_iter().map(|(node, _)| node).collect()
}

#[test]
fn one_bad_link_convicts_neither_of_its_ends() {
    for (subject, delay_ms) in
        [(host(1), None), (host(1), Some(80)), (log_server(1), None), (log_server(1), Some(80))]
    {
        let link = |from, to: &Component| if (from, to) == (0, &subject) { delay_ms } else { Some(0) };
        assert_eq!(Ring::new().run(20 * SECOND, link), []);
    }
}

/// Two hosts watch a third, whose own reports have stopped. Each has waited so long for it, in milliseconds.
fn verdict_after_waits(waits_ms: [u64; 2]) -> Option<Verdict> {
    let (mut health, now) = (Health::new(&Settings::default()), some_instant() + 10 * SECOND);
    let report = |subject, unanswered_age, answered_age| LinkReport {
        subject,
        samples: 1,
        waited: Duration::ZERO,
        answers: Default::default(),
        unanswered_age,
        answered_age: Some(answered_age),
        places: None,
    };
    for (observer, wait) in waits_ms.map(Duration::from_millis).into_iter().enumerate() {
        let reports =
            [report(host(2), Some(wait), wait + STEP / 2), report(host(1 - observer), None, Duration::ZERO)];
        health.record(host(observer), &reports, now);
    }
    health.evidence(BTreeSet::new(), Settings::default().silence_timeout(0), now).verdict(&host(2))
}

#[test]
fn link_that_stalled_while_a_host_still_answered_does_not_hasten_its_verdict() {
    assert_eq!(verdict_after_waits([350, 305]), Some(Verdict::Silent));
    assert_eq!(verdict_after_waits([416, 305]), None, "it answered a probe that was sent 61 ms later");
    assert_eq!(verdict_after_waits([600, 305]), Some(Verdict::Silent));
}

#[test]
fn host_on_a_slow_network_is_found_and_those_that_it_accuses_are_not() {
    let link = |from, to: &Component| Some(if from == 2 || *to == host(2) { 40 } else { 0 });
    let slow = Verdict::Slow { delay: Duration::from_millis(40), usual: Duration::ZERO };
    assert_eq!(Ring::new().run(10 * SECOND, link), [(host(2), slow)]);
}

/// Packets that a host loses may by chance be those of its own probes, for seconds.
#[test]
fn host_whose_own_probes_are_late_is_found_before_most_of_its_observers_complain() {
    let is_late =
        |from, to: &Component| (from == 2 && matches!(to, Component::Host(_))) || (from, to) == (1, &host(2));
    let link = |from, to: &Component| Some(if is_late(from, to) { 40 } else { 0 });
    assert_eq!(nodes(Ring::new().run(2 * SECOND, link)), [host(2)]);
}

#[test]
fn an_overloaded_host_is_not_blamed_and_accuses_no_one_then_or_afterwards() {
    for delay_ms in [Some(40), None] {
        let mut ring = Ring::new();
        ring.overload.nodes = [host(2), host(3)].into();
        let is_late = |from, to: &Component| [2, 3].iter().any(|&it| from == it || *to == host(it));
        assert_eq!(ring.run(10 * SECOND, |from, to| if is_late(from, to) { delay_ms } else { Some(0) }), []);
        ring.overload = Overload::default();
        assert_eq!(ring.run(10 * SECOND, |_, _| Some(0)), []);
    }
}

#[test]
fn a_node_is_slow_only_if_it_is_far_later_than_a_widespread_delay() {
    for (delay_ms, found) in [(150, vec![]), (400, vec![host(2), log_server(5)])] {
        let mut ring = Ring::new();
        ring.overload.widespread_delay = STEP;
        let link = |_, to: &Component| Some(if [host(2), log_server(5)].contains(to) { delay_ms } else { 0 });
        assert_eq!(nodes(ring.run(10 * SECOND, link)), found);
    }
}

#[test]
fn host_that_watches_three_slow_hosts_is_not_blamed_for_them() {
    let link = |_, to: &Component| Some(if [3, 4, 5].map(host).contains(to) { 40 } else { 0 });
    assert!(!nodes(Ring::new().run(10 * SECOND, link)).contains(&host(2)));
}

#[test]
fn two_small_hiccups_or_one_large_are_forgiven_and_the_next_is_not() {
    for (hiccup_ms, forgiven) in [(50, 2), (200, 1)] {
        let mut ring = Ring::new();
        let is_found = (0..5).map(|_| {
            ring.run(STEP, |_, to| Some(if *to == host(2) { hiccup_ms } else { 0 }));
            nodes(ring.run(SECOND, |_, _| Some(0))) == [host(2)]
        });
        assert_eq!(is_found.take_while(|is_found| !is_found).count(), forgiven);
    }
}

#[test]
fn a_few_slow_hosts_are_found_but_none_is_when_half_are_slow() {
    let first =
        |count| move |_, to: &Component| Some(if (0..count).any(|it| *to == host(2 * it)) { 40 } else { 0 });
    assert_eq!(nodes(Ring::new().run(10 * SECOND, first(3))), [0, 2, 4].map(host));
    assert_eq!(Ring::new().run(10 * SECOND, first(4)), []);
}

#[test]
fn host_is_blamed_for_silent_log_servers_only_if_they_answer_others() {
    let is_log_server = |node: &Component| matches!(node, Component::LogServer(_));
    let cut_off = Ring::new().run(SECOND, |from, to| (from != 2 || !is_log_server(to)).then_some(0));
    assert_eq!(cut_off, [(host(2), Verdict::CutOffFromLogServers)]);

    let mut ring = Ring::new();
    assert_eq!(ring.run(5 * SECOND, |_, to| (!is_log_server(to)).then_some(0)), []);
    let last_to_return = |from, to: &Component| (from != 2 || !is_log_server(to)).then_some(0);
    assert_eq!(ring.run(2 * SECOND, last_to_return), []);
}

#[test]
fn each_relapse_lengthens_the_quarantine_up_to_a_limit() {
    let (mut quarantine, mut now) = (Quarantine::new(5 * SECOND), some_instant());
    let lengths = [(); 5].map(|()| {
        quarantine.record_unwell(&host(0), now);
        let length = (1..).find(|&seconds| quarantine.record_well(&host(0), now + seconds * SECOND)).unwrap();
        now += length * SECOND;
        length
    });
    assert_eq!(lengths, [5, 5, 15, 35, 35]);
}

#[test]
fn evidence_that_comes_and_goes_within_one_quarantine_is_one_relapse() {
    let (mut quarantine, mut now) = (Quarantine::new(5 * SECOND), some_instant());
    for _ in 0..10 {
        quarantine.record_unwell(&host(0), now);
        assert!(!quarantine.record_well(&host(0), now + SECOND));
        now += 2 * SECOND;
    }
    assert!(quarantine.record_well(&host(0), now + 3 * SECOND));
}

#[test]
fn evidence_that_came_and_went_does_not_lengthen_the_quarantine_for_a_first_relapse() {
    let (mut quarantine, now) = (Quarantine::new(5 * SECOND), some_instant());
    quarantine.record_unwell(&host(0), now);
    assert!(!quarantine.record_well(&host(0), now + SECOND));
    quarantine.record_unwell(&host(0), now + 2 * SECOND);
    assert!(quarantine.record_well(&host(0), now + 7 * SECOND));
    quarantine.record_unwell(&host(0), now + 8 * SECOND);
    assert!(quarantine.record_well(&host(0), now + 13 * SECOND));
}

#[test]
fn under_load_only_a_grave_delay_is_worth_a_move() {
    let is_moved = |(is_pressed, delay_ms): (bool, u64)| {
        let mut ring = Ring::new();
        ring.overload.pressed.extend(is_pressed.then(|| (host(1), STEP)));
        ring.run(6 * SECOND, |_, _| Some(3));
        nodes(ring.run(6 * SECOND, |_, to| Some(if *to == host(1) { delay_ms } else { 3 }))) == [host(1)]
    };
    assert_eq!([(false, 50), (true, 50), (true, 100)].map(is_moved), [true, false, true]);
}
