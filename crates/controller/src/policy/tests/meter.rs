use std::time::Duration;

use anabranch_model::{ContainerId, Offset, OwnerEpoch, SegmentId, StreamId};
use anabranch_wire::calls::orders::{ContainerReport, Phase, SegmentReport};

use crate::policy::Meter;
use crate::state::tests::Story;

#[test]
fn rates_survive_a_new_leader_a_takeover_and_an_old_owners_reports() {
    let mut story = Story::default();
    story.create("payments", 1);
    let (streams, segment) = (&story.state.streams, SegmentId(1));
    let mut meter = Meter::new(streams);
    let mut rate_after = |epoch, events| {
        let segments =
            vec![SegmentReport { segment, length: Offset(0), events, bytes: 0, hottest_key_share: 0.0 }];
        let (container, epoch, phase) = (ContainerId(0), OwnerEpoch(epoch), Phase::Serving);
        meter.note(&ContainerReport { segments, ..ContainerReport::new(container, epoch, phase) });
        meter.sample(Duration::from_secs(1), streams);
        meter.reading(segment).sampled_events_per_s
    };
    assert_eq!(rate_after(1, 1_000_000), 0.0);
    assert_eq!(rate_after(1, 1_000_100), 100.0);
    assert_eq!(rate_after(2, 70), 70.0);
    assert_eq!(rate_after(1, 1_000_200), 0.0);
    assert_eq!(rate_after(2, 100), 30.0);
}

#[test]
fn a_stored_size_needs_every_container_and_stands_until_a_new_owner_has_listed() {
    let (mut meter, stream) = (Meter::new(&Story::default().state.streams), StreamId(1));
    let mut size_after = |container, epoch, bytes: Option<u64>| {
        meter.note(&ContainerReport {
            stored_bytes: bytes.map(|bytes| [(stream, bytes), (StreamId(2), 7)].into()),
            ..ContainerReport::new(ContainerId(container), OwnerEpoch(epoch), Phase::Serving)
        });
        meter.stored_bytes(stream, [0, 1].map(ContainerId))
    };
    assert_eq!(size_after(0, 1, Some(100)), None);
    assert_eq!(size_after(1, 1, Some(10)), Some(110));
    assert_eq!(size_after(1, 2, None), Some(110));
    assert_eq!(size_after(1, 2, Some(20)), Some(120));
    assert_eq!(size_after(1, 1, Some(10)), Some(120));
}
