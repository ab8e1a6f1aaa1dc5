//! Has a standby look for missing files before it builds on them.
//!
//! Each backup waits for a listing of a small location, however slow that is. Nothing could list a million files every
//! second, so a large location is listed beside the backups, and each of those says when its files were last seen.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anabranch_model::{Result, Timestamp};
use anabranch_platform::Task;

use crate::index::Backup;
use crate::needs::{Inventory, Needed};
use crate::target::Target;
use crate::tuning::{ALWAYS_LISTED_FILES, LISTING_PAUSE_PER_FILE, STANDBY_LISTING_WAIT};

#[derive(Default)]
pub struct Listings {
    running: Option<Task<Result<Listed>>>,
    due: Option<Instant>,
    /// How many the location has.
    files: Option<usize>,
}

pub struct Listed {
    pub began: Timestamp,
    pub missing: Vec<Needed>,
    files: usize,
    next_due: Instant,
}

impl Listings {
    /// `None` unless a listing has ended since the last call.
    pub async fn advance(&mut self, target: &Target, backup: &Arc<Backup>) -> Result<Option<Listed>> {
        let (env, mut patience) = (&target.env, Duration::ZERO);
        if self.running.is_none() && Some(env.now()) >= self.due {
            self.running = Some(env.spawn(list(target.clone(), backup.clone())));
            patience = STANDBY_LISTING_WAIT;
        }
        let Some(listing) = &mut self.running else { return Ok(None) };
        let listed = match *self.files.get_or_insert_with(|| Needed::by(backup).len()) {
            ..=ALWAYS_LISTED_FILES => Some(listing.await),
            _ => env.timeout(patience, listing).await,
        };
        let Some(listed) = listed.inspect(|_| self.running = None).transpose()? else { return Ok(None) };
        (self.due, self.files) = (Some(listed.next_due), Some(listed.files));
        Ok(Some(listed))
    }
}

async fn list(target: Target, backup: Arc<Backup>) -> Result<Listed> {
    let (started, began) = (target.env.now(), target.env.wall_clock());
    let inventory = Inventory::list(&target, &backup).await?;
    let missing = inventory.faults(&backup).into_iter().map(|it| it.file).collect();
    let (files, now) = (inventory.objects.len() + inventory.attachments.len(), target.env.now());
    // A listing waits out any outage, after which files are likeliest to be gone. So its time alone would be a bad guide.
    let longest = LISTING_PAUSE_PER_FILE * files.saturating_sub(ALWAYS_LISTED_FILES) as u32;
    Ok(Listed { began, missing, files, next_due: now + pause_after(now - started).min(longest) })
}

/// So a long history keeps a chore busy for only a tenth of the time.
pub fn pause_after(work: Duration) -> Duration {
    work * 9
}
