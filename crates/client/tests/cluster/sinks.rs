//! Sinks that keep their positions in a database, which here is a value behind a lock.

use std::sync::Arc;

use anabranch_client::{
    Client, Error, Force, ResetOptions, ResetTo, Result, Retention, ScalePlan, Sink, SinkOptions, Start,
    StoredEvent, StreamSettings,
};
use anabranch_platform::Env;
use parking_lot::Mutex;

use crate::cluster::whole_starts::truncate;
use crate::events::{require_exactly, write};
use crate::rig::{Cluster, run};
use crate::{MILLISECOND, SECOND};

const SLOTS: usize = 5;

#[derive(Clone, Default)]
struct Database {
    rows: [String; SLOTS],
    events: Vec<StoredEvent>,
}

fn options() -> SinkOptions {
    SinkOptions {
        slots: SLOTS as u32,
        max_batch_events: 20,
        member_timeout: SECOND * 2,
        ..SinkOptions::default()
    }
}

/// One transaction in five is rolled back.
async fn work(env: Env, client: Client, database: Arc<Mutex<Database>>, start: Start) -> Result<()> {
    let mut sink = client.stream("in").await?.sink("ledger", SinkOptions { start, ..options() }).await?;
    loop {
        let slots = sink.ready().await?;
        env.sleep(MILLISECOND * 50).await;
        let mut database = database.lock();
        let batch = sink.advance(&Vec::from_iter(slots.iter().map(|&slot| &database.rows[slot as usize])))?;
        if !env.random().is_multiple_of(5) {
            database.events.extend(batch.events);
            slots
                .iter()
                .zip(batch.positions)
                .for_each(|(&slot, position)| database.rows[slot as usize] = position);
        }
    }
}

#[test]
fn a_database_gets_each_event_once_through_rollbacks_pauses_crashes_scales_and_its_own_restore() {
    run(4, async |cluster| {
        let (world, mut rng) = (&cluster.world, cluster.world.rng());
        let (input, database) = (cluster.stream("in", 2).await, Arc::<Mutex<Database>>::default());
        let start = async |name| {
            world.node(name).crash();
            let env = world.node(name).env();
            let work = work(env.clone(), cluster.client(name).await, database.clone(), Start::Unspecified);
            env.spawn(async { work.await.unwrap() }).detach();
            world.sleep(SECOND / 2).await;
        };
        let (names, mut backup) = (["ann", "bob", "cy"], Database::default());
        for name in names {
            start(name).await;
        }
        for round in 0..24 {
            write(&input, round * 200..(round + 1) * 200).await;
            world.sleep(MILLISECOND * rng.u32(..300)).await;
            let name = names[rng.usize(..3)];
            match round % 6 {
                0 => start(name).await,
                1 => drop(input.scale(ScalePlan::To(rng.u32(1..8))).await.unwrap()),
                2 => *database.lock() = backup.clone(),
                3 => backup = database.lock().clone(),
                _ => {
                    world.node(name).pause();
                    world.sleep(SECOND * 5).await;
                    world.node(name).resume();
                    world.sleep(SECOND / 2).await;
                }
            }
        }
        world.sleep(SECOND * 60).await;
        require_exactly(&database.lock().events, 0..24 * 200);
        assert!(world.count("member_rejoined") > 0);
        assert_eq!(cluster.client("admin").await.group("ledger").await.unwrap().lag_bytes, 0);
    });
}

#[test]
fn rows_that_are_not_a_sinks_own_are_refused() {
    run(1, async |cluster| {
        let mut sink = cluster.stream("in", 2).await.sink("ledger", options()).await.unwrap();
        assert_eq!(sink.ready().await.unwrap(), [0, 1, 2, 3, 4]);
        let mut rows = sink.advance(&[""; SLOTS]).unwrap().positions;
        assert!(matches!(sink.advance(&rows[1..]), Err(Error::Invalid(_))));
        rows.reverse();
        assert!(matches!(sink.advance(&rows), Err(Error::Invalid(_))));
        assert!(sink.advance(&["nonsense"; SLOTS]).is_err());
    });
}

#[test]
fn empty_rows_stand_for_the_tail_as_it_was_when_the_group_was_made() {
    run(1, async |cluster| {
        let (input, env) = (cluster.stream("in", 2).await, cluster.world.node("ann").env());
        write(&input, 0..50).await;
        drop(input.sink("ledger", SinkOptions { start: Start::Tail, ..options() }).await.unwrap());
        write(&input, 50..100).await;
        // The second time, the database is empty though the group has moved on.
        for start in [Start::Tail, Start::Unspecified] {
            let database = Arc::<Mutex<Database>>::default();
            let work = work(env.clone(), cluster.client("ann").await, database.clone(), start);
            assert_eq!(env.timeout(SECOND * 60, work).await, None);
            require_exactly(&database.lock().events, 50..100);
        }
    });
}

