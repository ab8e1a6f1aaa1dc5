//! Where groups meet transactions.

use std::sync::Arc;

use super::StoredMember;
use crate::broker::Broker;
use crate::coordinators::{Shard, Tables};
use crate::failure::Outcome;

/// Comes before any assignment is stored or handed out, and before the members that are `gone` are forgotten.
///
/// By then they fail [`require_member`](super::require_member), as do those of earlier generations, and the tables have
/// all that was written under the group's lock. After a failure it is called again.
pub async fn before_assignment(
    _broker: &Arc<Broker>,
    _shard: &Arc<Shard>,
    _group: &str,
    _gone: &[StoredMember],
) -> Outcome<()> {
    Ok(())
}

/// Whether a transaction may yet change this committed offset.
pub fn is_pending(_tables: &Tables, _group: &str, _topic: &str, _partition: i32) -> bool {
    false
}

/// Whether a transaction may yet change any of them. Such a group is not deleted.
pub fn has_pending(_tables: &Tables, _group: &str) -> bool {
    false
}
