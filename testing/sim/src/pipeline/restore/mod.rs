//! The `restore` scenario: a bank is backed up in a storm, and its whole site is lost at some moment, storage and all.
//!
//! A site of another size is restored from the backups, in a storm of its own, and the tellers replay their outboxes. That
//! site may be lost too. In the end each deposit must be there once, and every balance must be right.

mod bank;
mod books;
mod judge;
mod vault;

use std::sync::Arc;
use std::time::Duration;

use anabranch_backup::{Assurances, Backup, Progress, Restore, Restored};
use anabranch_client::{Compactor, Force};
use anabranch_registry::RestoreNonce;
use anabranch_registry::records::DeletionClaim;
use anabranch_storage::file_store::{Conditions, MemoryBackend};
use anabranch_world::World;
use fastrand::Rng;
use futures::FutureExt;
use parking_lot::Mutex;

use self::books::Books;
use self::vault::Vault;
use super::{Deployment, Trial, Truth, Tuning, add_host, storage_faults, trouble_storage};
use crate::faults::Victims;
use crate::{Chance, Cluster, Credential, Process, Scenario, Storm};

pub const RESTORE: Scenario = Scenario {
    name: "restore",
    run: |world| run(world, false).boxed_local(),
    must_reach: &[
        "client_entered_base",
        "lost_deposit_replayed",
        "lost_position_refused",
        "restored_by_copying",
        "restored_in_place",
        "state_restored",
        "teller_unlocked",
    ],
    must_reach_in_a_soak: &["backup_overtaken", "earlier_use_refused", "suspended_token_refused"],
};

/// The same, but the site has no backup, and keeps its log servers' disks and its storage. Nothing acknowledged may be lost.
pub const OFFLINE: Scenario = Scenario {
    name: "offline",
    run: |world| run(world, true).boxed_local(),
    must_reach: &["offline_without_a_folder", "restored_by_copying", "restored_in_place", "state_restored"],
    must_reach_in_a_soak: &[],
};

/// The `pipeline` scenario, cut short in its storm. Its history is judged against a site that is restored from what is left.
pub const OFFLINE_PIPELINE: Scenario = Scenario {
    name: "offline-pipeline",
    run: |world| cut_pipeline_short(world).boxed_local(),
    must_reach: &["offline_without_a_folder"],
    must_reach_in_a_soak: &[],
};

async fn cut_pipeline_short(world: World) {
    let (mut rng, vault) = (world.rng(), Vault::empty(&world));
    let mut trial = Trial::start(&world, None, &mut rng).await;
    world.env().timeout(rng.span(Duration::from_secs(20)), trial.weather_storm(&mut rng)).await;
    storage_faults::put_right(&trial.deployment);
    vault.confirm(&trial.deployment.stop_and_back_up(&vault.backend, &mut rng).await);
    destroy(trial.deployment, &mut rng).await;

    (trial.deployment, ..) = restore(&world, &vault, None, &mut rng).await;
    trial.client = trial.deployment.client().await;
    for stream in &mut trial.streams {
        *stream =
            trial.deployment.finish("opening a stream", trial.client.stream(stream.name().as_str())).await;
    }
    let trimmed_until = trial.end_retention().await;
    let (Trial { deployment, client, streams, .. }, history) = (&trial, &trial.play.history);
    let read = async { history.truth_at(streams, history.cut(client, streams).await?).await };
    let trimmed = Some((trial.trimmed().id(), trial.play.workload.retention, trimmed_until));
    history.check(&Truth { trimmed, ..deployment.finish("the last reading", read).await });
}

async fn run(world: World, is_offline: bool) {
    let mut rng = world.rng();
    if rng.one_in(3) {
        world.set_tls(Credential::node());
    }
    let mut site = Deployment::start(&world, draw_tuning(&mut rng)).await;
    let for_token = rng.clone();
    let books = Books::new(&world, site.credential_for("bank", &mut rng).await, &mut rng);
    bank::create_streams(&site, &mut rng).await;

    let mut victims = Victims::default();
    for _ in 0..rng.pick(&[1, 1, 2]) {
        bank::open(&site, &books, &mut rng).await;
        add_compactors(&site);
        let vault = if is_offline { Vault::empty(&world) } else { Vault::open(&site, &books, &mut rng) };
        let witness = world.env().spawn(judge::witness(site.client().await, books.clone()));
        match is_offline {
            true => stop_and_back_up(&site, &vault, victims, &mut rng).await,
            false => await_disaster(&site, &vault, victims, &mut rng).await,
        }
        drop(witness);
        destroy(site, &mut rng).await;
        let (restored, covers);
        victims = Victims::default();
        (site, restored, covers) =
            restore(&world, &vault, rng.bool().then(|| victims.clone()), &mut rng).await;
        if is_offline && world.env().is_secure() {
            // The token went with the registry.
            site.create_token_again("bank", &mut for_token.clone()).await;
        } else if restored.from.suspends_tokens {
            resume_tokens(&site, &books).await;
        }
        judge::restored_site(&site, &books, &restored, covers, &mut rng).await;
        books.rewind_to(covers, &mut rng);
    }

    books.close();
    add_compactors(&site);
    let branches = bank::open(&site, &books, &mut rng).await;
    judge::await_every_balance(&site, &books).await;
    branches.iter().for_each(|it| it.crash());
    restart_hosts(&site).await;
    judge::last_site(&site, &books).await;
    require_nothing_left(&site).await;
}

