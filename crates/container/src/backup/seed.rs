//! A restored container's *seed*: the snapshot with which its log begins.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_container_state::backup::{StreamCopy, Uploader, open_file};
use anabranch_container_state::migration::VERSIONS;
use anabranch_container_state::{MakerNumber, Makers, SavedWriters, State, is_hidden};
use anabranch_ledger::{Replicated, Stopped};
use anabranch_model::formats::CONTAINER_LOG;
use anabranch_model::{ClusterId, ContainerId, Error, LogId, Result, SegmentId, StreamId, codec};
use anabranch_platform::Backoff;
use anabranch_registry::Restoration;
use anabranch_wire::calls::control::CatalogSegment;
use bytes::Bytes;

use crate::ContainerContext;
use crate::tuning::{LONGEST_STORAGE_RETRY_PAUSE, POLL_INTERVAL};

#[derive(Default)]
pub struct ContainerSeed {
    /// In the order of their ids.
    pub segments: Vec<CatalogSegment>,
    pub copies: BTreeMap<StreamId, StreamCopy>,
    pub writers: SavedWriters,
}

/// What all the containers of a restored cluster are told.
pub struct SeedContext {
    /// All that may have left objects in the cluster's folder. Those that no copy needs are collected as garbage.
    pub uploaders: BTreeSet<Uploader>,
    pub newest_segment: SegmentId,
}

impl ContainerSeed {
    pub fn encode(self, context: &SeedContext) -> Result<Vec<u8>> {
        let uploaders = self.copies.values().flat_map(StreamCopy::uploaders);
        let uploaders = context.uploaders.iter().copied().chain(uploaders);
        let makers = Makers::inherited(uploaders.map(|it| (MakerNumber(it.number), it.nonce)));
        let mut state = State::for_restore(makers, context.newest_segment);
        let mut uncopied = BTreeMap::new();
        for described in &self.segments {
            state.restore_segment(described);
            uncopied.insert((described.stream, described.segment.id), described.kept.clone());
        }
        let lacking =
            |id| Error::Damaged(format!("the backup's index and its cut disagree about segment {id}"));
        for (stream, copy) in self.copies.into_iter().filter(|(_, it)| it.segments().next().is_some()) {
            for (id, kept) in copy.segments() {
                match uncopied.remove(&(stream, id)) {
                    None if is_hidden(id) => state.restore_number_pages(stream, id, kept),
                    Some(wanted) if wanted == kept => {}
                    _ => return Err(lacking(id)),
                }
            }
            copy.restore(stream, &mut state);
        }
        if let Some(((_, id), _)) = uncopied.into_iter().find(|(_, kept)| !kept.is_empty()) {
            return Err(lacking(id));
        }
        state.restore_writers(self.writers)?;
        Ok(codec::encode_versioned(CONTAINER_LOG.version, &state))
    }
}

/// For a container that has not begun. It counts as begun once it serves, so its seed must be durable before that.
pub async fn plant_if_restored(
    context: &ContainerContext,
    (cluster, id): (ClusterId, ContainerId),
    machine: &mut Replicated<State>,
) -> Result<(), Stopped> {
    let mut backoff = Backoff::new(POLL_INTERVAL, LONGEST_STORAGE_RETRY_PAUSE);
    while !machine.has_snapshot() {
        match read(context, cluster, LogId::Container(id)).await {
            Ok(None) => break,
            Ok(Some(seed)) => machine.begin_with(VERSIONS.decode(&seed)?).await?,
            Err(error) => {
                tracing::warn!(container = %id, %error, "cannot read a restored container's seed yet");
                backoff.wait(&context.env).await;
            }
        }
    }
    Ok(())
}

/// `None` for a log that begins empty.
pub async fn read(context: &ContainerContext, cluster: ClusterId, log: LogId) -> Result<Option<Bytes>> {
    let Some(restoration) = Restoration::of(&context.registry, cluster).await? else { return Ok(None) };
    let Some(name) = restoration.seed_of(log) else {
        // A container that is newer than the restore must skip the same generations.
        let (mut state, gaps) = (State::default(), restoration.gaps);
        if gaps.is_empty() {
            return Ok(None);
        }
        state.restore_writers(SavedWriters { gaps, ..SavedWriters::default() })?;
        return Ok(Some(codec::encode_versioned(CONTAINER_LOG.version, &state).into()));
    };
    open_file(&name, &anabranch_storage::get_whole(&*context.storage, &name).await?).map(Some)
}
