//! `write --writer`: numbered events, which may be sent again only from an input that has not changed.
//!
//! No event with a new highest number is sent before the store has a digest of the input up to it. A later run works out the
//! same digest as it reads.
//! Events that were saved then go to the writer, which skips them, or are passed over if the numbers had gaps.
//! Those that may not have been are held until the digests have matched.
//! So an input that has changed stores nothing under numbers that had another meaning.
//! A digest that another run records meanwhile is compared in the same way, before this run replaces it.
//!
//! The store keeps no event beside its number. So a number that may be used, and that no digest lets this run compare, is
//! refused, unless the user vouches for it.

use anabranch_client::{InputDigest, NamedWriter, WriteCounts};
use anabranch_model::{Event, MAX_EVENT_BYTES, Sequence};
use anyhow::{Result, bail, ensure};

/// Each batch waits for the last to be saved, and then for its digest.
const BATCH_EVENTS: usize = 64 << 10;
const BATCH_BYTES: usize = 16 << 20;
/// No batch is larger, so no input that is unchanged has more to be held.
const MAX_HELD_BYTES: usize = BATCH_BYTES + MAX_EVENT_BYTES;

#[derive(Debug, thiserror::Error)]
#[error(
    "the input has changed: its events {first} to {last} are not those that this writer was given before, so --resume \
     would lose some and repeat others. Give it the earlier input, to which lines may be added at the end"
)]
pub struct InputChanged {
    first: Sequence,
    last: Sequence,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "number {sequence} may be used already, and this input cannot be compared with what it was used for. That came from \
     another program, from an input that began at a lower number, or from one before the last four. Give the whole of that \
     input, or numbers above {last_taken}. If you know that the events are the same, add --resume --unchecked"
)]
pub struct CannotCompare {
    sequence: Sequence,
    last_taken: Sequence,
}

/// What to do with a number that is used already.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum UsedNumbers {
    Refuse,
    SkipIfSame,
    /// Also those that cannot be compared.
    SkipUnlessChanged,
}

pub struct Import {
    writer: NamedWriter,
    resumes: bool,
    trusts_numbers: bool,
    /// The number of a first event that brings none.
    first: Sequence,
    input: InputDigest,
    /// One for each earlier input whose end has not been reached.
    checks: Vec<Check>,
    /// New events, which wait for `batch_digest` to be recorded.
    batch: Batch,
    batch_digest: InputDigest,
    /// Of the input before `batch`.
    digest_before_batch: InputDigest,
    /// The name's digests, as last seen.
    recorded: Vec<InputDigest>,
    /// Those that it had when this run began.
    recorded_at_start: Vec<InputDigest>,
    /// Events that wait for a check. They follow any in `batch`.
    held: Batch,
    /// The last number that the writer was given, or that was passed over.
    written: Sequence,
    /// Events that an earlier run saved, unless a check fails.
    passed_over: u64,
    /// Some of its numbers were unused, but below the name's highest. No digest keeps other writers from those.
    fills_gaps: bool,
    /// See [`crate::input::Place`].
    pub first_blank_row: Option<u64>,
}

#[derive(Default)]
struct Batch {
    events: Vec<(Sequence, Event)>,
    bytes: usize,
}

struct Check {
    earlier: InputDigest,
    /// Of the present input's events with the same range of numbers.
    now: InputDigest,
}

impl Import {
    pub async fn open(writer: NamedWriter, used: UsedNumbers, first: Sequence) -> Result<Self> {
        let recorded = writer.recorded_inputs().await?;
        Ok(Self {
            writer,
            resumes: used != UsedNumbers::Refuse,
            trusts_numbers: used == UsedNumbers::SkipUnlessChanged,
            first,
            input: InputDigest::default(),
            // Even an input of which nothing is stored is binding, since its run may be about to store it.
            checks: recorded.iter().map(|&earlier| Check { earlier, now: InputDigest::default() }).collect(),
            batch: Batch::default(),
            batch_digest: InputDigest::default(),
            digest_before_batch: InputDigest::default(),
            recorded_at_start: recorded.clone(),
            recorded,
            held: Batch::default(),
            written: Sequence(0),
            passed_over: 0,
            fills_gaps: false,
            first_blank_row: None,
        })
    }

