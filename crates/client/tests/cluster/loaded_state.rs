//! Stages whose state starts from a stream, or from another group's.

use anabranch_client::{
    Client, Compaction, Error, Event, ResetOptions, Result, ScalePlan, StateOrigin, StateReset, Step, Stream,
    Timestamp, Worker, WorkerOptions,
};

use crate::cluster::keyed_state::{Counter, decode, named, require_counts, streams};
use crate::events::{KEYS, key, read, write};
use crate::rig::{Cluster, run};
use crate::{MILLISECOND, SECOND};

fn from_stream(name: &str, stream: &str) -> WorkerOptions {
    WorkerOptions { state_from: Some(StateOrigin::Stream(stream.parse().unwrap())), ..named(name) }
}

fn from_group(name: &str, group: &str) -> WorkerOptions {
    WorkerOptions { state_from: Some(StateOrigin::Group(group.parse().unwrap())), ..named(name) }
}

/// Each key's balance is `base` plus its number. A value has `bytes` in all.
async fn import(table: &Stream, base: u64, bytes: usize) {
    let mut writer = table.writer();
    for number in 0..KEYS {
        let mut value = (base + number).to_le_bytes().to_vec();
        value.resize(bytes, 0);
        writer.write(key(number), value).await.unwrap();
    }
    writer.flush().await.unwrap();
}

/// Adds one to a key's balance for each event, and writes that.
async fn add_up(client: Client, options: WorkerOptions) -> Result<()> {
    let (mut worker, output) =
        (client.stream("in").await?.worker("counts", options).await?, client.stream("out").await?);
    loop {
        for event in worker.next_batch().await? {
            let balance = decode(worker.state().get(event.key())?.map(|it| it[..8].to_vec())) + 1;
            worker.state().put(event.key(), balance.to_le_bytes())?;
            worker.write(&output, event.key(), balance.to_le_bytes()).await?;
        }
    }
}

async fn balances_of(output: &Stream, number: u64) -> Vec<u64> {
    let own = read(output).await.into_iter().filter(|event| event.key() == key(number));
    own.map(|event| decode(Some(event.payload().to_vec()))).collect()
}

async fn join(cluster: &Cluster, group: &str, sources: &[&Stream], options: WorkerOptions) -> Result<Worker> {
    cluster.client("other").await.worker(group, sources, options).await
}

#[track_caller]
fn require_refusal(joined: Result<Worker>, words: &str) {
    let error = joined.err().expect("it must be refused");
    assert!(error.is_refusal() && error.to_string().contains(words), "{error}");
}

#[test]
fn every_balance_is_loaded_before_any_payment_through_crashes_pauses_scales_and_compaction() {
    run(3, async |cluster| {
        let (world, mut rng) = (&cluster.world, cluster.world.rng());
        let ((input, output), table) = (streams(&cluster).await, cluster.stream("table", 2).await);
        import(&table, 0, 8).await;
        import(&table, 1000, 1 << 20).await;
        cluster.start_compactors();
        table.set_compaction(Some(Compaction { keep_tombstones: SECOND })).await.unwrap();
        let operator = cluster.client("operator").await;
        let start = async |name| {
            world.node(name).crash();
            let options = WorkerOptions { member_timeout: SECOND / 2, ..from_stream(name, "table") };
            (name, world.node(name).env().spawn(add_up(cluster.client(name).await, options)))
        };
        let (names, mut workers) = (["ann", "bob", "cy"], Vec::new());
        let mut rounds_during_load = 0;
        for round in 0..12 {
            let name = names[rng.usize(..3)];
            workers.push(start(name).await);
            world.sleep(MILLISECOND * rng.u32(..60)).await;
            match round % 4 {
                1 => _ = table.scale(ScalePlan::To(rng.u32(1..6))).await.unwrap(),
                2 => {
                    world.node(name).pause();
                    world.sleep(SECOND).await;
                    world.node(name).resume();
                }
                3 => {
                    let machine = rng.usize(..3);
                    cluster.hosts[machine].crash();
                    world.node(&format!("controller-{machine}")).crash();
                    cluster.start_host(machine);
                    cluster.start_controller(machine);
                }
                _ => {}
            }
            rounds_during_load +=
                u32::from(operator.group("counts").await.is_ok_and(|it| it.loading_from.is_some()));
        }
        assert!(rounds_during_load > 0);
        cluster.until(async || read(&output).await.len() as u64 >= KEYS).await;

        // The origin counts no more, however a worker comes back.
        import(&table, 5000, 8).await;
        table.delete().await.unwrap();
        workers.push(start("ann").await);
        write(&input, 0..KEYS).await;
        cluster.until(async || read(&output).await.len() as u64 >= 2 * KEYS).await;
        for number in 0..KEYS {
            assert_eq!(balances_of(&output, number).await, [1001 + number, 1002 + number]);
        }
        let group = operator.group("counts").await.unwrap();
        assert_eq!((group.loading_from, group.changelog.unwrap().as_str()), (None, "state~counts~in"));
    });
}

