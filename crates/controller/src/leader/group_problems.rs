//! The reader groups that are not getting through their events, for the cluster's status.

use std::cmp::Reverse;

use anabranch_model::{GroupName, Timestamp};
use anabranch_wire::calls::control::{Cause, GroupDescription, Problem};

use super::Leader;

/// Of those that the caller may know of.
pub fn find(leader: &Leader) -> Vec<Problem> {
    let (state, meter, now) = (leader.state(), &leader.hosts.meter, leader.context.env.wall_clock());
    let is_wanted = |name: &GroupName| leader.shows(|rules| rules.group(name).is_ok());
    let mut groups = state.describe_groups(is_wanted, |segment| meter.length(segment, &state.streams));
    meter.complete_lag(&mut groups, state, now);
    groups.iter().filter_map(|group| problem_of(group, now)).collect()
}

fn problem_of(group: &GroupDescription, now: Timestamp) -> Option<Problem> {
    let subject = format!("group {}", group.name);
    let Some(worst) = group.members.iter().min_by_key(|member| Reverse(member.lag_seconds)) else {
        let detail = match group.lag_bytes {
            0 => return None,
            _ if group.is_lag_unknown => "has no workers, and its lag is not known yet",
            _ => "has unread events, and no workers",
        };
        return Some(Cause::GroupWithoutWorkers.of(subject, detail));
    };
    if group.lag_seconds <= group.lag_limit_seconds() {
        return None;
    }
    let last_commit = worst.last_commit.map_or("has no commit on record".into(), |at| {
        format!("last committed {} s ago", now.since(at).as_secs())
    });
    let loading = group
        .loading_from
        .as_ref()
        .map_or(String::new(), |it| format!("it is loading its state from {it}, and "));
    let detail = format!(
        "{loading}its oldest unread event has waited {} s. Workers that are behind: {} of {}. The furthest is {}, which {last_commit}",
        group.lag_seconds,
        group.members_behind(),
        group.members.len(),
        worst.name
    );
    Some(Cause::GroupBehind.of(subject, detail))
}
