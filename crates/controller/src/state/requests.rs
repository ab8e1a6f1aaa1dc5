//! Makes each administrative request take effect once at most, and never after a later one with the same subject.
//!
//! Requests are numbered before they are first sent, so one that was begun after another was answered, or given up,
//! has the higher number. Two things are kept: each request's outcome, which its copies are answered with, and each
//! subject's *fence*, the highest number that has dealt with it. Both are dropped up to a watermark as they grow old
//! or large, and a request at or below the watermark does nothing. So forgetting can cost an answer, but never safety.

use std::collections::BTreeMap;

use anabranch_model::{
    ClientName, ClusterId, Error, ErrorKind, GroupName, IdGap, MemberName, NodeName, RequestNumber, Result,
    StreamName, TxnId,
};
use anabranch_wire::calls::control::{NodeRole, RequestId, RequestReport};
use serde::{Deserialize, Serialize};

use super::accounts::bytes_of;
use super::{Record, State, Uptime};

/// What a request changes. A subject without a part is the whole, whose requests conflict with those of every part.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Stream(StreamName, Option<StreamPart>),
    Group(GroupName, Option<MemberName>),
    Node(NodeRole, NodeName),
    Client(ClientName),
    VoucherKey,
    UnreadablePieces(TxnId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StreamPart {
    Settings,
    Segments,
}

/// A request's outcome and its effect, in one record so that the log has both or neither.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    id: RequestId,
    outcome: Result<(Subject, Option<Record>)>,
    report: Option<RequestReport>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Requests {
    /// This cluster's numbers are all higher. It is zero unless the cluster was restored.
    pub base: RequestNumber,
    last: RequestNumber,
    forgotten: RequestNumber,
    /// The numbers up to this had been issued by then, and are the next to expire.
    expiring: (RequestNumber, Uptime),
    outcomes: BTreeMap<RequestId, Result<()>>,
    fences: BTreeMap<Subject, RequestNumber>,
    bytes: u64,
    max_bytes: u64,
    reports: BTreeMap<RequestId, RequestReport>,
}

impl Subject {
    fn whole(&self) -> Self {
        match self {
            Self::Stream(name, _) => Self::Stream(name.clone(), None),
            Self::Group(name, _) => Self::Group(name.clone(), None),
            other => other.clone(),
        }
    }
}

impl Requests {
    /// Another cluster's request then counts as forgotten, or as never issued.
    pub(super) fn begin_after_restore(&mut self, cluster: ClusterId) {
        self.base = RequestNumber(IdGap::REQUESTS.skip(0, cluster));
        (self.last, self.forgotten) = (self.base, self.base);
    }

    /// The highest number that had been issued at the last change.
    pub fn last(&self) -> RequestNumber {
        self.last
    }

    /// What a call with this id must be answered, unless it is yet to be handled. No number above `issued` exists yet.
    pub fn outcome(&self, id: RequestId, issued: RequestNumber) -> Option<Result<()>> {
        if !(1..=issued.0).contains(&id.number.0) {
            return Some(Err(Error::Invalid(format!("this cluster has not issued the request id {id}"))));
        }
        if id.number <= self.forgotten {
            return Some(Err(Error::Forgotten("this request".into())));
        }
        self.outcomes.get(&id).cloned()
    }

    pub fn report(&self, id: RequestId) -> Option<&RequestReport> {
        self.reports.get(&id)
    }

    pub fn require_latest(&self, id: RequestId, subject: &Subject) -> Result<()> {
        let whole = subject.whole();
        let fence = match *subject == whole {
            true => {
                self.fences.range(subject..).take_while(|(it, _)| it.whole() == whole).map(|it| it.1).max()
            }
            false => self.fences.get(subject).max(self.fences.get(&whole)),
        };
        if fence.is_some_and(|fence| id.number <= *fence) { Err(Error::Superseded) } else { Ok(()) }
    }

    /// Whether a request with a higher number has dealt with a subject that has no parts.
    pub fn is_overtaken(&self, id: RequestId, subject: &Subject) -> bool {
        self.fences.get(subject).is_some_and(|fence| id.number < *fence)
    }

    /// Takes a request that has no outcome yet, and what admission made of it. An error that may pass is no outcome.
    ///
    /// A request that changes nothing is never superseded, so a crowd with one wish does not have to take turns.
    pub fn admit(
        &self,
        id: RequestId,
        subject: Subject,
        effect: Result<Option<Record>>,
        report: Option<RequestReport>,
    ) -> Result<Record> {
        match &effect {
            Ok(Some(_)) => self.require_latest(id, &subject)?,
            Err(error) if error.kind() != ErrorKind::Refused => return Err(error.clone()),
            Ok(None) | Err(_) => {}
        }
        Ok(Record::Request(Box::new(Request { id, outcome: effect.map(|record| (subject, record)), report })))
    }

    pub(super) fn issue(&mut self, count: u64, max_bytes: u64) {
        self.max_bytes = max_bytes;
        self.last.0 += count;
    }

    /// For a change that no request made: it supersedes all that have begun.
    pub(super) fn fence(&mut self, subject: Subject) {
        self.raise_fence(subject, self.last);
    }

    pub(super) fn have_expired(&self, issued_before: Uptime) -> bool {
        self.forgotten < self.last && self.expiring.1 < issued_before
    }

    pub(super) fn expire(&mut self, issued_before: Uptime, now: Uptime) {
        if self.have_expired(issued_before) {
            let (expired, _) = std::mem::replace(&mut self.expiring, (self.last, now));
            self.forget_through(expired);
        }
    }

    fn raise_fence(&mut self, subject: Subject, number: RequestNumber) {
        let bytes = bytes_of(&(&subject, number));
        let fence = self.fences.entry(subject).or_insert_with(|| {
            self.bytes += bytes;
            number
        });
        *fence = number.max(*fence);
        self.trim();
    }

    fn trim(&mut self) {
        while self.bytes > self.max_bytes {
            let mut numbers = Vec::from_iter(self.outcomes.keys().map(|id| id.number));
            numbers.extend(self.fences.values());
            let middle = numbers.len() / 2;
            self.forget_through(*numbers.select_nth_unstable(middle).1);
        }
    }

    fn forget_through(&mut self, number: RequestNumber) {
        self.forgotten = self.forgotten.max(number);
        self.outcomes.retain(|id, _| id.number > number);
        self.fences.retain(|_, fence| *fence > number);
        self.reports.retain(|id, _| id.number > number);
        let reports_bytes: u64 = self.reports.iter().map(|it| bytes_of(&it)).sum();
        self.bytes = bytes_of(&(&self.outcomes, &self.fences)) + reports_bytes;
    }
}

impl State {
    pub(super) fn settle_request(&mut self, Request { id, outcome, report }: Request) {
        let answer = outcome.as_ref().map(drop).map_err(Error::clone);
        self.requests.bytes += bytes_of(&(id, &answer));
        self.requests.outcomes.insert(id, answer);
        if let Some(report) = report {
            self.requests.bytes += bytes_of(&(id, &report));
            self.requests.reports.insert(id, report);
        }
        // A refused request changed nothing, and so is no reason to turn an earlier one away.
        let Ok((subject, effect)) = outcome else { return self.requests.trim() };
        self.requests.raise_fence(subject, id.number);
        effect.into_iter().for_each(|record| self.apply(record));
    }
}
