//! Works out which generations each container of a restored cluster takes for lost.

use std::collections::BTreeMap;
use std::ops::Range;

use anabranch_model::{ClusterId, ContainerId, Gap, IdGap, StreamId, WriterGeneration};
use anabranch_wire::calls::backup::WriterEvent;

pub struct Gaps {
    /// For a container that has none of the backup's streams.
    pub of_others: Vec<Gap>,
    own: BTreeMap<ContainerId, Vec<Gap>>,
}

impl Gaps {
    pub fn new(
        news: &[(ContainerId, Vec<WriterEvent>)],
        streams: Range<StreamId>,
        cluster: ClusterId,
    ) -> Self {
        let (mut found, mut highest) = (BTreeMap::<_, (Vec<Gap>, Option<WriterGeneration>)>::new(), 0);
        for (container, events) in news {
            let (earlier, issued) = found.entry(*container).or_default();
            for event in events {
                *issued = event.as_issued().max(*issued);
                match event {
                    WriterEvent::Writer(life, _) => highest = highest.max(life.generation.0),
                    WriterEvent::Gap(gap) => earlier.push(gap.clone()),
                    WriterEvent::Pages { .. } => {}
                }
            }
            earlier.sort_by_key(|it| it.streams.start);
        }
        let (none, next) = (WriterGeneration(0), WriterGeneration(IdGap::NAMES.skip(highest, cluster)));
        let latest = |issued: Option<_>| Gap {
            streams: streams.clone(),
            generations: issued.unwrap_or(none)..next,
            is_exact: issued.is_some(),
        };
        let earlier = found.values().next().map_or(Vec::new(), |(earlier, _)| earlier.clone());
        let own =
            found.into_iter().map(|(id, (earlier, issued))| (id, [earlier, vec![latest(issued)]].concat()));
        Self { own: own.collect(), of_others: [earlier, vec![latest(Some(none))]].concat() }
    }

    pub fn of(&self, container: ContainerId) -> Vec<Gap> {
        self.own.get(&container).unwrap_or(&self.of_others).clone()
    }
}
