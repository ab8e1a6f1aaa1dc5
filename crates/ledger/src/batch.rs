//! How records and snapshots lie in entries.
//!
//! An entry's head is a version, a [`Label`], and one part of a batch. A batch is a snapshot, or records, each behind the
//! length of its body. Most batches have one part. A longer one counts only if all its parts are in the log, and
//! the records' bodies are in its last entry.

use anabranch_model::{Error, Result, codec};
use anabranch_platform::Env;
use anabranch_schema::Migration;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::StateMachine;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Contents {
    Records,
    Snapshot,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Label {
    contents: Contents,
    is_first: bool,
    is_last: bool,
}

/// A record, behind the length of its body.
pub(crate) type Framed<R> = (u32, R);

pub(crate) fn part_count(batch_bytes: usize, part_bytes: usize) -> usize {
    batch_bytes.div_ceil(part_bytes).max(1)
}

/// The heads of a batch's entries.
pub(crate) fn heads(
    version: u8,
    contents: Contents,
    batch: &[u8],
    part_bytes: usize,
) -> impl Iterator<Item = Bytes> {
    let parts = part_count(batch.len(), part_bytes);
    (0..parts).map(move |part| {
        let mut head = codec::encode_versioned(
            version,
            &Label { contents, is_first: part == 0, is_last: part + 1 == parts },
        );
        head.extend_from_slice(&batch[part * part_bytes..batch.len().min((part + 1) * part_bytes)]);
        head.into()
    })
}

/// A head that is malformed is left for the [`Assembler`] to refuse.
pub(crate) fn begins_snapshot(head: &[u8]) -> bool {
    matches!(label_of(head), Some(Label { contents: Contents::Snapshot, is_first: true, .. }))
}

pub(crate) fn begins_batch(head: &[u8]) -> bool {
    label_of(head).is_some_and(|label| label.is_first)
}

pub(crate) fn ends_snapshot(head: &[u8]) -> bool {
    matches!(label_of(head), Some(Label { contents: Contents::Snapshot, is_last: true, .. }))
}

fn label_of(head: &[u8]) -> Option<Label> {
    codec::decode_next(&mut head.get(1..)?).ok()
}

/// Reads the batches of one version. After an upgrade, a log has the last release's and then today's.
#[derive(Clone, Copy)]
pub(crate) enum Decoder {
    Current,
    Released(&'static Migration),
}

impl Decoder {
    fn of<M: StateMachine>(version: u8) -> Result<Self> {
        if version == M::VERSION {
            return Ok(Self::Current);
        }
        let (found, supported) = (version.into(), M::VERSION.into());
        let unknown = || Error::WrongVersion { what: "the log".into(), found, supported };
        M::migration(version).map(Self::Released).ok_or_else(unknown)
    }

    pub fn snapshot<M: StateMachine>(self, batch: &[u8]) -> Result<M> {
        match self {
            Self::Current => codec::decode(batch),
            Self::Released(migration) => migration.decode(batch),
        }
    }

    pub fn next_record<R: DeserializeOwned>(self, batch: &mut &[u8]) -> Result<Framed<R>> {
        match self {
            Self::Current => codec::decode_next(batch),
            Self::Released(migration) => Ok((codec::decode_next(batch)?, migration.decode_next(batch)?)),
        }
    }
}

/// Writes the batches of one version. Until an upgrade is finalised, that is the last release's.
#[derive(Clone, Copy)]
pub(crate) struct Encoder {
    pub version: u8,
    released: Option<&'static Migration>,
}

impl Encoder {
    pub fn of<M: StateMachine>(env: &Env) -> Self {
        let level = env.level().get();
        let released = (level < env.level().build.level).then(|| M::migration(M::VERSION - 1)).flatten();
        let released = released.filter(|migration| migration.is_written_at(level));
        Self { version: M::VERSION - u8::from(released.is_some()), released }
    }

    /// Panics for a value that the version cannot hold, since whoever allowed that has not checked the level.
    pub fn encode_into<T: Serialize>(self, value: &T, out: &mut Vec<u8>) {
        match self.released.map(|migration| migration.encode_into(value, out)) {
            None => codec::encode_into(value, out),
            Some(Ok(())) => {}
            Some(Err(what)) => panic!("{what} cannot be logged until the upgrade is finalised"),
        }
    }
}

/// Puts batches together again.
#[derive(Default)]
pub(crate) struct Assembler {
    batch: Vec<u8>,
}

impl Assembler {
    /// Gives the batch that this head completes, and how to read it. One that a takeover cut short is dropped.
    pub fn add<M: StateMachine>(&mut self, head: &[u8]) -> Result<Option<(Decoder, Contents, &[u8])>> {
        let (&version, mut part) =
            head.split_first().ok_or(Error::Malformed("an entry without a head".into()))?;
        let decoder = Decoder::of::<M>(version)?;
        let label: Label = codec::decode_next(&mut part)?;
        if label.is_first {
            self.batch.clear();
        }
        self.batch.extend_from_slice(part);
        Ok(label.is_last.then_some((decoder, label.contents, &self.batch)))
    }
}
