//! Judges a record against each promise. What the store holds is what the record's final read saw.

#[cfg(test)]
mod admin_tests;
mod events;
mod history;
mod kafka;
mod periods;
mod readers;
mod retention;
mod settings;
mod stages;
#[cfg(test)]
mod tests;
mod transactions;

use std::collections::BTreeMap;
use std::fmt;

use strum::VariantArray;

use self::history::History;
use self::kafka::KafkaRule;
use crate::admin::{Period, Property};
use crate::record::{Answer, Claimant, Fact, Request, Rule};

const EXAMPLES: usize = 3;
/// The calls that change something. A run should deliver each late.
const CHANGING_CALLS: [&str; 21] = [
    "Write",
    "ChangeWriter",
    "CreateStream",
    "ConfigureStream",
    "DeleteStream",
    "Scale",
    "Begin",
    "JoinTxn",
    "HandIn",
    "Commit",
    "Abort",
    "JoinGroup",
    "LeaveGroup",
    "DeleteGroup",
    "ChangeNode",
    "HTTP append",
    "HTTP forget",
    "HTTP create",
    "HTTP configure",
    "HTTP delete",
    "HTTP scale",
];
const SECURE_CALLS: [&str; 4] = ["CreateToken", "RevokeToken", "SetQuotas", "FreeClient"];

/// The crate's README says what each means, and how it is judged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    Saved,
    Intact,
    ReadsStay,
    ReadersSkipNothing,
    CutsAreCurrent,
    AtMostOnce,
    NoGaps,
    WriterOrder,
    TimeOrder,
    OneOrderForAll,
    Whole,
    SideBySide,
    CommitOrder,
    CutsSplitNothing,
    AbortedNeverAppears,
    OneOutcome,
    OutcomeRemembered,
    OnlyRightfulCommits,
    StagesExactlyOnce,
    ErrorsAreTrue,
    WithinBudget,
    KeptToTheLimit,
    ExpiresInOrder,
    SettingsStay(Property),
    EachOnce(Period),
    DeletedMeansClosed,
    CountsAreExact,
    NothingWithoutRight,
    RightsWork,
    NoReadableDatagramIfSecure,
    OneReadShowsAll,
    SaysWhatHappened(Claimant),
    WholeMeansWhole,
    AsDocumented(Rule),
    Kafka(KafkaRule),
    WithinMemory,
    Progress,
}

