//! The promise about what administrative calls set: it is what the last call to succeed asked for.
//!
//! A call whose outcome is unknown may take effect once, at any time until a later one has. No other call may.

use std::collections::BTreeMap;

use super::{Promise, Verdict};
use crate::admin::Setting;
use crate::record::{Answer, Call, Fact, Request};

#[derive(Default)]
struct Known {
    /// `None` until it has been set or seen.
    value: Option<u64>,
    /// What has been asked for since the last success, and may yet be done.
    in_doubt: Vec<u64>,
    /// The last call to succeed, and all since.
    calls: Vec<Call>,
}

/// One actor has each setting, so its facts are in the order in which they happened.
pub fn judge(facts: &[Fact], verdict: &mut Verdict) {
    let mut settings = BTreeMap::<Setting, Known>::new();
    for fact in facts {
        match *fact {
            Fact::Called(call @ Call { request: Request::Change(setting, to), answer, .. }) => {
                let known = settings.entry(setting).or_default();
                match answer {
                    Answer::Done => *known = Known { value: Some(to), ..Known::default() },
                    Answer::Unknown => known.in_doubt.push(to),
                    _ => {}
                }
                known.calls.push(call);
            }
            Fact::Observed { setting, value, .. } => {
                verdict.count("settings seen", &format!("{:?}", setting.property), 1);
                let known = settings.entry(setting).or_default();
                let before = known.value.replace(value);
                if before.is_none_or(|before| before == value) {
                    continue;
                }
                match known.in_doubt.iter().position(|&asked| asked == value) {
                    Some(index) => drop(known.in_doubt.drain(..=index)),
                    None => verdict.fail(Promise::SettingsStay(setting.property), || {
                        format!("{fact:?}, but it was {before:?} after {:?}", known.calls)
                    }),
                }
            }
            _ => {}
        }
    }
}
