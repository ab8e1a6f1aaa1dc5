//! What a restored site must hold before anything is replayed, and after everything is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anabranch_backup::Restored;
use anabranch_client::{Client, ReadOptions, Start, StoredEvent, Stream};
use anabranch_model::{Error, Position, Result};
use fastrand::Rng;

use super::bank::{BALANCES, DEPOSITS, RECEIPTS, SCRATCH, SIDES, stream_of};
use super::books::{Books, Deposit, balance_in};
use crate::pipeline::Deployment;

/// Reads the deposits as they come, and saves its position after each batch.
pub async fn witness(client: Client, books: Arc<Books>) {
    let stream = client.stream(DEPOSITS).await.expect("the stream exists");
    let mut reader =
        stream.reader(ReadOptions { from: Start::Head, ..Default::default() }).await.expect("it can be read");
    while let Some(events) = reader.next_batch().await.expect("a patient reader does not fail") {
        let mut sighted = books.sighted.lock();
        sighted.deposits.extend(events.iter().map(|it| identify(&books, it)));
        let count = sighted.deposits.len();
        sighted.positions.push((reader.position(), count, books.world.elapsed()));
    }
}

fn identify(books: &Books, event: &StoredEvent) -> Deposit {
    let (deposit, _) = Deposit::decode(event.payload());
    assert_eq!(*books.ids.lock().entry(event.id()).or_insert(deposit), deposit, "two events have one id");
    deposit
}

async fn read(stream: &Stream, from: Start, until: Position) -> Result<Vec<StoredEvent>> {
    let mut reader =
        stream.reader(ReadOptions { from, until: Some(until), ..ReadOptions::default() }).await?;
    let mut all = Vec::new();
    while let Some(events) = reader.next_batch().await? {
        all.extend(events);
    }
    Ok(all)
}

async fn read_all(site: &Deployment, client: &Client, name: &str) -> Vec<StoredEvent> {
    let read = async {
        let stream = client.stream(name).await?;
        loop {
            match read(&stream, Start::Head, stream.tail().await?).await {
                Err(Error::Truncated { .. }) if name == RECEIPTS => {}
                events => return events,
            }
        }
    };
    site.finish("reading", read).await
}

async fn record_restored_notes(site: &Deployment, client: &Client, books: &Books) {
    let mut notes = BTreeSet::new();
    if let Some(stream) =
        site.finish("opening a stream", async { Ok(client.stream(SCRATCH).await.ok()) }).await
    {
        for note in read_all(site, client, SCRATCH).await {
            let is_new = notes.insert((stream.id(), note.payload().to_vec()));
            assert!(is_new, "one generation has stored two notes under one number");
        }
    }
    *books.restored_notes.lock() = notes;
}

/// `covers` is a time before the backup began.
pub async fn restored_site(
    site: &Deployment,
    books: &Books,
    restored: &Restored,
    covers: Duration,
    rng: &mut Rng,
) {
    let client = site.client().await;
    let deposits = read_all(site, &client, DEPOSITS).await;
    let present = require_once_in_order(books, &deposits);
    for entry in
        books.outboxes.lock().values().flatten().filter(|it| stream_of(it.deposit.teller) == DEPOSITS)
    {
        if let Some(at) = entry.acknowledged_at.filter(|_| !present.contains(&entry.deposit)) {
            assert!(at >= covers, "{entry:?} was acknowledged before the backup began, at {covers:?}");
            site.world().env().count("lost_deposit_replayed");
        }
    }
    require_right_balances(site, &client, books, &deposits).await;
    require_whole_transfers(site, &client, books, covers).await;
    record_restored_notes(site, &client, books).await;
    require_once_in_order(books, &read_all(site, &client, RECEIPTS).await);

    let stream = site.finish("opening a stream", client.stream(DEPOSITS)).await;
    let end = restored
        .cut
        .positions
        .iter()
        .find(|it| it.stream == stream.id())
        .expect("the cut is of every stream");
    assert_eq!(site.finish("reading", read(&stream, Start::Head, end.clone())).await.len(), deposits.len());
    let sighted = std::mem::take(&mut *books.sighted.lock());
    let first_lost = sighted.deposits.iter().position(|it| !present.contains(it)).unwrap_or(usize::MAX);
    let edge = sighted.positions.partition_point(|(_, count, _)| *count <= first_lost);
    for at in [edge.saturating_sub(1), edge, rng.usize(..=sighted.positions.len())] {
        let Some((position, count, time)) = sighted.positions.get(at).cloned() else { continue };
        match site
            .finish("reading", async { Ok(read(&stream, Start::At(position), end.clone()).await) })
            .await
        {
            Ok(rest) => {
                let mut all = Vec::from_iter(rest.iter().map(|it| identify(books, it)));
                all.extend(&sighted.deposits[..count]);
                all.sort_unstable();
                assert!(
                    all.iter().eq(&present),
                    "a reader that went on from a saved position has other deposits"
                );
            }
            Err(error) => {
                assert!(time >= covers && error.to_string().contains("beyond the backup"), "{error}");
                site.world().env().count("lost_position_refused");
            }
        }
    }
    let receipts = site.finish("opening a stream", client.stream(RECEIPTS)).await.id();
    let end =
        restored.cut.positions.iter().find(|it| it.stream == receipts).expect("the cut is of every stream");
    let outboxes = books.outboxes.lock();
    let saved = outboxes.values().flatten().filter(|it| it.acknowledged_at.is_some_and(|at| at < covers));
    *books.last_restore.lock() = (end.places.clone(), saved.map(|it| it.deposit).collect());
}

