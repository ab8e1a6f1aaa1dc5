//! Logs the makers under which this owner names its objects (`state::makers`).
//!
//! An owner's first record is its maker, so the log also shows exactly where the last owner's entries end. An owner that
//! outlives a break logs another, since whatever it made under the first is held from then on. So does one whose objects
//! are to go to another place.
//!
//! A full log must last through any number of takeovers. There a maker is logged only once the storage takes puts.

use std::sync::Arc;

use anabranch_container_state::{Maker, MakerNumber, NewMaker, Provenance, Record, State};
use anabranch_ledger::SpaceClass;
use anabranch_model::{Lsn, OwnerEpoch, Result};
use anabranch_platform::Env;
use anabranch_wire::calls::orders::Continuity;
use parking_lot::Mutex;
use tokio::sync::watch;

use crate::Container;
use crate::core::Core;

/// Gives the place of the storage that a host's new objects should go to, if they should not be spread.
pub type ChoosePlace = Arc<dyn Fn() -> Option<u16> + Send + Sync>;

pub(crate) struct OwnMakers {
    env: Env,
    choose_place: ChoosePlace,
    owner: OwnerEpoch,
    continuity: watch::Receiver<Continuity>,
    /// Every earlier one is an earlier owner's.
    pub first: MakerNumber,
    /// One that plans may name already, with how much of the log was acknowledged when it was drawn.
    unlogged: Mutex<Option<(Maker, Lsn)>>,
    /// The entry that has the latest.
    logged_in: Mutex<Lsn>,
}

impl OwnMakers {
    pub fn begin(
        env: &Env,
        owner: OwnerEpoch,
        continuity: watch::Receiver<Continuity>,
        choose_place: ChoosePlace,
        core: &mut Core,
        is_read_only: bool,
    ) -> Self {
        let (env, first) = (env.clone(), core.state().makers().next_number(owner));
        let makers = Self {
            env,
            choose_place,
            owner,
            continuity,
            first,
            unlogged: Mutex::default(),
            logged_in: Mutex::default(),
        };
        if !is_read_only {
            makers.draw(core);
        }
        makers
    }

    /// The maker of an object that is planned now.
    pub fn current(&self, core: &mut Core) -> MakerNumber {
        let (continuity, unlogged) = (*self.continuity.borrow(), *self.unlogged.lock());
        match (unlogged, core.state().makers().latest()) {
            (Some((maker, _)), _) => maker.number,
            (_, Some((number, leader)))
                if (continuity.covers(leader) || !continuity.covers(continuity.leader.epoch))
                    && core.state().makers().get(number).place == (self.choose_place)() =>
            {
                number
            }
            _ => self.draw(core),
        }
    }

    /// For a number that [`OwnMakers::current`] has given.
    pub fn get(&self, state: &State, number: MakerNumber) -> Maker {
        let unlogged = self.unlogged.lock().map(|(maker, _)| maker);
        unlogged.filter(|it| it.number == number).unwrap_or_else(|| state.makers().get(number))
    }

    fn draw(&self, core: &mut Core) -> MakerNumber {
        // A copy of a machine may repeat its random numbers, but not the operating system's.
        let (number, nonce) = (core.state().makers().next_number(self.owner), Some(self.env.secret()));
        *self.unlogged.lock() = Some((Maker { number, nonce, place: (self.choose_place)() }, core.durable()));
        if core.require_room_for_data().is_ok() {
            self.log(core, SpaceClass::Data);
        }
        number
    }

    fn log(&self, core: &mut Core, class: SpaceClass) {
        let Some((Maker { nonce: Some(nonce), place, .. }, position)) = self.unlogged.lock().take() else {
            return;
        };
        let maker = NewMaker {
            owner: self.owner,
            nonce,
            place,
            leader: self.continuity.borrow().leader.epoch,
            position,
        };
        *self.logged_in.lock() = core.propose(Record::Maker(maker), class);
    }

    /// A put must wait for this, or a crash could leave an object that the next owner takes for another cluster's.
    /// Once the put is likely to free room in the log, the record may use the reserve.
    pub async fn await_logged(&self, container: &Container, object: &str) -> Result<()> {
        if self.unlogged.lock().is_some() {
            container.claim.require_puts(object).await?;
            self.log(&mut *container.serving()?, SpaceClass::Reclaim);
        }
        if self.is_durable(&container.core.lock()) {
            return Ok(());
        }
        container.durably(SpaceClass::Reclaim, |_| Ok(())).await
    }

    /// Only the core's lock shows that no other thread is halfway through [`OwnMakers::log`].
    fn is_durable(&self, core: &Core) -> bool {
        let logged_in = *self.logged_in.lock();
        core.durable() > logged_in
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