/// Runs transactions for ten seconds, and gives their events.
async fn fill(cluster: &Cluster, sink: &mut Sink, rows: &Mutex<Vec<String>>) -> Result<Vec<StoredEvent>> {
    let (env, mut events) = (cluster.world.env(), Vec::new());
    let end = env.now() + SECOND * 10;
    while let Some(slots) = env.timeout(end.saturating_duration_since(env.now()), sink.ready()).await {
        let (slots, mut rows) = (slots?, rows.lock());
        let batch = sink.advance(&Vec::from_iter(slots.iter().map(|&slot| &rows[slot as usize])))?;
        slots.iter().zip(batch.positions).for_each(|(&slot, position)| rows[slot as usize] = position);
        events.extend(batch.events);
    }
    Ok(events)
}

fn empty_rows() -> Mutex<Vec<String>> {
    Mutex::new(vec![String::new(); 32])
}

#[test]
fn a_worker_with_another_number_of_slots_is_refused_beside_the_first() {
    run(1, async |cluster| {
        let input = cluster.stream("in", 2).await;
        write(&input, 0..50).await;
        for (first, second) in [(16, 32), (32, 16)] {
            let (group, rows) = (format!("of-{first}"), empty_rows());
            let join = async |slots| input.sink(&group, SinkOptions { slots, ..options() }).await.unwrap();
            let mut old = join(first).await;
            require_exactly(&fill(&cluster, &mut old, &rows).await.unwrap(), 0..50);
            let mut new = join(second).await;
            let (old, new) = futures::join!(fill(&cluster, &mut old, &rows), fill(&cluster, &mut new, &rows));
            assert!(matches!(&new, Err(Error::Invalid(why)) if why.contains("number of slots")), "{new:?}");
            assert!(old.unwrap().is_empty());
        }
    });
}

#[test]
fn empty_rows_are_refused_once_retention_has_passed_the_start_until_a_reset_gives_another() {
    run(1, async |cluster| {
        let (input, rows) = (cluster.stream("in", 2).await, empty_rows());
        let mut sink = input.sink("ledger", options()).await.unwrap();
        write(&input, 0..50).await;
        require_exactly(&fill(&cluster, &mut sink, &empty_rows()).await.unwrap(), 0..50);
        truncate(&cluster, &input).await;
        write(&input, 50..60).await;
        for _ in 0..2 {
            assert!(matches!(fill(&cluster, &mut sink, &rows).await, Err(Error::Truncated { .. })));
            assert!(rows.lock().iter().all(String::is_empty));
            sink.leave().await.unwrap();
            sink = input.sink("ledger", options()).await.unwrap();
        }
        sink.leave().await.unwrap();
        cluster.client("admin").await.reset_group("ledger", Default::default()).await.unwrap();
        for group in ["ledger", "new"] {
            let mut sink = input.sink(group, options()).await.unwrap();
            require_exactly(&fill(&cluster, &mut sink, &empty_rows()).await.unwrap(), 50..60);
        }
    });
}

#[test]
fn empty_rows_are_filled_if_retention_has_passed_no_event() {
    run(1, async |cluster| {
        let input = cluster.stream("in", 2).await;
        let mut sink = input.sink("ledger", options()).await.unwrap();
        input.scale(ScalePlan::To(3)).await.unwrap();
        truncate(&cluster, &input).await;
        write(&input, 0..50).await;
        require_exactly(&fill(&cluster, &mut sink, &empty_rows()).await.unwrap(), 0..50);
    });
}

#[test]
fn a_reset_that_is_undone_leaves_a_sinks_start_as_it_was() {
    run(1, async |cluster| {
        let (input, admin) = (cluster.stream("in", 2).await, cluster.client("admin").await);
        let refill = async || {
            let mut sink =
                input.sink("ledger", SinkOptions { start: Start::Tail, ..options() }).await.unwrap();
            let events = fill(&cluster, &mut sink, &empty_rows()).await;
            sink.leave().await.unwrap();
            events
        };
        let reset_and_undo = async |to| {
            for to in [to, ResetTo::Cut(admin.cut(&[&input]).await.unwrap())] {
                admin.reset_group("ledger", ResetOptions { to, ..Default::default() }).await.unwrap();
            }
        };
        write(&input, 0..10).await;
        refill().await.unwrap();
        write(&input, 10..50).await;
        reset_and_undo(ResetTo::Head).await;
        require_exactly(&refill().await.unwrap(), 10..50);

        truncate(&cluster, &input).await;
        write(&input, 50..60).await;
        reset_and_undo(ResetTo::Tail).await;
        let refusal = refill().await.unwrap_err();
        assert!(matches!(refusal, Error::Truncated { .. }) && refusal.to_string().contains("group reset"));
        reset_and_undo(ResetTo::Head).await;
        require_exactly(&refill().await.unwrap(), 50..60);
    });
}

#[test]
fn a_reset_to_a_tail_that_is_also_the_head_leaves_a_sinks_start_lost() {
    run(1, async |cluster| {
        let (input, admin) = (cluster.stream("in", 2).await, cluster.client("admin").await);
        input.sink("ledger", options()).await.unwrap().leave().await.unwrap();
        write(&input, 0..50).await;
        truncate(&cluster, &input).await;
        for to in [ResetTo::Tail, ResetTo::Cut(admin.cut(&[&input]).await.unwrap())] {
            admin.reset_group("ledger", ResetOptions { to, ..Default::default() }).await.unwrap();
        }
        write(&input, 50..60).await;
        let mut sink = input.sink("ledger", options()).await.unwrap();
        assert!(matches!(fill(&cluster, &mut sink, &empty_rows()).await, Err(Error::Truncated { .. })));
    });
}

