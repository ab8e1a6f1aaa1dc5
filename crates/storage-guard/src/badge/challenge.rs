//! Finds another cluster that is running on the same storage, by way of the storage, which may be all that both reach.
//!
//! A host writes its boot to the *challenge*, again and again for a while. A few hosts of each cluster read that, and if
//! their own registry has no such host, write the boot to the *objection*. A challenge fails if one of its own cluster's boots
//! appears there. Unlike all other objects these two are overwritten, so that an idle cluster only reads one name.
//!
//! Silence is consent, so a host that cannot ask its registry must not be silent. Nor can it object, since the challenger may be
//! its neighbour. It writes a new number to the *doubt*, and no challenge passes during which that has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use anabranch_model::{BootId, Error, Result};
use anabranch_registry::Registry;
use anabranch_registry::records::HostRecord;

use super::{BADGES, Badged, SLOT_PLACE};
use crate::tuning::{CHALLENGE_INTERVAL, CHALLENGE_READ_INTERVAL, CHALLENGES};

const CHALLENGE: &str = "challenge";
const OBJECTION: &str = "objection";
const DOUBT: &str = "doubt";
/// Builds that name objects without a nonce refuse storage in which this has a higher number than their registry.
const RECEIPT: &str = "receipt";
const SLOT_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    Silence,
    /// A host that lacks its registry is running on the storage. It may be of this cluster, or of another.
    Doubt,
    Objection,
}

/// One host's challenge, and how far it has come.
pub struct Challenge<'a> {
    storage: &'a Badged,
    registry: &'a Registry,
    boot: BootId,
    unopposed_rounds: u32,
    /// What the doubt held before the first of those.
    earlier_doubt: Option<u64>,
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
            earlier_doubt: None,
            is_own: [(boot, true)].into(),
            last_announced: None,
        }
    }

    /// Returns once others have had their time to object. After a failure it can be called again, and goes on.
    /// After a doubt it begins again.
    pub async fn run(&mut self, on_announcement: impl Fn()) -> Result<Answer> {
        let storage = self.storage;
        storage.is_found[SLOT_PLACE].wait().await;
        if self.unopposed_rounds == 0 {
            self.earlier_doubt = storage.read_slot(DOUBT).await?;
        }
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
                return Ok(Answer::Objection);
            }
            self.unopposed_rounds += 1;
        }
        if storage.read_slot(DOUBT).await? == self.earlier_doubt {
            return Ok(Answer::Silence);
        }
        self.unopposed_rounds = 0;
        Ok(Answer::Doubt)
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
    /// Objects if the challenge is not from a host of this cluster. `known` are those that were last listed.
    pub async fn answer_challenge(&self, registry: &Registry, known: &mut BTreeSet<BootId>) -> Result<()> {
        self.is_found[SLOT_PLACE].wait().await;
        let Some(boot) = self.read_boot(CHALLENGE).await?.filter(|it| !known.contains(it)) else {
            return Ok(());
        };
        let mut listing = pin!(hosts_boots(registry));
        let prompt = self.env.timeout(CHALLENGE_READ_INTERVAL / 2, &mut listing).await;
        if !matches!(prompt, Some(Ok(_))) {
            self.write_slot(DOUBT, self.env.secret()).await?;
            // Or one that has long been passed would be answered again and again.
            self.storage.delete(&self.slot(CHALLENGE)).await?;
        }
        *known = if let Some(listed) = prompt { listed } else { listing.await }?.collect();
        if known.contains(&boot) {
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
