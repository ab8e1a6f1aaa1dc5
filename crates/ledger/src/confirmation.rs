//! Shows that an owner still owns its log, without writing an entry. This is Raft's ReadIndex.
//!
//! A takeover leaves the open ledger no quorum of members that are neither fenced nor restarted. So if such a quorum
//! answers a check, no later owner had the log when the check began. During a roll a takeover may have fenced either
//! ledger, so a check needs a quorum of both, as an entry does. `specs/src/ledger/confirmation.rs` models this.
//!
//! A check takes no room and waits for no disk. There is one at a time, and all who ask meanwhile share the next.

use std::collections::BTreeSet;
use std::convert::Infallible;

use anabranch_model::OwnerEpoch;
use anabranch_platform::Backoff;
use anabranch_registry::records::Member;
use anabranch_wire::calls::log_server::{GetReplicaStatus, Identity};

use crate::Stopped;
use crate::shared::Shared;
use crate::survey::Answers;
use crate::window::{Health, OpenLedger};

/// Numbers an owner's requests to be confirmed. See [`Log::confirm_ownership`](crate::Log::confirm_ownership).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Confirmation(pub(crate) u64);

pub(crate) async fn check_when_asked(log: &Shared) -> Result<Infallible, Stopped> {
    let (mut requests, mut backoff) = (log.wanted_confirmation.subscribe(), Backoff::default());
    loop {
        let confirmed = log.progress.borrow().confirmed;
        let wanted = *requests.wait_for(|wanted| *wanted > confirmed).await.expect("the log has the sender");
        if check(log).await? {
            log.progress.send_modify(|progress| progress.confirmed = wanted);
            backoff.reset();
        } else {
            backoff.wait(&log.client.env).await;
        }
    }
}

/// Returns whether enough members answered. Those that did not are treated as if an append to them had failed.
async fn check(log: &Shared) -> Result<bool, Stopped> {
    let ledgers = log.window.lock().open_ledgers().to_vec();
    let servers = BTreeSet::from_iter(ledgers.iter().flat_map(members).map(|member| member.server.clone()));
    let suffice = |answers: &Answers| {
        let confirms = |member: &&Member| {
            answers
                .get(&member.server)
                .is_some_and(|it| would_take_append(member, log.epoch, it.identity, it.fence))
        };
        ledgers.iter().all(|ledger| members(ledger).filter(confirms).count() >= ledger.quorum)
    };
    let answers = log
        .client
        .survey_until(GetReplicaStatus::of(log.id), Vec::from_iter(servers), usize::MAX, suffice)
        .await;
    if let Some(epoch) = answers.values().map(|answer| answer.fence).max().filter(|epoch| *epoch > log.epoch)
    {
        return Err(Stopped::Superseded(epoch));
    }
    let is_confirmed = suffice(&answers);
    if !is_confirmed {
        ledgers.iter().for_each(|ledger| record_failures(log, ledger, &answers));
    }
    Ok(is_confirmed)
}

fn would_take_append(member: &Member, owner: OwnerEpoch, identity: Identity, fence: OwnerEpoch) -> bool {
    identity == member.identity && fence <= owner
}

fn members(ledger: &OpenLedger) -> impl Iterator<Item = &Member> {
    ledger.followers.iter().map(|follower| &follower.member)
}

fn record_failures(log: &Shared, ledger: &OpenLedger, answers: &Answers) {
    for member in members(ledger) {
        let health = match answers.get(&member.server) {
            None => Health::OutOfTouch,
            Some(answer) if answer.identity != member.identity => Health::Broken,
            Some(_) => continue,
        };
        log.change_window(|window| {
            window.follower(ledger.number, &member.server).map(|it| it.set_health(health))
        });
    }
}

#[cfg(test)]
mod tests {
    use anabranch_model::{BootId, Lineage};

    use super::*;

    #[test]
    fn a_member_confirms_its_owner_only_until_it_is_fenced_or_restarts() {
        let boot = |id| Identity { boot: BootId(id), lineage: Lineage(1) };
        let member = Member { server: "a".parse().unwrap(), identity: boot(1) };
        let confirms = |(id, fence)| would_take_append(&member, OwnerEpoch(3), boot(id), OwnerEpoch(fence));
        assert_eq!([(1, 0), (1, 3), (1, 4), (2, 0)].map(confirms), [true, true, false, false]);
    }
}
