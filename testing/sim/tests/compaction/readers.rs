//! What compaction keeps, and what each kind of reader then gets.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_client::{
    Compaction, Error, Event, Position, ReadOptions, Retention, Start, StoredEvent, StreamSettings,
    Timestamp, WorkerOptions,
};
use anabranch_world::World;

use crate::compaction::table::*;
use crate::rig::{AGES, Rig, SECOND};

/// An empty value stands for a tombstone.
async fn put(rig: &Rig, pairs: impl IntoIterator<Item = (impl ToString, impl ToString)>) {
    let mut writer = rig.stream.writer();
    for (key, value) in pairs.into_iter().map(|(key, value)| (key.to_string(), value.to_string())) {
        let tombstone = Event::tombstone(&mut Default::default(), key.as_bytes(), Timestamp(1)).unwrap();
        match value.is_empty() {
            true => writer.write_event(tombstone).await.unwrap(),
            false => writer.write(key, value).await.unwrap(),
        };
    }
    writer.flush().await.unwrap();
}

fn from(position: &Position) -> ReadOptions {
    ReadOptions { from: Start::At(position.clone()), ..Default::default() }
}

/// In the order of their keys.
async fn pairs(rig: &Rig, options: ReadOptions) -> Result<String, Error> {
    let (mut events, _) = read(&rig.stream, options).await?;
    events.sort_by_key(|event| event.key().to_vec());
    Ok(Vec::from_iter(events.iter().map(|it| format!("{}={}", text(it.key()), text(it.payload())))).join(" "))
}

async fn await_pairs(rig: &Rig, wanted: &str) {
    let is_wanted = async || {
        let found = pairs(rig, Default::default()).await;
        (found.as_deref() == Ok(wanted)).then_some(()).ok_or(format!("{found:?}"))
    };
    rig.deployment.require(wanted, is_wanted).await;
}

#[test]
fn each_keys_latest_event_is_kept_with_its_id_and_commit_across_scales() {
    World::run(1, async |world| {
        let rig = Rig::start(&world, hasty(), 3).await;
        for (round, segments) in [7, 2, 5, 1, 4].into_iter().enumerate() {
            put(&rig, (round * 20..100).map(|key| (key, round))).await;
            let mut transaction = rig.client.begin(AGES).await.unwrap();
            transaction.write(&rig.stream, (round * 20).to_string(), "committed").await.unwrap();
            rig.scale(segments).await;
            transaction.commit().await.unwrap();
        }
        let latest = |events: Vec<StoredEvent>| {
            let facts =
                |it: StoredEvent| (text(it.key()), (it.id(), it.commit, it.time(), text(it.payload())));
            BTreeMap::from_iter(events.into_iter().map(facts))
        };
        let before = latest(read(&rig.stream, Default::default()).await.unwrap().0);
        rig.stream.set_compaction(Some(Compaction::default())).await.unwrap();
        add_compactors(&rig, "compactor", 5);
        for (round, segments) in [1, 6, 2].into_iter().enumerate() {
            await_pass(&rig).await;
            let (mut events, _) = read(&rig.stream, Default::default()).await.unwrap();
            events.retain(|event| event.key() != b"other");
            assert_eq!((events.len(), latest(events)), (100, before.clone()));
            rig.scale(segments).await;
            put(&rig, [("other", round)]).await;
        }
        assert_eq!(rig.stream.latest("21").await.unwrap().unwrap().payload(), b"1");
        assert!(world.count("compaction_out_of_keys") > 0 && world.count("segments_forgotten") > 0);
        assert_eq!(rig.client.streams().await.unwrap().len(), 1);
    });
}

