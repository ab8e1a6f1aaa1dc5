//! How messages differ from those of the last release. See `formats/README.md`.

use std::sync::LazyLock;

use anabranch_model::formats::OLDEST_LEVEL;
use anabranch_schema::Changes;

use crate::calls::backup::WriterFact;
use crate::input_digest::EventSample;
use crate::protocol::Translator;

pub static RELEASED: Option<&LazyLock<Translator>> = Some(&TRANSLATOR);

static TRANSLATOR: LazyLock<Translator> = LazyLock::new(|| Translator::new(changes(), OLDEST_LEVEL));

/// Since release 0.2.0.
fn changes() -> Changes {
    Changes::since(include_str!("../../../formats/released/protocol-19.schema"))
        .added("StreamDescription", "last_shared_commit")
        .dispensable("StreamDescription", "last_shared_commit")
        .added("LinkReport", "places")
        .dispensable("LinkReport", "places")
        .added("FindTime", "skips")
        .dispensable("FindTime", "skips")
        .added("StreamDescription", "head_time")
        .dispensable("StreamDescription", "head_time")
        .added("StreamDescription", "lacking")
        .dispensable("StreamDescription", "lacking")
        .added("ContainerReport", "merges")
        .dispensable("ContainerReport", "merges")
        .added("StreamDescription", "latest_expired")
        .dispensable("StreamDescription", "latest_expired")
        .added("OrdersApplied", "latest_times")
        .dispensable("OrdersApplied", "latest_times")
        .added("GroupDescription", "is_lag_unknown")
        .dispensable("GroupDescription", "is_lag_unknown")
        .added("PartContents", "tombstones_end")
        .dispensable("PartContents", "tombstones_end")
        .added("PartContents", "intact_from")
        .dispensable("PartContents", "intact_from")
        .added("ResetGroup", "is_to_head")
        .dispensable("ResetGroup", "is_to_head")
        .added("ChangeWriter", "begins_use")
        .dispensable("ChangeWriter", "begins_use")
        .added("ChangeNode", "seen")
        .dispensable("ChangeNode", "seen")
        .added("events::Registration", "gaps")
        .dispensable("events::Registration", "gaps")
        .added("events::Registration", "inherited")
        .dispensable("events::Registration", "inherited")
        // Inputs of version 0 say nothing.
        .reverted("WriterFact", "FirstEvent", |_: EventSample| Some(WriterFact::Inputs(Default::default())))
        .added("SetCompaction", "replaces")
        .dispensable("SetCompaction", "replaces")
        .added("SetCompaction", "force")
        .dispensable("SetCompaction", "force")
        .added("GetReplicaStatus", "checks_files")
        .dispensable("GetReplicaStatus", "checks_files")
        .added("StillOpen", "boots")
        .dispensable("StillOpen", "boots")
}

#[test]
fn formats_of_the_last_release_are_spoken_if_this_build_can_run_beside_it() {
    use anabranch_model::formats;

    assert_eq!(RELEASED.map(LazyLock::force).is_some(), formats::OLDEST_LEVEL < formats::LEVEL);
}
