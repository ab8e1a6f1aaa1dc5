//! Finds another cluster that is running on the same storage, by way of the storage, which may be all that both reach.
//!
//! A host writes its boot to the *challenge*, again and again for a while. A few hosts of each cluster read that, and if
//! their own registry has no such host, write the boot to the *objection*. A challenge fails if one of its own cluster's boots
//! appears there. Unlike all other objects these two are overwritten, so that an idle cluster only reads one name.

use std::collections::BTreeMap;

use anabranch_model::{BootId, Error, Result};
use anabranch_registry::Registry;
use anabranch_registry::records::HostRecord;
use anabranch_wire::calls::orders::ClaimOutcome;

use super::{BADGES, Badged, SLOT_PLACE};
use crate::tuning::{CHALLENGE_INTERVAL, CHALLENGES};

const CHALLENGE: &str = "challenge";
const OBJECTION: &str = "objection";
/// Builds that name objects without a nonce refuse storage in which this has a higher number than their registry.
const RECEIPT: &str = "receipt";
const SLOT_BYTES: usize = 16;

/// One host's challenge, and how far it has come.
pub(crate) struct Challenge<'a> {
    storage: &'a Badged,
    registry: &'a Registry,
    boot: BootId,
    unopposed_rounds: u32,
    /// Whether each boot that has been seen was then one of this cluster's hosts.
    is_own: BTreeMap<BootId, bool>,
    /// What the challenge held after the last put that failed.
    last_announced: Option<BootId>,
}

impl<'a> Challenge<'a> {
    pub fn new(storage: &'a Badged, registry: &'a Registry, boot: BootId) -> Self {
        Self {
            storage,
            registry,
            boot,
            unopposed_rounds: 0,
            is_own: [(boot, true)].into(),
            last_announced: None,
        }
    }

    /// Returns once others have had their time to object. After a failure it can be called again, and goes on.
    pub async fn run(&mut self, on_announcement: impl Fn()) -> Result<ClaimOutcome> {
        let storage = self.storage;
        storage.is_found[SLOT_PLACE].wait().await;
        while self.unopposed_rounds < CHALLENGES {
            // One that is left may be from a cluster that has since been stopped for good.
            if self.unopposed_rounds == 0 && storage.read_boot(OBJECTION).await?.is_some() {
                storage.storage.delete(&storage.slot(OBJECTION)).await?;
            }
            self.announce().await?;
            on_announcement();
            storage.env.sleep(CHALLENGE_INTERVAL).await;
            if let Some(refused) = storage.read_boot(OBJECTION).await?
                && self.is_own(refused).await?
                // Its host may have restarted since, and then this cluster itself has objected.
                && hosts_boots(self.registry).await?.any(|it| it == refused)
            {
                return Ok(ClaimOutcome::Opposed);
            }
            self.unopposed_rounds += 1;
        }
        Ok(ClaimOutcome::Unopposed)
    }

    /// Storage may refuse all but one of the puts of hosts that start together. Any of them speaks for the cluster.
    async fn announce(&mut self) -> Result<()> {
        let Err(error) = self.storage.write_slot(CHALLENGE, self.boot.0).await else { return Ok(()) };
        let announced = self.storage.read_boot(CHALLENGE).await?;
        match (std::mem::replace(&mut self.last_announced, announced), announced) {
            (Some(before), Some(boot)) if boot != before && self.is_own(boot).await? => Ok(()),
            _ => Err(error),
        }
    }

    async fn is_own(&mut self, boot: BootId) -> Result<bool> {
        if !self.is_own.contains_key(&boot) {
            self.is_own.extend(hosts_boots(self.registry).await?.map(|it| (it, true)));
        }
        Ok(*self.is_own.entry(boot).or_default())
    }
}

impl Badged {
    /// Objects if the challenge is not from a host of this cluster. `known` is the last that was.
    pub async fn answer_challenge(&self, registry: &Registry, known: &mut Option<BootId>) -> Result<()> {
        self.is_found[SLOT_PLACE].wait().await;
        let Some(boot) = self.read_boot(CHALLENGE).await?.filter(|it| Some(*it) != *known) else {
            return Ok(());
        };
        if hosts_boots(registry).await?.any(|it| it == boot) {
            *known = Some(boot);
            return Ok(());
        }
        // It may also be a host of this cluster's that has restarted since. No one heeds an objection to that.
        self.write_slot(OBJECTION, boot.0).await?;
        self.storage.delete(&self.slot(CHALLENGE)).await
    }

    /// For a put that waits for a challenge which the storage refuses. The probes then show that this host cannot put.
    pub async fn record_refused_challenge(&self, error: Error) -> Result<()> {
        self.probe_schedule.probe_soon();
        self.failed_puts[SLOT_PLACE].observe(SLOT_BYTES, async { Err(error) }).await
    }

    /// A copy that still runs such a build would delete objects unasked.
    pub async fn shut_out_builds_without_nonces(&self) -> Result<()> {
        match self.read_slot(RECEIPT).await? {
            Some(number) if number < u64::MAX => self.write_slot(RECEIPT, u64::MAX).await,
            _ => Ok(()),
        }
    }

    async fn read_boot(&self, slot: &str) -> Result<Option<BootId>> {
        Ok(self.read_slot(slot).await?.map(BootId))
    }

    async fn write_slot(&self, slot: &str, number: u64) -> Result<()> {
        let witness = self.object_of(self.require_badge_in(SLOT_PLACE).await?, SLOT_PLACE);
        // Twice, so that a bad read shows.
        let contents = [number.to_le_bytes(); 2].concat();
        self.storage.put_beside(&witness, &self.slot(slot), vec![contents.into()], &[]).await
    }

    async fn read_slot(&self, slot: &str) -> Result<Option<u64>> {
        let contents = match self.storage.get(&self.slot(slot), 0..SLOT_BYTES as u64).await {
            // One that is old enough to have been archived is from no host that is waiting now.
            Err(Error::NotFound(_) | Error::Unreadable(_)) => return Ok(None),
            contents => contents?,
        };
        let number = contents.split_first_chunk().filter(|(first, second)| first == second);
        Ok(number.map(|(number, _)| u64::from_le_bytes(*number)))
    }

    fn slot(&self, slot: &str) -> String {
        self.storage.name_in_each_place(&self.full_name(&format!("{BADGES}{slot}"))).swap_remove(SLOT_PLACE)
    }
}

async fn hosts_boots(registry: &Registry) -> Result<impl Iterator<Item = BootId>> {
    Ok(registry.list::<HostRecord>().await?.entries.into_iter().map(|(_, host)| host.value.boot))
}
