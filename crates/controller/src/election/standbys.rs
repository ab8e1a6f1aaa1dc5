//! The controllers that follow this one, and how many of them could replace it.
//!
//! A frozen standby keeps its call open, and one that has reconnected may have two. So each is asked afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, Weak};

use anabranch_model::Address;
use anabranch_wire::calls::registry::MemberId;
use anabranch_wire::calls::standby::CanTakeOver;
use anabranch_wire::pressure::BeaconKey;
use anabranch_wire::rpc::Peers;
use futures::FutureExt;
use futures::future::join_all;
use tokio::sync::watch;

#[derive(Clone, Default)]
pub struct Standbys(Arc<Mutex<Vec<Weak<Address>>>>);

/// Each standby's latest. It outlasts the standby's call, which an overload may break.
pub type BeaconKeys = watch::Sender<BTreeMap<Address, BeaconKey>>;

impl Standbys {
    /// The standby is listed until the result is dropped.
    pub fn list(&self, address: Address) -> Arc<Address> {
        let (listed, mut all) = (Arc::new(address), self.0.lock().expect("a panic stops the process"));
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&listed));
        listed
    }

    pub fn addresses(&self) -> BTreeSet<Arc<Address>> {
        self.0.lock().expect("a panic stops the process").iter().filter_map(Weak::upgrade).collect()
    }

    /// Those that could take over, each with the members of the registry that it is connected to.
    pub async fn ready(&self, peers: &Peers) -> BTreeMap<Arc<Address>, Vec<MemberId>> {
        let if_ready = |address: Arc<Address>| {
            peers.get(&address).call(&CanTakeOver).map(|answer| Some((address, answer.ok()??)))
        };
        join_all(self.addresses().into_iter().map(if_ready)).await.into_iter().flatten().collect()
    }
}
