//! Logs the makers under which this owner names its objects (`state::makers`).
//!
//! An owner's first record is its maker, so the log also shows exactly where the last owner's entries end. An owner that
//! outlives a break logs another, since whatever it made under the first is held from then on.

use anabranch_ledger::SpaceClass;
use anabranch_model::{Lsn, OwnerEpoch, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::orders::Continuity;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::container::Container;
use crate::container::core::Core;
use crate::state::{Maker, MakerNumber, NewMaker, Provenance, Record, State};

pub(crate) struct OwnMakers {
    env: Env,
    owner: OwnerEpoch,
    continuity: watch::Receiver<Continuity>,
    /// Every earlier one is an earlier owner's.
    pub first: MakerNumber,
    /// The entry that has the latest.
    logged_in: Mutex<Lsn>,
}

impl OwnMakers {
    pub fn begin(
        env: &Env,
        owner: OwnerEpoch,
        continuity: watch::Receiver<Continuity>,
        core: &mut Core,
        is_read_only: bool,
    ) -> Self {
        let mut makers = Self {
            env: env.clone(),
            owner,
            continuity,
            first: MakerNumber(u64::MAX),
            logged_in: Mutex::default(),
        };
        if !is_read_only {
            makers.first = makers.log_another(core);
        }
        makers
    }

    /// The maker of an object that is planned now.
    pub fn current(&self, core: &mut Core) -> MakerNumber {
        let continuity = *self.continuity.borrow();
        match core.state().makers().latest() {
            Some((number, leader))
                if continuity.covers(leader) || !continuity.covers(continuity.leader.epoch) =>
            {
                number
            }
            _ => self.log_another(core),
        }
    }

    fn log_another(&self, core: &mut Core) -> MakerNumber {
        // A copy of a machine may repeat its random numbers, but not the operating system's.
        let (nonce, leader) = (self.env.secret(), self.continuity.borrow().leader.epoch);
        let maker = NewMaker { owner: self.owner, nonce, leader, position: core.durable() };
        *self.logged_in.lock() = core.propose(Record::Maker(maker), SpaceClass::Control);
        // A container that has halted has no state left.
        core.state().makers().latest().unwrap_or_default().0
    }

    /// A put must wait for this, or a crash could leave an object that the next owner takes for another cluster's.
    /// The put will free room in the log, so the record may now use the reserve.
    pub async fn await_logged(&self, container: &Container) -> Result<()> {
        let logged_in = *self.logged_in.lock();
        if container.core.lock().durable() > logged_in {
            return Ok(());
        }
        container.durably(SpaceClass::Reclaim, |_| Ok(())).await
    }

    /// `None` between two leaders.
    pub fn unbroken_since(&self) -> Option<OwnerEpoch> {
        self.continuity.borrow().unbroken_since
    }

    /// Whether the log shows that the maker came after the cluster's last break. No copy of the cluster can say that of a
    /// maker that the original knows, so only such a maker's objects may be deleted.
    pub fn is_since_break(&self, state: &State, maker: Maker) -> bool {
        matches!(state.makers().provenance(maker), Provenance::Known { leader, .. } if self.continuity.borrow().covers(leader))
    }

    /// Whether the cluster has had no break, or has been claimed since, or this container has tiered since.
    pub fn has_resumed(&self, state: &State) -> bool {
        let mut last_makers = state.shelves().values().filter_map(|queue| queue.makers().next_back());
        self.unbroken_since() == Some(OwnerEpoch(0))
            || last_makers.any(|number| self.is_since_break(state, state.makers().get(number)))
    }
}
