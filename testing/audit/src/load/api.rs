//! One stream's part of the HTTP API. Its errors are of the kinds that the statuses stand for.

use std::fmt::Write as _;
use std::sync::Arc;
use std::time::Duration;

use anabranch_client::{Error, Result, Retention, Secret, WriteCounts};
use base64::prelude::{BASE64_STANDARD as BASE64, Engine};
use reqwest::{Certificate, Method, Request, Response};
use serde_json::{Value, json};

use super::actor::{Life, Shared, Temper};
use super::late::{Fate, Picker};
use crate::event::EventId;
use crate::record::Answer;

/// Twice as long as a host holds a request, or leaves a follower without a page.
const LONGEST_SILENCE: Duration = Duration::from_secs(30);

pub struct Api {
    client: reqwest::Client,
    ca: Option<Certificate>,
    urls: Vec<String>,
    stream: String,
    token: Option<Secret>,
    /// Without one, no request arrives late.
    picker: Option<Arc<Picker>>,
}

impl Api {
    pub fn new(shared: &Shared, stream: String, token: Option<Secret>, patience: Duration) -> Self {
        #[expect(
            deprecated,
            reason = "the provider with post-quantum key exchange needs more than a C compiler"
        )]
        rustls::crypto::ring::default_provider().install_default().ok();
        let ca = shared.access.ca.as_ref().map(|ca| std::fs::read(ca).expect("it has been read before"));
        let ca = ca.map(|pem| Certificate::from_pem(&pem).expect("it has been used before"));
        let scheme = if ca.is_some() { "https" } else { "http" };
        let urls = shared.access.http.iter().map(|host| format!("{scheme}://{host}/v1")).collect();
        Self { client: client(ca.clone(), patience), ca, urls, stream, token, picker: None }
    }

    pub fn of(life: &mut Life, stream: String) -> Self {
        let hasty = (life.temper == Temper::Hasty).then(|| Duration::from_millis(life.rng.u64(10..1500)));
        let api = Self::new(&life.shared, stream, life.shared.token(), hasty.unwrap_or(LONGEST_SILENCE));
        Self { picker: Some(life.picker.clone()), ..api }
    }

    pub fn any_host(&self) -> usize {
        fastrand::usize(..self.urls.len())
    }

    pub async fn get(&self, host: usize, path: &str) -> Result<Response> {
        send(&self.client, self.request(host, Method::GET, &self.path(path), Vec::new())?).await
    }

    pub async fn cut(&self, host: usize) -> Result<Response> {
        send(&self.client, self.request(host, Method::POST, &self.path("cut"), Vec::new())?).await
    }

    /// One event goes as a body, and more as a batch. A spoiled batch ends in a bad line.
    pub async fn append(
        &self,
        host: usize,
        ids: &[EventId],
        query: &str,
        is_spoiled: bool,
    ) -> Result<WriteCounts> {
        let (path, body) = if let ([id], false) = (ids, is_spoiled) {
            (format!("events?key=k%{:02x}&{query}", id.key().0), id.payload())
        } else {
            let mut lines = String::new();
            for id in ids {
                let (key, data) = (BASE64.encode(id.key().bytes()), BASE64.encode(id.payload()));
                writeln!(lines, "{}", json!({"key_base64": key, "data_base64": data})).ok();
            }
            (format!("batch?{query}"), (lines + if is_spoiled { "{" } else { "" }).into())
        };
        let request = self.request(host, Method::POST, &self.path(&path), body)?;
        let response = match query {
            // An append that names no writer is stored as often as it is sent.
            "" => send(&self.client, request).await?,
            _ => self.send_repeatable("HTTP append", request).await?,
        };
        let body = read_json(response).await?;
        let count = |what: &str| body[what].as_u64().expect("the answer has both counts");
        Ok(WriteCounts { stored: count("stored"), skipped: count("skipped") })
    }

    pub async fn create(&self, segments: u32, retention: Retention) -> Result<()> {
        let body = json!({"name": self.stream, "segments": segments, "settings": settings(retention)});
        self.administer("HTTP create", Method::POST, "/streams", Some(body)).await
    }

    pub async fn configure(&self, retention: Retention) -> Result<()> {
        self.administer("HTTP configure", Method::PUT, &self.path("settings"), Some(settings(retention)))
            .await
    }

    pub async fn scale(&self, segments: u32) -> Result<()> {
        self.administer("HTTP scale", Method::POST, &self.path("scale"), Some(json!({"segments": segments})))
            .await
    }

    pub async fn delete(&self) -> Result<()> {
        self.administer("HTTP delete", Method::DELETE, &format!("/streams/{}", self.stream), None).await
    }

    /// Returns the part of a query that names the writer and its generation.
    pub async fn open_writer(&self, name: &str) -> Result<String> {
        let path = self.path(&format!("writer?writer={name}"));
        let request = self.request(self.any_host(), Method::POST, &path, Vec::new())?;
        let opened = read_json(self.send_repeatable("HTTP open writer", request).await?).await?;
        Ok(format!(
            "writer={name}&generation={}",
            opened["generation"].as_str().expect("it has a generation")
        ))
    }

    pub async fn forget(&self, name: &str) -> Result<()> {
        let path = self.path(&format!("writer?{}", self.open_writer(name).await?));
        let request = self.request(self.any_host(), Method::DELETE, &path, Vec::new())?;
        self.send_repeatable("HTTP forget", request).await.map(drop)
    }

    async fn administer(
        &self,
        call: &'static str,
        method: Method,
        path: &str,
        body: Option<Value>,
    ) -> Result<()> {
        let body = body.map(|body| body.to_string().into()).unwrap_or_default();
        let id = self.request_id().await.map_err(|error| Error::Unavailable(error.to_string()))?;
        let request = self.request(self.any_host(), method, &format!("{path}?request_id={id}"), body)?;
        self.send_repeatable(call, request).await.map(drop)
    }

    async fn request_id(&self) -> Result<String> {
        let request = self.request(self.any_host(), Method::POST, "/request-ids", Vec::new())?;
        let issued = read_json(send(&self.client, request).await?).await?;
        Ok(issued["request_id"].as_str().expect("it has an id").into())
    }

    fn path(&self, within: &str) -> String {
        format!("/streams/{}/{within}", self.stream)
    }

    fn request(&self, host: usize, method: Method, path: &str, body: Vec<u8>) -> Result<Request> {
        let url = self.urls.get(host).ok_or(Error::Unavailable("no HTTP address was given".into()))?;
        let mut request = self.client.request(method, format!("{url}{path}")).body(body);
        if let Some(token) = &self.token {
            request = request.bearer_auth(token.reveal());
        }
        Ok(request.build().expect("the address is sound"))
    }

    /// Sends a request that the documents allow to be repeated, and so may also arrive late.
    async fn send_repeatable(&self, call: &'static str, request: Request) -> Result<Response> {
        let Some((picker, fate)) = self.picker.as_ref().and_then(|it| Some((it, it.pick(call)?))) else {
            return send(&self.client, request).await;
        };
        let copy = || request.try_clone().expect("its body is in memory");
        let result = match fate {
            Fate::Held => Err(unknown("the request is held up")),
            Fate::Unanswered => {
                send(&self.client, copy()).await.ok();
                Err(unknown("the answer is lost"))
            }
            Fate::Repeated => Ok(send(&self.client, copy()).await?),
        };
        picker.deliver_later(call, fate, |_| {
            let (ca, request) = (self.ca.clone(), copy());
            async move {
                let result = send(&client(ca, LONGEST_SILENCE), request).await;
                result.as_ref().map_or_else(Answer::from, |_| Answer::Done)
            }
        });
        result
    }
}

fn client(ca: Option<Certificate>, patience: Duration) -> reqwest::Client {
    let client = reqwest::Client::builder().no_proxy().read_timeout(patience).tls_certs_only(ca);
    client.connect_timeout(patience.min(Duration::from_secs(1))).build().expect("the settings are sound")
}

fn settings(retention: Retention) -> Value {
    json!({"retain_for_s": retention.age.map(|age| age.as_secs()), "retain_bytes": retention.bytes})
}

async fn send(client: &reqwest::Client, request: Request) -> Result<Response> {
    let response = client.execute(request).await.map_err(unknown)?;
    let error = match response.status().as_u16() {
        200..300 => return Ok(response),
        503 => Error::Unavailable,
        504 => Error::Interrupted,
        401 | 403 => Error::Denied,
        _ => Error::Invalid,
    };
    Err(error(response.text().await.unwrap_or_default()))
}

async fn read_json(response: Response) -> Result<Value> {
    serde_json::from_slice(&response.bytes().await.map_err(unknown)?).map_err(unknown)
}

pub fn unknown(error: impl std::fmt::Debug) -> Error {
    Error::Interrupted(format!("{error:?}"))
}
