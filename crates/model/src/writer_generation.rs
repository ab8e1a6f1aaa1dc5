//! Tells the generations of a cluster's own history from those of any other.
//!
//! A restore leaves a [`Gap`] in the ids, which holds all that the original issued after its backup. Those generations are
//! *lost*, and so are any that another restored cluster has issued. Being lower than the current one does not make them
//! over: none of their events is here.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Error, Result, StreamId, WriterGeneration};

/// A generation for callers that have only their stream's name, which another stream may have taken since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "String")]
pub struct GenerationInStream(pub StreamId, pub WriterGeneration);

/// The ids that one restore has skipped in one container.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    pub streams: Range<StreamId>,
    pub generations: Range<WriterGeneration>,
    /// A backup of release 0.2.0 does not say which generations had been issued, so its gap has forgotten ones too.
    pub is_exact: bool,
}

/// Which history a generation belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    Own,
    Lost,
    /// It is lost, or else was forgotten before the backup.
    Unknown,
}

impl GenerationInStream {
    /// `stream` now has the name, and its container would issue `next`. It fails if the generation's events do not
    /// belong in that stream.
    pub fn provenance(self, stream: StreamId, next: WriterGeneration, gaps: &[Gap]) -> Result<Provenance> {
        let Self(given, generation) = self;
        if given != stream {
            let of_a_sibling = gaps.last().filter(|it| given >= it.streams.end && given > stream);
            return match gaps.iter().find(|it| it.streams.contains(&given)).or(of_a_sibling) {
                None => Err(Error::WriterForgotten),
                Some(gap) if stream >= gap.streams.end => Ok(Provenance::Lost),
                Some(_) => Err(Error::Invalid(
                    "that generation's stream is later than the backup from which this cluster was restored; replace \
                     the stream, as was done after the backup, and then repeat this"
                        .into(),
                )),
            };
        }
        // A bare generation may be of a lost stream, in which any container can have issued it.
        let is_older_than_stream = |it: &Gap| stream >= it.streams.end && generation < it.generations.end;
        if gaps.iter().any(|it| generation >= next || is_older_than_stream(it)) {
            return Ok(Provenance::Lost);
        }
        Ok(match gaps.iter().find(|it| it.generations.contains(&generation)) {
            None => Provenance::Own,
            Some(gap) if gap.is_exact => Provenance::Lost,
            Some(_) => Provenance::Unknown,
        })
    }
}

impl fmt::Display for GenerationInStream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.0, self.1)
    }
}

impl TryFrom<String> for GenerationInStream {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let parse = || {
            let (stream, generation) = text.split_once('-')?;
            Some(Self(StreamId(stream.parse().ok()?), WriterGeneration(generation.parse().ok()?)))
        };
        parse().ok_or("give the generation that opening the writer returned")
    }
}

#[test]
fn a_generation_is_lost_whether_its_history_counted_higher_or_lower_than_this_one() {
    let (streams, generations) = (StreamId(3)..StreamId(100), WriterGeneration(5)..WriterGeneration(100));
    let gaps = [Gap { streams, generations, is_exact: true }];
    let judge = |given, generation, stream, gaps| {
        let given = GenerationInStream(StreamId(given), WriterGeneration(generation));
        given.provenance(StreamId(stream), WriterGeneration(110), gaps)
    };
    let (own, lost) = (Ok(Provenance::Own), Ok(Provenance::Lost));
    for (generation, expected) in [(4, &own), (5, &lost), (99, &lost), (100, &own), (900, &lost)] {
        assert_eq!(&judge(2, generation, 2, &gaps), expected, "{generation}");
    }
    for given in [3, 101, 900] {
        assert_eq!(judge(given, 0, 101, &gaps), lost);
        assert!(matches!(judge(given, 0, 2, &gaps), Err(Error::Invalid(_))));
    }
    for (deleted, gaps) in [(2, &gaps[..]), (100, &gaps), (3, &[])] {
        assert_eq!(judge(deleted, 7, 101, gaps), Err(Error::WriterForgotten));
    }
}