#[test]
fn a_reader_in_the_base_goes_on_exactly_through_passes_scales_and_restarts() {
    World::run(2, async |world| {
        let rig = start(&world, hasty(), AGES).await;
        put(&rig, (0..600).map(|key| (key, format!("{key:01000}")))).await;
        await_pass(&rig).await;
        let small = |options| ReadOptions { buffer_bytes: 0, ..options };
        let (mut reader, mut keys) =
            (rig.stream.reader(small(Default::default())).await.unwrap(), Vec::new());
        for (round, segments) in [1, 5, 2, 1, 3, 4].into_iter().enumerate() {
            while keys.len() < 100 * (round + 1) {
                keys.extend(text(reader.next_event().await.unwrap().unwrap().key()).parse::<u32>());
            }
            rig.scale(segments).await;
            put(&rig, [("other", round)]).await;
            await_pass(&rig).await;
            if round % 3 == 2 {
                reader = rig.stream.reader(small(from(&reader.position()))).await.unwrap();
            }
        }
        keys.sort_unstable();
        assert_eq!(keys, Vec::from_iter(0..600));
        assert_eq!(pairs(&rig, from(&reader.position())).await.unwrap(), "other=5");
    });
}

#[test]
fn an_open_transaction_outlasts_passes_and_then_wins() {
    World::run(3, async |world| {
        let rig = start(&world, hasty(), AGES).await;
        let mut transaction = rig.client.begin(AGES).await.unwrap();
        transaction.write(&rig.stream, "a", "committed").await.unwrap();
        transaction.flush().await.unwrap();
        for segments in [1, 4] {
            rig.scale(segments).await;
            put(&rig, [("a", segments)]).await;
            await_pass(&rig).await;
        }
        assert_eq!(pairs(&rig, Default::default()).await.unwrap(), "a=4");
        transaction.commit().await.unwrap();
        await_pairs(&rig, "a=committed").await;
    });
}

#[test]
fn a_deleted_key_leaves_storage_and_a_reader_that_would_miss_that_is_refused() {
    World::run(4, async |world| {
        let rig = start(&world, hasty(), 30 * SECOND).await;
        put(&rig, [("card-17", "its secret"), ("a", "1"), ("b", "a lasting value")]).await;
        let saved = rig.stream.tail().await.unwrap();
        rig.await_tiering().await;
        assert!(is_in_storage(&rig, "its secret"));
        put(&rig, [("card-17", "")]).await;
        await_pass(&rig).await;
        world.sleep(10 * SECOND).await;
        assert!(!is_in_storage(&rig, "its secret"));
        assert_eq!(pairs(&rig, from(&saved)).await.unwrap(), "card-17=");
        assert!(rig.stream.latest("card-17").await.unwrap().is_none());

        await_pairs(&rig, "a=1 b=a lasting value").await;
        assert!(matches!(pairs(&rig, from(&saved)).await, Err(Error::Truncated { .. })));
        // One that began after the value had gone has missed nothing, however low the ids that it has got to.
        let mut fresh = rig.stream.reader(Default::default()).await.unwrap();
        fresh.next_event().await.unwrap();
        assert_eq!(read(&rig.stream, from(&fresh.position())).await.unwrap().0.len(), 1);
        world.sleep(10 * SECOND).await;
        assert!(!is_in_storage(&rig, "card-17") && is_in_storage(&rig, "a lasting value"));

        rig.stream.delete().await.unwrap();
        let is_empty =
            async || rig.deployment.objects().is_empty().then_some(()).ok_or("objects remain".into());
        rig.deployment.require("an empty store", is_empty).await;
    });
}

#[test]
fn a_tombstone_waits_for_a_group_that_has_stopped() {
    World::run(5, async |world| {
        let rig = start(&world, hasty(), Duration::ZERO).await;
        put(&rig, [("a", "1")]).await;
        let take_one = async || {
            let mut worker = rig.stream.worker("group", WorkerOptions::default()).await.unwrap();
            let events = Vec::from_iter(rig.deployment.finish("a batch", worker.next_batch()).await);
            worker.commit().await.unwrap();
            worker.leave().await.unwrap();
            events[0].is_tombstone()
        };
        assert!(!take_one().await);
        put(&rig, [("a", "")]).await;
        world.sleep(30 * SECOND).await;
        assert!(rig.client.group("group").await.unwrap().lag_bytes > 0);
        assert!(take_one().await);
        await_pairs(&rig, "").await;
    });
}

