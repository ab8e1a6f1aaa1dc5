//! Lets writers replay the generations that a restore has lost.
//!
//! A lost generation gets an *heir*, once: a new generation, which it means from then on. So its replay can be repeated,
//! and it is over once the heir is. It gets none while the name has another use, whose own replay may be unfinished.

use std::collections::BTreeMap;

use anabranch_model::{
    ClientId, Error, Gap, GenerationInStream, Provenance, Result, StreamId, WriterGeneration,
};
use anabranch_wire::calls::backup::{WriterEvent, WriterFact, WriterLife};
use serde::{Deserialize, Serialize};

use super::Key;
use crate::state::holdings::{Holdings, Limit};

/// So many take a quarter of what a snapshot allows for a name.
const HEIRS_PER_NAME: u64 = 64;

type Lost = (StreamId, WriterGeneration);

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Heirs {
    /// One for each restore in the cluster's line, the oldest first.
    pub gaps: Vec<Gap>,
    /// A generation that lies in a gap, though the backup had it, is its own heir.
    heirs: BTreeMap<(Key, Lost), (ClientId, WriterGeneration)>,
    held: Holdings,
}

impl Heirs {
    /// The generation of this history that `given` means. `None` if it is lost, and may have an heir now.
    pub fn meaning(
        &self,
        key: Key,
        given @ (stream, generation): Lost,
        (current, next): (Option<WriterGeneration>, WriterGeneration),
    ) -> Result<Option<WriterGeneration>> {
        let provenance = GenerationInStream(stream, generation).provenance(key.0, next, &self.gaps)?;
        if provenance == Provenance::Own || (stream == key.0 && self.was_backed_up(key, generation)) {
            return Ok(Some(generation));
        }
        match (self.heirs.get(&(key, given)), current, provenance) {
            (Some((_, heir)), ..) => Ok(Some(*heir)),
            (None, Some(_), _) => Err(Error::Invalid(
                "that generation is later than the backup from which this cluster was restored, and the name has \
                 another use here. If that use already has this generation's events, go on in it. Otherwise finish its \
                 own replay, forget the writer in that use, and then repeat this"
                    .into(),
            )),
            (None, None, Provenance::Unknown) => Err(Error::WriterForgotten),
            (None, None, _) => Ok(None),
        }
    }

    /// Whether a backup had this generation, or one that followed it in the same history.
    fn was_backed_up(&self, key: Key, generation: WriterGeneration) -> bool {
        self.gaps.iter().filter(|gap| gap.generations.contains(&generation)).any(|gap| {
            let mut later = self.heirs.range((key, (key.0, generation))..(key, (key.0, gap.generations.end)));
            later.any(|((_, (_, lost)), (_, heir))| lost == heir)
        })
    }

    /// Whether the cluster began with this generation, which must be a current one.
    pub fn is_inherited(&self, generation: WriterGeneration) -> bool {
        self.gaps.last().is_some_and(|gap| generation < gap.generations.end)
    }

    pub fn require_room(&self, client: ClientId, limit: Limit) -> Result<()> {
        self.held.require_room(client, limit.times(HEIRS_PER_NAME))
    }

    pub fn add(&mut self, client: ClientId, key: Key, lost: Lost, heir: WriterGeneration) {
        if self.heirs.insert((key, lost), (client, heir)).is_none() {
            self.held.change(client, 0, 1);
        }
    }

    /// For a generation that the backup has.
    pub fn inherit(&mut self, client: ClientId, key: Key, generation: WriterGeneration) {
        if self.gaps.iter().any(|gap| gap.generations.contains(&generation)) {
            self.add(client, key, (key.0, generation), generation);
        }
    }

    pub fn remove_if(&mut self, goes: impl Fn(StreamId, ClientId) -> bool) {
        for (_, (client, _)) in self.heirs.extract_if(.., |(key, _), (client, _)| goes(key.0, *client)) {
            self.held.change(client, 1, 0);
        }
    }

    pub fn describe(&self) -> impl Iterator<Item = WriterEvent> {
        let heirs = self.heirs.iter().map(|(&((stream, name), lost), &(client, generation))| {
            WriterEvent::Writer(WriterLife { stream, name, generation }, WriterFact::Heir { client, lost })
        });
        self.gaps.iter().cloned().map(WriterEvent::Gap).chain(heirs)
    }
}
