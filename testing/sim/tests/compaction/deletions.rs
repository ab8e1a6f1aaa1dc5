//! A reader from a time learns of every deletion since then, or is refused.

use anabranch_client::{
    Compaction, Error, Event, NewEvent, ReadOptions, Result, SinkOptions, Start, Timestamp, WorkerOptions,
};
use anabranch_world::World;

use crate::compaction::table::*;
use crate::rig::{Rig, SECOND};

/// Without a value, it is a tombstone.
async fn write(rig: &Rig, key: &str, value: Option<&str>, time: u64) {
    let (buffer, key, time) = (&mut Default::default(), key.as_bytes(), Timestamp(time));
    let event = NewEvent { key, payload: value.map(str::as_bytes), headers: &[], time }.encode_copy(buffer);
    rig.stream.writer().write_event(event.unwrap()).await.unwrap().await.unwrap();
}

async fn keys(rig: &Rig, from: Start) -> Result<String> {
    let (events, _) = read(&rig.stream, ReadOptions { from, ..Default::default() }).await?;
    let mut keys = Vec::from_iter(events.iter().map(|event| text(event.key())));
    keys.sort();
    Ok(keys.concat())
}

async fn await_keys(rig: &Rig, wanted: &str) {
    let is_wanted = async || {
        let found = keys(rig, Start::Head).await;
        (found.as_deref() == Ok(wanted)).then_some(()).ok_or(format!("{found:?}"))
    };
    rig.deployment.require(wanted, is_wanted).await;
}

#[test]
fn a_reader_from_a_time_misses_no_deletion_in_silence() {
    World::run(1, async |world| {
        let rig = start(&world, hasty(), 20 * SECOND).await;
        write(&rig, "a", Some("1"), 10).await;
        write(&rig, "a", None, 20).await;
        write(&rig, "b", Some("1"), 30).await;
        await_pass(&rig).await;
        let saved = Start::At(rig.stream.position_at(Timestamp(15)).await.unwrap());
        assert_eq!(keys(&rig, saved.clone()).await.unwrap(), "ab");

        await_keys(&rig, "b").await;
        // A later pass, whose own tombstones are older, must not forget that one.
        write(&rig, "c", None, 5).await;
        await_keys(&rig, "b").await;
        for from in [saved, Start::Time(Timestamp(15)), Start::Time(Timestamp(20))] {
            let found = keys(&rig, from).await;
            assert!(matches!(found, Err(Error::Truncated { .. })), "{found:?}");
        }
        assert_eq!(keys(&rig, Start::Time(Timestamp(21))).await.unwrap(), "b");
    });
}

#[test]
fn a_tombstone_from_the_far_future_does_not_end_reads_from_a_time() {
    World::run(2, async |world| {
        let rig = start(&world, hasty(), SECOND).await;
        write(&rig, "a", None, u64::MAX - 1).await;
        write(&rig, "c", None, 20).await;
        await_keys(&rig, "a").await;
        world.sleep(10 * SECOND).await;
        let now = world.env().wall_clock();
        write(&rig, "b", Some("1"), now.0).await;
        for time in [Timestamp(21), now] {
            assert_eq!(keys(&rig, Start::Time(time)).await.unwrap(), "ab");
        }
    });
}

#[test]
fn a_tombstone_that_is_dated_ahead_stays_when_those_that_follow_it_go() {
    World::run(2, async |world| {
        let rig = start(&world, hasty(), SECOND).await;
        for (keys, time) in [("abcd", u64::MAX - 1), ("efghijklmnop", 20)] {
            for key in keys.chars() {
                write(&rig, &key.to_string(), None, time).await;
            }
        }
        await_keys(&rig, "abcd").await;
        world.sleep(10 * SECOND).await;
        assert_eq!(keys(&rig, Start::Head).await.unwrap(), "abcd");
    });
}

#[test]
fn a_stage_that_began_at_a_time_restarts_after_compaction_has_passed_that() {
    World::run(3, async |world| {
        let rig = start(&world, hasty(), SECOND).await;
        let options = || WorkerOptions { start: Start::Time(Timestamp(5)), ..Default::default() };
        let mut worker = rig.stream.worker("old", options()).await.unwrap();
        write(&rig, "a", None, 20).await;
        assert!(Vec::from_iter(worker.next_batch().await.unwrap())[0].is_tombstone());
        worker.finish_batch();
        worker.leave().await.unwrap();
        await_keys(&rig, "").await;

        write(&rig, "b", Some("1"), 30).await;
        let mut worker = rig.stream.worker("old", options()).await.unwrap();
        assert_eq!(worker.next_batch().await.unwrap().into_iter().next().unwrap().key(), b"b");
        assert!(matches!(rig.stream.worker("new", options()).await, Err(Error::Truncated { .. })));
    });
}

#[test]
fn a_group_that_starts_at_a_time_among_compacted_events_gets_whole_transactions() {
    World::run(1, async |world| {
        let rig = start(&world, hasty(), 3600 * SECOND).await;
        for events in [[("a", 10), ("b", 20)], [("c", 30), ("d", 40)], [("e", 50), ("f", 60)]] {
            let mut transaction = rig.client.begin(60 * SECOND).await.unwrap();
            for (key, time) in events {
                let event = Event::encode(&mut Default::default(), key.as_bytes(), b"1", Timestamp(time));
                transaction.write_event(&rig.stream, &event.unwrap()).await.unwrap();
            }
            transaction.commit().await.unwrap();
        }
        await_pass(&rig).await;
        for (time, wanted) in [(15, "abcdef"), (35, "cdef"), (55, "ef"), (65, "")] {
            let (group, start) = (format!("from-{time}"), Start::Time(Timestamp(time)));
            rig.stream.worker(&group, WorkerOptions { start, ..Default::default() }).await.unwrap();
            let position = rig.client.group(&group).await.unwrap().position;
            assert_eq!(keys(&rig, Start::At(position)).await.unwrap(), wanted);
        }
    });
}

