//! What must always be true of a log, and what the search must be seen to reach.

use stateright::Property;

use super::server::Standing;
use super::{Ledger, Ledgers, Lsn, Owner, State};

pub const KEEPS_ACKNOWLEDGED: &str = "while only a minority has failed, the log keeps what was acknowledged";
pub const LOSS_IS_EXPLAINED: &str = "a loss takes a quorum of failures, with a roll-back that the mark missed or a server that was declared lost";
pub const ON_A_QUORUM: &str = "each entry of the log is on a quorum, less the disks that failed";
pub const CAN_RECOVER: &str = "while only a minority has failed, the others suffice for a takeover";
pub const ONLY_THE_OWNER_IS_CONFIRMED: &str = "no owner is confirmed once a later one has opened a ledger";

pub const CONFIRMED_WHILE_ROLLING: &str = "an owner is confirmed while a roll's outcome is unknown";
pub const NEW_OWNER_ACKNOWLEDGES: &str = "a later owner acknowledges an entry";
pub const ADOPTS_UNACKNOWLEDGED: &str = "a takeover keeps an entry that was never acknowledged";
pub const DROPS_UNACKNOWLEDGED: &str = "a takeover drops an entry that a server holds";
pub const ACKNOWLEDGES_WHILE_ROLLING: &str = "an entry is acknowledged while a roll's outcome is unknown";
pub const TAKEOVER_OVERTAKEN: &str = "a takeover finishes while an earlier one is writing back";
pub const USES_STAND_IN: &str = "a server holds a copy for a ledger of which it is no member";
pub const SURVIVES_POWER_CUT: &str = "a takeover finishes with one server gone and all others restarted";
pub const BELIEF_IS_WRONG: &str = "an entry is lost to one roll-back and servers that stayed away";

pub(super) fn all() -> Vec<Property<Ledgers>> {
    vec![
        Property::<Ledgers>::always(KEEPS_ACKNOWLEDGED, |model, state| {
            !state.lost_an_entry() || state.count(|it| it.history.failed()) >= model.quorum()
        }),
        Property::<Ledgers>::always(LOSS_IS_EXPLAINED, |model, state| {
            !state.lost_an_entry()
                || state.count(|it| it.history.slipped || it.history.stayed_away) > 0
                    && state.count(|it| it.history.failed()) >= model.quorum()
        }),
        Property::always(ON_A_QUORUM, on_a_quorum),
        Property::always(CAN_RECOVER, can_recover),
        Property::<Ledgers>::always(ONLY_THE_OWNER_IS_CONFIRMED, |model, state| {
            let latest = state.listed().map(|(_, ledger)| ledger.writer).max().unwrap_or(0);
            (0..latest.into()).all(|owner| !model.would_be_confirmed(state, owner))
        }),
        Property::<Ledgers>::sometimes(CONFIRMED_WHILE_ROLLING, |model, state| {
            matches!(state.owners[0], Owner::Rolling { .. }) && model.would_be_confirmed(state, 0)
        }),
        Property::<Ledgers>::sometimes(NEW_OWNER_ACKNOWLEDGES, |_, state| {
            state.ledgers.iter().any(|ledger| ledger.writer > 0 && ledger.acknowledged > ledger.first)
        }),
        Property::<Ledgers>::sometimes(ADOPTS_UNACKNOWLEDGED, |_, state| {
            state.listed().any(|(_, ledger)| ledger.first > state.acknowledged())
        }),
        Property::<Ledgers>::sometimes(DROPS_UNACKNOWLEDGED, |_, state| {
            let end = state.ledgers.get(1).filter(|next| next.writer > 0).map(|next| next.first);
            end.is_some_and(|end| state.count(|server| server.has(0, end)) > 0)
        }),
        Property::<Ledgers>::sometimes(ACKNOWLEDGES_WHILE_ROLLING, |_, state| {
            state.ledgers.iter().any(|ledger| !ledger.listed && ledger.acknowledged > ledger.first)
        }),
        Property::<Ledgers>::sometimes(TAKEOVER_OVERTAKEN, |_, state| {
            matches!(state.owners[..], [_, Owner::WritingBack { end: 1.., .. }, Owner::Writing { .. }])
        }),
        Property::<Ledgers>::sometimes(USES_STAND_IN, |_, state| {
            state.count(|server| server.standing[0].is_none() && server.has(0, 0)) > 0
        }),
        Property::<Ledgers>::sometimes(SURVIVES_POWER_CUT, |model, state| {
            matches!(state.owners[..], [_, Owner::Writing { .. }])
                && state.acknowledged() > 0
                && state.count(|it| it.history.stayed_away) == 1
                && state.count(|it| !it.history.failed() && it.standing[0] == Some(Standing::Believed))
                    == model.copies - 1
        }),
        Property::<Ledgers>::sometimes(BELIEF_IS_WRONG, |_, state| {
            state.lost_an_entry() && state.count(|it| it.history.disk_failed) == 1
        }),
    ]
}

impl State {
    fn acknowledged(&self) -> Lsn {
        let ends = self.ledgers.iter().filter(|ledger| ledger.acknowledged > ledger.first);
        ends.map(|ledger| ledger.acknowledged).max().unwrap_or(0)
    }

    /// Where a reader looks for an entry.
    fn ledger_of(&self, lsn: Lsn) -> &Ledger {
        self.listed().filter(|(_, ledger)| ledger.first <= lsn).last().expect("the first starts at 0").1
    }

    /// Whether the place of an acknowledged entry has gone to another writer.
    fn lost_an_entry(&self) -> bool {
        self.ledgers
            .iter()
            .any(|it| (it.first..it.acknowledged).any(|lsn| self.ledger_of(lsn).writer != it.writer))
    }
}

/// Covers entries that were acknowledged, and those that a takeover adopted: readers may have seen either.
fn on_a_quorum(model: &Ledgers, state: &State) -> bool {
    let end = state.listed().map(|(_, ledger)| ledger.acknowledged).max().unwrap_or(0);
    state.lost_an_entry()
        || (0..end).all(|lsn| {
            let ledger = state.ledger_of(lsn);
            let safe = state.count(|server| {
                let mut records = server.records(ledger.number);
                server.history.disk_failed || records.any(|it| (it.lsn, it.author) == (lsn, ledger.writer))
            });
            safe >= model.quorum()
        })
}

/// Were a takeover to start now, with any minority gone for good that includes the failed disks, it would find
/// an end and every entry that it must write back. If the failed disks do answer, that takes no wait.
fn can_recover(model: &Ledgers, state: &State) -> bool {
    let (id, ledger) = state.listed().last().expect("a log has an open ledger");
    let servers = || (0..).zip(&state.servers);
    let failed: u8 = servers().filter(|(_, it)| it.history.disk_failed).map(|(index, _)| 1 << index).sum();
    let mut absences = (0..1u8 << state.servers.len())
        .filter(|gone| ((gone | failed).count_ones() as usize) < model.quorum());
    absences.all(|gone| {
        let present = servers().filter(|(index, _)| gone & 1 << index == 0);
        let tails = present.filter_map(|(_, it)| Some(it.tail(ledger.number, it.standing[id]?)));
        let answers = model.answers(state, id, tails);
        let end = model.end(&answers, ledger.first, gone != 0);
        end.is_some_and(|end| (answers.hint().max(ledger.first)..end).all(|lsn| answers.hold(lsn)))
    })
}