pub async fn await_every_balance(site: &Deployment, books: &Books) {
    let client = site.client().await;
    let unsent =
        async || match books.outboxes.lock().values().flatten().find(|it| it.acknowledged_at.is_none()) {
            Some(entry) => Err(format!("{entry:?} is not acknowledged")),
            None => Ok(()),
        };
    site.require("the end of the replay", unsent).await;
    let deposits = read_all(site, &client, DEPOSITS).await.len();
    let booked = async || match read_all(site, &client, BALANCES).await.len() {
        count if count < deposits => Err(format!("{count} of {deposits} deposits are booked")),
        _ => Ok(()),
    };
    site.require("the last balance", booked).await;
}

pub async fn last_site(site: &Deployment, books: &Books) {
    let client = site.client().await;
    let deposits = read_all(site, &client, DEPOSITS).await;
    let made = Vec::from_iter(books.outboxes.lock().values().flatten().map(|it| it.deposit));
    let present = require_once_in_order(books, &deposits);
    let lost =
        Vec::from_iter(made.iter().filter(|it| stream_of(it.teller) == DEPOSITS && !present.contains(it)));
    assert!(lost.is_empty(), "the replay has not filled in {lost:?}");
    assert_eq!(require_right_balances(site, &client, books, &deposits).await, deposits.len());
    require_whole_transfers(site, &client, books, Duration::MAX).await;

    let receipts = read_all(site, &client, RECEIPTS).await;
    require_once_in_order(books, &receipts);
    let (cut, saved) = &*books.last_restore.lock();
    let again = receipts.iter().find(|it| !it.is_before(cut) && saved.contains(&identify(books, it)));
    assert!(again.is_none(), "the replay has brought back a receipt that retention had dropped: {again:?}");
}

fn require_once_in_order(books: &Books, events: &[StoredEvent]) -> BTreeSet<Deposit> {
    let (mut all, mut last) = (BTreeSet::new(), BTreeMap::new());
    for event in events {
        let deposit = identify(books, event);
        assert!(all.insert(deposit), "{deposit:?} is there twice");
        assert!(
            last.insert((deposit.teller, event.key()), deposit) < Some(deposit),
            "{deposit:?} is out of order"
        );
    }
    all
}

/// The stage's output, state and position must be of one and the same deposits. Gives how many those are.
async fn require_right_balances(
    site: &Deployment,
    client: &Client,
    books: &Books,
    deposits: &[StoredEvent],
) -> usize {
    let outputs = read_all(site, client, BALANCES).await;
    let Some(group) = site.finish("listing groups", client.groups()).await.pop() else {
        assert!(outputs.is_empty(), "the stage has output, and no group");
        return 0;
    };
    let (mut due, mut found) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for event in deposits.iter().filter(|it| it.is_before(&group.position.places)) {
        let ((deposit, _), account) = (Deposit::decode(event.payload()), due.entry(event.key()).or_default());
        account.push((deposit, deposit.added_to(account.last().map_or(0, |it: &(_, u64)| it.1))));
    }
    for event in &outputs {
        let (deposit, balance) = Deposit::decode(event.payload());
        found.entry(event.key()).or_default().push((deposit, balance_in(balance)));
    }
    assert!(found == due, "the stage's output is not that of the deposits before its position");
    for account in
        (0..books.accounts).map(u32::to_le_bytes).filter(|_| group.changelog.is_some() || !due.is_empty())
    {
        let state =
            site.finish("a look-up", client.state_of(BALANCES, account)).await.and_then(|it| it.value);
        let last = due.get(&account[..]).and_then(|it| it.last()).map(|it| it.1);
        assert_eq!(state.map(|it| balance_in(&it)), last, "the balance of {account:?}");
    }
    outputs.len()
}

async fn require_whole_transfers(site: &Deployment, client: &Client, books: &Books, covers: Duration) {
    let mut events = BTreeMap::<_, usize>::new();
    for side in SIDES {
        read_all(site, client, side)
            .await
            .iter()
            .for_each(|it| *events.entry(balance_in(it.payload())).or_default() += 1);
    }
    assert!(events.values().all(|it| *it == 6), "part of a transfer is there: {events:?}");
    for (number, committed_at) in (0..).zip(books.transfers.lock().iter()) {
        assert!(
            committed_at.is_none_or(|at| at >= covers) || events.contains_key(&number),
            "transfer {number} is lost"
        );
    }
}
