//! A copy of the tokens' hashes and the quotas, which a secure cluster's log servers keep for a rebuild of the registry.
//!
//! Every other record can be worked out again from the logs and the storage. These cannot, and without them every client
//! would need a new token.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::ready;

use anabranch_model::Result;
use anabranch_platform::Task;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::quotas::QuotaRecord;
use crate::rebuild::Generation;
use crate::tokens::TokenRecord;
use crate::watched::keep_following;
use crate::{Record, Registry, Revision, Update, migration};

const FOLDERS: [&str; 2] = [TokenRecord::FOLDER, QuotaRecord::FOLDER];
const WRITES_AT_ONCE: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessCopy {
    /// The registry's generation, and the revision of the latest record. A later copy has a higher one.
    pub age: (u64, Revision),
    /// By their whole keys, as the registry stores them. `None` if they were too many to keep.
    pub records: Option<BTreeMap<String, Bytes>>,
}

/// It is only ever on a disk, but has the version of the records that it holds.
impl Record for AccessCopy {
    const FOLDER: &str = "access-copies/";
    type Key = str;
}

pub struct AccessFollower {
    /// With whether each of the [`FOLDERS`] has been read.
    copies: watch::Receiver<(AccessCopy, [bool; 2])>,
    _task: Task<Infallible>,
}

impl AccessCopy {
    pub fn follow(registry: &Registry, generation: Generation) -> AccessFollower {
        let empty = Self { age: (generation.number, Revision::default()), records: None };
        let ((sender, copies), followed) = (watch::channel((empty, [false; 2])), registry.clone());
        let task = registry.env.spawn(async move {
            let follow = async |index: usize| {
                let apply = |update| {
                    sender.send_modify(|(copy, is_read)| {
                        copy.apply(FOLDERS[index], update);
                        is_read[index] = true;
                    });
                    ready(Ok(()))
                };
                keep_following(&followed.env, &*followed.backend, FOLDERS[index], apply, || ()).await
            };
            futures::join!(follow(0), follow(1)).0
        });
        AccessFollower { copies, _task: task }
    }

    fn apply(&mut self, folder: &str, Update { is_whole, listing }: Update) {
        let records = self.records.get_or_insert_default();
        if is_whole {
            records.retain(|key, _| !key.starts_with(folder));
        }
        for (key, record) in listing.entries {
            self.age.1 = self.age.1.max(record.revision);
            records.insert(key, record.value);
        }
    }

    pub fn encode(&self, registry: &Registry) -> Result<Vec<u8>> {
        migration::encode(registry.env.level(), self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        migration::decode(bytes)
    }

    /// Writes a copy's records over any that are there. Waits for the registry for as long as it takes.
    pub async fn restore(registry: &Registry, records: Vec<(String, Bytes)>) -> Result<()> {
        let put = async |(key, value): (String, Bytes)| {
            let (backend, mut expected) = (&registry.backend, None);
            while let crate::Swap::Conflict(found) =
                registry.persevere(|| backend.swap(&key, expected, Some(value.clone()))).await?
            {
                expected = found.map(|it| it.revision);
            }
            Ok(())
        };
        let records = records.into_iter().filter(|(key, _)| FOLDERS.iter().any(|it| key.starts_with(it)));
        stream::iter(Vec::from_iter(records.map(put))).buffer_unordered(WRITES_AT_ONCE).try_collect().await
    }
}

impl AccessFollower {
    /// Waits for a whole copy of another age than `known`.
    pub async fn next(&mut self, known: Option<(u64, Revision)>) -> AccessCopy {
        let news = self.copies.wait_for(|(copy, is_read)| *is_read == [true; 2] && Some(copy.age) != known);
        news.await.expect("this keeps the sender's task").0.clone()
    }
}
