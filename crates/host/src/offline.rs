//! Reads a container's log without owning it.

use anabranch_container_state::State;
use anabranch_ledger::{Entry, Stopped, state_after};
use anabranch_model::Lsn;
use anabranch_platform::Env;

/// The oldest entry whose events are still needed after these, the first of which begins a snapshot.
pub fn oldest_needed_entry(env: &Env, entries: &[Entry]) -> Result<Option<Lsn>, Stopped> {
    Ok(state_after::<State>(env, entries)?.oldest_body())
}
