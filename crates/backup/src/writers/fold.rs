//! Turns the saved feeds into what each restored container knows of its named writers. The order of the news is no matter.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_host::backup::{SavedWriter, SavedWriters};
use anabranch_model::{ContainerId, SegmentId, StreamId};
use anabranch_wire::calls::backup::{WriterEvent, WriterFact, WriterLife};

/// `segments` are those that the backup has.
pub fn fold(
    news: Vec<(ContainerId, Vec<WriterEvent>)>,
    segments: &[(ContainerId, StreamId, SegmentId)],
) -> BTreeMap<ContainerId, SavedWriters> {
    let homes = BTreeSet::from_iter(segments.iter().map(|&(container, stream, _)| (container, stream)));
    let mut folded = BTreeMap::<_, SavedWriters>::new();
    let (mut all, mut registered) = (BTreeMap::<_, SavedWriter>::new(), BTreeSet::new());
    // A generation that is over in one container is over in all, or the name would be left half forgotten.
    let mut oldest_living = BTreeMap::new();
    let mut unlocked = BTreeSet::new();
    for (container, events) in news {
        for event in events {
            let WriterEvent::Writer(life, fact) = event else { continue };
            if matches!(fact, WriterFact::Registered(_) | WriterFact::EarlierForgotten) {
                let oldest = oldest_living.entry((life.stream, life.name)).or_insert(life.generation);
                *oldest = life.generation.max(*oldest);
            }
            if matches!(fact, WriterFact::Registered(_) | WriterFact::BackedUp)
                && homes.contains(&(container, life.stream))
            {
                folded.entry(container).or_default().backed_up.push(life);
            }
            let saved = all.entry((container, life)).or_default();
            match fact {
                WriterFact::Registered(client) => {
                    saved.client = client;
                    registered.insert((container, life));
                }
                WriterFact::Used { numbers, old_numbers } => saved.used = Some((numbers, old_numbers)),
                WriterFact::Stored { numbers, .. } => saved.stored.extend(numbers),
                WriterFact::Enlisted(other, anchor) => saved.enlisted.push((other, anchor)),
                WriterFact::Inputs(inputs) if inputs.version > saved.inputs.version => saved.inputs = inputs,
                WriterFact::Locked => saved.is_locked = true,
                WriterFact::Unlocked => _ = unlocked.insert((container, life)),
                WriterFact::Inputs(_) | WriterFact::BackedUp | WriterFact::EarlierForgotten => {}
            }
        }
    }

    let anchors = BTreeSet::from_iter(segments.iter().map(|&(.., segment)| segment));
    registered.retain(|(container, life): &(ContainerId, WriterLife)| {
        homes.contains(&(*container, life.stream))
            && life.generation >= oldest_living[&(life.stream, life.name)]
    });
    for ((container, life), mut saved) in all.into_iter().filter(|(key, _)| registered.contains(key)) {
        saved
            .enlisted
            .retain(|(other, anchor)| registered.contains(&(*other, life)) && anchors.contains(anchor));
        saved.enlisted.sort_unstable_by_key(|&(other, anchor)| (other, std::cmp::Reverse(anchor)));
        saved.enlisted.dedup_by_key(|(other, _)| *other);
        saved.is_locked &= !unlocked.contains(&(container, life));
        folded.entry(container).or_default().living.push((life, saved));
    }
    folded
}