#[test]
fn a_table_that_is_also_a_source_is_loaded_first_and_then_gives_only_its_later_events() {
    run(2, async |cluster| {
        let ((input, _), table) = (streams(&cluster).await, cluster.stream("table", 3).await);
        import(&table, 1000, 8).await;
        let deletion = Event::tombstone(&mut Default::default(), &key(3), Timestamp(0)).unwrap();
        table.writer().write_event(deletion).await.unwrap().await.unwrap();
        let mut worker =
            join(&cluster, "join", &[&input, &table], from_stream("ann", "table")).await.unwrap();
        table.writer().write("later", "1").await.unwrap().await.unwrap();
        let (mut payments, mut updates) = (0, Vec::new());
        while payments < KEYS || updates.is_empty() {
            let batch = worker.next_batch().await.unwrap();
            for event in &batch {
                if batch.source() == Some(table.name()) {
                    updates.push(event.key().to_vec());
                } else {
                    assert_eq!(worker.state().get(event.key()).unwrap().is_some(), event.key() != key(3));
                    payments += 1;
                }
            }
        }
        assert_eq!(updates, [b"later"]);
    });
}

#[test]
fn a_new_version_goes_on_from_the_state_timers_and_position_of_a_stopped_one() {
    run(2, async |cluster| {
        let ((input, output), extra) = (streams(&cluster).await, cluster.stream("extra", 1).await);
        let mut old = join(&cluster, "v1", &[&input], named("old")).await.unwrap();
        let mut counted = 0;
        while counted < KEYS {
            for event in old.next_batch().await.unwrap() {
                old.state().put(event.key(), 1_u64.to_le_bytes()).unwrap();
                old.write(&output, event.key(), 1_u64.to_le_bytes()).await.unwrap();
                counted += 1;
            }
        }
        old.finish_batch();
        let far = Timestamp(u64::MAX / 2);
        old.state().set_timer(key(5), far).unwrap();
        require_refusal(
            join(&cluster, "counts", &[&input], from_group("new", "v1")).await,
            "stop them first",
        );
        old.leave().await.unwrap();
        write(&input, 0..KEYS).await;
        write(&extra, 0..KEYS).await;

        let mut new = Counter::join_all(&cluster, &["extra", "in"], from_group("new", "v1")).await;
        new.run_for(&cluster, 5).await;
        require_counts(&output, 3).await;
        assert_eq!(new.client.state_of("counts", key(5)).await.unwrap().unwrap().timers, [far]);
        new.client.delete_group("v1").await.unwrap();
        let mut again = Counter::join_all(&cluster, &["extra", "in"], from_group("new", "v1")).await;
        again.run_for(&cluster, 5).await;
        assert_eq!(again.count(5), 3);
    });
}

#[test]
fn a_group_is_kept_stopped_while_its_state_is_copied() {
    run(1, async |cluster| {
        let (input, _) = streams(&cluster).await;
        let mut old = Counter::join(&cluster, named("old")).await;
        old.run_for(&cluster, 3).await;
        old.worker.leave().await.unwrap();
        let copy = input.worker("v2", from_group("new", "counts"));
        let has_begun = async { while old.client.group("v2").await.is_err() {} };
        tokio::select! {
            biased;
            _ = copy => panic!("the load ended before it was seen"),
            () = has_begun => {}
        }
        require_refusal(input.worker("counts", named("old")).await, "must stay stopped");
        assert!(old.client.delete_group("counts").await.is_err());
        input.worker("v2", from_group("new", "counts")).await.unwrap();
        input.worker("counts", named("old")).await.unwrap();
    });
}