    pub async fn write(&mut self, sequence: Sequence, event: Event) -> Result<()> {
        ensure!(
            sequence > self.input.last,
            "sequence number {sequence} must be higher than {}",
            self.input.last
        );
        let highest = self.writer.highest_stored().unwrap_or_default();
        // A name that is used again by mistake would have new events skipped, and so lost.
        ensure!(
            self.resumes || sequence > highest,
            "this writer has stored events up to number {highest} already. If the input is the same as then, add \
             --resume to skip those. If it is new, use another name, or give it higher numbers with --first-sequence"
        );
        let input_before = self.input;
        self.input.add_event(sequence, &event);
        // An earlier input that began before this one cannot be compared with it.
        self.checks.retain(|check| check.earlier.first >= self.input.first);
        let (mut is_covered, mut is_saved) = (false, false);
        for Check { earlier, now } in &mut self.checks {
            if (earlier.first..=earlier.last).contains(&sequence) {
                now.add_event(sequence, &event);
                is_covered = true;
                is_saved |= sequence <= earlier.saved && has_gaps(earlier);
            }
        }
        for check in self.checks.iter().filter(|check| check.earlier.last <= sequence) {
            check.compare()?;
        }
        self.checks.retain(|check| check.earlier.last > sequence);

        if is_saved {
            self.release_held().await?;
            if self.held.events.is_empty() {
                self.send_batch().await?;
            }
            if self.held.events.is_empty() {
                self.pass_over(sequence);
                return Ok(());
            }
        }
        if is_covered {
            self.held.push(sequence, event);
            return self.release_held().await;
        }
        self.require_free(sequence)?;
        self.release_held().await?;
        self.fills_gaps |= sequence <= highest;
        if self.batch.events.is_empty() {
            self.digest_before_batch = input_before;
        }
        self.batch.push(sequence, event);
        self.batch_digest = self.input;
        if self.batch.events.len() >= BATCH_EVENTS || self.batch.bytes >= BATCH_BYTES {
            self.send_batch().await?;
        }
        Ok(())
    }

    /// The writer would skip the event if the input is the same. If it is not, the number may lie in a gap, and would be stored.
    fn pass_over(&mut self, sequence: Sequence) {
        (self.written, self.passed_over) = (sequence, self.passed_over + 1);
    }

    /// For a number that no check covers. It is not free if an earlier run may still be about to store it.
    fn require_free(&self, sequence: Sequence) -> Result<()> {
        let highest = self.writer.highest_stored().unwrap_or_default();
        let is_taken = match sequence <= highest {
            true => !self.writer.is_known_unused(sequence),
            false => self.recorded_at_start.iter().any(|it| (it.first..=it.last).contains(&sequence)),
        };
        if is_taken && !self.trusts_numbers {
            let last_taken = self.recorded_at_start.iter().map(|it| it.last).fold(highest, Ord::max);
            return Err(CannotCompare { sequence, last_taken }.into());
        }
        // The user vouches for the lines, and cannot be expected to know how each release has counted them.
        if let Some(line) = self.first_blank_row.filter(|_| is_taken) {
            bail!(
                "number {sequence} may be used already, and follows line {line}, which has only separators. Release 0.2.0 \
                 gave such a line a number and later ones do not, so --unchecked could skip the wrong event. Give only the \
                 lines that are not stored yet, with an unused --first-sequence. If 0.2.0 had no part in this import, \
                 just take such lines out"
            );
        }
        Ok(())
    }

    /// Sends the events that no longer wait for a check.
    async fn release_held(&mut self) -> Result<()> {
        if let Some(check) = self.checks.iter().find(|it| it.now.events > 0 && it.now.last > it.earlier.saved)
        {
            ensure!(self.held.bytes <= MAX_HELD_BYTES, check.changed());
        } else if !self.held.events.is_empty() {
            self.send_batch().await?;
            let held = std::mem::take(&mut self.held);
            self.send(held).await?;
        }
        Ok(())
    }

