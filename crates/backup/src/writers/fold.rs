//! Turns the saved feeds into what each restored container knows of its named writers. The order of the news is no matter.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_host::backup::SavedWriter;
use anabranch_model::{ContainerId, SegmentId, StreamId};
use anabranch_wire::calls::backup::{WriterEvent, WriterFact, WriterLife};

#[derive(Default)]
pub struct Folded {
    pub writers: BTreeMap<ContainerId, Vec<(WriterLife, SavedWriter)>>,
    pub highest_generation: u64,
}

/// `segments` are those that the backup has.
pub fn fold(
    news: Vec<(ContainerId, Vec<WriterEvent>)>,
    segments: &[(ContainerId, StreamId, SegmentId)],
) -> Folded {
    let (mut all, mut registered) = (BTreeMap::<_, SavedWriter>::new(), BTreeSet::new());
    // A generation that is over in one container is over in all, or the name would be left half forgotten.
    let mut oldest_living = BTreeMap::new();
    for (container, events) in news {
        for event in events {
            let WriterEvent::Writer(life, fact) = event else { continue };
            if matches!(fact, WriterFact::Registered(_) | WriterFact::EarlierForgotten) {
                let oldest = oldest_living.entry((life.stream, life.name)).or_insert(life.generation);
                *oldest = life.generation.max(*oldest);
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
                WriterFact::Inputs(_) | WriterFact::EarlierForgotten => {}
            }
        }
    }

    let homes = BTreeSet::from_iter(segments.iter().map(|&(container, stream, _)| (container, stream)));
    let anchors = BTreeSet::from_iter(segments.iter().map(|&(.., segment)| segment));
    registered.retain(|(container, life): &(ContainerId, WriterLife)| {
        homes.contains(&(*container, life.stream))
            && life.generation >= oldest_living[&(life.stream, life.name)]
    });
    let highest_generation = oldest_living.values().map(|it| it.0).max().unwrap_or(0);
    let mut folded = Folded { highest_generation, ..Folded::default() };
    for ((container, life), mut saved) in all.into_iter().filter(|(key, _)| registered.contains(key)) {
        saved
            .enlisted
            .retain(|(other, anchor)| registered.contains(&(*other, life)) && anchors.contains(anchor));
        saved.enlisted.sort_unstable_by_key(|&(other, anchor)| (other, std::cmp::Reverse(anchor)));
        saved.enlisted.dedup_by_key(|(other, _)| *other);
        folded.writers.entry(container).or_default().push((life, saved));
    }
    folded
}
