//! Runs a stage a few times over, deletes its group, and begins again under the same name with new input.

use std::time::Duration;

use anabranch_client::{Error, Position, Result, Start, Step, Stream, WorkerOptions};

use super::Subject;
use crate::admin::{Period, Property};
use crate::event::EventId;
use crate::load::actor::{Actor, Life};

pub struct GroupRecreator(pub Subject);

/// One life of the group. Its input has one segment, so it is read in the order written.
struct Stage {
    input: Stream,
    output: Stream,
    start: Position,
    next: EventId,
}

impl GroupRecreator {
    async fn exists(&self, life: &Life) -> Result<bool> {
        let exists = match life.client.group(&self.0.name(life, "group")).await {
            Err(Error::NotFound(_)) => false,
            found => found.map(|_| true)?,
        };
        life.observe(self.0.setting(Property::Group), exists.into());
        Ok(exists)
    }

    /// Adds to the input, and has a new worker copy all that the group has not.
    async fn run(&self, life: &mut Life, stage: &mut Stage) -> Result<()> {
        let ids = life.some(&mut stage.next);
        life.write(&stage.input, &ids).await?;
        let options = WorkerOptions {
            name: Some("only".into()),
            start: Start::At(stage.start.clone()),
            commit_every: Duration::from_millis(50),
            member_timeout: Duration::from_secs(2),
            ..WorkerOptions::default()
        };
        let (setting, group) = (self.0.setting(Property::Group), self.0.name(life, "group"));
        let mut worker = life.change(setting, 1, stage.input.worker(&group, options)).await?;
        let mut is_through = false;
        while !is_through {
            let Step::Events(events) = worker.step().await? else {
                worker.commit().await?;
                continue;
            };
            for event in events {
                let Some((id, _)) = life.recognize(event.key(), event.payload()) else { continue };
                // An earlier life's input that was in doubt may be stored at any time.
                if id.author == stage.next.author {
                    worker.write(&stage.output, event.key(), event.payload()).await?;
                    is_through |= ids.last() == Some(&id);
                }
            }
        }
        worker.commit().await?;
        worker.leave().await
    }
}

impl Actor for GroupRecreator {
    const IS_ADMINISTRATOR: bool = true;

    fn name(&self) -> String {
        format!("recreator of groups {}", self.0.0.0)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (input, output) =
            (self.0.stream(life, "input", 1).await?, self.0.stream(life, "output", 2).await?);
        let (setting, group) = (self.0.setting(Property::Group), self.0.name(life, "group"));
        while self.exists(life).await? {
            // It is refused until a worker that could not leave has timed out.
            life.change(setting, 0, life.client.delete_group(&group)).await.ok();
            life.pause(0..400).await;
        }
        let (start, copied_from) = (input.tail().await?, output.tail().await?);
        let mut stage = Stage { input, output, start, next: EventId::first_of(life.shared.new_author()) };
        let mut result = Ok(());
        for _ in 0..life.rng.u8(2..5) {
            let began = life.now();
            result = self.run(life, &mut stage).await.inspect(|()| life.progressed(began));
            life.pause(0..500).await;
            self.exists(life).await.ok();
        }
        result?;
        life.list(&stage.output, Start::At(copied_from), Period::GroupLife, stage.next.author).await.map(drop)
    }
}
