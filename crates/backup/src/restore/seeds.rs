//! Builds the *seeds* of a restored cluster: the snapshot with which each of its logs begins.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_controller::{Catalog, ControllerSeed};
use anabranch_host::backup::{ContainerSeed, SavedWriters, SeedContext, visible_stream};
use anabranch_model::{ClusterId, ContainerId, Error, Gap, LogId, Result, Timestamp};
use anabranch_wire::calls::backup::{AccessRecords, WriterEvent};

use super::own_locks::OwnLocks;
use crate::contents::Contents;
use crate::index::Backup;
use crate::target::Target;
use crate::tuning::MOST_CONTAINERS;
use crate::writers::{Gaps, fold};

pub struct Seeds {
    /// The controller's, and then each container's from the first on.
    pub logs: Vec<(LogId, Vec<u8>)>,
    pub access: Option<AccessRecords>,
    /// For containers that come later.
    pub gaps: Vec<Gap>,
    /// It has no tokens yet.
    pub own_locks: OwnLocks,
}

impl Seeds {
    /// `contents` says what else may lie in the cluster's folder, which its containers then collect.
    pub async fn build(
        target: &Target,
        contents: &Contents,
        backup: &Backup,
        cluster: ClusterId,
        locks_names: bool,
    ) -> Result<Self> {
        let (news, access) = futures::try_join!(backup.read_writers(target), backup.read_access(target))?;
        // The cluster's own types assert their invariants, which an index may break though its checksum is right.
        let now = target.env.wall_clock();
        let built = target
            .env
            .confine(|| Self::assemble(contents, backup, (cluster, now), locks_names, news, access));
        built.unwrap_or_else(|what| {
            Err(Error::Damaged(format!("{} contradicts itself ({what})", backup.name)))
        })
    }

    fn assemble(
        contents: &Contents,
        backup: &Backup,
        (cluster, now): (ClusterId, Timestamp),
        locks_names: bool,
        news: Vec<(ContainerId, Vec<WriterEvent>)>,
        access: Option<AccessRecords>,
    ) -> Result<Self> {
        let mut catalog = Catalog::decode(&backup.at_cut()?.cut)?;
        for (&(_, stream), copy) in &backup.index.copies {
            catalog.note_event_time(stream, copy.latest_known());
        }
        let ControllerSeed { encoded, segments, newest_segment, skipped_streams } =
            catalog.restore(backup.index.source, cluster, now);

        let placed =
            Vec::from_iter(segments.iter().map(|it| (it.segment.container, it.stream, it.segment.id)));
        let gaps = Gaps::new(&news, skipped_streams, cluster);
        let mut writers = fold(news, &placed);
        let living = writers.values().flat_map(|it| &it.living);
        let own_locks =
            OwnLocks::of_names(living.map(|(life, saved)| (life.stream, life.name, saved.is_locked)));
        for (_, saved) in writers.values_mut().flat_map(|it| &mut it.living) {
            saved.is_locked |= locks_names;
        }
        let homes = BTreeSet::from_iter(placed.iter().map(|&(container, stream, _)| (container, stream)));
        let mut containers = BTreeMap::<_, ContainerSeed>::new();
        segments
            .into_iter()
            .for_each(|it| containers.entry(it.segment.container).or_default().segments.push(it));
        for (&(container, stream), copy) in &backup.index.copies {
            if homes.contains(&(container, visible_stream(stream))) {
                containers.entry(container).or_default().copies.insert(stream, copy.clone());
            }
        }

        let context = SeedContext { uploaders: contents.runs.clone(), newest_segment };
        let count = containers.keys().last().map_or(0, |it| it.0.saturating_add(1)).max(contents.containers);
        if count > MOST_CONTAINERS {
            return Err(Error::Damaged(format!("{} or its location names {count} containers", backup.name)));
        }
        let mut logs = vec![(LogId::Controller, encoded)];
        for id in (0..count).map(ContainerId) {
            let writers = SavedWriters { gaps: gaps.of(id), ..writers.remove(&id).unwrap_or_default() };
            let seed = ContainerSeed { writers, ..containers.remove(&id).unwrap_or_default() };
            logs.push((LogId::Container(id), seed.encode(&context)?));
        }
        Ok(Self { logs, access, gaps: gaps.of_others, own_locks })
    }

    pub fn containers(&self) -> u32 {
        self.logs.len() as u32 - 1
    }
}
