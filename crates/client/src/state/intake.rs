//! Puts a restore's entries into the worker's copy, in time that is proportional to their number.
//!
//! They come in the order of writing, which is random by key. Once they outgrow memory, each sweep of spills would rewrite
//! the whole file, and the time would go with their square. So from then on they are sorted first, and the file is
//! written once, from end to end. The same goes for the schedule, which is in the order of time.

use super::entry::Encoded;
use super::layers::{Layers, schedule_items};
use super::sorter::{Sorted, Sorter};
use super::spill_file::DiskResult;
use super::spill_map::SortKey;
use crate::tuning::SORTED_ENTRIES_PER_STEP;

#[derive(Default)]
pub enum Intake {
    #[default]
    InMemory,
    Sorting(Sorter),
    /// All have come. The sorter has their items for the schedule.
    Storing(Sorted, Sorter),
    Scheduling(Sorted),
}

impl Intake {
    /// For a key that is in no overlay.
    pub fn add(&mut self, layers: &mut Layers, entry: (SortKey, Encoded)) -> DiskResult<()> {
        if matches!(self, Self::InMemory) && !layers.cache.has_room_for(&entry) {
            *self = Self::Sorting(layers.sorter());
        }
        match self {
            Self::InMemory => layers.restore(entry.0, entry.1),
            Self::Sorting(sorter) => Ok(sorter.push(entry)?),
            Self::Storing(..) | Self::Scheduling(_) => unreachable!("no entry follows the last"),
        }
    }

    /// Whether [`Self::finish_some`] has begun, and not ended.
    pub fn is_finishing(&self) -> bool {
        matches!(self, Self::Storing(..) | Self::Scheduling(_))
    }

    /// Call it after the last entry, until it says that all are in place.
    pub fn finish_some(&mut self, layers: &mut Layers) -> DiskResult<bool> {
        for _ in 0..SORTED_ENTRIES_PER_STEP {
            let has_moved_one = match self {
                Self::InMemory => return Ok(true),
                Self::Sorting(_) => false,
                Self::Storing(entries, items) => store_next(entries, items, layers)?,
                Self::Scheduling(items) => {
                    items.pop()?.map(|(item, _)| layers.add_to_schedule(item)).transpose()?.is_some()
                }
            };
            if !has_moved_one {
                *self = match std::mem::take(self) {
                    Self::Sorting(entries) => Self::Storing(entries.finish()?, layers.sorter()),
                    Self::Storing(_, items) => Self::Scheduling(items.finish()?),
                    Self::InMemory | Self::Scheduling(_) => Self::InMemory,
                };
            }
        }
        Ok(false)
    }
}

/// The item of an entry that this replaces stays in the schedule, and is dropped when its time comes.
fn store_next(entries: &mut Sorted, items: &mut Sorter, layers: &mut Layers) -> DiskResult<bool> {
    let Some((key, entry)) = entries.pop()? else { return Ok(false) };
    schedule_items(&key, &entry)
        .into_iter()
        .flatten()
        .try_for_each(|item| items.push((item, Encoded::new())))?;
    layers.cache.set(key, entry).map(|()| true)
}
