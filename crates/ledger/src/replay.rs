//! Rebuilds a state machine from the heads of its log's entries, one entry at a time.

use std::collections::VecDeque;

use anabranch_model::{Error, Lsn};
use anabranch_platform::Env;
use anabranch_wire::calls::log_server::Entry;

use crate::batch::{Assembler, Contents, Decoder, Encoder, begins_snapshot};
use crate::replicated::Snapshots;
use crate::{BodyPlace, StateMachine, Stopped};

pub(crate) struct Replay<M> {
    pub state: M,
    /// Every entry before this has been replayed.
    pub next: Lsn,
    assembler: Assembler,
    has_restored: bool,
    /// It began after the log's first entry, and so must begin with a snapshot.
    needs_snapshot: bool,
    /// What a replay would have counted from the checkpoint, and from each later snapshot. Any of those may be the
    /// checkpoint by the time of the takeover.
    counts: VecDeque<(Lsn, Snapshots)>,
}

impl<M: StateMachine> Replay<M> {
    pub fn from_checkpoint(checkpoint: Lsn) -> Self {
        Self {
            state: M::default(),
            next: checkpoint,
            assembler: Assembler::default(),
            has_restored: false,
            needs_snapshot: checkpoint > Lsn(0),
            counts: [(checkpoint, Snapshots::default())].into(),
        }
    }

    /// Forgets the counts that begin before `checkpoint`, as far as there are later ones.
    pub fn set_checkpoint(&mut self, checkpoint: Lsn) {
        while self.counts.get(1).is_some_and(|(first, _)| *first <= checkpoint) {
            self.counts.pop_front();
        }
    }

    /// Gives the same as a replay that began at `checkpoint` would, or `None` if the log has lost the snapshot that was there.
    pub fn finish(mut self, checkpoint: Lsn) -> Option<(M, Snapshots)> {
        self.set_checkpoint(checkpoint);
        let (_, snapshots) = self.counts.pop_front().expect("the last is never forgotten");
        (self.has_restored || !self.needs_snapshot).then_some((self.state, snapshots))
    }

    /// After an error the state is half changed, and must be thrown away.
    pub fn add(&mut self, env: &Env, entry: &Entry) -> Result<(), Stopped> {
        let (Self { state, next, assembler, has_restored, needs_snapshot, counts }, lsn) =
            (self, entry.info.lsn);
        assert_eq!(lsn, *next, "entries are replayed in order");
        *next = lsn.next();
        counts.extend(begins_snapshot(&entry.head).then(|| (lsn, Snapshots::default())));
        for (_, count) in counts.iter_mut() {
            count.note_entry(entry.head.len(), entry.info.body_bytes as usize);
        }
        let Some((decoder, contents, batch)) = assembler.add::<M>(&entry.head)? else { return Ok(()) };
        if let Decoder::Released(_) = decoder {
            counts.iter_mut().for_each(|(_, count)| count.has_released_entries = true);
        } else if Encoder::of::<M>(env).version != M::VERSION {
            // The entry's writer knew that the upgrade had been finalised.
            env.level().raise(env.level().build.level);
        }
        let replayed = env.confine(|| match contents {
            // A later snapshot than the first says nothing new.
            Contents::Snapshot if std::mem::replace(has_restored, true) => Ok(()),
            Contents::Snapshot => {
                env.count("snapshot_restored");
                decoder.snapshot(batch).map(|restored| *state = restored)
            }
            Contents::Records if *needs_snapshot && !*has_restored => Ok(()),
            Contents::Records => apply_records(state, lsn, decoder, batch),
        });
        replayed
            .map_err(|broken| Stopped::Halted(format!("{broken}, in replaying entry {lsn} of the log")))??;
        if contents == Contents::Snapshot {
            let unrestored = counts.iter_mut().filter(|(_, count)| !count.has_any());
            unrestored.for_each(|(_, count)| count.note_restored(batch.len(), state.charged_bytes()));
        }
        Ok(())
    }
}

/// The state after consecutive entries, the first of which begins a snapshot.
pub fn state_after<M: StateMachine>(env: &Env, entries: &[Entry]) -> Result<M, Stopped> {
    let mut replay = Replay::from_checkpoint(entries[0].info.lsn);
    entries.iter().try_for_each(|entry| replay.add(env, entry))?;
    Ok(replay.state)
}

fn apply_records<M: StateMachine>(
    state: &mut M,
    lsn: Lsn,
    decoder: Decoder,
    mut batch: &[u8],
) -> Result<(), Error> {
    let mut offset = 0_u32;
    while !batch.is_empty() {
        let (bytes, record) = decoder.next_record(&mut batch)?;
        state.apply(record, BodyPlace { lsn, offset, bytes });
        offset = offset
            .checked_add(bytes)
            .ok_or_else(|| Error::Malformed(format!("entry {lsn} has too long a body")))?;
    }
    Ok(())
}
