//! A small write and its answer, each as one datagram between a client and a container's owner.
//!
//! That is two packets for an event, where a connection and a relay take seven or more, and it needs only one socket
//! however many hosts there are. It is only ever a shortcut: where datagrams keep going unanswered, a connection is used.
//!
//! ```text
//! checksum of the rest u32 | protocol version u8 | head | events
//! ```
//!
//! A client uses the version of the cluster's level, which every host speaks, and is answered in the same. One of a version
//! that the host does not speak is ignored, and the connection that its sender then tries says why.
//!
//! The network may deliver a copy twice, and at any time. Marks make that harmless, given three rules:
//!
//! - A named writer's append is stored only under an entry of exactly its generation, which only a connection can make.
//!   So no copy brings back a writer that has been forgotten.
//! - An append that failed counts as unknown, unless it was refused for good. A later copy may succeed. So do "denied",
//!   "invalid" and a quota, which can depend on when they are asked for.
//! - A host acts only on the first copy within [`REPEATS_IGNORED_FOR`], and a [rejection](is_rejection) is believed only
//!   if the network took under half that. So none is ever believed of an event that an earlier copy has stored.

use std::borrow::Cow;
use std::time::Duration;

use anabranch_model::formats::PROTOCOL;
use anabranch_model::{Checksum, ClusterId, Error, Result, Segment, WriterId, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::calls::events::{Append, Mark, Outcome, Sequenced, Source, Written};
use crate::delays::ExpectedDelays;
use crate::protocol::Protocol;
use crate::routes::RouteChanges;

/// What nearly every network carries in one piece.
pub const MAX_DATAGRAM_BYTES: usize = 1400;
pub const REPEATS_IGNORED_FOR: Duration = Duration::from_secs(1);
/// No answer is larger than this many times its request, whose sender's address may be forged.
pub const MAX_AMPLIFICATION: usize = 6;
/// Sent with a watch in place of events, so that its answer has room for the changes of about a dozen hosts.
pub const WATCH_PADDING: Bytes = Bytes::from_static(&[0; 400]);
const CHECKSUM_BYTES: usize = 4;
/// It follows the head of a probe, since an encrypted answer may be no larger than its request.
const PROBE_PADDING: [u8; 8] = [0; 8];

/// Drawn at random for each datagram, and repeated in its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DatagramId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Datagram {
    /// Finds out whether datagrams get through, at no event's expense. It is answered as an empty write.
    Probe(DatagramId),
    /// It is never relayed, and a host of another cluster ignores it.
    Write {
        id: DatagramId,
        cluster: ClusterId,
        /// The version of the sender's routes.
        known_routes: u64,
        appends: Vec<Append>,
    },
    Answer(Answer),
    /// Asks after a write that is slow, or after a watch. A host that is still to answer it says [`Datagram::Held`].
    Enquiry(DatagramId),
    Held(DatagramId),
    /// The write or its answer has been lost.
    NotHeld(DatagramId),
    /// Answered as an empty write, if the host has or soon gets later routes. See [`crate::calls::events::WatchRoutes`].
    WatchRoutes {
        id: DatagramId,
        cluster: ClusterId,
        known_routes: u64,
        wait_ms: u16,
    },
    /// To several writes of one sender. For its size and its encryption, it counts as the answer to them all, and to the last.
    Answers(Vec<Answer>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    pub id: DatagramId,
    pub cluster: ClusterId,
    /// How long the host took. The rest of the wait was the round trip.
    pub held_ms: u32,
    /// If the write was refused, for how long its container has served none. Every client then pauses as if it had been
    /// trying all that time.
    pub refusing_for_ms: u32,
    pub routes_version: u64,
    /// Since the sender's version, if that is older. So routes spread with no packets of their own.
    pub route_changes: Option<RouteChanges>,
    pub delays: ExpectedDelays,
    /// If the write's one append met a sealed segment, those that follow it. They are left out if they do not fit.
    pub successors: Vec<Segment>,
    pub written: Written,
}

/// Whether an append may go by datagram. One that follows another in flight may not, since it might overtake.
pub fn suits(append: &Append) -> bool {
    matches!(append.source, Source::Writer(Sequenced { previous, .. }) if previous.0 == 0)
}

/// Whether any is a named writer's.
pub fn are_named(appends: &[Append]) -> bool {
    appends
        .iter()
        .any(|it| matches!(it.source, Source::Writer(Sequenced { writer: WriterId::Named(..), .. })))
}

/// Whether an outcome holds for every copy of its datagram. If not, it counts as unknown. What the network `took`
/// bounds how long after the sending the host met the copy that it answered.
pub fn is_reliable(outcome: &Outcome, is_named: bool, took: Duration) -> bool {
    match is_rejection(outcome, is_named) {
        true => took < REPEATS_IGNORED_FOR / 2,
        false => !matches!(outcome, Outcome::Failed(_)),
    }
}

/// Whether it says that no later copy will be stored, and nothing of earlier ones. A named writer that is told
/// "stored already", and whose counter has been dropped, counts its event as skipped. That would be false if an earlier
/// copy had stored it.
pub fn is_rejection(outcome: &Outcome, is_named: bool) -> bool {
    match outcome {
        Outcome::Failed(Error::Denied(_) | Error::Invalid(_) | Error::OverQuota { .. }) => false,
        Outcome::Failed(error) => error.is_refusal(),
        Outcome::Mark(Mark { stored, .. }) => is_named && !stored,
        Outcome::Fenced(_) => true,
        other => *other == Outcome::Stale,
    }
}

impl Datagram {
    /// `None` if it is too large.
    pub fn encode(&self, events: &[Bytes]) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(MAX_DATAGRAM_BYTES);
        self.encode_into(events, &mut bytes).map(|()| bytes)
    }

    /// The same, in place of what `bytes` holds.
    pub fn encode_into(&self, events: &[Bytes], bytes: &mut Vec<u8>) -> Option<()> {
        bytes.clear();
        bytes.extend([0; CHECKSUM_BYTES]);
        bytes.push(PROTOCOL.version);
        codec::encode_into(self, bytes);
        bytes.extend(self.padding());
        if bytes.len() + events.iter().map(Bytes::len).sum::<usize>() > MAX_DATAGRAM_BYTES {
            return None;
        }
        events.iter().for_each(|event| bytes.extend_from_slice(event));
        let (checksum, rest) = bytes.split_at_mut(CHECKSUM_BYTES);
        checksum.copy_from_slice(&Checksum::of(rest).0.to_le_bytes());
        Some(())
    }

    /// The version that an encoded datagram says that it has.
    pub fn version_of(bytes: &[u8]) -> u8 {
        bytes.get(CHECKSUM_BYTES).copied().unwrap_or_default()
    }

    /// Puts one that has been encoded into that version. `None` if it cannot be had there, or would be too large.
    pub fn in_version(version: u8, bytes: &[u8]) -> Option<Cow<'_, [u8]>> {
        if version == PROTOCOL.version {
            return Some(bytes.into());
        }
        let rest = Protocol::of_this_build().rewrite::<Self>(version, &bytes[CHECKSUM_BYTES + 1..]).ok()?;
        let rest = [&[version], &*rest].concat();
        let bytes = [&Checksum::of(&rest).0.to_le_bytes(), &*rest].concat();
        (bytes.len() <= MAX_DATAGRAM_BYTES).then_some(bytes.into())
    }

    fn padding(&self) -> &'static [u8] {
        if matches!(self, Self::Probe(_)) { &PROBE_PADDING } else { &[] }
    }

    /// Gives it with its events.
    pub fn decode(bytes: &[u8]) -> Result<(Self, &[u8])> {
        let whole =
            bytes.split_first_chunk().filter(|(sum, rest)| Checksum::of(rest).0.to_le_bytes() == **sum);
        match whole.and_then(|(_, rest)| rest.split_first()) {
            Some((&version, mut rest)) => {
                let datagram: Self = Protocol::of_this_build().decode_next(version, &mut rest)?;
                let events = rest.get(datagram.padding().len()..).unwrap_or_default();
                Ok((datagram, events))
            }
            None => Err(Error::Malformed("a datagram is damaged".into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_named_writer_believes_that_its_event_was_stored_already_only_if_no_copy_can_have_stored_it() {
        let mark = |stored| {
            Outcome::Mark(Mark { sequence: Default::default(), sealed: false, stored, counter: None })
        };
        assert!(is_reliable(&mark(false), true, Duration::ZERO));
        assert!(!is_reliable(&mark(false), true, REPEATS_IGNORED_FOR));
        assert!(is_reliable(&mark(true), true, REPEATS_IGNORED_FOR));
        assert!(is_reliable(&mark(false), false, REPEATS_IGNORED_FOR));
    }

    #[test]
    fn an_intact_datagram_of_another_version_is_rejected_as_that() {
        let mut bytes = Datagram::Probe(DatagramId(7)).encode(&[]).unwrap();
        let (checksum, rest) = bytes.split_at_mut(CHECKSUM_BYTES);
        rest[0] = Protocol::of_this_build().oldest_version() - 1;
        checksum.copy_from_slice(&Checksum::of(rest).0.to_le_bytes());
        assert!(matches!(Datagram::decode(&bytes), Err(Error::WrongVersion { .. })));
    }

    #[test]
    fn a_datagram_with_any_bit_flipped_or_any_end_cut_off_is_rejected() {
        let probe = Datagram::Probe(DatagramId(7));
        let bytes = probe.encode(&["ev".into(), "ents".into()]).unwrap();
        assert_eq!(Datagram::decode(&bytes), Ok((probe, &b"events"[..])));
        for bit in 0..8 * bytes.len() {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(Datagram::decode(&flipped).is_err() && Datagram::decode(&bytes[..bit / 8]).is_err());
        }
    }
}
