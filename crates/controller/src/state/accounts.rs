//! What each client holds in the state, and the one rule for letting it hold more.
//!
//! Every stream, group, transaction and cut has a [`Bill`], which its owner's account carries for as long as the thing
//! takes room. Bytes are those of the snapshot: the encoded size of whatever a client can make long, and a generous
//! constant for the rest. So the limits on the totals bound the snapshot, which must fit the log servers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anabranch_model::{ClientId, ClientName, Error, QuotaTable, Resource, Result, Usage, codec};
use anabranch_wire::calls::control::OnBehalfOf;
use serde::{Deserialize, Serialize};

use crate::Limits;

/// Cuts have room of their own beside the limits on transactions' bytes, of one part in this many of each. So nothing
/// that transactions hold keeps anyone from reading to the end, and cuts take nothing that is needed to finish one.
const CUTS_OWN_ROOM: u64 = 3;

/// Without security, or if a node made it, a thing belongs to no client. Only the totals bound those.
pub type Owner = Option<ClientName>;

#[derive(Default, Serialize, Deserialize)]
pub struct Accounts {
    total: Usage,
    /// Of those that hold anything.
    by_owner: BTreeMap<Owner, Usage>,
    /// How much of that is for cuts under way, for each owner that has any.
    pub(super) cut_bytes: BTreeMap<Owner, u64>,
}

/// What one thing is charged at present.
#[derive(Serialize, Deserialize)]
pub struct Bill {
    pub owner: Owner,
    amounts: Vec<(Resource, u64)>,
}

/// All that admission holds a request to.
pub struct Bounds<'a> {
    pub limits: Limits,
    pub caller: Option<&'a OnBehalfOf>,
    /// For what is charged to someone other than the caller.
    pub quotas: Arc<QuotaTable>,
}

/// Why more is wanted.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// Something new. It gets three quarters of a limit on bytes, or it could starve what is under way.
    Start,
    /// As `Start`, for a cut beyond cuts' own room. All other cuts then count against it.
    Cut,
    /// A receipt or a group's progress, which may use all of a limit.
    Continue,
    /// Anything that another client adds to the owner's group. It gets half of a limit, since the owner needs the same
    /// limit for streams to which that client has no right.
    Guest,
}

impl Purpose {
    /// As it is if `asker` wants it in a group of `owner`'s.
    pub(super) fn in_group(self, owner: &Owner, asker: &Owner) -> Self {
        if owner.is_some() && asker.is_some() && owner != asker { Self::Guest } else { self }
    }
}

impl Bill {
    pub(super) fn new(owner: Owner) -> Self {
        Self { owner, amounts: Vec::new() }
    }

    pub(super) fn get(&self, resource: Resource) -> u64 {
        self.amounts.iter().find(|it| it.0 == resource).map_or(0, |it| it.1)
    }
}

impl Bounds<'_> {
    pub fn client(&self) -> Owner {
        self.caller.map(|caller| caller.principal.client.clone())
    }

    fn quota(&self, client: &ClientName, resource: Resource) -> u64 {
        match self.caller.filter(|caller| caller.principal.client == *client) {
            Some(caller) => caller.quotas.limit(resource),
            None => self.quotas.limit(ClientId::of(client), resource),
        }
    }

    /// For a resource that is a length of time, in seconds.
    pub(super) fn require_duration(&self, owner: &Owner, resource: Resource, span: Duration) -> Result<()> {
        let quota = owner.as_ref().map(|client| self.quota(client, resource));
        if let Some(limit) = quota.filter(|&limit| span > Duration::from_secs(limit)) {
            return Err(Error::OverQuota { resource, limit });
        }
        let longest_s = self.limits.total(resource);
        if span > Duration::from_secs(longest_s) {
            return Err(Error::Invalid(format!("{resource} can be {longest_s} at most; ask for less time")));
        }
        Ok(())
    }

    /// What the owner could hold if no one else held anything.
    pub(super) fn most(&self, owner: &Owner, resource: Resource) -> u64 {
        let total = self.limits.total(resource);
        owner.as_ref().map_or(total, |client| three_quarters(total).min(self.quota(client, resource)))
    }

    /// For the owner's cuts, and for everyone's.
    pub(super) fn room_for_cuts(&self, owner: &Owner) -> (u64, u64) {
        let resource = Resource::TransactionBytes;
        (self.most(owner, resource) / CUTS_OWN_ROOM, self.limits.total(resource) / CUTS_OWN_ROOM)
    }
}

