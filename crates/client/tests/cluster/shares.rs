//! Readers that share a stream's keys, and go on with another number of shares.

use anabranch_client::{Error, KeyRange, KeyShare, Position, ReadOptions, ScalePlan, Start};

use crate::events::{drain, require_exactly, write};
use crate::rig::run;

fn share(index: u32, count: u32) -> KeyRange {
    KeyShare::new(index, count).unwrap().keys()
}

#[test]
fn a_position_that_lacks_some_of_a_readers_keys_is_refused() {
    run(1, async |cluster| {
        let stream = cluster.stream("events", 4).await;
        write(&stream, 0..100).await;
        let first_half = ReadOptions { keys: share(0, 2), ..ReadOptions::default() };
        let half = stream.reader(first_half).await.unwrap().position();
        let thirds = stream.head().await.unwrap().divide(3).unwrap();
        let with_a_gap = Position::join([thirds[2].clone(), thirds[0].clone()]).unwrap();
        for (position, keys) in
            [(&half, KeyRange::ALL), (&half, share(1, 3)), (&half, share(1, 2)), (&with_a_gap, KeyRange::ALL)]
        {
            let from = ReadOptions { from: Start::At(position.clone()), keys, ..ReadOptions::default() };
            let until = ReadOptions { until: Some(position.clone()), keys, ..ReadOptions::default() };
            for options in [from, until] {
                let refusal = stream.reader(options).await.err();
                assert!(
                    matches!(&refusal, Some(Error::Invalid(why)) if why.contains("does not cover")),
                    "{refusal:?}"
                );
            }
        }
    });
}

#[test]
fn readers_that_change_their_number_midway_get_each_event_once_and_in_order() {
    run(3, async |cluster| {
        let stream = cluster.stream("events", 4).await;
        let (mut whole, mut events, mut written) = (stream.head().await.unwrap(), Vec::new(), 0);
        for (count, segments) in [(2, 7), (3, 2), (1, 5), (7, 1), (4, 3)] {
            write(&stream, written..written + 500).await;
            written += 500;
            stream.scale(ScalePlan::To(segments)).await.unwrap();
            let mut positions = Vec::new();
            for (index, position) in (0..).zip(whole.divide(count).unwrap()) {
                let (from, keys) = (Start::At(position), share(index, count));
                let mut reader =
                    stream.reader(ReadOptions { from, keys, ..ReadOptions::default() }).await.unwrap();
                for _ in 0..(index * 67 + 90) % 120 {
                    events.extend(reader.next_event().await.unwrap());
                }
                positions.insert(0, reader.position());
            }
            whole = Position::join(positions).unwrap();
        }
        let (from, until) = (Start::At(whole), Some(stream.tail().await.unwrap()));
        events.extend(
            drain(stream.reader(ReadOptions { from, until, ..ReadOptions::default() }).await.unwrap()).await,
        );
        require_exactly(&events, 0..written);
    });
}

#[test]
fn positions_that_disagree_about_a_key_or_their_stream_are_not_joined() {
    run(1, async |cluster| {
        let (stream, other) = (cluster.stream("events", 2).await, cluster.stream("other", 2).await);
        write(&stream, 0..100).await;
        let (head, tail) = (stream.head().await.unwrap(), stream.tail().await.unwrap());
        let half = tail.narrow(share(0, 2)).unwrap();
        assert_eq!(Position::join([half.clone(), tail.clone()]), Ok(tail));
        for stranger in [head.narrow(share(1, 3)), other.head().await.unwrap().narrow(share(1, 2))] {
            assert!(matches!(Position::join([half.clone(), stranger.unwrap()]), Err(Error::Invalid(_))));
        }
        assert!(half.divide(2).is_err() && head.divide(0).is_err() && Position::join([]).is_err());
    });
}
