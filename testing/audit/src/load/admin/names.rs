//! Uses one writer's name again and again, each time from number 1 and with new events, and forgets it in between.

use anabranch_client::{
    Grant, Position, Principal, Result, Right, ScalePlan, Sequence, Start, Stream, WriteCounts,
};

use super::{Subject, answer_each};
use crate::admin::Period;
use crate::event::EventId;
use crate::load::actor::{Actor, Life};
use crate::load::api::Api;
use crate::record::{Answer, Fact, Request};

const NAME: &str = "reused";

pub struct NameReuser {
    subject: Subject,
    over_http: bool,
    /// It writes as a client of its own, and has that client freed instead of forgetting the name.
    frees_client: bool,
    /// How far the stream has been listed.
    listed: Option<Position>,
}

impl NameReuser {
    pub fn new(subject: Subject, over_http: bool) -> Self {
        Self { subject, over_http, frees_client: false, listed: None }
    }

    pub fn freeing_its_client(subject: Subject) -> Self {
        Self { frees_client: true, ..Self::new(subject, false) }
    }

    /// Returns the stream as the name's next user has it.
    async fn forget(&self, life: &Life, api: &Api, stream: &Stream) -> Result<Stream> {
        if self.frees_client {
            return self.renew_client(life, stream).await;
        }
        let asking = life.ask(Request::Forget);
        let forgotten =
            if self.over_http { api.forget(NAME).await } else { stream.forget_writer(NAME).await };
        asking.answer(forgotten, |()| Answer::Done).map(|()| stream.clone())
    }

    async fn renew_client(&self, life: &Life, stream: &Stream) -> Result<Stream> {
        let (administrator, name) = (life.administrator().await?, self.subject.name(life, "client"));
        let grants = vec![Grant { right: Right::Write, prefix: stream.name().to_string() }];
        let principal = Principal { client: name.parse()?, grants };
        for token in administrator.tokens().await? {
            if token.principal.client == principal.client && !token.revoked {
                administrator.revoke_token(token.id).await?;
            }
        }
        let asking = life.ask(Request::Forget);
        asking.answer(administrator.free_client(&name, true).await, |()| Answer::Done)?;
        let token = administrator.create_token(principal).await?;
        life.connect_with(Some(&token)).await?.stream(&stream.name().to_string()).await
    }

    async fn write(&self, life: &Life, api: &Api, stream: &Stream, ids: &[EventId]) -> Result<WriteCounts> {
        if self.over_http {
            let query = format!("{}&sequence={}", api.open_writer(NAME).await?, ids[0].number);
            let askings = life.ask_each(ids, Request::Write);
            return answer_each(askings, api.append(api.any_host(), ids, &query, false).await);
        }
        let (mut writer, askings) = (stream.named_writer(NAME).await?, life.ask_each(ids, Request::Write));
        for id in ids {
            writer.write(Sequence(id.number.into()), id.key().bytes(), id.payload()).await.ok();
        }
        answer_each(askings, writer.flush().await.map(|()| writer.counts()))
    }
}

impl Actor for NameReuser {
    const IS_ADMINISTRATOR: bool = true;

    fn name(&self) -> String {
        format!("reuser of a name {}", self.subject.0.0)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let (began, stream) = (life.now(), self.subject.stream(life, "named", 2).await?);
        let api = Api::of(life, stream.name().to_string());
        let own = self.forget(life, &api, &stream).await?;

        let (mut next, mut written) = (EventId::first_of(life.shared.new_author()), Vec::new());
        for _ in 0..life.rng.u8(1..4) {
            life.pause(0..300).await;
            // It replays some, as after a restart. After an error it gives up, and leaves the rest in doubt.
            let from = life.rng.usize(..=written.len());
            written.extend(life.some(&mut next));
            let (asked, events) = (life.now(), written[from..].to_vec());
            let WriteCounts { stored, skipped } = self.write(life, &api, &own, &events).await?;
            life.record(Fact::Counted { events, asked, stored, skipped });
        }
        if life.one_in(10) {
            stream.scale(ScalePlan::To(life.rng.u32(1..4))).await?;
        }
        let from = self.listed.clone().map_or(Start::Head, Start::At);
        self.listed = Some(life.list(&stream, from, Period::NameUse, next.author).await?);
        life.progressed(began);
        Ok(())
    }
}
