//! Which zone each node is in, and what follows from that for judging the nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_model::Zone;
use anabranch_wire::calls::health::Component;

use crate::tuning::DELAY_BETWEEN_ZONES;

/// It leaves out the nodes that name no zone.
#[derive(Clone, Default)]
pub struct Zones(BTreeMap<Component, Zone>);

impl FromIterator<(Component, Option<Zone>)> for Zones {
    fn from_iter<I: IntoIterator<Item = (Component, Option<Zone>)>>(nodes: I) -> Self {
        Self(nodes.into_iter().filter_map(|(node, zone)| Some((node, zone?))).collect())
    }
}

impl Zones {
    /// How much of a link's delay is put down to distance.
    pub fn excused_delay(&self, observer: &Component, subject: &Component) -> Duration {
        let are_apart = self.0.get(observer).zip(self.0.get(subject)).is_some_and(|(a, b)| a != b);
        if are_apart { DELAY_BETWEEN_ZONES } else { Duration::ZERO }
    }

    pub fn of(&self, node: &Component) -> Option<&Zone> {
        self.0.get(node)
    }

    /// The zone that has failed as a whole: most of its hosts are silent, and most of every other zone's are not. Load does
    /// not keep to zones, so that is one event and no sign of trouble that all share.
    pub fn lost_zone(&self, is_silent: impl Fn(&Component) -> bool) -> Option<&Zone> {
        let mut balances = BTreeMap::<_, isize>::new();
        for (host, zone) in self.0.iter().filter(|(node, _)| matches!(node, Component::Host(_))) {
            *balances.entry(zone).or_default() += if is_silent(host) { 1 } else { -1 };
        }
        let lost =
            Vec::from_iter(balances.iter().filter(|(_, balance)| **balance > 0).map(|(zone, _)| *zone));
        (balances.len() > 1 && lost.len() == 1).then(|| lost[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zone_is_lost_only_if_the_silence_keeps_to_it() {
        let host = |name: &str| Component::Host(name.parse().unwrap());
        let names = ["a1", "a2", "a3", "b1", "b2", "b3", "c1", "c2", "c3"];
        let zones = Zones::from_iter(names.map(|name| (host(name), name[..1].parse().ok())));
        let is_lost = |name, silent: &[&str]| {
            zones.lost_zone(|node| silent.iter().any(|it| host(it) == *node)) == zones.of(&host(name))
        };
        assert!(is_lost("a1", &["a1", "a2"]) && is_lost("a1", &["a1", "a2", "b1"]));
        assert!(!is_lost("a1", &["a1"]) && !is_lost("b1", &["a1", "a2", "b1"]));
        assert!(!is_lost("a1", &["a1", "a2", "b1", "b2"]));
    }
}