    /// Call it whenever the input pauses, so that no event waits for the next.
    pub async fn send_batch(&mut self) -> Result<()> {
        if !self.batch.events.is_empty() {
            // Unchecked events that may all be skipped must not bind the input that did store those numbers.
            if Some(self.batch_digest.last) > self.writer.highest_stored() {
                self.writer.flush().await?;
                self.record_batch().await?;
            }
            let batch = std::mem::take(&mut self.batch);
            self.send(batch).await?;
        }
        Ok(())
    }

    /// When it returns, the store has a digest that vouches for all that is left in `batch`.
    async fn record_batch(&mut self) -> Result<()> {
        let ours = InputDigest { saved: self.written, ..self.batch_digest };
        while !self.recorded.contains(&ours) {
            for other in self.recorded.clone() {
                let overlaps = other.first <= ours.last && other.last > self.digest_before_batch.last;
                if !overlaps || self.recorded_at_start.contains(&other) {
                    continue;
                }
                ensure!(
                    self.resumes && other.first == ours.first && self.held.events.is_empty(),
                    "another writer is using the same name and numbers"
                );
                let mut check = Check { earlier: other, now: self.digest_before_batch };
                for (sequence, event) in self.batch.events.iter().take_while(|it| it.0 <= other.last) {
                    check.now.add_event(*sequence, event);
                }
                if other.last > ours.last {
                    self.hold_batch_for(check);
                    return Ok(());
                }
                check.compare()?;
            }
            self.recorded = self.writer.record_input(ours).await?;
        }
        Ok(())
    }

    /// Another run is further on, so the two can be compared only when more has been read.
    fn hold_batch_for(&mut self, check: Check) {
        for (sequence, event) in std::mem::take(&mut self.batch).events {
            match sequence <= check.earlier.saved {
                true if has_gaps(&check.earlier) => self.pass_over(sequence),
                true => self.batch.push(sequence, event),
                false => self.held.push(sequence, event),
            }
        }
        self.checks.push(check);
    }

    fn require_no_open_check(&self) -> Result<(), InputChanged> {
        // An empty input has begun no check, but falls short of them all.
        let lacks_all = self.resumes && self.input.events == 0;
        let is_open = |check: &&Check| check.now.events > 0 || lacks_all && check.earlier.last >= self.first;
        self.checks.iter().find(is_open).map_or(Ok(()), |check| Err(check.changed()))
    }

    async fn send(&mut self, batch: Batch) -> Result<()> {
        for (sequence, event) in batch.events {
            self.writer.write_event(sequence, event).await?;
            self.written = sequence;
        }
        Ok(())
    }

    /// Waits until every event so far is saved.
    pub async fn finish(&mut self) -> Result<()> {
        self.require_no_open_check()?;
        self.send_batch().await?;
        self.require_no_open_check()?;
        self.writer.flush().await?;
        ensure!(self.written == self.input.last, "the writer has stopped");
        ensure!(
            self.trusts_numbers || !self.fills_gaps || self.counts().skipped == 0,
            "another writer may have used some of the same numbers meanwhile, for events that cannot be compared with these"
        );
        Ok(())
    }

    pub fn counts(&self) -> WriteCounts {
        let counts = self.writer.counts();
        WriteCounts { skipped: counts.skipped + self.passed_over, ..counts }
    }

    pub fn may_have_stored(&self) -> bool {
        self.counts().stored + self.writer.uncounted() > 0
    }
}

fn has_gaps(input: &InputDigest) -> bool {
    input.events <= input.last.0.saturating_sub(input.first.0)
}

impl Batch {
    fn push(&mut self, sequence: Sequence, event: Event) {
        self.bytes += event.encoded().len();
        self.events.push((sequence, event));
    }
}

impl Check {
    fn compare(&self) -> Result<(), InputChanged> {
        if self.now.hash == self.earlier.hash && self.now.events == self.earlier.events {
            Ok(())
        } else {
            Err(self.changed())
        }
    }

    fn changed(&self) -> InputChanged {
        InputChanged { first: self.earlier.first, last: self.earlier.last }
    }
}