async fn resume_tokens(site: &Deployment, books: &Books) {
    let is_refused = site.finish("showing a token", books.is_refused(&site.host_addresses())).await;
    assert!(is_refused, "a token works before it is resumed");
    site.world().env().count("suspended_token_refused");
    site.finish("resuming the tokens", site.client().await.resume_all_tokens()).await;
}

fn draw_tuning(rng: &mut Rng) -> Tuning {
    let mut tuning = Tuning::draw(rng);
    tuning.host.max_writers = 1000;
    tuning.controller.compaction.least_segment_bytes = rng.pick(&[1, 500]);
    tuning
}

fn add_compactors(site: &Deployment) {
    for (number, address) in site.host_addresses().into_iter().enumerate() {
        site.cluster.add(&format!("compactor-{number}"), move |env, _| {
            let (host, address) = (format!("host-{number}").parse().expect("it is a name"), address.clone());
            async move { match (Compactor { host, address, max_keys: 1000 }).run(env).await {} }
        });
    }
}

async fn weather(storm: &Storm, site: &Deployment, victims: Victims, mut rng: Rng) {
    tracing::info!(?storm);
    site.world().set_mishap_chance(rng.pick(&[0.0, 0.02, 0.3]));
    tokio::select! {
        biased;
        () = storm.run_with(&site.cluster, victims) => {}
        () = trouble_storage(site, rng.fork()) => {}
        () = add_host(site, storm.length, rng.fork()) => {}
    }
    for _ in 0..2 {
        site.set_storage(Conditions::default()).await;
        site.world().sleep(Duration::from_millis(100)).await;
    }
}