#[test]
fn a_read_up_to_a_cut_that_compaction_has_passed_never_leaves_a_key_out_in_silence() {
    World::run(6, async |world| {
        let rig = start(&world, hasty(), 20 * SECOND).await;
        put(&rig, [("a", "1"), ("b", "1")]).await;
        let until = ReadOptions { until: Some(rig.stream.tail().await.unwrap()), ..Default::default() };
        put(&rig, [("a", "")]).await;
        await_pass(&rig).await;
        assert!(matches!(pairs(&rig, until.clone()).await, Err(Error::Truncated { .. })));
        assert_eq!(pairs(&rig, ReadOptions { key: Some("b".into()), ..until.clone() }).await.unwrap(), "b=1");
        assert_eq!(
            pairs(&rig, ReadOptions { until_or_later: true, ..until.clone() }).await.unwrap(),
            "a= b=1"
        );
        await_pairs(&rig, "b=1").await;
        assert!(matches!(pairs(&rig, until).await, Err(Error::Truncated { .. })));
    });
}

#[test]
fn a_read_whose_every_event_has_been_replaced_is_refused_whichever_part_that_was_in() {
    World::run(9, async |world| {
        let rig = start(&world, hasty(), AGES).await;
        let keys = (0..).map(|key| key.to_string());
        let in_last_part =
            keys.take(99).max_by_key(|key| anabranch_client::KeyHash::of(key.as_bytes())).unwrap();
        put(&rig, [(&in_last_part, "1")]).await;
        let until = ReadOptions { until: Some(rig.stream.tail().await.unwrap()), ..Default::default() };
        put(&rig, [(&in_last_part, "2")]).await;
        await_pass(&rig).await;
        let answer = world.env().timeout(10 * SECOND, pairs(&rig, until)).await;
        assert!(matches!(answer, Some(Err(Error::Truncated { .. }))), "{answer:?}");
    });
}

#[test]
fn a_stream_settles_within_twice_its_live_data_at_the_usual_pace() {
    World::run(7, async |world| {
        let rig = start(&world, Default::default(), AGES).await;
        for round in 0..40 {
            put(&rig, (0..500).map(|key| (format!("{key:08}"), format!("{round:0100}")))).await;
            world.sleep(SECOND).await;
        }
        put(&rig, (0..300).map(|key| (format!("{key:08}"), ""))).await;
        let live_bytes = 200 * (22 + 8 + 100);
        let has_settled = async || {
            let summary = rig.stream.describe().await.unwrap().summary;
            let fits = |bytes| (live_bytes..=2 * live_bytes).contains(&bytes);
            (fits(summary.bytes) && summary.stored_bytes.is_some_and(fits))
                .then_some(())
                .ok_or(format!("{summary:?}"))
        };
        rig.deployment.require("a small stream", has_settled).await;
    });
}

#[test]
fn a_stream_has_either_retention_or_compaction() {
    World::run(8, async |world| {
        let rig = start(&world, hasty(), AGES).await;
        let retaining =
            StreamSettings { retention: Retention { age: Some(SECOND), bytes: None }, autoscale: None };
        put(&rig, [("a", "1")]).await;
        await_pass(&rig).await;
        rig.stream.set_compaction(None).await.unwrap();
        assert!(matches!(rig.stream.configure(retaining).await, Err(Error::Invalid(_))));
        put(&rig, [("a", "2")]).await;

        let other = rig.client.create_stream("other", 1, retaining).await.unwrap();
        assert!(matches!(other.set_compaction(Some(Compaction::default())).await, Err(Error::Invalid(_))));
        other.writer().write("a", "1").await.unwrap();
        world.sleep(10 * SECOND).await;
        other.configure(StreamSettings::default()).await.unwrap();
        assert!(matches!(other.set_compaction(Some(Compaction::default())).await, Err(Error::Invalid(_))));
        assert_eq!(pairs(&rig, Default::default()).await.unwrap(), "a=1 a=2");
    });
}

