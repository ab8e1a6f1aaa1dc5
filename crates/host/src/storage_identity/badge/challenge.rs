//! Finds another cluster that is running on the same storage, by way of the storage, which may be all that both reach.
//!
//! A host that has registered writes its boot to the *challenge*, again and again for a while. Every host reads that, and if
//! its own registry has no such host, writes the boot to the *objection*. A host that finds one of its own cluster's boots there stops.
//! Unlike all other objects these two and the receipt are overwritten, so that an idle cluster only reads one name, and lists nothing.
//!
//! Each renewal of the badge also tells the registry whether its host had passed the challenge.

use std::convert::Infallible;
use std::sync::atomic::Ordering::SeqCst;

use anabranch_model::{BootId, Error, Result};
use anabranch_registry::records::{Badge, HostRecord};
use anabranch_registry::{Registry, Revision};

use super::{BADGES, Badged, SLOT_PLACE};
use crate::tuning::{CHALLENGE_INTERVAL, CHALLENGES};

const CHALLENGE: &str = "challenge";
const OBJECTION: &str = "objection";
/// This bit of a renewed badge's nonce is set if its host had passed the challenge.
const PASSED: u64 = 1;

impl Badged {
    /// Returns once others have had their time to object. Time in which the storage fails does not count.
    pub async fn challenge(&self, registry: &Registry, boot: BootId) -> Result<()> {
        self.is_found[SLOT_PLACE].wait().await;
        let mut unopposed = 0;
        while unopposed < CHALLENGES {
            let round = async {
                // One that is left may be from a cluster that has since been stopped for good.
                if unopposed == 0 {
                    self.storage.delete(&self.slot(OBJECTION)).await?;
                }
                self.write_boot(CHALLENGE, boot).await?;
                self.env.sleep(CHALLENGE_INTERVAL).await;
                match self.read_boot(OBJECTION).await? {
                    Some(refused) => is_a_host(registry, refused).await,
                    None => Ok::<_, Error>(false),
                }
            };
            match round.await {
                Ok(false) => unopposed += 1,
                Ok(true) => {
                    return Err(Error::Damaged(
                        "long-term storage is in use by a cluster that is newer than the registry, and does not know this \
                         host. This is a copy of that cluster, and has been given the original's storage; see \
                         \"Storage that is newer than the registry\" in the runbook"
                            .into(),
                    ));
                }
                Err(error) => {
                    tracing::debug!(%error, "cannot tell yet whether another cluster uses the storage");
                    self.env.sleep(CHALLENGE_INTERVAL).await;
                }
            }
        }
        self.has_passed.store(true, SeqCst);
        Ok(())
    }

    pub(super) fn new_nonce(&self) -> u64 {
        (self.env.random() & !PASSED) | if self.has_passed.load(SeqCst) { PASSED } else { 0 }
    }

    /// A revision of the registry that a host wrote after it had passed the challenge, if one is known.
    pub async fn last_pass(registry: &Registry) -> Result<Option<Revision>> {
        let renewed = registry.get::<Badge>(Badge::KEY).await?.filter(|it| it.value.generation > 0);
        Ok(renewed.filter(|it| it.value.nonce & PASSED != 0).map(|it| it.revision))
    }

    pub async fn answer_challenges(&self, registry: &Registry) -> Infallible {
        self.is_found[SLOT_PLACE].wait().await;
        let mut known = None;
        loop {
            self.env.sleep(2 * CHALLENGE_INTERVAL).await;
            let answer = async {
                let Some(boot) = self.read_boot(CHALLENGE).await?.filter(|it| Some(*it) != known) else {
                    return Ok(());
                };
                if is_a_host(registry, boot).await? {
                    known = Some(boot);
                    return Ok(());
                }
                // It may also be a host of this cluster's that has restarted since. No one heeds an objection to that.
                self.write_boot(OBJECTION, boot).await?;
                self.storage.delete(&self.slot(CHALLENGE)).await
            };
            if let Err(error) = answer.await {
                tracing::debug!(%error, "cannot look for a copy of the cluster on its storage just now");
            }
        }
    }

    async fn write_boot(&self, slot: &str, boot: BootId) -> Result<()> {
        self.write_slot(slot, boot.0).await
    }

    async fn read_boot(&self, slot: &str) -> Result<Option<BootId>> {
        Ok(self.read_slot(slot).await?.map(BootId))
    }

    pub(super) async fn write_slot(&self, slot: &str, number: u64) -> Result<()> {
        let witness = self.object_of(self.badge_in(SLOT_PLACE).await?, SLOT_PLACE);
        // Twice, so that a bad read shows.
        let contents = [number.to_le_bytes(); 2].concat();
        self.storage.put_beside(&witness, &self.slot(slot), vec![contents.into()], &[]).await
    }

    pub(super) async fn read_slot(&self, slot: &str) -> Result<Option<u64>> {
        let contents = match self.storage.get(&self.slot(slot), 0..16).await {
            // One that is old enough to have been archived is from no host that is waiting now.
            Err(Error::NotFound(_) | Error::Unreadable(_)) => return Ok(None),
            contents => contents?,
        };
        let number = contents.split_first_chunk().filter(|(first, second)| first == second);
        Ok(number.map(|(number, _)| u64::from_le_bytes(*number)))
    }

    pub(super) fn slot(&self, slot: &str) -> String {
        self.storage.name_in_each_place(&self.full_name(&format!("{BADGES}{slot}"))).swap_remove(SLOT_PLACE)
    }
}

async fn is_a_host(registry: &Registry, boot: BootId) -> Result<bool> {
    Ok(registry.list::<HostRecord>().await?.entries.iter().any(|(_, host)| host.value.boot == boot))
}
