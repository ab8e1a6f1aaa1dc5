//! Readers that were beyond the backup with some keys, and behind it with others.

use std::collections::BTreeSet;

use anabranch_client::{ScalePlan, SinkOptions};
use anabranch_model::{KeyHash, Position, Token};

use super::*;

async fn write_round(stream: &Stream, round: &str) -> BTreeSet<Vec<u8>> {
    let keys = BTreeSet::from_iter((0..20).map(|it| format!("{round}-{it}").into_bytes()));
    for key in &keys {
        write(stream, key).await;
    }
    keys
}

/// Gives such a position, and the events of the backup that it has yet to read. The stream is scaled on both sides of the cut.
async fn straddle(
    site: &Deployment,
    client: &Client,
    stream: &Stream,
) -> (Backup, Position, BTreeSet<Vec<u8>>) {
    write_round(stream, "read").await;
    let behind = stream.tail().await.unwrap().divide(2).unwrap().remove(0);
    stream.scale(ScalePlan::To(3)).await.unwrap();
    let mut unread = write_round(stream, "saved").await;
    unread.retain(|key| behind.places[0].range.contains(KeyHash::of(key)));
    let backup = back_up(site, client).await;
    stream.scale(ScalePlan::To(1)).await.unwrap();
    write_round(stream, "lost").await;
    let beyond = stream.tail().await.unwrap().divide(2).unwrap().remove(1);
    assert!(!unread.is_empty());
    (backup, Position::join([behind, beyond]).unwrap(), unread)
}

#[test]
fn a_rewound_position_skips_and_repeats_nothing_after_one_restore_or_two() {
    World::run(1, async |world| {
        let (mut site, mut client, stream) = start(&world).await;
        let (mut backup, position, mut unread) = straddle(&site, &client, &stream).await;
        for round in ["once", "twice"] {
            (site, client) = promote(&site, &backup, 1).await;
            let stream = client.stream("payments").await.unwrap();
            unread.extend(write_round(&stream, round).await);
            let refusal = stream.require_position(&position).await.unwrap_err().to_string();
            assert!(refusal.contains("position rewind"), "{refusal}");

            let rewound = client.rewind_position(position.clone()).await.unwrap();
            assert_eq!(client.rewind_position(rewound.clone()).await.unwrap(), rewound);
            let mut keys = keys_from(&stream, Start::At(rewound)).await.unwrap();
            keys.sort();
            assert_eq!(keys, Vec::from_iter(unread.clone()));

            let files = site.backend.objects().into_keys();
            files.filter(|it| it.starts_with("backup")).for_each(|it| site.backend.lose(&it));
            backup = back_up(&site, &client).await;
        }
    });
}

#[test]
fn a_sink_whose_rows_are_rewound_skips_and_repeats_nothing() {
    World::run(1, async |world| {
        let (site, client, stream) = start(&world).await;
        let (backup, position, mut unread) = straddle(&site, &client, &stream).await;
        let (site, client) = promote(&site, &backup, 1).await;
        let (stream, mut rows) = (client.stream("payments").await.unwrap(), Vec::new());
        unread.extend(write_round(&stream, "new").await);
        for row in position.divide(3).unwrap() {
            rows.push(client.rewind_token(Token::from(row)).await.unwrap().to_string());
        }
        let mut sink = stream.sink("ledger", SinkOptions { slots: 3, ..Default::default() }).await.unwrap();
        while !unread.is_empty() {
            site.finish("a batch", sink.ready()).await;
            let batch = sink.advance(&rows).unwrap();
            assert!(batch.events.iter().all(|it| unread.remove(it.key())));
            rows = batch.positions;
        }
    });
}

#[test]
fn a_position_in_a_compacted_stream_is_not_rewound() {
    World::run(1, async |world| {
        let (site, client, stream) = start(&world).await;
        stream.set_compaction(Some(Compaction::default())).await.unwrap();
        let (backup, position, _) = straddle(&site, &client, &stream).await;
        let (_site, client) = promote(&site, &backup, 1).await;
        let refusal = client.rewind_position(position).await.unwrap_err().to_string();
        assert!(refusal.contains("from the head"), "{refusal}");
    });
}