#[test]
fn a_sink_whose_rows_are_emptied_gets_the_whole_table_though_a_tombstone_has_gone() {
    World::run(1, async |world| {
        let rig = start(&world, hasty(), SECOND).await;
        let mut sink = rig.stream.sink("copy", SinkOptions { slots: 1, ..Default::default() }).await.unwrap();
        write(&rig, "a", Some("1"), 10).await;
        write(&rig, "a", None, 20).await;
        write(&rig, "b", Some("1"), 30).await;
        let mut fill = async || {
            let (mut rows, mut keys, end) =
                (vec![String::new()], Vec::new(), world.env().now() + 15 * SECOND);
            while world.env().now() < end {
                sink.ready().await.unwrap();
                let batch = sink.advance(&rows).unwrap();
                keys.extend(batch.events.iter().map(|event| text(event.key())));
                rows = batch.positions;
            }
            keys
        };
        assert!(fill().await.contains(&"a".into()));
        await_keys(&rig, "b").await;
        assert_eq!(fill().await, ["b"]);
    });
}

#[test]
fn a_reader_from_a_time_misses_no_deletion_by_a_writer_whose_clock_is_ahead() {
    World::run(1, async |world| {
        let rig = start(&world, hasty(), SECOND).await;
        let before = world.env().wall_clock().0;
        world.sleep(60 * SECOND).await;
        let now = world.env().wall_clock().0;
        let in_a_minute = now + (now - before);
        write(&rig, "a", Some("1"), in_a_minute).await;
        write(&rig, "b", Some("1"), in_a_minute + 1).await;
        write(&rig, "a", None, in_a_minute + 2).await;
        await_keys(&rig, "b").await;
        match keys(&rig, Start::Time(Timestamp(in_a_minute + 1))).await {
            Ok(found) => panic!("a deletion was missed in silence: the reader got only {found}"),
            Err(error) => assert!(matches!(error, Error::Truncated { .. }), "{error}"),
        }
    });
}

#[test]
fn a_reader_that_has_had_the_only_tombstone_goes_on_after_that_has_gone() {
    World::run(1, async |world| {
        let rig = Rig::start(&world, hasty(), 1).await;
        write(&rig, "a", Some("1"), 10).await;
        write(&rig, "a", None, 20).await;
        let (_, saved) = read(&rig.stream, Default::default()).await.unwrap();
        write(&rig, "b", Some("1"), 30).await;
        rig.stream.set_compaction(Some(Compaction { keep_tombstones: SECOND })).await.unwrap();
        add_compactors(&rig, "compactor", 1000);
        await_keys(&rig, "b").await;
        world.sleep(5 * SECOND).await;
        assert_eq!(keys(&rig, Start::At(saved)).await.expect("it has missed no tombstone"), "b");
    });
}

#[test]
fn a_sinks_rows_stay_empty_until_a_reset_if_a_tombstone_since_its_start_has_gone() {
    World::run(1, async |world| {
        let rig = start(&world, hasty(), SECOND).await;
        let options = || SinkOptions { slots: 1, start: Start::Tail, ..Default::default() };
        write(&rig, "a", Some("1"), 10).await;
        let mut sink = rig.stream.sink("copy", options()).await.unwrap();
        write(&rig, "a", None, 20).await;
        write(&rig, "b", Some("1"), 30).await;
        let (mut rows, end) = (vec![String::new()], world.env().now() + 15 * SECOND);
        while world.env().now() < end {
            sink.ready().await.unwrap();
            rows = sink.advance(&rows).unwrap().positions;
        }
        await_keys(&rig, "b").await;
        sink.leave().await.unwrap();
        let fill = async || {
            let mut sink = rig.stream.sink("copy", options()).await.unwrap();
            sink.ready().await.unwrap();
            let filled = sink.advance(&[""]).map(drop);
            sink.leave().await.unwrap();
            filled
        };
        assert!(matches!(fill().await, Err(Error::Truncated { .. })));
        rig.client.reset_group("copy", Default::default()).await.unwrap();
        fill().await.unwrap();
    });
}

#[test]
fn a_tombstone_that_has_gone_is_remembered_through_scales_and_other_keys_tombstones() {
    World::run(1, async |world| {
        let rig = start(&world, hasty(), SECOND).await;
        let mut saved = Vec::new();
        for (key, segments) in [("a", 7), ("b", 2), ("c", 9), ("d", 1)] {
            write(&rig, key, Some("1"), 10).await;
            saved.push((key, rig.stream.tail().await.unwrap()));
            write(&rig, key, None, 20).await;
            let after = Start::At(rig.stream.tail().await.unwrap());
            rig.scale(segments).await;
            await_keys(&rig, "").await;
            assert_eq!(keys(&rig, after).await.unwrap(), "");
            for (key, before) in saved.clone() {
                let (from, key) = (Start::At(before), Some(key.into()));
                let found = read(&rig.stream, ReadOptions { from, key, ..Default::default() }).await;
                assert!(matches!(found, Err(Error::Truncated { .. })), "{found:?}");
            }
        }
    });
}
