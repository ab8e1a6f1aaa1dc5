//! Turns a stream's retention on and off. While it is off, the stream is written to and scaled, and must keep everything.

use std::time::Duration;

use anabranch_client::{Result, Retention, ScalePlan, Start, Stream, StreamSettings};

use super::Subject;
use crate::admin::{Period, Property};
use crate::event::EventId;
use crate::load::actor::{Actor, Life};
use crate::load::api::Api;

/// A limit of size that no run comes near. Each call adds its own number to it.
pub const AMPLE_BYTES: u64 = 1 << 40;
const BRIEF: Duration = Duration::from_secs(1);

/// Settings by which the call that made them can be told.
pub fn numbered(number: u64, age: Option<Duration>) -> StreamSettings {
    StreamSettings { retention: Retention { age, bytes: Some(AMPLE_BYTES + number) }, autoscale: None }
}

pub fn number_of(settings: StreamSettings) -> u64 {
    settings.retention.bytes.map_or(0, |bytes| bytes - AMPLE_BYTES)
}

pub struct Configurer {
    subject: Subject,
    over_http: bool,
    calls: u64,
}

impl Configurer {
    pub fn new(subject: Subject, over_http: bool) -> Self {
        Self { subject, over_http, calls: 0 }
    }

    async fn configure(&mut self, life: &mut Life, stream: &Stream, age: Option<Duration>) -> Result<()> {
        self.calls += 1;
        let (setting, settings) = (self.subject.setting(Property::Retention), numbered(self.calls, age));
        if self.over_http {
            let api = Api::of(life, stream.name().to_string());
            return life.change(setting, self.calls, api.configure(settings.retention)).await;
        }
        life.change(setting, self.calls, stream.configure(settings)).await
    }

    async fn scale(&self, life: &mut Life, stream: &Stream) -> Result<()> {
        let (setting, segments) = (self.subject.setting(Property::Segments), life.rng.u32(1..7));
        if self.over_http {
            let api = Api::of(life, stream.name().to_string());
            return life.change(setting, segments.into(), api.scale(segments)).await;
        }
        life.change(setting, segments.into(), stream.scale(ScalePlan::To(segments))).await.map(drop)
    }

    async fn look(&self, life: &Life, stream: &Stream) -> Result<()> {
        let summary = stream.describe().await?.summary;
        life.observe(self.subject.setting(Property::Retention), number_of(summary.settings));
        life.observe(self.subject.setting(Property::Segments), summary.segments.into());
        Ok(())
    }
}

impl Actor for Configurer {
    const IS_ADMINISTRATOR: bool = true;

    fn name(&self) -> String {
        format!("configurer {}", self.subject.0.0)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let stream = self.subject.stream(life, "configured", 2).await?;
        for _ in 0..life.rng.u8(1..4) {
            self.configure(life, &stream, Some(BRIEF)).await.ok();
            life.pause(0..300).await;
            self.look(life, &stream).await.ok();
        }
        self.configure(life, &stream, None).await?;
        let mut next = EventId::first_of(life.shared.new_author());
        // A long period gives retention the time to act on a limit that has come back.
        for _ in 0..if life.one_in(3) { 60 } else { 8 } {
            let (began, ids) = (life.now(), life.some(&mut next));
            let mut result = life.write(&stream, &ids).await;
            if life.one_in(5) {
                result = result.and(self.scale(life, &stream).await);
            }
            life.pause(50..400).await;
            match result.and(self.look(life, &stream).await) {
                Ok(()) => life.progressed(began),
                // The next life has other deadlines.
                Err(_) if life.one_in(4) => break,
                Err(_) => {}
            }
        }
        life.list(&stream, Start::Head, Period::LongRetention, next.author).await.map(drop)
    }
}
