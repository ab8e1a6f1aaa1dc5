use anabranch_client::{
    Error, KeyRange, Offset, ReadOptions, Retention, ScalePlan, Settings, Start, Stream, StreamSettings,
};

use crate::SECOND;
use crate::cluster::meter::Meter;
use crate::events::{drain, key, read, require_exactly, write};
use crate::rig::run;

async fn write_across_scales(stream: &Stream, from: u64) {
    for (turn, segments) in (0..).zip([7, 2, 5, 1]) {
        write(stream, from + turn * 100..from + (turn + 1) * 100).await;
        stream.scale(ScalePlan::To(segments)).await.unwrap();
    }
}

#[test]
fn a_reader_that_restarts_after_any_event_gets_exactly_the_rest() {
    run(3, async |cluster| {
        let stream = cluster.stream("events", 3).await;
        write_across_scales(&stream, 0).await;
        let (until, mut from, mut events) = (Some(stream.tail().await.unwrap()), Start::Head, Vec::new());
        loop {
            let options = ReadOptions { from, until: until.clone(), ..ReadOptions::default() };
            let mut reader = stream.reader(options).await.unwrap();
            let Some(event) = reader.next_event().await.unwrap() else { break };
            events.push(event);
            from = Start::At(reader.position());
        }
        require_exactly(&events, 0..400);
    });
}

#[test]
fn readers_of_key_ranges_share_out_what_lies_between_two_cuts() {
    run(3, async |cluster| {
        let stream = cluster.stream("events", 3).await;
        write_across_scales(&stream, 0).await;
        let from = Start::At(stream.tail().await.unwrap());
        write_across_scales(&stream, 400).await;
        write(&stream, 800..850).await;
        let options =
            ReadOptions { from, until: Some(stream.tail().await.unwrap()), ..ReadOptions::default() };
        write_across_scales(&stream, 850).await;
        let mut events = Vec::new();
        for keys in KeyRange::ALL.divide(3) {
            events.extend(drain(stream.reader(ReadOptions { keys, ..options.clone() }).await.unwrap()).await);
        }
        require_exactly(&events, 400..850);
    });
}

#[test]
fn a_tail_reader_follows_scales_a_crash_and_a_host_that_is_cut_off() {
    run(5, async |cluster| {
        let stream = cluster.stream("events", 3).await;
        write(&stream, 0..100).await;
        let options = ReadOptions { from: Start::Tail, ..ReadOptions::default() };
        let mut reader =
            cluster.client("reader").await.stream("events").await.unwrap().reader(options).await.unwrap();
        let mut events = Vec::new();
        let mut read_to = async |end: u64| {
            while events.len() < end as usize - 100 {
                events.extend(reader.next_batch().await.unwrap().unwrap());
            }
            require_exactly(&events, 100..end);
        };
        futures::join!(write_across_scales(&stream, 100), read_to(500));
        stream.scale(ScalePlan::To(6)).await.unwrap();
        futures::join!(write(&stream, 500..600), read_to(600));
        cluster.isolate(&cluster.hosts[0]);
        futures::join!(write(&stream, 600..700), read_to(700));
        cluster.hosts[1].crash();
        futures::join!(write(&stream, 700..800), read_to(800));
    });
}

#[test]
fn a_reader_of_256_segments_reads_ahead_within_bounds_and_takes_them_in_turn() {
    run(1, async |cluster| {
        let stream = cluster.stream("events", 256).await;
        let mut writer = stream.writer();
        for number in 0..60_000_u64 {
            writer.write(number.to_le_bytes(), [0; 1000]).await.unwrap();
        }
        writer.flush().await.unwrap();
        let (meter, env) = Meter::on(cluster.world.node("reader").env());
        let stream = cluster.client_on(&env, Settings::default()).await.stream("events").await.unwrap();
        let options = ReadOptions { buffer_bytes: 8 << 20, ..ReadOptions::default() };
        let mut reader = stream.reader(options).await.unwrap();
        env.sleep(SECOND * 5).await;
        assert!(meter.received_bytes() < 9 << 20, "{} bytes were read ahead", meter.received_bytes());
        let mut segments = std::collections::BTreeSet::new();
        // The first to deliver did not have to wait in line, so the turns begin after it.
        reader.next_batch().await.unwrap();
        for _ in 0..256 {
            assert!(segments.insert(reader.next_batch().await.unwrap().unwrap()[0].segment));
        }
    });
}

#[test]
fn a_reader_of_a_sixtieth_of_a_segments_keys_gets_its_backlog_in_few_batches() {
    run(1, async |cluster| {
        let (stream, keys) = (cluster.stream("events", 1).await, KeyRange::ALL.divide(60).next().unwrap());
        let mut writer = stream.writer();
        for number in 0..30_000_u64 {
            writer.write(number.to_le_bytes(), [0; 1000]).await.unwrap();
        }
        writer.flush().await.unwrap();
        let until = Some(stream.tail().await.unwrap());
        let mut reader = stream.reader(ReadOptions { keys, until, ..ReadOptions::default() }).await.unwrap();
        let mut batches = Vec::new();
        while let Some(batch) = reader.next_batch().await.unwrap() {
            batches.push(Vec::from_iter(batch.iter().map(|event| event.offset)));
        }
        let wanted = read(&stream).await.into_iter().filter(|event| keys.contains(event.key_hash()));
        assert_eq!(batches.concat(), Vec::from_iter(wanted.map(|event| event.offset)));
        assert!(batches.len() < 12, "{} batches", batches.len());
    });
}

#[test]
fn retention_moves_a_reader_that_has_read_nothing_and_stops_one_that_has() {
    run(3, async |cluster| {
        let stream = cluster.stream("events", 1).await;
        let mut writer = stream.writer();
        for number in 0..100 {
            writer.write(key(number), [0; 10_000]).await.unwrap();
        }
        writer.flush().await.unwrap();
        let old_head = stream.head().await.unwrap();
        let client = cluster.client("reader").await;
        let mut from_head =
            client.stream("events").await.unwrap().reader(ReadOptions::default()).await.unwrap();
        client.disconnect_for(SECOND * 60);

        let retention = Retention { age: Some(SECOND * 5), bytes: None };
        stream.configure(StreamSettings { retention, autoscale: None }).await.unwrap();
        cluster.until(async || stream.head().await.unwrap().places[0].offset > Offset(0)).await;
        stream.configure(StreamSettings::default()).await.unwrap();
        write(&stream, 0..1).await;

        require_exactly(&from_head.next_batch().await.unwrap().unwrap(), 0..1);
        assert!(cluster.world.count("client_lost_head") > 0);
        let options = ReadOptions { from: Start::At(old_head), ..ReadOptions::default() };
        let mut left_behind = stream.reader(options).await.unwrap();
        assert!(matches!(left_behind.next_batch().await, Err(Error::Truncated { .. })));
        require_exactly(&read(&stream).await, 0..1);
    });
}
