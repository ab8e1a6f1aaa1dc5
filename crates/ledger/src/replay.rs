//! Rebuilds a state machine from the heads of its log's entries, one entry at a time.

use anabranch_model::{Error, Lsn, codec};
use anabranch_platform::Env;
use anabranch_wire::calls::log_server::Entry;

use crate::batch::{Assembler, Contents, Framed};
use crate::replicated::Snapshots;
use crate::{BodyPlace, Machine, Stopped};

pub(crate) struct Replay<M> {
    pub state: M,
    pub snapshots: Snapshots,
    /// Every entry before this has been replayed.
    pub next: Lsn,
    assembler: Assembler,
}

impl<M: Machine> Replay<M> {
    pub fn from_checkpoint(checkpoint: Lsn) -> Self {
        Self {
            state: M::default(),
            snapshots: Snapshots::default(),
            next: checkpoint,
            assembler: Assembler::default(),
        }
    }

    /// After an error the state is half changed, and must be thrown away.
    pub fn add(&mut self, env: &Env, entry: &Entry) -> Result<(), Stopped> {
        let (Self { state, snapshots, next, assembler }, lsn) = (self, entry.info.lsn);
        assert_eq!(lsn, *next, "entries are replayed in order");
        *next = lsn.next();
        snapshots.note_entry(entry.head.len(), entry.info.body_bytes as usize);
        let Some((contents, batch)) = assembler.add(M::VERSION, &entry.head)? else { return Ok(()) };
        let replayed = env.confine(|| match contents {
            // A later snapshot than the first says nothing new.
            Contents::Snapshot if snapshots.has_any() => Ok(()),
            Contents::Snapshot => {
                env.count("snapshot_restored");
                snapshots.note_restored(batch.len());
                codec::decode(batch).map(|restored| *state = restored)
            }
            Contents::Records => apply_records(state, lsn, batch),
        });
        Ok(replayed
            .map_err(|broken| Stopped::Halted(format!("{broken}, in replaying entry {lsn} of the log")))??)
    }
}

fn apply_records<M: Machine>(state: &mut M, lsn: Lsn, mut batch: &[u8]) -> Result<(), Error> {
    let mut offset = 0_u32;
    while !batch.is_empty() {
        let (bytes, record): Framed<M::Record> = codec::decode_next(&mut batch)?;
        state.apply(record, BodyPlace { lsn, offset, bytes });
        offset = offset
            .checked_add(bytes)
            .ok_or_else(|| Error::Malformed(format!("entry {lsn} has too long a body")))?;
    }
    Ok(())
}
