//! Where a worker asks its group to start. That counts only for a new group, and is never dropped without a word.
//!
//! A program gives the same start each time it runs, so the group's own is accepted, with a warning. So is the head, which
//! is where a group starts anyway. Any other shows that someone means to move the group, and the controller refuses it.
//!
//! A start is looked up only for a group that turns out to be new. Retention, compaction or a restore can make it
//! unusable later, and the program that made the group must still run.

use anabranch_model::{Checksum, Position, Result, codec};
use anabranch_wire::calls::control::GroupOrigin;

use super::member::Member;
use crate::{ResetTo, Start, Stream, expired, group_start, position};

pub fn origin(start: &Start) -> GroupOrigin {
    match start {
        Start::Unspecified | Start::Head => GroupOrigin::Head,
        Start::Tail => GroupOrigin::Tail,
        Start::Time(time) => GroupOrigin::At(Checksum::of(&codec::encode(time))),
        Start::At(position) => GroupOrigin::At(Checksum::of(&codec::encode(&position.places))),
    }
}

/// A new group's position in each source.
pub async fn resolve(sources: &[&Stream], start: &Start) -> Result<Vec<Position>> {
    let to = match start {
        Start::Unspecified | Start::Head => ResetTo::Head,
        Start::Tail => ResetTo::Tail,
        Start::Time(time) => ResetTo::Time(*time),
        Start::At(position) => {
            return position::require_usable(position, sources[0]).await.map(|()| vec![position.clone()]);
        }
    };
    let starts = group_start::resolve(sources, &to).await?;
    if let Start::Time(time) = start {
        for (source, start) in sources.iter().zip(&starts) {
            Box::pin(expired::require_none_since(source, *time, start)).await?;
        }
    }
    Ok(starts)
}

/// For a member of a group that may have existed. `asked` is the start's position, if that is known.
pub fn warn_unless_applied(source: &Stream, member: &Member, asked: Option<Position>) {
    let (group, first_position) = (member.membership.group.clone(), member.first_position());
    let warn = async move {
        if first_position.await.is_some_and(|found| asked.is_none_or(|it| position::differ(&found, &it))) {
            tracing::warn!(
                "group {group} goes on from its last commit, and not from the start that was given, which counts only \
                 for a new group; to start there, stop its workers and reset or delete the group"
            );
        }
    };
    source.hosts().env.spawn(warn).detach();
}
