//! The rules by which work is laid out over machines and zones.
//!
//! They depend only on what nodes say of themselves in the registry. So every process comes to the same layout without
//! asking any other, and a failure does not change it.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Machine, Zone};

/// Controllers' machines are reserved if they are at most one in this many. The work of a controller, and of the member
/// of etcd that is usually beside it, grows with the cluster. At about this size it outweighs the 11% that each other
/// machine must then take on.
pub const MACHINES_PER_RESERVED: usize = 10;

/// Those of `machines` that are left to their controllers: they get no segments, and no copies of other machines' logs.
pub fn reserved<'a>(
    machines: impl IntoIterator<Item = &'a Machine>,
    with_controllers: &BTreeSet<Machine>,
) -> BTreeSet<&'a Machine> {
    let mut machines = BTreeSet::from_iter(machines);
    let all = machines.len();
    machines.retain(|machine| with_controllers.contains(machine));
    if machines.len() * MACHINES_PER_RESERVED <= all { machines } else { BTreeSet::new() }
}

/// Makes a ring in which each zone's items keep their order, and lie at even intervals. So whoever takes its neighbours
/// takes them from other zones, and each is taken equally often.
pub fn interleave_zones<T>(items: impl IntoIterator<Item = T>, zone: impl Fn(&T) -> Option<Zone>) -> Vec<T> {
    let mut zones = BTreeMap::<_, Vec<T>>::new();
    items.into_iter().for_each(|item| zones.entry(zone(&item)).or_default().push(item));
    let mut ring = Vec::from_iter(zones.into_values().flat_map(|items| {
        let count = items.len() as f64;
        items.into_iter().enumerate().map(move |(rank, item)| ((rank as f64 + 0.5) / count, item))
    }));
    ring.sort_by(|a, b| a.0.total_cmp(&b.0));
    ring.into_iter().map(|(_, item)| item).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ring(words: &str) -> String {
        interleave_zones(words.split(' '), |word| word[..1].parse().ok()).join(" ")
    }

    #[test]
    fn neighbours_are_in_other_zones_wherever_that_can_be() {
        assert_eq!(ring("a1 a2 b1 b2 c1 c2"), "a1 b1 c1 a2 b2 c2");
        assert_eq!(ring("a1 a2 a3 a4 b1 b2"), "a1 b1 a2 a3 b2 a4");
        assert_eq!(ring("-3 -1 -2"), "-3 -1 -2");
    }

    #[test]
    fn machines_are_reserved_only_where_the_others_hardly_notice() {
        let machines: Vec<Machine> = (0..30).map(|it| format!("m{it}").parse().unwrap()).collect();
        let with_controllers = machines[..3].iter().cloned().chain(["apart".parse().unwrap()]).collect();
        assert_eq!(reserved(&machines, &with_controllers), BTreeSet::from_iter(&machines[..3]));
        assert!(reserved(&machines[..29], &with_controllers).is_empty());
    }
}
