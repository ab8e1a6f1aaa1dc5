use std::time::{Duration, Instant};

use anabranch_world::World;

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// A host with three observers.
struct Host {
    meter: LoadMeter,
    work: Work,
    now: Instant,
}

/// As measured on a crowded machine. A flood makes the node want a whole CPU, it gets a quarter of one, and answers in 12 ms.
const FLOOD: Load = load(20_000, 25);
const FLOODED_MS: [Option<u64>; 3] = [Some(12); 3];
const PROMPT: [Option<u64>; 3] = [Some(0); 3];

const fn load(requests_per_s: u32, cpu_percent: u32) -> Load {
    Load { containers: 1, requests_per_s, cpu_percent }
}

impl Host {
    /// It has carried `usual` for six seconds, and its peers have proven `peers`.
    fn new(usual: Load, peers: Load) -> Self {
        let now = World::run(0, async |world| world.env().now());
        let mut host = Self { meter: LoadMeter::default(), work: Work::default(), now };
        host.meter.record_peer(peers);
        assert!(host.run(6 * SECOND, usual, PROMPT).iter().all(Option::is_none));
        host
    }

    /// Each observer finds it so late, or gets no probe through. Returns the pressure after each tick.
    fn run(&mut self, span: Duration, load: Load, lateness_ms: [Option<u64>; 3]) -> Vec<Option<Pressure>> {
        self.run_with_observers(0, span, load, lateness_ms)
    }

    fn run_with_observers(
        &mut self,
        first_observer: u64,
        span: Duration,
        load: Load,
        lateness_ms: [Option<u64>; 3],
    ) -> Vec<Option<Pressure>> {
        let tick = |_| {
            self.now += TICK;
            self.work.requests += (f64::from(load.requests_per_s) * TICK.as_secs_f64()) as u64;
            self.work.cpu_time += TICK * load.cpu_percent / 100;
            self.work.containers = load.containers;
            for (observer, lateness_ms) in (first_observer..).zip(lateness_ms) {
                if let Some(lateness) = lateness_ms.map(Duration::from_millis) {
                    self.meter
                        .record_probe(&TimedProbe { observer, lateness, doubted_storage: None }, self.now);
                }
            }
            self.meter.tick(self.work, self.now);
            self.meter.pressure()
        };
        (0..span.as_millis() / TICK.as_millis()).map(tick).collect()
    }
}

/// No verdict of slowness comes within half a second, so the first ticks do not count.
fn is_always(is_overloaded: bool, pressures: &[Option<Pressure>]) -> bool {
    pressures[4..].iter().all(|it| it.is_some_and(|it| it.is_overloaded == is_overloaded))
}

#[test]
fn no_delay_is_held_against_a_node_that_is_flooded_and_short_of_cpu() {
    assert!(is_always(true, &Host::new(load(1500, 7), load(0, 0)).run(600 * SECOND, FLOOD, FLOODED_MS)));
}

/// It had used a sixth of a CPU, and a quarter is all that it can get.
#[test]
fn no_delay_is_held_against_a_flooded_node_that_was_not_idle_before() {
    assert!(is_always(true, &Host::new(load(4000, 17), load(4000, 17)).run(600 * SECOND, FLOOD, FLOODED_MS)));
}

/// As after a change of the ring, or a restart of the observer or of a standby.
#[test]
fn no_delay_is_held_against_a_flooded_node_by_an_observer_that_did_not_know_it_before() {
    let mut host = Host::new(load(1500, 7), load(0, 0));
    host.run(10 * SECOND, FLOOD, FLOODED_MS);
    assert!(is_always(true, &host.run_with_observers(3, 600 * SECOND, FLOOD, FLOODED_MS)));
}

/// As while hosts join, each of which changes the ring.
#[test]
fn observers_that_have_been_replaced_do_not_keep_a_prompt_host_under_pressure() {
    let mut host = Host::new(load(1500, 7), load(0, 0));
    for first_observer in [3, 6, 9] {
        host.run_with_observers(first_observer, 2 * TICK, load(1500, 7), PROMPT);
    }
    assert!(host.run_with_observers(9, 40 * SECOND, load(1500, 7), PROMPT).iter().all(Option::is_none));
}

#[test]
fn a_flood_of_few_and_costly_requests_is_an_overload_too() {
    let pressures = Host::new(load(1500, 7), load(0, 0)).run(600 * SECOND, load(1600, 25), FLOODED_MS);
    assert!(is_always(true, &pressures));
}

#[test]
fn a_host_is_blamed_if_its_machine_is_too_slow_for_its_usual_load_or_for_that_of_its_peers() {
    let (usual, idle, starved) = (load(8000, 33), load(400, 2), load(8000, 25));
    assert!(is_always(false, &Host::new(usual, idle).run(600 * SECOND, starved, FLOODED_MS)));
    assert!(is_always(false, &Host::new(idle, usual).run(600 * SECOND, starved, FLOODED_MS)));
}

#[test]
fn a_full_host_that_is_given_another_container_is_overloaded_until_it_has_carried_both() {
    let (one, two) = (load(8000, 90), Load { containers: 2, ..load(8500, 95) });
    let mut host = Host::new(one, one);
    assert!(is_always(true, &host.run(60 * SECOND, two, [None; 3])));
    host.run(6 * SECOND, two, PROMPT);
    assert!(is_always(false, &host.run(60 * SECOND, two, [None; 3])));
}

#[test]
fn a_node_is_under_no_pressure_if_it_has_little_to_do_or_if_most_observers_find_it_prompt() {
    let idle = || Host::new(load(0, 0), load(0, 0));
    assert!(idle().run(10 * SECOND, load(200, 5), [None; 3]).iter().all(Option::is_none));
    assert!(idle().run(10 * SECOND, FLOOD, [None, Some(0), Some(0)]).iter().all(Option::is_none));
}

#[test]
fn a_node_is_overloaded_as_soon_as_enough_observers_for_a_verdict_find_it_late() {
    let pressures = Host::new(load(1500, 7), load(0, 0)).run(20 * SECOND, FLOOD, [None, Some(12), Some(0)]);
    assert!(is_always(true, &pressures));
}

#[test]
fn a_node_stays_overloaded_however_long_one_of_its_late_observers_is_unheard() {
    let pressures = Host::new(load(1500, 7), load(0, 0)).run(60 * SECOND, FLOOD, [None, Some(12), Some(0)]);
    assert!(is_always(true, &pressures), "it no longer counts as overloaded");
}

#[test]
fn a_beacon_opens_only_whole_and_with_its_key() {
    let (key, sender) = (BeaconKey(1, 2), Component::Host("host-0".parse().unwrap()));
    let beacon = Beacon { sender, boot: BootId(3), number: 4, pressure: None };
    let sealed = key.seal(&beacon);
    assert_eq!((key.open(&sealed), BeaconKey(1, 3).open(&sealed)), (Some(beacon), None));
    for bit in 0..8 * sealed.len() {
        let mut flipped = sealed.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert_eq!((key.open(&flipped), key.open(&sealed[..bit / 8])), (None, None));
    }
}
