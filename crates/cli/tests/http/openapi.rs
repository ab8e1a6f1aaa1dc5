//! A caller of the API that checks every answer against the OpenAPI file, and a test that calls all of it.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use anabranch_drills::Site;
use anabranch_processes::Role;
use boon::{Compiler, Schemas};
use serde_json::Value;

use crate::curl::{Reply, curl, get};
use crate::http::{site, url};

static DOCUMENT: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("../../../http/openapi.json")).unwrap());

const NEW_REQUEST_ID: &str = "/paths/~1v1~1request-ids/post";

pub struct Api {
    pub url: String,
    /// More arguments for curl.
    pub flags: Vec<String>,
}

impl Api {
    pub fn at(site: &Site, host: usize) -> Self {
        Self { url: url(site, Role::Host, host), flags: Vec::new() }
    }

    /// `request` is a method, and either a path that begins with `/v1/groups`, or what follows `/v1/streams`.
    #[track_caller]
    pub fn call(&self, request: &str, body: impl AsRef<[u8]>) -> Reply {
        let (method, collection, rest) = split(request);
        let url = format!("{}/v1/{collection}{rest}", self.url);
        let flags = self.flags.iter().map(String::as_str);
        let reply = curl(&flags.chain(["-X", method, &url]).collect::<Vec<_>>(), body.as_ref());
        let described = format!("{}/responses/{}", operation(request), reply.status);
        match DOCUMENT.pointer(&described) {
            _ if reply.status == 0 => {}
            Some(response) if response.get("content").is_none() => assert_eq!(reply.text, ""),
            Some(_) => validate(&described, &reply.content_type, &reply.text),
            None => validate("/components/responses/Failure", &reply.content_type, &reply.text),
        }
        reply
    }

    #[track_caller]
    pub fn request_id(&self) -> String {
        let url = format!("{}/v1/request-ids", self.url);
        let flags = self.flags.iter().map(String::as_str);
        let reply = curl(&flags.chain(["-X", "POST", &url]).collect::<Vec<_>>(), b"");
        validate(&format!("{NEW_REQUEST_ID}/responses/200"), &reply.content_type, &reply.text);
        reply.json()["request_id"].as_str().unwrap().into()
    }

    #[track_caller]
    pub fn succeeds(&self, request: &str, body: impl AsRef<[u8]>) -> Value {
        let reply = self.call(request, body);
        assert!((200..300).contains(&reply.status), "{request}: {reply:?}");
        serde_json::from_str(&reply.text).unwrap_or_default()
    }

    /// Opens a writer of the stream `s`, and returns the part of a query that names it.
    #[track_caller]
    pub fn open_writer(&self, name: &str) -> String {
        let opened = self.succeeds(&format!("POST /s/writer?writer={name}"), "");
        format!("writer={name}&generation={}", opened["generation"].as_str().unwrap())
    }

    #[track_caller]
    pub fn fails(&self, request: &str, body: impl AsRef<[u8]>, status: u16, kind: &str) {
        let reply = self.call(request, body);
        assert_eq!((reply.status, &reply.json()["kind"]), (status, &kind.into()), "{request}: {reply:?}");
    }
}

fn split(request: &str) -> (&str, &str, &str) {
    let (method, path) = request.split_once(' ').unwrap_or((request, ""));
    path.strip_prefix("/v1/groups").map_or((method, "streams", path), |rest| (method, "groups", rest))
}

/// Where the document describes a request.
fn operation(request: &str) -> String {
    let (method, collection, rest) = split(request);
    let name = format!("{{{}}}", collection.trim_end_matches('s'));
    let mut parts: Vec<_> = rest.split('?').next().unwrap().split('/').collect();
    parts.get_mut(1).into_iter().for_each(|part| *part = &name);
    format!("/paths/~1v1~1{collection}{}/{}", parts.join("~1"), method.to_lowercase())
}

