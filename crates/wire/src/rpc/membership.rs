//! How a node tells the nodes of its own cluster from those of a copy, which has the same id and knows the same boots.
//!
//! It guards against a mistake, and is no part of security: a caller that names no boot of its own is not asked for one.

use std::sync::{Arc, OnceLock};

use anabranch_model::BootId;
use async_trait::async_trait;
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::calls::registry::Revision;

/// A calling node's boot, and the revision by which its own registry listed that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub boot: BootId,
    pub revision: Revision,
}

/// A process's own registration. It must call no node until this is set.
pub type OwnRegistration = Arc<OnceLock<Registration>>;

impl Registration {
    pub(super) const BYTES: usize = 16;

    pub(super) fn encode_into(self, bytes: &mut Vec<u8>) {
        bytes.put_u64_le(self.boot.0);
        bytes.put_u64_le(self.revision.0);
    }

    pub(super) fn decode(mut bytes: &[u8]) -> Self {
        Self { boot: BootId(bytes.get_u64_le()), revision: Revision(bytes.get_u64_le()) }
    }
}

#[async_trait]
pub trait Membership: Send + Sync + 'static {
    /// Whether the caller's calls may be read.
    async fn admit(&self, caller: Registration) -> bool;
}