impl Accounts {
    pub fn total(&self, resource: Resource) -> u64 {
        self.total.get(resource)
    }

    pub(super) fn clients(&self) -> impl Iterator<Item = (&ClientName, &Usage)> {
        self.by_owner.iter().filter_map(|(owner, usage)| Some((owner.as_ref()?, usage)))
    }

    /// What the owner's cuts take, and everyone's.
    pub(super) fn cuts_of(&self, owner: &Owner) -> (u64, u64) {
        (self.cut_bytes.get(owner).copied().unwrap_or(0), self.cut_bytes.values().sum())
    }

    /// Besides its quota, a client is held to three quarters of what the others leave of the total. So however small
    /// the cluster or large the quota, there is something left for the next client.
    pub(super) fn require(
        &self,
        owner: &Owner,
        (resource, more): (Resource, u64),
        purpose: Purpose,
        bounds: &Bounds,
    ) -> Result<()> {
        let mut held = self.by_owner.get(owner).map_or(0, |usage| usage.get(resource));
        let mut held_by_others = self.total(resource) - held;
        if resource == Resource::TransactionBytes && purpose != Purpose::Cut {
            let ((own_bytes, all_bytes), (own_room, all_room)) =
                (self.cuts_of(owner), bounds.room_for_cuts(owner));
            let excused = own_bytes.min(own_room);
            held -= excused;
            held_by_others -= (all_bytes - own_bytes).min(all_room - excused);
        }
        let is_bytes = matches!(resource, Resource::MetadataBytes | Resource::TransactionBytes);
        let usable = |limit| match purpose {
            Purpose::Guest => limit / 2,
            Purpose::Start | Purpose::Cut if is_bytes => three_quarters(limit),
            Purpose::Start | Purpose::Cut | Purpose::Continue => limit,
        };
        let exceeds = |limit| more > 0 && held + more > usable(limit);
        let quota = owner.as_ref().map(|client| bounds.quota(client, resource));
        if let Some(limit) = quota.filter(|&limit| exceeds(limit)) {
            return Err(Error::OverQuota { resource, limit });
        }
        let limit = bounds.limits.total(resource);
        let left_by_others = limit.saturating_sub(held_by_others);
        if exceeds(if owner.is_some() { three_quarters(left_by_others) } else { left_by_others }) {
            return Err(Error::ClusterFull { resource, limit });
        }
        Ok(())
    }

    /// Whether the owner has used less than so many quarters of what it could hold of some bytes. What others hold counts
    /// too, once it leaves the owner less than its quota.
    pub(super) fn is_under(&self, owner: &Owner, resource: Resource, quarters: u64, bounds: &Bounds) -> bool {
        let rest = (bounds.most(owner, resource) / 4 * (3 - quarters)).max(1);
        self.require(owner, (resource, rest), Purpose::Start, bounds).is_ok()
    }

    pub(super) fn set(&mut self, bill: &mut Bill, resource: Resource, amount: u64) {
        let before = bill.get(resource);
        if amount == before {
            return;
        }
        bill.amounts.retain(|it| it.0 != resource);
        bill.amounts.extend((amount > 0).then_some((resource, amount)));
        self.adjust(&bill.owner, resource, before, amount);
    }

    /// For a thing that was charged `before`, and is now charged `amount`.
    pub(super) fn adjust(&mut self, owner: &Owner, resource: Resource, before: u64, amount: u64) {
        let account = self.by_owner.entry(owner.clone()).or_default();
        for usage in [&mut self.total, &mut *account] {
            match usage.get(resource) + amount - before {
                0 => usage.0.remove(&resource),
                held => usage.0.insert(resource, held),
            };
        }
        if account.0.is_empty() {
            self.by_owner.remove(owner);
        }
    }

    pub(super) fn add(&mut self, bill: &mut Bill, resource: Resource, more: u64) {
        self.set(bill, resource, bill.get(resource) + more);
    }

    /// Takes the whole bill off its owner's account.
    pub(super) fn clear(&mut self, bill: &mut Bill) {
        while let Some(&(resource, _)) = bill.amounts.last() {
            self.set(bill, resource, 0);
        }
    }
}

fn three_quarters(limit: u64) -> u64 {
    limit - limit / 4
}

pub(super) fn bytes_of(value: &(impl Serialize + ?Sized)) -> u64 {
    codec::encoded_bytes(value) as u64
}
