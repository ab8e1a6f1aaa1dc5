//! The `challenge` for storage that takes no puts, where clusters can signal to each other only by deletions.
//!
//! The storage keeps a few tiny objects for that, the *spares*: some *questions*, and one *consent*. A host notes in its
//! registry that it takes the next question, and deletes that. Every host watches the question that its own registry has as
//! the next. If that goes, it deletes the consent. So a host whose consent stays is alone.
//!
//! A question is asked once, for all hosts, until every log server has restarted. New spares are made once puts work again.

use std::convert::Infallible;

use anabranch_model::{Error, Result};
use anabranch_registry::records::StorageSpares;
use anabranch_registry::{Registry, Swap, Versioned};
use anabranch_storage::LongTerm;
use futures::future::try_join_all;
use tokio::sync::Notify;

use super::{BADGES, Badged, SLOT_PLACE};
use crate::tuning::{CHALLENGE_INTERVAL, CHALLENGE_PATIENCE, CHALLENGES, SPARE_QUESTIONS};

const SPARE: &str = "spare-";

fn question(nonce: u64, number: u8) -> String {
    format!("{SPARE}{nonce:016x}-question-{number}")
}

fn consent(nonce: u64) -> String {
    format!("{SPARE}{nonce:016x}-consent")
}

fn all_spares(nonce: u64) -> impl Iterator<Item = String> {
    (0..SPARE_QUESTIONS).map(move |number| question(nonce, number)).chain([consent(nonce)])
}

impl Badged {
    /// Gives what the registry then has, unless there is no question to take or another host came first.
    pub async fn take_question(
        &self,
        registry: &Registry,
        found: &Versioned<StorageSpares>,
    ) -> Result<Option<StorageSpares>> {
        self.is_found[SLOT_PLACE].wait().await;
        let (nonce, Some(left)) = (found.value.nonce, found.value.left.checked_sub(1)) else {
            return Ok(None);
        };
        // If another cluster has taken it, that one no longer watches it.
        if !self.has_spare(&question(nonce, left)).await? {
            return Ok(None);
        }
        let taken = StorageSpares { nonce, left, is_unopposed: false };
        let swap = registry.swap(StorageSpares::KEY, Some(found.revision), &taken).await?;
        Ok(matches!(swap, Swap::Written(_)).then_some(taken))
    }

    /// Asks the question that was last taken, and tells whether no other cluster has objected.
    pub async fn ask_by_deletion(&self, StorageSpares { nonce, left, .. }: StorageSpares) -> Result<bool> {
        for number in left..SPARE_QUESTIONS {
            self.delete(&self.spare(&question(nonce, number))).await?;
        }
        for _ in 0..CHALLENGES {
            self.env.sleep(CHALLENGE_INTERVAL).await;
            if !self.has_spare(&consent(nonce)).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Tells `are_used` whenever new spares are needed.
    pub async fn answer_questions(&self, registry: &Registry, are_used: &Notify) -> Infallible {
        self.is_found[SLOT_PLACE].wait().await;
        let look_up = async || {
            let found = registry.get::<StorageSpares>(StorageSpares::KEY).await?;
            Ok::<_, Error>(found.map(|it| it.value).unwrap_or_default())
        };
        loop {
            self.env.sleep(2 * CHALLENGE_INTERVAL).await;
            let answer = async {
                let spares @ StorageSpares { nonce, left, .. } = look_up().await?;
                // A host of this cluster's writes to the registry before it deletes.
                let is_asked = left > 0
                    && !self.has_spare(&question(nonce, left - 1)).await?
                    && look_up().await? == spares;
                if is_asked {
                    self.delete(&self.spare(&consent(nonce))).await?;
                }
                if is_asked || left < SPARE_QUESTIONS {
                    are_used.notify_one();
                }
                Ok::<_, Error>(())
            };
            if let Err(error) = answer.await {
                tracing::debug!(%error, "cannot look for a copy of the cluster on its storage just now");
            }
        }
    }

    /// Only for a host that has passed the challenge, since no other cluster watches the spares that it makes.
    pub async fn keep_spares(&self, registry: &Registry, are_used: &Notify) -> Infallible {
        loop {
            match self.replace_spares(registry).await {
                Ok(()) => are_used.notified().await,
                Err(error) => {
                    tracing::debug!(%error, "cannot put spare objects into the storage yet");
                    self.env.sleep(CHALLENGE_PATIENCE).await;
                }
            }
        }
    }

    async fn replace_spares(&self, registry: &Registry) -> Result<()> {
        let last = registry.get::<StorageSpares>(StorageSpares::KEY).await?;
        let listed = self.list_beside_badge(SLOT_PLACE, &self.full_name(&format!("{BADGES}{SPARE}"))).await?;
        let slots = |nonce| Vec::from_iter(all_spares(nonce).map(|it| self.slot(&it)));
        let unused = last.as_ref().map(|it| it.value).filter(|it| it.left == SPARE_QUESTIONS);
        if unused.is_some_and(|it| slots(it.nonce).iter().all(|name| listed.contains_key(name))) {
            return Ok(());
        }
        let own = StorageSpares { nonce: self.env.random(), left: SPARE_QUESTIONS, is_unopposed: true };
        let put = async |name: String| self.write_slot(&name, own.nonce).await;
        let swap = match try_join_all(all_spares(own.nonce).map(put)).await {
            Ok(_) => Ok(registry.swap(StorageSpares::KEY, last.map(|it| it.revision), &own).await?),
            Err(error) => Err(error),
        };
        let garbage = match swap {
            Ok(Swap::Written(_)) => listed.into_keys().collect(),
            _ => slots(own.nonce),
        };
        try_join_all(garbage.iter().map(|name| self.storage.delete(name))).await?;
        swap.map(drop)
    }

    async fn has_spare(&self, spare: &str) -> Result<bool> {
        match self.get(&self.spare(spare), 0..1).await {
            Err(Error::NotFound(_)) => Ok(false),
            read => read.map(|_| true),
        }
    }

    /// Its name within the cluster's folder.
    fn spare(&self, spare: &str) -> String {
        self.slot(spare).split_off(self.folder.len())
    }
}
