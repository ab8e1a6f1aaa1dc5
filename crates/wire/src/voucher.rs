//! A host's word that a shadow is durable to some length, which a client can pass on but cannot forge.
//!
//! It spares a commit the round of verifying. What is durable stays so under any later owner until the transaction
//! ends, so an old voucher is as good as a new one. One that does not add up proves nothing, and the hosts are asked.
//!
//! It does not say that the shadow is no longer. A merge takes what the receipt names, and drops the rest.

use std::fmt;
use std::hash::Hasher;
use std::iter::Sum;

use anabranch_model::{Offset, ShadowId};
use anabranch_platform::Env;
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

/// Those of several shadows add up to one, which is as hard to forge, provided that no shadow is counted twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Voucher(u64);

impl Sum for Voucher {
    fn sum<I: Iterator<Item = Self>>(vouchers: I) -> Self {
        Self(vouchers.fold(0, |all, one| all ^ one.0))
    }
}

/// Each host draws one when it starts, and tells only the controller.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoucherKey(u64, u64);

impl VoucherKey {
    pub fn draw(env: &Env) -> Self {
        Self(env.secret(), env.secret())
    }

    pub fn vouch(self, ShadowId { txn, origin, participant }: ShadowId, length: Offset) -> Voucher {
        let mut hasher = SipHasher24::new_with_keys(self.0, self.1);
        for word in [txn.0, origin.0, participant.0.into(), length.0] {
            hasher.write(&word.to_le_bytes());
        }
        Voucher(hasher.finish())
    }
}

impl fmt::Debug for VoucherKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("VoucherKey(..)")
    }
}
