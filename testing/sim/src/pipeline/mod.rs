//! The `pipeline` scenario: the whole store, with real clients at work on it during a storm.
//!
//! Afterwards every client must get on, and every stage must catch up. Then the hosts restart, so that nothing is
//! read from a cache, and the history is judged against all that the streams hold. Last, the streams are emptied,
//! and neither the log servers nor long-term storage may be left holding anything.

mod actors;
mod administration;
mod check;
mod copies;
mod deployment;
mod history;
mod offline;
mod paths;
mod redelivery;
mod register;
mod restore;
mod stateful;
mod storage_faults;
mod ticket_holder;
mod tokens;
mod truth;
mod tuning;
mod workload;

use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Client, Force, Stream};
use anabranch_model::{Retention, StreamSettings};
use anabranch_registry::records::DeletionClaim;
use anabranch_storage::file_store::Conditions;
use anabranch_world::World;
use fastrand::Rng;
use futures::FutureExt;

use self::actors::Play;
pub use self::check::Truth;
pub use self::copies::{COPIES, COPY_STARTED};
pub use self::deployment::Deployment;
use self::history::TakenCut;
pub use self::history::{Author, Draft, EventId, History};
pub use self::redelivery::REDELIVERY;
pub use self::restore::{OFFLINE, OFFLINE_PIPELINE, RESTORE};
pub use self::stateful::STATEFUL;
pub use self::ticket_holder::TicketHolder;
pub use self::tuning::Tuning;
use self::workload::{Extra, MANAGED, TRIMMED, Workload};
use crate::{Auditor, Chance, Process, Scenario, Shape, Storm};

pub const SCENARIO: Scenario = Scenario {
    name: "pipeline",
    run: |world| run(world).boxed_local(),
    must_reach: paths::UNCOMMON,
    must_reach_in_a_soak: paths::RARE,
};

struct Trial {
    deployment: Arc<Deployment>,
    play: Arc<Play>,
    client: Client,
    /// The chain, then any that only administrators use, and last the one with a retention limit.
    streams: Vec<Stream>,
    performers: Vec<Arc<Process>>,
}

async fn run(world: World) {
    let mut rng = world.rng();
    let trial = Trial::start(&world, None, &mut rng).await;
    trial.weather_storm(&mut rng).await;
    trial.await_actors().await;
    let trimmed_until = trial.end_retention().await;
    let cut = trial.await_stages().await;
    trial.performers.iter().for_each(|performer| performer.crash());
    trial.restart_hosts().await;
    trial.judge(cut, trimmed_until).await;
    trial.empty_the_store(&mut rng).await;
    trial.drop_old_numbers().await;
}

async fn trouble_storage(deployment: &Deployment, mut rng: Rng) {
    if rng.bool() {
        return std::future::pending().await;
    }
    loop {
        deployment.world().sleep(Duration::from_millis(rng.up_to(8000, 4))).await;
        let conditions = Conditions {
            write_bytes_per_s: rng.pick(&[None, None, Some(0), Some(2000)]),
            latency: Duration::from_millis(rng.pick(&[0, 0, 50, 3000])),
            outage: rng.one_in(4),
        };
        deployment.set_storage(conditions).await;
    }
}

async fn add_host(deployment: &Deployment, within: Duration, mut rng: Rng) {
    if rng.one_in(4) {
        deployment.world().sleep(within.mul_f64(rng.f64())).await;
        deployment.add_host();
    }
    std::future::pending().await
}