/// Each line of `text` must fit the schema of the request body or the response that `pointer` finds.
#[track_caller]
fn validate(pointer: &str, content_type: &str, text: &str) {
    let (mut compiler, mut schemas) = (Compiler::new(), Schemas::new());
    compiler.add_resource("file:///openapi.json", DOCUMENT.clone()).unwrap();
    let place = format!("{pointer}/content/{}/schema", content_type.replace('/', "~1"));
    let place = format!("file:///openapi.json#{}", place.replace('{', "%7B").replace('}', "%7D"));
    let schema = compiler.compile(&place, &mut schemas).unwrap();
    assert!(!text.is_empty(), "{pointer} has content");
    for line in text.lines() {
        let value = serde_json::from_str(line).unwrap();
        schemas.validate(&value, schema).unwrap_or_else(|error| panic!("{line}: {error:#}"));
    }
}

/// One request for each operation, in an order in which they succeed once the true generation is put in.
pub const TOUR: [(&str, &str); 17] = [
    ("POST", r#"{"name": "s", "segments": 2, "settings": {"retain_bytes": 1000000000}}"#),
    ("POST /s/writer?writer=w", ""),
    ("POST /s/events?key_base64=%2Fw%3D%3D&writer=w&generation=0-0&sequence=1", "text"),
    (
        "POST /s/batch?key=k&writer=w&generation=0-0&sequence=2",
        "{\"data\": 1}\n{\"data_base64\": \"/w==\", \"time_us\": 1, \"sequence\": 9}",
    ),
    ("POST /s/scale", r#"{"segments": 3}"#),
    (
        "PUT /s/settings",
        r#"{"retain_for_s": 3600, "autoscale": {"min_segments": 3, "max_segments": 4, "events_per_s": 9}}"#,
    ),
    ("POST /s/cut", ""),
    ("GET /s/events?from=head&limit=3", ""),
    ("GET /s", ""),
    ("GET", ""),
    ("PUT /s/settings", "{}"),
    ("PUT /s/compaction", r#"{"keep_tombstones_s": 60}"#),
    ("DELETE /s/compaction", ""),
    ("POST /s/writer?writer=w&generation=0-0", ""),
    ("POST /s/writer/unlock?writer=w", ""),
    ("DELETE /s/writer?writer=w&generation=0-0&force=false", ""),
    ("DELETE /s", ""),
];

/// The same for groups.
pub const GROUPS_TOUR: [(&str, &str); 7] = [
    ("GET /v1/groups", ""),
    ("GET /v1/groups/g", ""),
    ("GET /v1/groups/g/state?key=card", ""),
    ("POST /v1/groups/g/evict", r#"{"member": "MEMBER"}"#),
    ("POST /v1/groups/g/reset", r#"{"to": "head", "state": "keep", "dry_run": false}"#),
    ("POST /v1/groups/g/skip", r#"{"event": "EVENT"}"#),
    ("DELETE /v1/groups/g", ""),
];

#[test]
fn the_server_does_all_that_the_document_describes_and_says_only_what_it_allows() {
    let site = site();
    let api = Api::at(&site, 0);
    assert_eq!(get(&format!("{}/openapi.json", api.url)).json(), *DOCUMENT);
    api.request_id();
    let mut called = BTreeSet::from([NEW_REQUEST_ID.into()]);
    let mut generation = String::new();
    let (_worker, fill_in) = crate::http::groups::stage_for_tour(&site);
    for (request, body) in TOUR.into_iter().chain(GROUPS_TOUR) {
        let body = &*fill_in(body);
        let request = &request.replace("0-0", &generation);
        let (answer, operation) = (api.succeeds(request, body), operation(request));
        let content =
            DOCUMENT.pointer(&format!("{operation}/requestBody/content")).and_then(Value::as_object);
        for content_type in content.into_iter().flat_map(|it| it.keys()).filter(|it| it.ends_with("json")) {
            validate(&format!("{operation}/requestBody"), content_type, body);
        }
        called.insert(operation);
        generation = answer["generation"].as_str().map_or(generation, String::from);
        if let Some(cut) = answer["cut"].as_str() {
            let follow = format!("GET /s/follow?until={cut}");
            assert!(api.call(&follow, "").text.ends_with("\"done\":true}\n"));
            called.insert(self::operation(&follow));
        }
    }
    let described = DOCUMENT["paths"].as_object().unwrap().iter().flat_map(|(path, item)| {
        let methods = item.as_object().unwrap().keys().filter(|key| *key != "parameters");
        methods.map(|method| format!("/paths/{}/{method}", path.replace('/', "~1")))
    });
    assert_eq!(called, described.collect());
}