#[derive(Default)]
pub struct Verdict {
    /// How often each promise was broken, with the first few cases.
    broken: BTreeMap<Promise, (u64, Vec<String>)>,
    /// How much there was to judge.
    tally: BTreeMap<&'static str, BTreeMap<String, u64>>,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.broken.is_empty()
    }

    pub fn broken(&self) -> impl Iterator<Item = Promise> {
        self.broken.keys().copied()
    }

    /// What the load aims at, and the record has no case of.
    pub fn untested(&self, is_secure: bool) -> Vec<String> {
        let calls = CHANGING_CALLS.iter().chain(SECURE_CALLS.iter().filter(|_| is_secure));
        let properties = Property::VARIANTS
            .iter()
            .filter(|&&it| is_secure || !matches!(it, Property::Revoked | Property::Quota));
        let aims = calls
            .map(|call| ("late copies answered", call.to_string()))
            .chain(properties.map(|property| ("settings seen", format!("{property:?}"))))
            .chain(Period::VARIANTS.iter().map(|period| ("periods read back", format!("{period:?}"))))
            .chain(
                [
                    ("late copies", "of held calls"),
                    ("administrative calls", "unknown"),
                    ("writes", "unknown"),
                    ("counts", "with skipped events"),
                    ("writes after a deletion", "refused"),
                    ("commits asked again", "after unknown"),
                ]
                .map(|(what, how)| (what, how.into())),
            );
        self.missed(aims)
    }

    /// The same, for the light load.
    pub fn untested_by_light_load(&self) -> Vec<String> {
        let aims = [
            ("writes", "unknown"),
            ("answers compared", "KeyedState"),
            ("answers compared", "Timers"),
            ("answers compared", "Compaction"),
            ("clients counted at least", "client_entered_base"),
            ("clients counted at least", "state_restored"),
            ("clients counted at least", "overlapped_commit_failed"),
            ("clients counted at least", "lone_write_overdue"),
        ];
        self.missed(aims.into_iter().map(|(what, how)| (what, how.into())))
    }

    fn missed(&self, aims: impl Iterator<Item = (&'static str, String)>) -> Vec<String> {
        let is_missed =
            |(what, how): &(_, String)| self.tally.get(what).is_none_or(|it| !it.contains_key(how));
        aims.filter(is_missed).map(|(what, how)| format!("{what}: {how}")).collect()
    }

    fn require(&mut self, holds: bool, promise: Promise, evidence: impl FnOnce() -> String) {
        if !holds {
            let (count, examples) = self.broken.entry(promise).or_default();
            *count += 1;
            examples.extend((examples.len() < EXAMPLES).then(evidence));
        }
    }

    fn fail(&mut self, promise: Promise, evidence: impl FnOnce() -> String) {
        self.require(false, promise, evidence);
    }

    fn count(&mut self, what: &'static str, how: &str, amount: usize) {
        *self.tally.entry(what).or_default().entry(how.into()).or_default() += amount as u64;
    }

    /// Counts a fact, and judges it if it speaks for itself.
    fn note(&mut self, fact: &Fact) {
        match fact {
            Fact::Unreadable { why } => self.fail(Promise::Intact, || why.clone()),
            Fact::Stalled { what } => self.fail(Promise::Progress, || what.clone()),
            Fact::Disk { server, used_bytes, budget_bytes } => {
                self.require(used_bytes <= budget_bytes, Promise::WithinBudget, || {
                    format!("{server} holds {used_bytes} bytes, with a budget of {budget_bytes}")
                });
            }
            Fact::Called(call) => self.count(describe_request(call.request), describe_answer(call.answer), 1),
            Fact::Looked { throttled } => {
                self.count("looks", if *throttled { "throttled" } else { "free" }, 1)
            }
            Fact::Occurred { what, times } => self.count("nodes counted at least", what, *times),
            Fact::ClientCounted { what, times } => self.count("clients counted at least", what, *times),
            Fact::Saw { events, .. } => self.count("reads", "events", events.len()),
            Fact::Glimpsed { events, .. } => self.count("reads", "events in Python", events.len()),
            Fact::Tried { guise, deed, answer, .. } => {
                let (what, promise, wrong) = match guise.may(*deed) {
                    true => ("tries with the right", Promise::RightsWork, Answer::Refused),
                    false => ("tries without the right", Promise::NothingWithoutRight, Answer::Done),
                };
                self.count(what, describe_answer(*answer), 1);
                self.require(*answer != wrong, promise, || format!("{fact:?}"));
            }
            Fact::Tapped { is_secure, seen } => {
                self.count("datagrams", "to nodes", seen.to_nodes);
                self.count("datagrams", "to clients", seen.to_clients);
                self.count("datagrams", "copies sent later", seen.copies);
                self.count("datagrams", "with a readable event", seen.readable);
                let holds = !is_secure || seen.readable == 0;
                self.require(holds, Promise::NoReadableDatagramIfSecure, || format!("{seen:?}"));
            }
            Fact::Redelivered { call, was_held, answer, .. } => {
                self.count(
                    "late copies",
                    if *was_held { "of held calls" } else { "of calls that had arrived" },
                    1,
                );
                if *answer != Answer::Unknown {
                    self.count("late copies answered", call, 1);
                }
            }
            Fact::Claimed { claim, found } => {
                self.count("claims read back", &format!("{:?}", claim.by), 1);
                self.require(claim.stored.contains(found), Promise::SaysWhatHappened(claim.by), || {
                    format!("{}, so {:?} should be stored, but {found} are", claim.words, claim.stored)
                });
            }
            Fact::Compared { rule, what, expected, found } => {
                self.count("answers compared", &format!("{rule:?}"), 1);
                self.require(expected == found, Promise::AsDocumented(*rule), || {
                    format!("{what} should be {expected}, but is {found}")
                });
            }
            Fact::Peaked { node, peak_bytes, bound_bytes } => {
                self.count("peaks in MB", node, (peak_bytes >> 20) as usize);
                self.require(peak_bytes <= bound_bytes, Promise::WithinMemory, || {
                    format!("{node} took {peak_bytes} bytes, with a bound of {bound_bytes}")
                });
            }
            Fact::CalledWhole { despite } => self.fail(Promise::WholeMeansWhole, || despite.clone()),
            Fact::Met { .. } => self.count("reads", "commits met at the tail", 1),
            Fact::Reached { .. } => self.count("reads", "cuts", 1),
            Fact::Began { .. }
            | Fact::Gave(_)
            | Fact::Doomed { .. }
            | Fact::Opened { .. }
            | Fact::Stocked { .. }
            | Fact::Remained(_)
            | Fact::Kafka(_)
            | Fact::Observed { .. }
            | Fact::Listed { .. }
            | Fact::Counted { .. }
            | Fact::Deleted { .. }
            | Fact::Note { .. } => {}
        }
    }
}

pub fn judge(facts: &[Fact]) -> Verdict {
    let mut verdict = Verdict::default();
    facts.iter().for_each(|fact| verdict.note(fact));
    retention::judge(facts, &mut verdict);
    settings::judge(facts, &mut verdict);
    periods::judge(facts, &mut verdict);
    kafka::judge(facts, &mut verdict);
    let Some(history) = History::gather(facts) else {
        verdict.fail(Promise::Progress, || "the record has no final read, so nothing else was judged".into());
        return verdict;
    };
    verdict.count("reads", "events in the final read", history.stored.len());
    events::judge(&history, &mut verdict);
    transactions::judge(&history, &mut verdict);
    readers::judge(&history, facts, &mut verdict);
    stages::judge(&history, &mut verdict);
    verdict
}

fn describe_request(request: Request) -> &'static str {
    match request {
        Request::Write(_) | Request::WriteByName(_) => "writes",
        Request::Change(..) | Request::Forget => "administrative calls",
        Request::Commit(_) => "commits",
        Request::Abort(_) => "aborts",
        Request::Outcome(_) => "outcomes asked",
        Request::Scale(_) => "scales",
    }
}

fn describe_answer(answer: Answer) -> &'static str {
    match answer {
        Answer::Done => "done",
        Answer::Committed(_) => "committed",
        Answer::Aborted => "aborted",
        Answer::Open => "open",
        Answer::Committing => "committing",
        Answer::Forgotten => "forgotten",
        Answer::NotApplied => "not applied",
        Answer::Refused => "refused",
        Answer::Unknown => "unknown",
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (what, counts) in &self.tally {
            let counts: Vec<_> = counts.iter().map(|(how, count)| format!("{count} {how}")).collect();
            writeln!(f, "{what}: {}", counts.join(", "))?;
        }
        for (promise, (count, examples)) in &self.broken {
            writeln!(f, "BROKEN {count} times: {promise:?}\n  {}", examples.join("\n  "))?;
        }
        write!(f, "{}", if self.passed() { "Every promise was kept." } else { "Promises were broken." })
    }
}