impl Trial {
    async fn start(world: &World, extra: Option<Extra>, rng: &mut Rng) -> Self {
        let has_administrators = extra == Some(Extra::Administrators);
        let mut tuning = Tuning::draw(rng);
        tuning.shape = tuning.shape.with_drawn_zones(world);
        // Administrators double the number of named writers. One with marks in many segments counts twice, and a secure
        // cluster allows that only while more are free than the two that its client holds.
        tuning.host.max_writers *= if has_administrators { 2 } else { 1 };
        tuning.host.max_writers += usize::from(world.env().is_secure());
        if extra == Some(Extra::State) {
            tuning.controller.compaction.least_segment_bytes = rng.pick(&[1, 500]);
        }
        let deployment = Deployment::start(world, tuning).await;
        let workload = Workload::draw(&deployment.tuning.shape, extra, rng);
        tracing::info!(?workload);
        let (client, mut streams) = (deployment.client().await, Vec::new());
        let play = Play::new(workload, History::new(world), deployment.host_addresses(), &deployment.cluster);
        let Play { workload, administration, .. } = &*play;
        for name in workload.streams() {
            let (segments, settings) =
                (rng.u32(1..=workload.most_segments), workload.draw_settings(name, rng));
            let (register, create) =
                (administration.settings.of(name), client.create_stream(name, segments, settings));
            streams.push(deployment.finish("a creation", register.set(settings, create)).await);
        }
        if has_administrators {
            let (register, create) =
                (administration.segments.of(MANAGED), client.create_stream(MANAGED, 1, Default::default()));
            streams.insert(streams.len() - 1, deployment.finish("a creation", register.set(1, create)).await);
        }
        let mut performers = Vec::new();
        for number in 0..workload.clients {
            let (play, name) = (play.clone(), format!("client-{number}"));
            let credential = deployment.credential_for(&name, rng).await;
            performers.push(
                deployment
                    .cluster
                    .add(&name, move |env, _| play.perform(env.with_tls(credential.clone()), number)),
            );
        }
        Self { deployment, play, client, streams, performers }
    }

    async fn weather_storm(&self, rng: &mut Rng) {
        let (deployment, mut storm) = (&self.deployment, Storm::draw(rng));
        let world = deployment.world();
        storm.length *= if rng.one_in(20) { 4 } else { 1 };
        tracing::info!(?storm);
        world.set_mishap_chance(rng.pick(&[0.0, 0.02, 0.3]));
        tokio::select! {
            biased;
            () = storm.run(&deployment.cluster) => {}
            () = trouble_storage(deployment, rng.fork()) => {}
            () = add_host(deployment, storm.length, rng.fork()) => {}
            () = storage_faults::mislead(deployment, storm.length, rng.fork()) => {}
        }
        storage_faults::put_right(deployment);
        deployment.set_storage(Conditions::default()).await;
        // A file store that was paused reads its old connections in any order, so a fault may arrive after its end.
        world.sleep(Duration::from_millis(100)).await;
        deployment.set_storage(Conditions::default()).await;
    }

    async fn await_actors(&self) {
        self.play.calm_down();
        self.deployment.require("a round by every actor", async || self.play.all_finished()).await;
    }

    fn trimmed(&self) -> &Stream {
        self.streams.last().expect("there is one")
    }

    async fn end_retention(&self) -> Duration {
        let (register, settings) = (self.play.administration.settings.of(TRIMMED), StreamSettings::default());
        self.deployment
            .finish("configuring", register.set(settings, self.trimmed().configure(settings)))
            .await;
        self.deployment.world().elapsed()
    }

    /// Gives a cut at which each stage has made at least as many events as it was given, and has fired its timers.
    async fn await_stages(&self) -> TakenCut {
        let (deployment, history) = (&self.deployment, &self.play.history);
        let stages = self.play.workload.stages.len();
        let mut read = Vec::new();
        for stream in &self.streams[..=stages] {
            read.push((deployment.finish("asking for a head", stream.head()).await, 0, 0));
        }
        let mut timers = 0;
        let caught_up = async || {
            let cut = deployment.finish("a cut", history.cut(&self.client, &self.streams)).await;
            for ((from, all, made), (stream, to)) in
                read.iter_mut().zip(self.streams.iter().zip(&cut.positions))
            {
                let reading = history.read(stream, std::mem::replace(from, to.clone()), to.clone());
                let events = deployment.finish("reading", reading).await.events;
                *all += events.len();
                timers += history.notes().timers_added(&events);
                *made += events.iter().filter(|it| history.notes().events[it.0].input.is_some()).count();
            }
            match read.windows(2).position(|pair| pair[1].2 < pair[0].1) {
                Some(at) => Err(format!("stage {at} has made {} events of {}", read[at + 1].2, read[at].1)),
                None if timers > 0 => Err(format!("{timers} timers have not fired")),
                None => Ok(cut),
            }
        };
        deployment.require("the end of the pipeline", caught_up).await
    }