#[test]
fn empty_rows_are_filled_from_expired_events_that_are_held_for_the_group() {
    run(1, async |cluster| {
        let input = cluster.stream("in", 2).await;
        input.sink("ledger", options()).await.unwrap().leave().await.unwrap();
        let keep_for = async |age| {
            let settings = StreamSettings { retention: Retention { age, bytes: None }, autoscale: None };
            input.configure_with(settings, Force::Yes).await.unwrap();
        };
        write(&input, 0..50).await;
        let beginning = input.head().await.unwrap();
        keep_for(Some(SECOND)).await;
        while input.head().await.unwrap() == beginning {
            cluster.world.sleep(SECOND).await;
        }
        keep_for(None).await;
        let mut sink = input.sink("ledger", options()).await.unwrap();
        require_exactly(&fill(&cluster, &mut sink, &empty_rows()).await.unwrap(), 0..50);
    });
}

#[test]
fn a_worker_that_was_paused_while_its_group_was_made_anew_does_not_store_the_old_start() {
    run(1, async |cluster| {
        let (input, rows) = (cluster.stream("in", 2).await, empty_rows());
        write(&input, 0..50).await;
        let source = cluster.client("ann").await.stream("in").await.unwrap();
        let mut old = source.sink("ledger", SinkOptions { start: Start::Tail, ..options() }).await.unwrap();
        old.ready().await.unwrap();
        cluster.world.node("ann").pause();
        cluster.world.sleep(SECOND * 5).await;
        cluster.client("admin").await.delete_group("ledger").await.unwrap();
        let mut new = input.sink("ledger", options()).await.unwrap();
        cluster.world.node("ann").resume();
        *rows.lock() = old.advance(&[""; SLOTS]).unwrap().positions;
        require_exactly(&fill(&cluster, &mut new, &rows).await.unwrap(), 0..50);
        assert!(matches!(old.ready().await, Err(Error::Replaced { .. })));
    });
}

#[test]
fn a_worker_that_was_paused_across_a_reset_fills_emptied_rows_from_the_start() {
    run(1, async |cluster| {
        let (input, database) = (cluster.stream("in", 2).await, Arc::<Mutex<Database>>::default());
        let (node, admin) = (cluster.world.node("ann"), cluster.client("admin").await);
        let work = work(node.env(), cluster.client("ann").await, database.clone(), Start::Unspecified);
        node.env().spawn(async { work.await.unwrap() }).detach();
        for (round, to) in (0..).zip([ResetTo::Head, ResetTo::Tail]) {
            write(&input, round * 200..(round + 1) * 200).await;
            cluster.world.sleep(SECOND / 4).await;
            node.pause();
            cluster.world.sleep(SECOND * 5).await;
            admin.reset_group("ledger", ResetOptions { to, ..Default::default() }).await.unwrap();
            *database.lock() = Database::default();
            node.resume();
            cluster.world.sleep(SECOND * 20).await;
            require_exactly(&database.lock().events, 0..(round + 1) * 200);
        }
    });
}

#[test]
fn a_sink_does_not_move_a_group_that_has_state() {
    run(1, async |cluster| {
        let input = cluster.stream("in", 2).await;
        write(&input, 0..50).await;
        let mut worker = input.worker("ledger", Default::default()).await.unwrap();
        let batch = worker.next_batch().await.unwrap();
        let early = input.sink("ledger", options()).await.map(drop);
        assert!(early.unwrap_err().to_string().contains("is a stage's"));
        for event in batch {
            worker.state().put(event.key(), "1").unwrap();
        }
        worker.finish_batch();
        worker.leave().await.unwrap();
        cluster.world.sleep(SECOND).await;
        let refused = input.sink("ledger", options()).await.map(drop);
        assert!(refused.unwrap_err().to_string().contains("has a stage's state"));
    });
}

#[test]
fn a_sink_whose_rows_were_emptied_takes_its_group_back_before_it_gives_an_event() {
    run(1, async |cluster| {
        let (input, env) = (cluster.stream("in", 1).await, cluster.world.node("ann").env());
        write(&input, 0..50).await;
        let (client, database) = (cluster.client("ann").await, Arc::default());
        let first = work(env.clone(), client.clone(), database, Start::Unspecified);
        assert!(env.timeout(20 * SECOND, first).await.is_none());
        cluster.until(async || client.group("ledger").await.unwrap().members.is_empty()).await;
        assert_eq!(client.group("ledger").await.unwrap().lag_bytes, 0);

        let mut sink = input.sink("ledger", options()).await.unwrap();
        sink.ready().await.unwrap();
        assert!(sink.advance(&[""; SLOTS]).unwrap().events.is_empty());
        sink.ready().await.unwrap();
        assert!(client.group("ledger").await.unwrap().lag_bytes > 0);
    });
}
