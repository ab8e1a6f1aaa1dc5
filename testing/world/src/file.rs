//! One file of a simulated disk: what is durable, and the cache in front of it.

use std::collections::BTreeMap;

use fastrand::Rng;

pub(crate) const SECTOR_BYTES: usize = 512;

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct FileState {
    pub bytes: u64,
    /// As far as it was ever written. The rest is zeros.
    pub durable: Vec<u8>,
    /// By offset.
    cache: BTreeMap<usize, Sector>,
}

#[derive(Clone, PartialEq, Eq)]
struct Sector {
    content: Box<[u8]>,
    /// A failed sync has given up on it.
    abandoned: bool,
}

impl FileState {
    pub fn read(&self, offset: usize, bytes: usize) -> Vec<u8> {
        let end = (offset + bytes).min(self.bytes as usize).max(offset);
        let mut content = self.durable.get(offset..end.min(self.durable.len())).unwrap_or_default().to_vec();
        content.resize(end - offset, 0);
        for (&at, sector) in self.cache.range(offset - offset % SECTOR_BYTES..end) {
            let (from, to) = (at.max(offset), (at + SECTOR_BYTES).min(end));
            content[from - offset..to - offset].copy_from_slice(&sector.content[from - at..to - at]);
        }
        content
    }

    pub fn write(&mut self, offset: usize, content: &[u8]) {
        let aligned = offset.is_multiple_of(SECTOR_BYTES) && content.len().is_multiple_of(SECTOR_BYTES);
        assert!(aligned, "a write is of whole blocks");
        assert!((offset + content.len()) as u64 <= self.bytes, "a write stays within what was allocated");
        for (at, content) in (offset..).step_by(SECTOR_BYTES).zip(content.chunks(SECTOR_BYTES)) {
            self.cache.insert(at, Sector { content: content.into(), abandoned: false });
        }
    }

    pub fn sync(&mut self) {
        for (at, sector) in self.cache.extract_if(.., |_, sector| !sector.abandoned) {
            persist(&mut self.durable, at, &sector.content);
        }
    }

    pub fn fail_sync(&mut self, rng: &mut Rng) {
        self.cache.values_mut().for_each(|sector| sector.abandoned |= rng.bool());
        self.sync();
    }

    pub fn drop_cache(&mut self) {
        self.cache.clear();
    }

    pub fn keep_what_reads_show(&mut self) {
        self.cache.values_mut().for_each(|sector| sector.abandoned = false);
        self.sync();
    }

    pub fn lose_power(&mut self, rng: &mut Rng) {
        let mut unsynced: Vec<_> = std::mem::take(&mut self.cache).into_iter().collect();
        unsynced.retain(|(_, sector)| !sector.abandoned);
        if unsynced.is_empty() {
            return;
        }
        match rng.u8(..4) {
            0 => unsynced.clear(),
            1 => unsynced.truncate(rng.usize(..unsynced.len())),
            2 => unsynced.retain(|_| rng.u8(..4) > 0),
            _ => {}
        }
        if let Some((_, sector)) = unsynced.last_mut().filter(|_| rng.u8(..4) == 0) {
            rng.fill(&mut sector.content);
        }
        for (at, sector) in unsynced {
            persist(&mut self.durable, at, &sector.content);
        }
    }
}

fn persist(durable: &mut Vec<u8>, offset: usize, content: &[u8]) {
    let end = offset + content.len();
    durable.resize(durable.len().max(end), 0);
    durable[offset..end].copy_from_slice(content);
}