    /// Gives each new owner time to delete what it takes for garbage.
    async fn restart_hosts(&self) {
        for host in self.deployment.hosts() {
            host.crash();
            host.start();
        }
        self.deployment
            .finish("a cut after a restart", self.play.history.cut(&self.client, &self.streams))
            .await;
        self.deployment.world().sleep(2 * self.deployment.tuning.host.collect_interval).await;
    }

    async fn judge(&self, cut: TakenCut, trimmed_until: Duration) {
        let Play { history, workload, administration, .. } = &*self.play;
        let managed = self.streams.iter().find(|stream| stream.name().as_str() == MANAGED);
        let truth = self.deployment.finish("the last reading", history.truth_at(&self.streams, cut)).await;
        let stages = self.streams.windows(2).take(workload.stages.len());
        history.check(&Truth {
            trimmed: Some((self.trimmed().id(), workload.retention, trimmed_until)),
            stages: stages.map(|pair| (pair[0].id(), pair[1].id())).collect(),
            administration: managed.map(|stream| (administration.clone(), stream.id())),
            ..truth
        });
    }

    async fn empty_the_store(&self, rng: &mut Rng) {
        let deployment = &self.deployment;
        let keep_nothing = Retention { age: Some(Duration::ZERO), bytes: None };
        for summary in deployment.finish("listing streams", self.client.streams()).await {
            let empty = async {
                let stream = self.client.stream(summary.name.as_str()).await?;
                match rng.bool() {
                    true => stream.delete_with(Force::Yes).await,
                    false => {
                        stream
                            .configure_with(
                                StreamSettings { retention: keep_nothing, autoscale: None },
                                Force::Yes,
                            )
                            .await
                    }
                }
            };
            deployment.finish("emptying a stream", empty).await;
        }
        self.await_empty_store().await;
    }

    /// Named writers' old numbers outlive retention, and go with their stream.
    async fn drop_old_numbers(&self) {
        let deployment = &self.deployment;
        for summary in deployment.finish("listing streams", self.client.streams()).await {
            let delete =
                async { self.client.stream(summary.name.as_str()).await?.delete_with(Force::Yes).await };
            deployment.finish("deleting a stream", delete).await;
        }
        self.await_empty_store().await;
    }

    /// It may still have the old numbers of the streams that are left.
    async fn await_empty_store(&self) {
        let deployment = &self.deployment;
        let has_stopped = |it: &Arc<Process>| it.starts() > 1 || it.is_lost();
        let (servers, processes) = (&deployment.cluster.log_servers, deployment.cluster.processes());
        let registry_stopped = processes.iter().any(|it| it.node.name() == "registry" && has_stopped(it));
        let half_stopped = 2 * servers.iter().filter(|it| has_stopped(it)).count() >= servers.len();
        // Without a break nothing may be held, and a break needs both of these.
        if half_stopped && (registry_stopped || deployment.controllers.iter().all(has_stopped)) {
            deployment.finish("a claim", DeletionClaim::make(&deployment.registry(), false)).await;
        }
        let is_empty = async || {
            let open = deployment.finish("listing transactions", self.client.transactions()).await;
            let mut objects = Vec::from_iter(deployment.objects().into_keys());
            for summary in deployment.finish("listing streams", self.client.streams()).await {
                objects.retain(|name| !name.contains(&format!("/stream-{}/", summary.id.0 | 1 << 63)));
            }
            (open.is_empty() && objects.is_empty())
                .then_some(())
                .ok_or(format!("{open:?} and {objects:?} remain"))
        };
        deployment.require("an empty store", is_empty).await;
        assert_eq!(deployment.world().count("foreign_objects_found"), 0, "an object was taken for a copy's");
        let (auditor, Shape { budget_bytes, file_bytes, .. }) =
            (Auditor::new(&deployment.cluster), &deployment.tuning.shape);
        deployment.require("room", async || auditor.room_freed(budget_bytes / 2 + file_bytes).await).await;
    }
}