/// Usually the site is lost in the storm. Otherwise the backups must first get going again.
async fn await_disaster(site: &Deployment, vault: &Vault, victims: Victims, rng: &mut Rng) {
    let (world, storm) = (site.world(), Storm::draw(rng));
    world.sleep(rng.span(Duration::from_secs(8))).await;
    let (moment, chance) = ((!rng.one_in(4)).then(|| rng.span(storm.length)), rng.fork());
    let calm = async {
        weather(&storm, site, victims, chance).await;
        let since = vault.calm_down();
        site.require("a backup", async || {
            vault.covers(None).filter(|it| *it >= since).ok_or("none is new".into())
        })
        .await;
    };
    let disaster = async {
        let Some(moment) = moment else { return std::future::pending().await };
        world.sleep(moment).await;
        while vault.covers(None).is_none() {
            world.sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        biased;
        () = calm => {}
        () = disaster => {}
    }
}

async fn stop_and_back_up(site: &Deployment, vault: &Vault, victims: Victims, rng: &mut Rng) {
    let (world, storm) = (site.world(), Storm::draw(rng));
    world.sleep(rng.span(Duration::from_secs(8))).await;
    world.env().timeout(rng.span(storm.length), weather(&storm, site, victims, rng.fork())).await;
    vault.confirm(&site.stop_and_back_up(&vault.backend, rng).await);
}

/// The next site has machines of the same names, with nothing on them.
async fn destroy(site: Arc<Deployment>, rng: &mut Rng) {
    let world = site.world().clone();
    site.cluster.processes().iter().for_each(|it| it.lose_for_good());
    site.cluster.registry.destroy();
    crate::faults::put_right(&site.cluster);
    for Process { node, .. } in site.cluster.processes().iter().map(Arc::as_ref) {
        node.disk().wipe();
    }
    world.env().count("site_lost");
    // This closes its connections, so that a fault on its way to the old file store cannot reach the new one.
    drop(Arc::into_inner(site).expect("nothing else holds the site"));
    let longest_pause = Duration::from_secs(rng.pick(&[0, 1, 30]));
    world.sleep(longest_pause.mul_f64(rng.f64())).await;
}

/// It runs in a storm if it is given `victims`. Also gives a time before which all that was acknowledged must be in the backup.
async fn restore(
    world: &World,
    vault: &Arc<Vault>,
    victims: Option<Victims>,
    rng: &mut Rng,
) -> (Arc<Deployment>, Restored, Duration) {
    let (is_in_place, tuning, target) = (rng.bool(), draw_tuning(rng), vault.sound_target());
    let listed = anabranch_backup::list(&target).await.expect("the backups can be listed");
    let older = listed.iter().map(|(name, _)| name.number).filter(|it| vault.covers(Some(*it)).is_some());
    let number = rng.choice(Vec::from_iter(older)).filter(|_| !is_in_place && rng.one_in(3));
    for (name, _) in listed {
        let backup =
            Backup::read(&target, name).await.expect("an index is intact").expect("nothing prunes now");
        let problems = anabranch_backup::verify(&target, &backup, &Progress::default()).await;
        assert!(
            problems == Ok(Vec::new()) || !vault.has_confirmed(name),
            "{name} is not whole: {problems:?}"
        );
    }
    let contents = target.contents().await.expect("the vault can be listed");
    let heir = Backup::find(&target, &contents, number).await.expect("there is a backup").heir();

    let cluster = Cluster::start_without_init(world, tuning.shape.clone());
    let storage = if is_in_place { vault.backend.clone() } else { MemoryBackend::default() };
    let site = Deployment::on_storage(storage, cluster.clone(), tuning);
    // This makes the restore come to the id that the simulator has drawn.
    site.finish("drawing an id", site.registry().put("nonce", &RestoreNonce(heir.0 ^ cluster.id.0))).await;
    vault.serve(&cluster);
    if number.is_none() {
        vault.add_pruner(&cluster);
    }
    let outcome = add_restorer(&site, number, is_in_place);
    for _ in 0..rng.pick(&[0, 0, 3, 10]) {
        world.sleep(rng.span(cluster.conditions.latency * 100)).await;
        let (victim, restorer) =
            (rng.pick(&cluster.processes()), cluster.processes().pop().expect("it was added"));
        let victim = rng.pick(&[victim, restorer]);
        victim.crash();
        victim.start();
    }
    site.finish("creating the cluster", site.registry().cluster()).await;
    if let Some(victims) = victims {
        weather(&Storm::draw(rng), &site, victims, rng.fork()).await;
    }
    let restored =
        site.require("the end of the restore", async || outcome.lock().clone().ok_or("it runs".into())).await;
    world.env().count(if is_in_place { "restored_in_place" } else { "restored_by_copying" });
    assert_eq!(restored.cluster, cluster.id);
    let is_done = |it: &Arc<Process>| ["restorer", vault::PRUNER, vault::VAULT].contains(&it.node.name());
    cluster.processes().into_iter().filter(is_done).for_each(|it| cluster.remove(&it));
    (site, restored, vault.covers(number).expect("some backup was confirmed"))
}

fn add_restorer(site: &Deployment, backup: Option<u64>, is_in_place: bool) -> Arc<Mutex<Option<Restored>>> {
    let (outcome, copies, file_stores) =
        (Arc::new(Mutex::new(None)), site.tuning.shape.copies, site.file_stores());
    // The scribblers reuse their name.
    let assurances =
        Assurances { names_never_reused: false, keep_tokens: site.cluster.id.0.is_multiple_of(2) };
    let reported = outcome.clone();
    site.cluster.add("restorer", move |env, registry| {
        let storage = (!is_in_place).then(|| vault::target_at(&env, &file_stores));
        let (target, client, progress) = (Vault::target(&env), Default::default(), Progress::default());
        let (restore, outcome) = (
            Restore {
                target,
                backup,
                storage,
                is_unverified: false,
                assurances,
                registry,
                copies,
                client,
                progress,
            },
            reported.clone(),
        );
        async move {
            match restore.run().await {
                Ok(restored) => *outcome.lock() = Some(restored),
                Err(error) => return assert!(!error.is_refusal(), "the restore was refused: {error}"),
            }
            std::future::pending().await
        }
    });
    outcome
}

/// Gives each new owner time to delete what it takes for garbage.
async fn restart_hosts(site: &Deployment) {
    for host in site.hosts() {
        host.crash();
        host.start();
    }
    // A claim names the log servers' boots, and one may yet restart itself because of the storm.
    let starts = || Some(site.cluster.log_servers.iter().map(|it| it.starts()).sum::<u64>());
    let mut claimed_at = None;
    while claimed_at != starts() {
        claimed_at = starts();
        site.finish("a claim", DeletionClaim::make(&site.registry(), false)).await;
        site.world().sleep(Duration::from_secs(3) + 2 * site.tuning.host.collect_interval).await;
    }
}

/// What only older backups needed must go too, if the vault has been promoted.
async fn require_nothing_left(site: &Deployment) {
    let client = site.client().await;
    for name in bank::STREAMS.into_iter().chain([bank::SCRATCH]) {
        if let Some(stream) = site.finish("opening a stream", client.stream(name).map(|it| Ok(it.ok()))).await
        {
            site.finish("deleting a stream", stream.delete_with(Force::Yes)).await;
        }
    }
    let is_empty = async || {
        let objects = Vec::from_iter(site.objects().into_keys().filter(|it| it.contains("/stream-")));
        objects.is_empty().then_some(()).ok_or(format!("{objects:?} remain"))
    };
    site.require("an empty store", is_empty).await;
    for alarm in ["foreign_objects_found", "objects_missing"] {
        assert_eq!(site.world().count(alarm), 0, "{alarm}");
    }
}
