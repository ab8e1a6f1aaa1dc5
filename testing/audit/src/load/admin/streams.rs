//! Creates a stream, deletes it under a writer, writes to it at once, and creates it again.

use anabranch_client::{Error, Result, Start, Stream};

use super::settings::{number_of, numbered};
use super::{Subject, answer_each};
use crate::admin::{Period, Property};
use crate::event::EventId;
use crate::load::actor::{Actor, Life};
use crate::load::api::Api;
use crate::record::{Fact, Request};

const WHAT: &str = "recreated";

pub struct StreamRecreator {
    subject: Subject,
    over_http: bool,
    creations: u64,
}

impl StreamRecreator {
    pub fn new(subject: Subject, over_http: bool) -> Self {
        Self { subject, over_http, creations: 0 }
    }

    async fn look(&self, life: &Life) -> Result<Option<Stream>> {
        let (name, setting) = (self.subject.name(life, WHAT), self.subject.setting(Property::Stream));
        let found = life.client.streams().await?.into_iter().find(|stream| stream.name.to_string() == name);
        life.observe(setting, found.as_ref().map_or(0, |found| number_of(found.settings)));
        match found {
            Some(_) => life.client.stream(&name).await.map(Some),
            None => Ok(None),
        }
    }

    async fn create(&mut self, life: &mut Life, api: &Api) -> Result<Stream> {
        self.creations += 1;
        let (name, setting) = (self.subject.name(life, WHAT), self.subject.setting(Property::Stream));
        let (segments, settings) = (life.rng.u32(1..5), numbered(self.creations, None));
        if self.over_http {
            life.change(setting, self.creations, api.create(segments, settings.retention)).await?;
            return life.client.stream(&name).await;
        }
        life.change(setting, self.creations, life.client.create_stream(&name, segments, settings)).await
    }

    async fn delete(&self, life: &Life, api: &Api, stream: &Stream) -> Result<()> {
        let call = async { if self.over_http { api.delete().await } else { stream.delete().await } };
        life.change(self.subject.setting(Property::Stream), 0, call).await
    }

    async fn write(&self, life: &mut Life, api: &Api, stream: &Stream, next: &mut EventId) -> Result<()> {
        let ids = life.some(next);
        if self.over_http && life.rng.bool() {
            let askings = life.ask_each(&ids, Request::WriteByName);
            return answer_each(askings, api.append(api.any_host(), &ids, "", false).await).map(drop);
        }
        life.write(stream, &ids).await
    }
}

impl Actor for StreamRecreator {
    const IS_ADMINISTRATOR: bool = true;

    fn name(&self) -> String {
        format!("recreator of streams {}", self.subject.0.0)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let name = self.subject.name(life, WHAT);
        let api = Api::of(life, name.clone());
        if let Some(stream) = self.look(life).await? {
            self.delete(life, &api, &stream).await?;
        }
        loop {
            let (began, stream) = (life.now(), self.create(life, &api).await?);
            let mut next = EventId::first_of(life.shared.new_author());
            self.write(life, &api, &stream, &mut next).await?;
            life.pause(0..300).await;
            self.look(life).await?.ok_or(Error::NotFound("the stream that was just created".into()))?;
            life.list(&stream, Start::Head, Period::StreamLife, next.author).await?;

            let ids = life.some(&mut next);
            let (deleted, _) = tokio::join!(
                async {
                    // A name that is reported unknown says as much as a deletion's answer.
                    if let Err(error) = self.delete(life, &api, &stream).await
                        && !matches!(life.client.stream(&name).await, Err(Error::UnknownStream(_)))
                    {
                        return Err(error);
                    }
                    life.record(Fact::Deleted { author: next.author, at: life.now() });
                    self.write(&mut life.clone(), &api, &stream, &mut next).await.ok();
                    Ok(())
                },
                life.write(&stream, &ids)
            );
            deleted?;
            life.progressed(began);
            if life.one_in(3) {
                life.pause(0..600).await;
                self.look(life).await?;
            }
        }
    }
}
