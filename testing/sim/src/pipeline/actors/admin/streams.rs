//! Turns retention and autoscaling on and off, sets a stream's size, and deletes a stream under its own writer.

use anabranch_client::ScalePlan;
use anabranch_model::{Error, Result, Retention, StreamSettings};

use super::super::super::workload::{DOOMED, MANAGED, TRIMMED};
use super::Actor;
use crate::Chance;

impl Actor {
    /// It reads what it writes, so that the history knows which side of a later head each event is on.
    pub(super) async fn configure(&mut self) -> Result<()> {
        let (play, history) = (self.play.clone(), self.play.history.clone());
        let any = self.rng.pick(&play.workload.streams());
        let name = self.rng.pick(&[TRIMMED, any]);
        let stream = self.open(name).await?;
        let mut settings = play.workload.draw_settings(name, &mut self.rng);
        if self.rng.bool() {
            settings.retention = Retention::default();
        }
        play.administration
            .settings
            .of(name)
            .set(settings, self.impatiently(stream.configure(settings)))
            .await?;
        let from = stream.tail().await?;
        self.write_and_flush(&stream, &mut stream.writer()).await?;
        history.read(&stream, from, stream.tail().await?).await?;
        self.wait().await;
        history.head(&stream).await.map(drop)
    }

    pub(super) async fn resize(&mut self) -> Result<()> {
        let (stream, count) = (self.open(MANAGED).await?, self.rng.u32(1..=4));
        let segments = self.play.administration.segments.of(MANAGED);
        segments.set(count, self.impatiently(stream.scale(ScalePlan::To(count)))).await.map(drop)
    }

    pub(super) async fn recreate(&mut self) -> Result<()> {
        let administration = self.play.administration.clone();
        // No stream comes near this limit. It tells which creation made the stream.
        let retention = Retention { age: None, bytes: Some(self.rng.u64(1 << 40..1 << 60)) };
        let settings =
            StreamSettings { retention, ..self.play.workload.draw_settings(DOOMED, &mut self.rng) };
        self.opened.push(DOOMED);
        let create = self.client.create_stream(DOOMED, self.rng.u32(1..=3), settings);
        let stream = match administration.settings.of(DOOMED).set(settings, self.impatiently(create)).await {
            Err(Error::StreamExists(_)) => self.open(DOOMED).await?,
            created => created.inspect(|stream| administration.see_doomed(stream.id(), settings))?,
        };
        let mut writer = stream.writer();
        self.write_and_flush(&stream, &mut writer).await?;
        if !self.play.is_calm() {
            self.rest().await;
        }
        stream.delete().await?;
        administration.deletions.lock().entry(stream.id()).or_insert(self.play.history.now());
        if self.write_and_flush(&stream, &mut writer).await.is_err() {
            self.env.count("write_failed_after_deletion");
        }
        Ok(())
    }
}
