//! A host's word that a shadow is durable to some length, which a client can pass on but cannot forge.
//!
//! A commit is decided on vouchers alone, and waits for no host. What is durable stays so under any later owner until
//! the transaction ends, so an old voucher is as good as a new one.
//!
//! It does not say that the shadow is no longer. A merge takes what the receipt names, and drops the rest.

use std::fmt;
use std::hash::Hasher;
use std::iter::Sum;

use anabranch_model::{BootId, ClientId, ContainerId, KeyRange, Offset, ShadowId, TxnId};
use anabranch_platform::Env;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use crate::pressure::BeaconKey;

/// Those of several shadows add up to one, which is as hard to forge, provided that no shadow is counted twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher(u64);

impl Sum for Voucher {
    fn sum<I: Iterator<Item = Self>>(vouchers: I) -> Self {
        Self(vouchers.fold(0, |all, one| all ^ one.0))
    }
}

/// The controller's word that a client may write to a transaction, which hosts can check while no controller leads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WritePermit(u64);

impl WritePermit {
    pub const NONE: Self = Self(0);
}

/// The cluster has one. It is kept in the controller's log, and told only to hosts.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoucherKey(u64, u64);

impl VoucherKey {
    pub fn draw(env: &Env) -> Self {
        Self(env.secret(), env.secret())
    }

    /// Says that `holder` has `length` bytes of the shadow, which are whole events with keys in `keys`.
    pub fn vouch(self, shadow: ShadowId, holder: ContainerId, keys: KeyRange, length: Offset) -> Voucher {
        let ShadowId { txn, origin, participant, part } = shadow;
        let part = u64::from(participant.0) << 32 | u64::from(part.0);
        let words = [txn.0, origin.0, part, holder.0.into(), keys.start(), keys.end(), length.0];
        Voucher(SipHasher24::new_with_keys(self.0, self.1).hash(words.map(u64::to_le_bytes).as_flattened()))
    }

    /// For one client, or with `None` for any administrator of the cluster. It hashes fewer words than a voucher does,
    /// so neither can stand for the other.
    pub fn permit(self, txn: TxnId, holder: Option<ClientId>) -> WritePermit {
        let mut hasher = SipHasher24::new_with_keys(self.0, self.1);
        [txn.0].into_iter().chain(holder.map(|it| it.0)).for_each(|word| hasher.write(&word.to_le_bytes()));
        WritePermit(hasher.finish())
    }

    /// For hosts' beacons to one leader. It hashes nine bytes, which no voucher or permit does.
    pub fn beacon_key(self, leader: BootId) -> BeaconKey {
        let half = |which| {
            let mut hasher = SipHasher24::new_with_keys(self.0, self.1);
            hasher.write(&leader.0.to_le_bytes());
            hasher.write(&[which]);
            hasher.finish()
        };
        BeaconKey(half(0), half(1))
    }
}

impl fmt::Debug for VoucherKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("VoucherKey(..)")
    }
}
