//! Which client each transaction and group belongs to. Without security, none belongs to any.

use std::collections::BTreeMap;

use anabranch_model::{ClientName, GroupName, TxnId};
use serde::{Deserialize, Serialize};

use super::Record;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Owned {
    /// For as long as its outcome is kept.
    Transaction(TxnId),
    Group(GroupName),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Owners(BTreeMap<Owned, ClientName>);

impl Owners {
    pub fn of(&self, owned: &Owned) -> Option<&ClientName> {
        self.0.get(owned)
    }

    /// Gives no record if it has an owner.
    pub fn admit_claim(&self, owned: Owned, client: ClientName) -> Option<Record> {
        self.of(&owned).is_none().then_some(Record::Claim(owned, client))
    }

    pub(super) fn claim(&mut self, owned: Owned, client: ClientName) {
        self.0.insert(owned, client);
    }

    pub(super) fn forget(&mut self, owned: &Owned) {
        self.0.remove(owned);
    }
}
