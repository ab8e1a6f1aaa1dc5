//! Tells whether someone else has written over a file that this process has open. Nothing here does I/O.
//!
//! The process's own writes change a file's time too. So it keeps how a few of them began, and those are read back when
//! the time has changed. An old copy lacks the last write before the previous check, unless it was made since that one.
//! Then it lacks the first write after the check, or else was made and put back between two checks.

use std::time::SystemTime;

/// A journal's batches, manifests and marks all have a checksum within this.
pub const SAMPLE_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sample {
    pub offset: u64,
    pub bytes: [u8; SAMPLE_BYTES],
    /// Counts the file's writes, since a later one may store the same bytes again.
    write: u64,
}

pub struct OwnWrites {
    /// The file's time of modification, when it was last found sound.
    checked_at: SystemTime,
    writes: u64,
    /// The last write before that check, the first after it, and the latest.
    samples: [Option<Sample>; 3],
}

impl OwnWrites {
    pub fn new(modified: SystemTime) -> Self {
        Self { checked_at: modified, writes: 0, samples: [None; 3] }
    }

    pub fn begin_write(&mut self, offset: u64, bytes: usize) {
        self.writes += 1;
        for sample in &mut self.samples {
            sample.take_if(|it| (offset..offset + bytes as u64).contains(&it.offset));
        }
    }

    pub fn end_write(&mut self, offset: u64, written: &[u8]) {
        let [_, first, latest] = &mut self.samples;
        *latest = written.first_chunk().map(|&bytes| Sample { offset, bytes, write: self.writes });
        *first = first.or(*latest);
    }

    /// What a file with this time must have. Gives `None` if only someone else can have changed the time.
    pub fn to_check(&self, modified: SystemTime) -> Option<Vec<Sample>> {
        if modified == self.checked_at && self.samples[1..] == [None; 2] {
            return Some(Vec::new());
        }
        (self.writes > 0).then(|| self.samples.into_iter().flatten().collect())
    }

    /// Whether the process has not itself begun to write over it.
    pub fn still_expects(&self, sample: Sample) -> bool {
        self.samples.contains(&Some(sample))
    }

    /// Writes that were made during the check stay for the next one.
    pub fn note_checked(&mut self, modified: SystemTime, checked: &[Sample]) {
        self.checked_at = modified;
        let Some(&last) = checked.iter().rfind(|it| self.still_expects(**it)) else { return };
        let unchecked = self.samples[2].filter(|it| !checked.contains(it));
        self.samples = [Some(last), unchecked, unchecked];
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use super::*;

    fn write(writes: &mut OwnWrites, offset: u64) {
        writes.begin_write(offset, 100);
        writes.end_write(offset, &[1; 100]);
    }

    fn check(writes: &mut OwnWrites, seconds: u64) -> Option<Vec<u64>> {
        let modified = UNIX_EPOCH + Duration::from_secs(seconds);
        let samples = writes.to_check(modified)?;
        writes.note_checked(modified, &samples);
        Some(samples.iter().map(|it| it.offset).collect())
    }

    #[test]
    fn later_writes_do_not_hide_those_that_an_old_copy_lacks() {
        let writes = &mut OwnWrites::new(UNIX_EPOCH);
        [0, 100, 200].into_iter().for_each(|it| write(writes, it));
        assert_eq!(check(writes, 0), Some(vec![0, 200]), "a copy may put the time back");
        [300, 400, 500].into_iter().for_each(|it| write(writes, it));
        assert_eq!(check(writes, 2), Some(vec![200, 300, 500]));
        assert_eq!(check(writes, 2), Some(vec![]));
        assert_eq!(check(writes, 1), Some(vec![500]));
    }

    #[test]
    fn a_write_of_its_own_during_a_check_is_no_overwrite() {
        let writes = &mut OwnWrites::new(UNIX_EPOCH);
        write(writes, 0);
        let sample = writes.to_check(UNIX_EPOCH).unwrap()[0];
        writes.begin_write(0, 100);
        assert!(!writes.still_expects(sample));
    }

    #[test]
    fn a_file_that_the_process_has_not_written_must_keep_its_time() {
        let writes = &mut OwnWrites::new(UNIX_EPOCH);
        assert_eq!([check(writes, 0), check(writes, 1)], [Some(vec![]), None]);
    }
}
