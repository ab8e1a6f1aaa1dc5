//! Random orders of a name's uses, forgets, backups, restores, interrupted replays and late requests.
//!
//! The till does as docs/operate/backups.md says. A restore takes any backup of any history. Every use begins with the same
//! event, so only generations tell them apart. Now and then the till opens or forgets its name without a generation, as one
//! that keeps none would, and whatever it is then let write must not be skipped.

use std::collections::BTreeSet;

use anabranch_client::NamedWriter;
use anabranch_model::{GenerationInStream, Sequence};

use super::*;

const NAME: &str = "till";

#[derive(Default)]
struct Use {
    /// One for each history in which it began.
    generations: Vec<GenerationInStream>,
    events: u64,
    is_over: bool,
}

/// What a cluster must have. A backup copies it.
#[derive(Clone, Default)]
struct Model {
    /// Each with its use's index.
    events: BTreeSet<(usize, u64)>,
    current: Option<GenerationInStream>,
    forgotten: BTreeSet<GenerationInStream>,
    /// Of the current generation.
    lock: Option<Lock>,
}

#[derive(Clone, Copy, PartialEq)]
enum Lock {
    Unopened,
    Opened,
}

impl Model {
    fn check(&self, generation: GenerationInStream, outcome: Result<()>) {
        match self.current {
            Some(current) if current == generation => assert_eq!(outcome, Ok(())),
            _ if self.forgotten.contains(&generation) => assert_eq!(outcome, Err(Error::WriterForgotten)),
            None => assert_eq!(outcome, Err(Error::WriterLost)),
            Some(current) => generations::assert_refused(outcome, &format!("as generation {current}.")),
        }
    }
}

fn key(index: usize, number: u64) -> String {
    if number == 1 { "open".into() } else { format!("{index}-{number}") }
}

struct Till {
    uses: Vec<Use>,
    stream: Stream,
    model: Model,
}

impl Till {
    async fn resume(&mut self, generation: GenerationInStream) -> Result<NamedWriter> {
        let resumed = self.stream.resume_writer(NAME, generation).await;
        self.model.check(generation, resumed.as_ref().map(drop).map_err(Error::clone));
        if resumed.is_ok() {
            self.model.lock = self.model.lock.and(Some(Lock::Opened));
        }
        resumed
    }

    /// `None` if the use is forgotten. It goes only by the cluster's answers.
    async fn open(&mut self, index: usize) -> Option<NamedWriter> {
        let mut is_lost = true;
        for generation in self.uses[index].generations.clone() {
            match self.resume(generation).await {
                Ok(writer) => return Some(writer),
                Err(Error::WriterForgotten) => return None,
                Err(error) => is_lost &= error == Error::WriterLost,
            }
        }
        assert!(is_lost, "a replay in order has no way out");
        let writer = self.stream.named_writer(NAME).await.unwrap();
        let generation = writer.generation();
        assert!(self.uses.iter().all(|it| !it.generations.contains(&generation)));
        self.uses[index].generations.push(generation);
        self.model.current = Some(generation);
        Some(writer)
    }

    async fn write(&mut self, writer: &mut NamedWriter, index: usize, number: u64) {
        writer.write(Sequence(number), key(index, number), "event").await.unwrap().await.unwrap();
        self.model.events.insert((index, number));
    }

    async fn forget(&mut self, generation: GenerationInStream) {
        let outcome = self.stream.forget_writer_generation(NAME, generation).await;
        if self.model.current == Some(generation) {
            if self.model.lock == Some(Lock::Unopened) {
                return assert_eq!(outcome, Err(Error::WriterLocked));
            }
            self.model.lock = None;
            self.model.forgotten.extend(self.model.current.take());
        }
        self.model.check(generation, outcome.and(Err(Error::WriterForgotten)));
    }

    /// Sends the latest use without its generation. Only a use that the till itself has begun here is its own to keep apart.
    async fn send_without_generation(&mut self) {
        let index = self.uses.len() - 1;
        let is_own = |it: GenerationInStream| self.uses[index].generations.contains(&it);
        let is_in_order = self.model.current.is_some_and(is_own);
        if self.model.lock.is_some() {
            assert_eq!(self.stream.forget_writer(NAME).await, Err(Error::WriterLocked));
        } else if !is_in_order {
            return;
        }
        match self.stream.named_writer(NAME).await {
            Ok(mut writer) => {
                for number in 1..=self.uses[index].events {
                    self.write(&mut writer, index, number).await;
                }
                self.check().await;
                assert!(self.model.lock.is_none(), "a locked name has opened");
            }
            Err(error) => assert!(error == Error::WriterLocked && self.model.lock.is_some(), "{error}"),
        }
    }

