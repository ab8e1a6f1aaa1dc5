use anabranch_specs::check::Check;
use anabranch_specs::early_reads::*;

const SEGMENT: EarlyReads = EarlyReads { orders: 5, without: None };

#[test]
fn a_merge_that_is_shown_early_is_made_again_at_the_same_offset() {
    SEGMENT.holds(&[SHOWN_EARLY, SHOWN_AFTER_PULL]);
}

#[test]
fn in_an_open_stream_a_writer_may_take_the_offset_of_a_lost_merge() {
    EarlyReads { without: Some(Rule::OnlyWhileClosed), ..SEGMENT }.breaks(READS_STAND);
}

#[test]
fn a_pull_that_is_not_durable_may_end_differently_under_the_next_owner() {
    EarlyReads { without: Some(Rule::PullsAreDurable), ..SEGMENT }.breaks(READS_STAND);
}
