//! What this host knows of how long its cluster has kept running. See [`Continuity`].
//!
//! One leader's word says nothing of garbage that another's orders make, since that one may lead a copy of the cluster.
//! So the host drops the value as soon as it hears from any other leader, and before it acts on what that one says.

use anabranch_wire::calls::orders::{Continuity, LeaderId};
use tokio::sync::watch;

/// For an assignment or orders.
pub(crate) fn on_message_from(leader: LeaderId, known: &watch::Sender<Continuity>) {
    if leader != LeaderId::default() && leader != known.borrow().leader {
        on_word(Continuity { leader, unbroken_since: None }, known);
    }
}

/// The leader's epoch never falls. After a late word from an earlier leader, the present one sends its own again.
pub(crate) fn on_word(word: Continuity, known: &watch::Sender<Continuity>) {
    known.send_if_modified(|known| {
        let is_late = word.leader.epoch < known.leader.epoch;
        let next = if is_late { Continuity { unbroken_since: None, ..*known } } else { word };
        std::mem::replace(known, next) != next
    });
}

#[cfg(test)]
mod tests {
    use anabranch_model::{BootId, OwnerEpoch};

    use super::*;

    fn leader(epoch: u64, boot: u64) -> LeaderId {
        LeaderId { epoch: OwnerEpoch(epoch), boot: BootId(boot) }
    }

    #[test]
    fn a_host_drops_the_value_when_it_hears_from_any_other_leader() {
        let word = Continuity { leader: leader(5, 1), unbroken_since: Some(OwnerEpoch(0)) };
        for (sender, expected) in [
            (leader(5, 1), word),
            (leader(6, 2), Continuity { leader: leader(6, 2), unbroken_since: None }),
            (leader(5, 2), Continuity { leader: leader(5, 2), unbroken_since: None }),
            (leader(4, 2), Continuity { leader: leader(5, 1), unbroken_since: None }),
        ] {
            let known = watch::Sender::new(word);
            on_message_from(sender, &known);
            assert_eq!(*known.borrow(), expected);
        }
    }
}
