//! Only a change takes room in the log, and it gets that room before it is applied.
//!
//! A change that was applied first would wait in the open batch. Every read would wait for it, and the next placement
//! would carry it into the part of the servers' reserve that recovery needs. So on a full log a call that may change the
//! state waits here, untouched. Reads and request ids write nothing, and go on.

use std::collections::BTreeMap;

use anabranch_ledger::SpaceClass;
use anabranch_wire::calls::control::{ControlCall, OnBehalfOf};

/// Of each class. A moment without room then turns no call away, and callers hear of a long one.
const MAX_WAITING_CALLS: usize = 256;

/// The room that a call needs, or `None` if it changes nothing. A caller of `None` is a node, or has no security.
pub fn needed_by(call: &ControlCall, caller: &Option<OnBehalfOf>, is_secure: bool) -> Option<SpaceClass> {
    use ControlCall as C;
    let is_administrator = caller.as_ref().map_or(is_secure, |it| it.principal.is_cluster_admin());
    match call {
        C::OpenStream(_) | C::GetMap(_) | C::ListStreams(_) | C::DescribeStream(_) | C::GetHead(_) => None,
        C::GetSegments(_) | C::GetSuccessors(_) | C::NewRequestId(_) | C::Identify(_) | C::GetOwner(_) => {
            None
        }
        C::GetOutcome(_) | C::AwaitMerges(_) | C::ListTxns(_) | C::Poll(_) | C::ListGroups(_) => None,
        C::GetStatus(_) | C::GetCheckedStatus(_) => None,
        C::HoldForBackup(_) | C::DelayDeletions(_) | C::GetAncestors(_) | C::GetCatalogPart(_) => None,
        C::GetDrain(_) | C::GetPending(_) | C::GetUsage(_) => None,
        C::GetBase(_) | C::GetAcceptedLosses(_) | C::GetCompactionWork(_) | C::GetRequestReport(_) => None,

        // Without security anyone may delete a stream, or shorten its retention.
        C::DeleteStream(_) | C::ConfigureStream(_) if !is_secure => Some(SpaceClass::Administration),
        _ if is_administrator && !adds_to_state(call) => Some(SpaceClass::Administration),
        _ => Some(SpaceClass::Control),
    }
}

/// Such a call is no way out of a full log, whoever makes it.
pub fn adds_to_state(call: &ControlCall) -> bool {
    use ControlCall as C;
    matches!(call, C::CreateStream(_) | C::Scale(_) | C::TakeCut(_) | C::JoinGroup(_) | C::Release(_))
        || matches!(call, C::TakeBackupCut(_) | C::BeginBackupCut(_) | C::NoteBackupFolder(_))
        || matches!(call, C::Begin(_) | C::JoinTxn(_) | C::Renew(_) | C::HandIn(_))
        || matches!(call, C::Commit(_) | C::CommitAndBegin(_) | C::NamePart(_) | C::CommitParts(_))
        || matches!(call, C::FinishPart(_) | C::OpenChangelog(_) | C::ResetGroup(_) | C::Rewind(_))
}

/// The calls that wait for room, by the class that they need, oldest first.
pub struct SpaceWaiters<T>(BTreeMap<SpaceClass, Vec<T>>);

impl<T> SpaceWaiters<T> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// Gives the call back if too many are waiting.
    pub fn push(&mut self, class: SpaceClass, call: T) -> Option<T> {
        let calls = self.0.entry(class).or_default();
        if calls.len() >= MAX_WAITING_CALLS {
            return Some(call);
        }
        calls.push(call);
        None
    }

    pub fn take(&mut self, has_room: impl Fn(SpaceClass) -> bool) -> Vec<T> {
        self.0.extract_if(.., |class, _| has_room(*class)).flat_map(|(_, calls)| calls).collect()
    }

    pub fn take_if(&mut self, is_taken: impl Fn(&T) -> bool) -> Vec<T> {
        self.0.values_mut().flat_map(|calls| calls.extract_if(.., |call| is_taken(call))).collect()
    }
}
