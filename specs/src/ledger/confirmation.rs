//! An owner's check that it still owns the log, which writes no entry.
//!
//! A member that would refuse now will always refuse, since its fence rises and its boot never returns. So the answers
//! to a check, however late they come, are no better than those that the members would give as it begins. The model
//! therefore needs no steps for a check: it asks in every state whether one would succeed.

use super::server::Standing;
use super::{Epoch, LedgerId, Ledgers, Owner, Rule, State};

impl Ledgers {
    pub(super) fn would_be_confirmed(&self, state: &State, owner: Epoch) -> bool {
        let on_quorum = |ledger: LedgerId| {
            let confirming = state.count(|server| {
                let is_bound = |it| it == Standing::Unrestarted || !self.has(Rule::ConfirmationNeedsSameBoot);
                server.standing[ledger].is_some_and(is_bound) && server.fence as Epoch <= owner
            });
            confirming >= self.quorum()
        };
        match state.owners[owner] {
            Owner::Writing { ledger } => on_quorum(ledger),
            Owner::Rolling { old, new } => {
                (on_quorum(old) || !self.has(Rule::ConfirmationNeedsOldLedger))
                    && (on_quorum(new) || !self.has(Rule::ConfirmationNeedsNewLedger))
            }
            Owner::Fencing { .. } | Owner::WritingBack { .. } => false,
        }
    }
}
