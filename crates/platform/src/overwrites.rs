//! Tells whether someone else has written over a file that this process has open. Nothing here does I/O.
//!
//! Between the process's own writes, the file must keep its time of modification. That misses whatever comes during one, or
//! in the same tick of the clock. So it also keeps how a few of them began, and those are read back.
//! An old copy lacks the last write before the previous check, unless it was made since that one.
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
    /// The file's time of modification, as the process last left it.
    left_at: SystemTime,
    has_changed: bool,
    writes: u64,
    under_way: u32,
    /// The last write before the previous check, the first after it, and the latest.
    samples: [Option<Sample>; 3],
}

impl OwnWrites {
    pub fn new(modified: SystemTime) -> Self {
        Self { left_at: modified, has_changed: false, writes: 0, under_way: 0, samples: [None; 3] }
    }

    fn note_time(&mut self, modified: SystemTime) {
        self.has_changed |= self.under_way == 0 && modified != self.left_at;
    }

    pub fn begin_write(&mut self, offset: u64, bytes: usize, modified: SystemTime) {
        self.note_time(modified);
        self.under_way += 1;
        self.writes += 1;
        for sample in &mut self.samples {
            sample.take_if(|it| (offset..offset + bytes as u64).contains(&it.offset));
        }
    }

    pub fn end_write(&mut self, offset: u64, written: &[u8], modified: SystemTime) {
        (self.left_at, self.under_way) = (modified, self.under_way - 1);
        let [_, first, latest] = &mut self.samples;
        *latest = written.first_chunk().map(|&bytes| Sample { offset, bytes, write: self.writes });
        *first = first.or(*latest);
    }

    /// What a file with this time must have. Gives `None` if only someone else can have changed the time.
    pub fn due_samples(&mut self, modified: SystemTime) -> Option<Vec<Sample>> {
        self.note_time(modified);
        let has_written = self.samples[1..] != [None; 2];
        (!self.has_changed).then(|| self.samples.into_iter().flatten().filter(|_| has_written).collect())
    }

    /// Whether the process has not itself begun to write over it.
    pub fn still_expects(&self, sample: Sample) -> bool {
        self.samples.contains(&Some(sample))
    }

    /// Writes that were made during the check stay for the next one.
    pub fn note_checked(&mut self, checked: &[Sample]) {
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
        writes.begin_write(offset, 100, UNIX_EPOCH);
        writes.end_write(offset, &[1; 100], UNIX_EPOCH);
    }

    fn check(writes: &mut OwnWrites, seconds: u64) -> Option<Vec<u64>> {
        let modified = UNIX_EPOCH + Duration::from_secs(seconds);
        let samples = writes.due_samples(modified)?;
        writes.note_checked(&samples);
        Some(samples.iter().map(|it| it.offset).collect())
    }

    #[test]
    fn later_writes_do_not_hide_those_that_an_old_copy_lacks() {
        let writes = &mut OwnWrites::new(UNIX_EPOCH);
        [0, 100, 200].into_iter().for_each(|it| write(writes, it));
        assert_eq!(check(writes, 0), Some(vec![0, 200]), "a copy may put the time back");
        [300, 400, 500].into_iter().for_each(|it| write(writes, it));
        assert_eq!(check(writes, 0), Some(vec![200, 300, 500]));
        assert_eq!(check(writes, 0), Some(vec![]));
        assert_eq!(check(writes, 1), None);
    }

    #[test]
    fn a_later_write_does_not_hide_a_change_of_the_time() {
        let (writes, later) = (&mut OwnWrites::new(UNIX_EPOCH), UNIX_EPOCH + Duration::from_secs(1));
        write(writes, 0);
        writes.begin_write(100, 100, later);
        writes.end_write(100, &[1; 100], later);
        assert_eq!(check(writes, 1), None);
    }

    /// Someone writes over offset 100 while the process writes at 300.
    #[test]
    #[should_panic(expected = "goes unnoticed")] // Known bug 1455
    fn an_overwrite_of_an_early_part_during_a_write_of_its_own_is_noticed() {
        let writes = &mut OwnWrites::new(UNIX_EPOCH);
        [0, 100, 200].into_iter().for_each(|it| write(writes, it));
        writes.begin_write(300, 100, UNIX_EPOCH);
        writes.end_write(300, &[1; 100], UNIX_EPOCH + Duration::from_secs(1));
        assert!(check(writes, 1).is_none_or(|read_back| read_back.contains(&100)), "it goes unnoticed");
    }

    #[test]
    fn a_write_of_its_own_during_a_check_is_no_overwrite() {
        let writes = &mut OwnWrites::new(UNIX_EPOCH);
        write(writes, 0);
        let sample = writes.due_samples(UNIX_EPOCH).unwrap()[0];
        writes.begin_write(0, 100, UNIX_EPOCH);
        assert!(!writes.still_expects(sample));
    }

    #[test]
    fn a_file_that_the_process_has_not_written_must_keep_its_time() {
        let writes = &mut OwnWrites::new(UNIX_EPOCH);
        assert_eq!([check(writes, 0), check(writes, 1)], [Some(vec![]), None]);
    }
}