    /// Sends its whole outbox, but dies after so many requests.
    async fn replay(&mut self, mut requests: Range<u32>) -> Option<()> {
        for index in 0..self.uses.len() {
            let Some(mut writer) = self.open(index).await else { continue };
            for number in 1..=self.uses[index].events {
                requests.next()?;
                self.write(&mut writer, index, number).await;
            }
            if self.uses[index].is_over {
                requests.next()?;
                self.forget(writer.generation()).await;
            }
        }
        Some(())
    }

    async fn catch_up(&mut self) {
        self.replay(0..u32::MAX).await.unwrap();
        let wanted: u64 = self.uses.iter().map(|it| it.events).sum();
        assert_eq!(self.model.events.len() as u64, wanted, "a replay has left events out");
    }

    async fn check(&self) {
        let mut found = keys_from(&self.stream, Start::Head).await.unwrap();
        let mut wanted = Vec::from_iter(self.model.events.iter().map(|it| key(it.0, it.1).into_bytes()));
        found.sort();
        wanted.sort();
        assert_eq!(found, wanted);
    }
}

async fn run(world: &World) {
    let mut rng = world.rng_for("till");
    let mut site = Deployment::start(world, tuning(2)).await;
    let mut client = site.client().await;
    let stream = client.create_stream("tills", rng.u32(1..=4), Default::default()).await.unwrap();
    let mut till = Till { uses: vec![Use::default()], stream, model: Model::default() };
    let at = |site: &Deployment, folder| {
        Target::new(&world.env(), Arc::new(Subfolder(storage(site), folder)), None)
    };
    let (mut backups, mut standby) = (Vec::new(), None);
    let mut careless = world.rng_for("no generation");
    for step in 0..60 {
        if careless.bool() {
            till.send_without_generation().await;
        }
        let index = rng.usize(..till.uses.len());
        let late = rng.choice(&till.uses[index].generations).copied();
        match (rng.u32(..14), late) {
            (0..3, _) => {
                till.uses.last_mut().unwrap().events += rng.u64(1..=2);
                till.catch_up().await;
            }
            (3..5, _) => {
                till.uses.last_mut().unwrap().is_over = true;
                till.catch_up().await;
                till.uses.push(Use::default());
            }
            (5..7, _) => _ = till.replay(0..rng.u32(..5)).await,
            (7..9, Some(late)) if till.uses[index].events > 0 => {
                if let Ok(mut writer) = till.resume(late).await {
                    till.write(&mut writer, index, rng.u64(1..=till.uses[index].events)).await;
                }
            }
            // To forget the current use once it has opened that is the till's own choice.
            (9, Some(late))
                if till.model.current != Some(late) || till.model.lock == Some(Lock::Unopened) =>
            {
                till.forget(late).await
            }
            (10..12, _) => {
                // A run's first backup has an image of the names, and its later ones add what they have done since.
                if standby.is_none() {
                    let folder = &*format!("location-{step}/").leak();
                    let run =
                        Run::start(&client, &at(&site, folder), Kind::Standby, &Progress::default()).await;
                    standby = Some((folder, run.unwrap()));
                }
                let (folder, run) = standby.as_mut().unwrap();
                backups.push((*folder, run.back_up().await.unwrap().backup, till.model.clone()));
            }
            (12.., _) if !backups.is_empty() => {
                let (folder, backup, model) = rng.choice(&backups).unwrap();
                (standby, site) = (None, replace(&site, backup.heir(), 2).await);
                let (backup, storage) = (Some(backup.name.number), Some(target(&site)));
                let restore = Restore { target: at(&site, folder), backup, storage, ..promotion(&site) };
                site.finish("the restore", restore.run()).await;
                client = site.client().await;
                (till.stream, till.model) = (client.stream("tills").await.unwrap(), model.clone());
                till.model.lock = till.model.current.and(Some(Lock::Unopened));
            }
            _ => {}
        }
        till.check().await;
    }
    till.catch_up().await;
    till.check().await;
}

#[test]
fn each_event_of_a_reused_name_is_stored_once_in_any_order_of_restores_replays_and_late_requests() {
    for seed in 1..=12 {
        World::run(seed, async |world| run(&world).await);
    }
}