async fn compact(rig: &Rig) {
    rig.stream.set_compaction(Some(Compaction::default())).await.unwrap();
    add_compactors(rig, "compactor", 1000);
}

#[test]
fn a_read_between_two_cuts_gives_a_whole_transaction_or_is_refused_after_a_pass() {
    World::run(1, async |world| {
        let rig = Rig::start(&world, hasty(), 1).await;
        let first = rig.stream.tail().await.unwrap();
        let mut transfer = rig.client.begin(AGES).await.unwrap();
        transfer.write(&rig.stream, "card", "debit").await.unwrap();
        transfer.write(&rig.stream, "shop", "credit").await.unwrap();
        transfer.commit().await.unwrap();
        put(&rig, [("card", "later")]).await;
        let between = ReadOptions { until: Some(rig.stream.tail().await.unwrap()), ..from(&first) };
        let before = pairs(&rig, between.clone()).await.unwrap();
        assert_eq!(before, "card=debit card=later shop=credit");
        compact(&rig).await;
        await_pass(&rig).await;
        match pairs(&rig, between).await {
            Err(Error::Truncated { .. }) => {}
            after => assert_eq!(after.unwrap(), before, "the same cuts gave other events"),
        }
    });
}

#[test]
fn a_read_up_to_a_position_in_a_new_base_reports_no_damage() {
    World::run(1, async |world| {
        let rig = Rig::start(&world, Default::default(), 1).await;
        let first = rig.stream.tail().await.unwrap();
        put(&rig, (0..5000).map(|key| (key, format!("{key:01000}")))).await;
        compact(&rig).await;
        // The stream's own segment keeps its events for a few seconds more.
        let has_base = async || rig.stream.compacted_until().await.unwrap().ok_or("there is none".into());
        rig.deployment.require("a base", has_base).await;
        let mut reader = rig.stream.reader(Default::default()).await.unwrap();
        let batch = reader.next_batch().await.unwrap().unwrap();
        match read(&rig.stream, ReadOptions { until: Some(reader.position()), ..from(&first) }).await {
            Err(Error::Truncated { .. }) => {}
            found => assert_eq!(found.unwrap().0.len(), batch.len()),
        }
    });
}

#[test]
fn a_read_between_two_cuts_goes_on_in_pages_until_a_pass_removes_one_of_its_events() {
    World::run(1, async |world| {
        let rig = Rig::start(&world, hasty(), 1).await;
        put(&rig, [("a", "0")]).await;
        let first = rig.stream.tail().await.unwrap();
        put(&rig, [("a", "1"), ("b", "1"), ("c", "1")]).await;
        compact(&rig).await;
        await_pass(&rig).await;
        rig.stream.set_compaction(None).await.unwrap();
        rig.scale(3).await;
        put(&rig, [("b", "2")]).await;
        let until = Some(rig.stream.tail().await.unwrap());
        let up_to_cut = |from| ReadOptions { from, until: until.clone(), ..Default::default() };
        // The keys now lie in several segments, so any of them may come first.
        let after_one = async |from: Start| {
            for _ in 0..100 {
                let mut reader = rig.stream.reader(up_to_cut(from.clone())).await.unwrap();
                if reader.next_event().await.unwrap().unwrap().key() == b"a" {
                    return up_to_cut(Start::At(reader.position()));
                }
            }
            panic!("no reader began with that key")
        };
        let replay = after_one(Start::At(first)).await;
        let pages =
            [replay.clone(), after_one(Start::Head).await, after_one(Start::Time(Timestamp(0))).await];
        for page in pages.clone() {
            assert_eq!(pairs(&rig, page).await.unwrap(), "b=1 b=2 c=1");
        }

        rig.stream.set_compaction(Some(Compaction::default())).await.unwrap();
        await_pass(&rig).await;
        for page in pages {
            assert!(matches!(pairs(&rig, page.clone()).await, Err(Error::Truncated { .. })));
            assert_eq!(pairs(&rig, ReadOptions { until_or_later: true, ..page }).await.unwrap(), "b=2 c=1");
        }
        // A later pass, which removes nothing, must not forget that.
        put(&rig, [("d", "1")]).await;
        await_pass(&rig).await;
        let of_one_key = ReadOptions { key: Some("b".into()), ..replay };
        assert!(matches!(pairs(&rig, of_one_key).await, Err(Error::Truncated { .. })));
    });
}

