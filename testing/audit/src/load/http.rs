//! A writer and a reader that use only the HTTP API, and send each request to any host.

use anabranch_client::{CommitNumber, Error, KeyRange, Offset, Result, SegmentId};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use reqwest::Response;
use serde::Deserialize;

use super::actor::{Actor, Life};
use super::api::{Api, unknown};
use super::readers::open;
use crate::event::{Author, EventId, Topic};
use crate::record::{Answer, Fact, ReaderId, Request, Sighting};

/// Repeats each numbered request until it gets a 200. In between it sends some that have no writer, just once.
pub struct HttpWriter {
    topic: Topic,
    /// The request that is due.
    ids: Vec<EventId>,
}

impl HttpWriter {
    pub fn new(topic: Topic, author: Author) -> Self {
        Self { topic, ids: vec![EventId::first_of(author)] }
    }

    async fn append(&self, life: &mut Life, api: &Api, ids: &[EventId], query: &str) -> Result<()> {
        let is_spoiled = query.is_empty() && life.one_in(8);
        let askings: Vec<_> = ids.iter().map(|&id| life.ask(Request::Write(id))).collect();
        ids.iter().for_each(|&id| life.give(id, self.topic, None));
        let result = api.append(api.any_host(), ids, query, is_spoiled).await.map(drop);
        for asking in askings {
            // Whatever the answer to a spoiled batch, none of it may be stored.
            let answer = if is_spoiled { Err(Error::Invalid(String::new())) } else { result.clone() };
            asking.answer(answer, |()| Answer::Done).ok();
        }
        result
    }
}

impl Actor for HttpWriter {
    fn name(&self) -> String {
        format!("HTTP writer to {:?}", self.topic)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let api = Api::of(life, self.topic.name(&life.shared.prefix));
        let writer = api.open_writer(&format!("author-{}", self.ids[0].author.0)).await?;
        let some = |life: &mut Life, first: EventId| {
            let count = if life.rng.bool() { 1 } else { life.rng.usize(2..20) };
            first.onwards().take(count).collect::<Vec<_>>()
        };
        loop {
            life.pause(10..100).await;
            let (began, first) = (life.now(), self.ids[0]);
            if life.one_in(3) {
                let ids = some(life, EventId::first_of(life.shared.new_author()));
                self.append(life, &api, &ids, "").await.ok();
                continue;
            }
            let query = format!("{writer}&sequence={}", first.number);
            match self.append(life, &api, &self.ids, &query).await {
                Ok(()) if life.one_in(4) => {}
                Ok(()) => {
                    self.ids = some(life, self.ids[self.ids.len() - 1].next());
                    life.progressed(began);
                }
                Err(error) if error.is_refusal() => {
                    life.record(Fact::Stalled { what: format!("an HTTP writer was refused: {error}") });
                    return Err(error);
                }
                Err(_) => {}
            }
        }
    }
}

/// Reads one stream from the head, by pages and by following up to cuts. It resumes from its position.
pub struct HttpReader {
    topic: Topic,
    reader: Option<ReaderId>,
    position: String,
}

#[derive(Deserialize)]
struct Page {
    events: Vec<PagedEvent>,
    position: String,
    done: bool,
}

#[derive(Deserialize)]
struct PagedEvent {
    key: Option<String>,
    key_base64: Option<String>,
    data: Option<String>,
    data_base64: Option<String>,
    stored: Whereabouts,
}

#[derive(Deserialize)]
struct Whereabouts {
    segment: SegmentId,
    offset: Offset,
    commit: Option<CommitNumber>,
}

impl HttpReader {
    pub fn new(topic: Topic) -> Self {
        Self { topic, reader: None, position: "head".into() }
    }

    /// Records the pages of one answer, and tells whether the last was the end.
    async fn take(&mut self, life: &Life, reader: ReaderId, mut response: Response) -> Result<bool> {
        let (mut rest, mut done) = (Vec::new(), false);
        loop {
            let chunk = response.chunk().await.map_err(unknown)?;
            rest.extend_from_slice(chunk.as_deref().unwrap_or(b"\n"));
            while let Some(end) = rest.iter().position(|&byte| byte == b'\n') {
                let line: Vec<_> = rest.drain(..=end).collect();
                if end > 0 {
                    let failure = |_| unknown(String::from_utf8_lossy(&line));
                    done = self.see(life, reader, serde_json::from_slice(&line).map_err(failure)?);
                }
            }
            if chunk.is_none() {
                return Ok(done);
            }
        }
    }

    fn see(&mut self, life: &Life, reader: ReaderId, page: Page) -> bool {
        let bytes = |text: &Option<String>, base64: &Option<String>| {
            text.clone().map(String::into_bytes).or_else(|| BASE64.decode(base64.as_ref()?).ok())
        };
        for run in page.events.chunk_by(|a, b| a.stored.segment == b.stored.segment) {
            let sight = |event: &PagedEvent| {
                let (key, data) =
                    (bytes(&event.key, &event.key_base64), bytes(&event.data, &event.data_base64));
                let (id, key) = life.recognize(&key.unwrap_or_default(), &data.unwrap_or_default())?;
                Some(Sighting { id, key, offset: event.stored.offset, commit: event.stored.commit })
            };
            let events = run.iter().filter_map(sight).collect();
            life.record(Fact::Saw { reader, topic: self.topic, segment: run[0].stored.segment, events });
        }
        self.position = page.position;
        page.done
    }
}

#[derive(Deserialize)]
struct TakenCut {
    cut: String,
}

impl Actor for HttpReader {
    fn name(&self) -> String {
        format!("HTTP reader of {:?}", self.topic)
    }

    async fn live(&mut self, life: &mut Life) -> Result<()> {
        let api = Api::of(life, self.topic.name(&life.shared.prefix));
        let reader =
            *self.reader.get_or_insert_with(|| open(&life.shared, Some(self.topic), KeyRange::ALL, None));
        loop {
            let [host, other] = [(); 2].map(|()| api.any_host());
            let query = format!("from={}&limit={}", self.position, life.rng.u32(1..3000));
            let asked = life.now();
            let (path, cut_given) = if life.rng.bool() {
                let response = api.cut(other).await?;
                let TakenCut { cut } =
                    serde_json::from_slice(&response.bytes().await.map_err(unknown)?).map_err(unknown)?;
                (format!("follow?{query}&until={cut}"), Some(life.now()))
            } else {
                (format!("events?{query}"), None)
            };
            let response = api.get(host, &path).await.inspect_err(|error| {
                if error.is_refusal() {
                    life.record(Fact::Unreadable { why: format!("over HTTP: {error}") });
                }
            })?;
            if self.take(life, reader, response).await? {
                let answered = cut_given.unwrap_or(life.now());
                life.record(Fact::Reached { reader, asked, answered, whole: false });
                life.pause(0..300).await;
            }
            life.progressed(asked);
        }
    }
}
