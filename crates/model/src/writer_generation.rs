//! A generation means only itself. Any but the name's current one is refused, and that changes nothing. This says why.
//!
//! A restore leaves a [`Gap`] in the ids, which holds all that the original issued after its backup. Those generations are
//! *lost*, and so are any that another restored cluster has issued. Being lower than the current one does not make them
//! forgotten: none of their events is here. No other generation ever stands in for one, since only its writer can tell a
//! replay from a late copy.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, StreamId, WriterGeneration};

/// A generation as programs keep it. Its number alone may also be given out in another stream that takes this one's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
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
enum Provenance {
    Own,
    /// No cluster in this one's line can have issued it.
    Foreign,
    Lost,
    /// So is its stream, whose name an older stream has here.
    LostWithStream,
    /// It is lost, or else was forgotten before the backup.
    Unknown,
}

impl GenerationInStream {
    /// For any generation but the `current` one. `stream` now has its stream's name, and the writer's primary container
    /// would issue `next`.
    pub fn refusal(
        self,
        stream: StreamId,
        current: Option<WriterGeneration>,
        next: WriterGeneration,
        gaps: &[Gap],
    ) -> Error {
        Error::Invalid(match (self.provenance(stream, next, gaps), current) {
            (Provenance::Own, _) => return Error::WriterForgotten,
            (Provenance::Lost, None) => return Error::WriterLost,
            (Provenance::Foreign, _) => {
                "this cluster has neither issued that generation nor been restored from one that has; open the \
                 writer to get its own".into()
            }
            (Provenance::LostWithStream, _) => {
                "that generation's stream is later than the backup from which this cluster was restored; replace \
                 the stream, as was done after the backup, and then repeat this".into()
            }
            (Provenance::Lost | Provenance::Unknown, Some(current)) => format!(
                "that generation is not in the backup from which this cluster was restored, and the name is in use \
                 here as generation {}. If you opened that to replay this one, go on in it. Otherwise it would skip \
                 your events: finish its own replay, forget the writer in it, and then repeat this",
                Self(stream, current)
            ),
            (Provenance::Unknown, None) => {
                "this cluster was restored from a backup of release 0.2.0, which does not say whether that \
                 generation came before or after it. If it began after the backup's time, open the writer without \
                 a generation, and replay its events. Otherwise replay nothing".into()
            }
        })
    }

    fn provenance(self, stream: StreamId, next: WriterGeneration, gaps: &[Gap]) -> Provenance {
        let Self(given, generation) = self;
        if given != stream {
            let of_a_sibling = gaps.last().filter(|it| given >= it.streams.end && given > stream);
            return match gaps.iter().find(|it| it.streams.contains(&given)).or(of_a_sibling) {
                None => Provenance::Own,
                Some(gap) if stream >= gap.streams.end => Provenance::Lost,
                Some(_) => Provenance::LostWithStream,
            };
        }
        if generation >= next {
            return if gaps.is_empty() { Provenance::Foreign } else { Provenance::Lost };
        }
        // A bare number, as Rust programs of 0.4.0 kept, may be of a lost stream, in which any container can have issued it.
        if gaps.iter().any(|it| stream >= it.streams.end && generation < it.generations.end) {
            return Provenance::Lost;
        }
        match gaps.iter().find(|it| it.generations.contains(&generation)) {
            None => Provenance::Own,
            Some(gap) if gap.is_exact => Provenance::Lost,
            Some(_) => Provenance::Unknown,
        }
    }
}

impl fmt::Display for GenerationInStream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.0, self.1)
    }
}

impl From<GenerationInStream> for String {
    fn from(generation: GenerationInStream) -> Self {
        generation.to_string()
    }
}

impl TryFrom<String> for GenerationInStream {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl FromStr for GenerationInStream {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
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
    let (own, lost) = (Provenance::Own, Provenance::Lost);
    for (generation, expected) in [(4, &own), (5, &lost), (99, &lost), (100, &own), (900, &lost)] {
        assert_eq!(&judge(2, generation, 2, &gaps), expected, "{generation}");
    }
    for given in [3, 101, 900] {
        assert_eq!(judge(given, 0, 101, &gaps), lost);
        assert_eq!(judge(given, 0, 2, &gaps), Provenance::LostWithStream);
    }
    for (deleted, gaps) in [(2, &gaps[..]), (100, &gaps), (3, &[])] {
        assert_eq!(judge(deleted, 7, 101, gaps), own);
    }
}

#[test]
fn a_generation_that_a_released_backup_lacks_is_called_neither_forgotten_nor_lost() {
    let (stream, next) = (StreamId(2), WriterGeneration(100));
    let gaps = [Gap {
        streams: StreamId(3)..StreamId(100),
        generations: WriterGeneration(0)..next,
        is_exact: false,
    }];
    let refusal = GenerationInStream(stream, WriterGeneration(7)).refusal(stream, None, next, &gaps);
    assert!(matches!(&refusal, Error::Invalid(why) if why.contains("the backup's time")), "{refusal}");
}
