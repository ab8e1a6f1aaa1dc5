use std::time::{Duration, Instant};

use anabranch_wire::calls::health::{Component, Pressure};
use anabranch_world::World;

use crate::policy::Pressures;
use crate::policy::confirmation::Tally;

const HOSTS: usize = 6;
const STEP: Duration = Duration::from_millis(100);

fn host(number: usize) -> Component {
    Component::Host(format!("host-{number}").parse().unwrap())
}

fn late(delay_ms: u64) -> Option<Pressure> {
    Some(Pressure { delay: Duration::from_millis(delay_ms), is_overloaded: false })
}

fn flooded(delay_ms: u64) -> Option<Pressure> {
    late(delay_ms).map(|it| Pressure { is_overloaded: true, ..it })
}

struct Cluster {
    pressures: Pressures,
    now: Instant,
}

impl Cluster {
    fn new() -> Self {
        Self { pressures: Pressures::default(), now: World::run(0, async |world| world.env().now()) }
    }

    /// The first hosts say this in each step, and the others nothing. Returns those that are overloaded at the end.
    fn run(&mut self, steps: usize, said: &[Option<Pressure>]) -> Vec<usize> {
        let mut nodes = Default::default();
        for _ in 0..steps {
            self.now += STEP;
            said.iter()
                .enumerate()
                .for_each(|(number, &it)| self.pressures.record(host(number), it, self.now));
            nodes = self.pressures.assess(HOSTS, self.now).nodes;
        }
        (0..HOSTS).filter(|&it| std::collections::BTreeSet::contains(&nodes, &host(it))).collect()
    }
}

#[test]
fn late_hosts_are_overloaded_only_if_their_load_is_new_or_most_are_about_as_late() {
    assert_eq!(Cluster::new().run(1, &[late(500), flooded(10), late(500)]), [1]);
    assert_eq!(Cluster::new().run(1, &[late(9000), late(500), late(500), late(200)]), [0, 1, 2, 3]);
    assert_eq!(Cluster::new().run(1, &[late(500), late(10), late(10), late(10)]), [1, 2, 3]);
}

#[test]
fn a_delay_is_widespread_once_more_hosts_have_it_than_could_be_relieved() {
    let widespread_ms = |said: &[_]| {
        let mut cluster = Cluster::new();
        cluster.run(1, said);
        cluster.pressures.assess(HOSTS, cluster.now).widespread_delay.as_millis()
    };
    assert_eq!(widespread_ms(&[late(500), flooded(300)]), 0);
    assert_eq!(widespread_ms(&[late(500), flooded(300), late(100)]), 100);
}

#[test]
fn an_overloaded_host_that_says_no_more_is_believed_for_two_seconds_at_most() {
    for (delay_ms, steps) in [(10, 3), (60_000, 20)] {
        let mut cluster = Cluster::new();
        cluster.run(100, &[flooded(delay_ms)]);
        assert_eq!((cluster.run(steps - 1, &[]), cluster.run(1, &[])), (vec![0], vec![]));
    }
}

#[test]
fn a_host_has_half_as_long_as_its_overload_to_work_off_the_backlog_unless_it_has_been_prompt_since() {
    let mut cluster = Cluster::new();
    cluster.run(101, &[flooded(100)]);
    assert_eq!((cluster.run(50, &[late(100)]), cluster.run(1, &[late(100)])), (vec![0], vec![]));
    cluster.run(100, &[flooded(100)]);
    cluster.run(1, &[None]);
    assert!(cluster.run(1, &[late(100)]).is_empty());
}

#[test]
fn a_few_late_answers_confirm_a_suspicion_only_beside_many_prompt_ones_elsewhere() {
    let is_confirmed = |(answers, late), control: (u64, u64)| {
        Tally { answers, late }.is_clearly_worse_than(Tally { answers: control.0, late: control.1 })
    };
    assert!(!is_confirmed((80, 5), (40, 0)));
    assert!(is_confirmed((80, 5), (4000, 0)));
    assert!(!is_confirmed((80, 5), (4000, 80)));
    assert!(!is_confirmed((80, 80), (0, 0)) && !is_confirmed((4000, 0), (80, 80)));
}
