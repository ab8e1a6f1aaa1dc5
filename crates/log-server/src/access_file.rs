//! Keeps a secure cluster's [`AccessCopy`] on the disk, so that its clients' tokens outlast the registry.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::Result;
use anabranch_platform::{Disk, Env};
use anabranch_registry::rebuild::Generation;
use anabranch_registry::{AccessCopy, Registry};

use crate::folder::disk_failed;
use crate::tuning::{ACCESS_COPY_BYTES_PER_S, FULL_DISK_RETRY, LEAST_ACCESS_COPY_PAUSE};
use crate::two_copies::{HEADER_BYTES, TwoCopies};

const FILE_NAMES: [&str; 2] = ["access-a", "access-b"];

pub struct AccessFile {
    pub disk: Arc<dyn Disk>,
    pub generation: Generation,
    pub room_bytes: u64,
}

impl AccessFile {
    /// For each of its two files. A token takes about 100 bytes, so each gigabyte of the budget has room for 20,000.
    pub fn room_bytes(env: &Env, budget_bytes: u64, block_bytes: u64) -> u64 {
        if env.is_secure() {
            (budget_bytes / 512).clamp(4 << 10, 64 << 20).next_multiple_of(block_bytes)
        } else {
            0
        }
    }

    pub async fn read(disk: &Arc<dyn Disk>) -> Result<Option<AccessCopy>> {
        TwoCopies::read(disk, FILE_NAMES).await.1.as_deref().map(AccessCopy::decode).transpose()
    }

    pub async fn keep_up_to_date(&self, env: &Env, registry: &Registry) -> Result<Infallible> {
        if !env.is_secure() {
            return std::future::pending().await;
        }
        let (mut copies, stored) = TwoCopies::read(&self.disk, FILE_NAMES).await;
        let mut stored_age = stored.map(|it| AccessCopy::decode(&it)).transpose()?.map(|it| it.age);
        let mut follower = AccessCopy::follow(registry, self.generation);
        loop {
            let copy = follower.next(stored_age).await;
            let mut bytes = copy.encode(registry)?;
            let pause = Duration::from_secs_f64(bytes.len() as f64 / ACCESS_COPY_BYTES_PER_S);
            if (HEADER_BYTES + bytes.len()) as u64 > self.room_bytes {
                tracing::warn!(
                    "the budget has no room for a copy of the tokens, which a rebuild of the registry would need"
                );
                // An older copy would bring revoked tokens back.
                bytes = AccessCopy { age: copy.age, records: None }.encode(registry)?;
            }
            match copies.write(&bytes).await {
                Ok(()) => stored_age = Some(copy.age),
                Err(error) if error.kind() == io::ErrorKind::StorageFull => env.sleep(FULL_DISK_RETRY).await,
                Err(error) => return Err(disk_failed(error)),
            }
            env.sleep(pause.max(LEAST_ACCESS_COPY_PAUSE)).await;
        }
    }
}