#[test]
fn a_read_from_among_compacted_events_to_a_cut_gives_the_same_events_or_is_refused() {
    World::run(1, async |world| {
        let rig = Rig::start(&world, hasty(), 1).await;
        let first = rig.stream.tail().await.unwrap();
        put(&rig, [("a", "0"), ("x", "0"), ("x", "1"), ("y", "1")]).await;
        let intact = rig.stream.tail().await.unwrap();
        put(&rig, [("b", "0"), ("z", "1")]).await;
        compact(&rig).await;
        await_pass(&rig).await;
        rig.stream.set_compaction(None).await.unwrap();
        let mut transfer = rig.client.begin(AGES).await.unwrap();
        transfer.write(&rig.stream, "card", "debit").await.unwrap();
        transfer.write(&rig.stream, "shop", "credit").await.unwrap();
        transfer.commit().await.unwrap();
        put(&rig, [("card", "later")]).await;

        let until = Some(rig.stream.tail().await.unwrap());
        let mut reads = Vec::new();
        let starts = [Start::Head, Start::Time(Timestamp(0)), Start::At(intact), Start::At(first)];
        for start in starts {
            let mut reader =
                rig.stream.reader(ReadOptions { from: start, ..Default::default() }).await.unwrap();
            reader.next_event().await.unwrap();
            reads.push(ReadOptions { until: until.clone(), ..from(&reader.position()) });
        }
        let transfer = "card=debit card=later shop=credit";
        for (read, rest) in reads.iter().zip([("b=0 ", "x=1 y=1 "), ("b=0 ", "x=1 y=1 "), ("", "")]) {
            assert_eq!(
                pairs(&rig, read.clone()).await.unwrap(),
                format!("{}{transfer} {}z=1", rest.0, rest.1)
            );
        }
        rig.stream.set_compaction(Some(Compaction::default())).await.unwrap();
        await_pass(&rig).await;
        for read in reads {
            let after = pairs(&rig, read).await;
            assert!(matches!(after, Err(Error::Truncated { .. })), "{after:?}");
        }
    });
}

/// The event that replaces the debit is dated after the time, or before it.
#[test]
fn a_read_from_a_time_up_to_a_cut_that_compaction_has_passed_never_leaves_a_key_out_in_silence() {
    for (later, is_dated_later) in [("later", true), ("", false)] {
        World::run(1, async |world| {
            let (rig, time) = (Rig::start(&world, hasty(), 16).await, world.env().wall_clock());
            put(&rig, [("card", "debit"), ("shop", "credit")]).await;
            let until = Some(rig.stream.tail().await.unwrap());
            put(&rig, [("card", later)]).await;
            compact(&rig).await;
            await_pass(&rig).await;
            let from_time = ReadOptions { from: Start::Time(time), until, ..Default::default() };
            let its_position = Start::At(rig.stream.position_at(time).await.unwrap());
            let of_key = |key: &str| ReadOptions { key: Some(key.into()), ..from_time.clone() };
            for options in
                [from_time.clone(), ReadOptions { from: its_position, ..from_time.clone() }, of_key("card")]
            {
                let read = pairs(&rig, options).await;
                assert!(matches!(read, Err(Error::Truncated { .. })), "{read:?}");
            }
            assert_eq!(pairs(&rig, of_key("shop")).await.unwrap(), "shop=credit");
            let present = if is_dated_later { "card=later shop=credit" } else { "shop=credit" };
            let up_to_tail =
                ReadOptions { until: Some(rig.stream.tail().await.unwrap()), ..from_time.clone() };
            for options in [ReadOptions { until_or_later: true, ..from_time }, up_to_tail] {
                assert_eq!(pairs(&rig, options).await.unwrap(), present);
            }
        });
    }
}