#[test]
fn a_load_that_meets_a_bad_event_lets_no_one_take_input_until_that_is_skipped() {
    run(1, async |cluster| {
        let ((input, _), table) = (streams(&cluster).await, cluster.stream("table", 1).await);
        table.writer().write("", "a heading").await.unwrap().await.unwrap();
        import(&table, 1000, 8).await;
        let (heading, operator) = (read(&table).await[0].id(), cluster.client("operator").await);
        require_refusal(
            input.worker("counts", from_stream("ann", "table")).await,
            &format!("--event {heading}"),
        );
        require_refusal(input.worker("counts", named("ann")).await, "is loading its state");
        require_refusal(input.worker("counts", from_stream("ann", "in")).await, "and not from stream in");
        assert!(input.sink("counts", Default::default()).await.is_err());
        assert!(matches!(table.delete().await, Err(Error::InUse(_))));
        assert_eq!(operator.group("counts").await.unwrap().loading_from.as_ref(), Some(table.name()));

        operator.skip_event("counts", heading).await.unwrap();
        let mut ann = Counter::join(&cluster, from_stream("ann", "table")).await;
        ann.run_for(&cluster, 3).await;
        assert_eq!((ann.count(7), operator.group("counts").await.unwrap().skipped), (1008, vec![]));
    });
}

#[test]
fn state_is_loaded_again_once_it_is_cleared_and_never_over_other_state() {
    run(1, async |cluster| {
        let ((input, _), table) = (streams(&cluster).await, cluster.stream("table", 1).await);
        import(&table, 1000, 8).await;
        let mut paused = Counter::join(&cluster, named("paused")).await;
        paused.run_for(&cluster, 3).await;
        paused.client.evict_member("counts", "paused").await.unwrap();
        require_refusal(input.worker("counts", from_stream("ann", "table")).await, "has state already");
        require_refusal(input.worker("other", from_stream("ann", "typo")).await, "typo");
        let clear = ResetOptions { state: Some(StateReset::Clear), ..ResetOptions::default() };
        for _ in 0..2 {
            paused.client.reset_group("counts", clear.clone()).await.unwrap();
            let mut ann = Counter::join(&cluster, from_stream("ann", "table")).await;
            ann.run_for(&cluster, 3).await;
            assert_eq!(ann.count(7), 1008);
            ann.worker.leave().await.unwrap();
        }
        assert!(matches!(paused.run().await, Err(Error::Replaced { .. })));
    });
}

/// One worker is slow to restore, and the other deletes keys in the same segment meanwhile.
#[test]
fn a_changelog_keeps_its_tombstones_for_as_long_as_a_member_restores() {
    run(1, async |cluster| {
        let (input, operator) = (cluster.stream("in", 1).await, cluster.client("operator").await);
        let patient = |name| WorkerOptions { batch_timeout: Some(10_000 * SECOND), ..named(name) };
        // The state has 16 MB, so a pass that no writes have earned comes this long after the last.
        let quiet_wait = 490 * SECOND;
        cluster.world.set_time_limit(2000 * SECOND + 2 * quiet_wait);
        cluster.start_compactors();
        let (mut old, env) = (input.worker("counts", patient("old")).await.unwrap(), cluster.world.env());
        env.timeout(SECOND, old.step()).await;
        old.finish_batch();
        (0..KEYS).for_each(|number| old.state().put(key(number), vec![1; 1 << 18]).unwrap());
        old.commit().await.unwrap();
        let changelog = operator.stream("state~counts~in").await.unwrap();
        let mut new = cluster
            .client("new")
            .await
            .stream("in")
            .await
            .unwrap()
            .worker("counts", patient("new"))
            .await
            .unwrap();
        env.timeout(3 * SECOND, old.step()).await;
        while new.keys().is_empty() {
            env.timeout(MILLISECOND / 100, new.step()).await;
        }
        let own = (0..KEYS).find(|&number| old.state().get(key(number)).is_ok()).unwrap();
        old.finish_batch();
        old.state().delete(key(own)).unwrap();
        old.commit().await.unwrap();
        let has_tombstone = async || read(&changelog).await.iter().any(|event| event.is_tombstone());
        cluster.world.sleep(900 * SECOND + quiet_wait).await;
        assert!(has_tombstone().await);

        assert!(!matches!(env.timeout(5 * SECOND, new.step()).await, Some(Err(_) | Ok(Step::Events(_)))));
        assert!(new.state().scan().all(|found| found.is_ok()));
        cluster.world.sleep(100 * SECOND).await;
        assert!(!has_tombstone().await);
    });
}

#[test]
fn a_new_version_passes_over_what_the_old_one_had_yet_to_skip() {
    run(1, async |cluster| {
        let (input, output) = streams(&cluster).await;
        input.worker("v1", named("old")).await.unwrap().leave().await.unwrap();
        let poison = read(&input).await.remove(7);
        cluster.client("operator").await.skip_event("v1", poison.id()).await.unwrap();
        Counter::join(&cluster, from_group("new", "v1")).await.run_for(&cluster, 5).await;
        let counted = read(&output).await;
        assert!(counted.len() as u64 == KEYS - 1 && counted.iter().all(|event| event.key() != poison.key()));
    });
}