#[test]
fn a_times_position_leaves_out_no_key_that_an_event_of_an_earlier_time_has_replaced() {
    World::run(1, async |world| {
        let rig = Rig::start(&world, hasty(), 1).await;
        let mut transaction = rig.client.begin(60 * SECOND).await.unwrap();
        transaction.write(&rig.stream, "card", "late").await.unwrap();
        world.sleep(SECOND).await;
        let time = world.env().wall_clock();
        put(&rig, [("card", "debit")]).await;
        let until = Some(rig.stream.tail().await.unwrap());
        transaction.commit().await.unwrap();
        compact(&rig).await;
        await_pass(&rig).await;
        let from = Start::At(rig.stream.position_at(time).await.unwrap());
        let read = pairs(&rig, ReadOptions { from, until, ..Default::default() }).await;
        assert!(matches!(read, Err(Error::Truncated { .. })), "the key is left out: {read:?}");
    });
}

/// Each event is named by a number, and a slow transaction's is dated before the events that it follows.
#[test]
fn a_read_from_any_time_up_to_any_cut_is_whole_or_refused() {
    let (whole, refused) = (Cell::new(0), Cell::new(0));
    for seed in 0..4 {
        World::run(seed, async |world| {
            let (rig, mut dice) = (Rig::start(&world, hasty(), 2).await, world.rng_for("reads"));
            compact(&rig).await;
            let (mut latest, mut cuts, mut times, mut slow) =
                (BTreeMap::new(), Vec::new(), Vec::new(), Vec::new());
            for number in 0..24 {
                let (key, time) = (dice.u8(..4).to_string(), world.env().wall_clock());
                let mut transaction = rig.client.begin(AGES).await.unwrap();
                transaction.write(&rig.stream, &key, number.to_string()).await.unwrap();
                slow.push((transaction, key, time, number));
                times.push(time);
                while !slow.is_empty() && dice.u8(..3) > 0 {
                    let (mut transaction, key, time, number) = slow.swap_remove(dice.usize(..slow.len()));
                    transaction.commit().await.unwrap();
                    latest.insert(key, (time, number));
                }
                cuts.push((rig.stream.tail().await.unwrap(), latest.clone()));
                match dice.u8(..8) {
                    0 => rig.scale(dice.u32(1..4)).await,
                    1 if !latest.is_empty() => await_pass(&rig).await,
                    _ => world.sleep(SECOND / 100).await,
                }
                for _ in 0..6 {
                    let (time, (cut, as_of_cut)) =
                        (dice.choice(&times).unwrap(), dice.choice(&cuts).unwrap());
                    let from = match dice.bool() {
                        true => Start::Time(*time),
                        false => Start::At(rig.stream.position_at(*time).await.unwrap()),
                    };
                    let options = ReadOptions { from, until: Some(cut.clone()), ..Default::default() };
                    let events = match read(&rig.stream, options).await {
                        Err(Error::Truncated { .. }) => {
                            refused.update(|count| count + 1);
                            continue;
                        }
                        read => read.unwrap().0,
                    };
                    let found =
                        BTreeMap::from_iter(events.iter().map(|it| (text(it.key()), text(it.payload()))));
                    for (key, (_, number)) in as_of_cut.iter().filter(|(_, (dated, _))| dated >= time) {
                        assert_eq!(found.get(key), Some(&number.to_string()), "key {key} from {time:?}");
                        whole.update(|count| count + 1);
                    }
                }
            }
        });
    }
    assert!(
        whole.get() > 20 && refused.get() > 20,
        "{whole:?} keys were read, and {refused:?} reads refused"
    );
}
