//! Requests to the HTTP API with bent paths, queries, bodies, positions and bytes.
//!
//! Each request that is whole must be answered soon, as the API's document says, and the answer to an append must be
//! true. Afterwards the pages of a stream must join up to what is in it, and all room must have been given back.

pub mod tables;

use std::collections::BTreeMap;
use std::time::Duration;

use anabranch_model::{KeyRange, Place, Position, Token};
use anabranch_world::World;
use serde_json::Value;

use crate::gateway::{Connection, Gateway, request};
use crate::rig::{read_all, use_every_stream};
use crate::{Dice, SECOND};

/// Only whole requests go to this stream, and none that deletes events.
const LEDGER: &str = "ledger";
const SCRATCH: &str = "scratch";
/// A request waits for the cluster a few times at most, and for 15 s each time.
const ANSWER_WITHIN: Duration = Duration::from_secs(60);
const READERS: usize = 64;

const ODD_TEXTS: [&str; 14] =
    ["", "-1", "1.5", "%00", "%ff", "%", "%2F", "..", "+", "AA%3D%3D", "head", "tail", "1-0", "%F0%9F%8C%8A"];
const ODD_VALUES: [&str; 14] = [
    "null",
    "true",
    "-1",
    "-0.0",
    "0.5",
    "1e-320",
    "1e19",
    "1e308",
    "1e999",
    "[]",
    "{}",
    r#""""#,
    r#""\ud800""#,
    r#""\u0000""#,
];
const HEADERS: [&str; 8] = [
    "Transfer-Encoding: chunked",
    "Content-Length: 18446744073709551615",
    "Expect: 100-continue",
    "Connection: upgrade\r\nUpgrade: h2c",
    "Origin: null",
    "Host: [",
    "Authorization: Bearer x",
    "Connection: close",
];

struct Attack<'a> {
    dice: Dice<'a>,
    gateway: Gateway,
    /// What answers have given out.
    positions: Vec<Position>,
    generations: Vec<String>,
    request_ids: Vec<String>,
    sequence: u64,
    /// For each request to append to the ledger, how many of its events the answer says were stored, if it knows.
    appends: Vec<Option<u64>>,
    /// Connections that are left open, and never read.
    idle: Vec<Connection>,
}

/// Gives the method and path of a request that concerns a stream, and its body.
type Draw = fn(&mut Attack, &str) -> (String, String);

pub fn requests(dice: Dice) {
    run(dice, |attack, stream| attack.draw(stream));
}

fn run(dice: Dice, draw: Draw) {
    World::run(0, async |world| {
        let gateway = Gateway::start(&world).await;
        let (deployment, client, mut positions) =
            (gateway.deployment.clone(), gateway.client.clone(), Vec::new());
        for name in [LEDGER, SCRATCH] {
            let stream =
                deployment.finish("a stream", client.create_stream(name, 2, Default::default())).await;
            positions.push(deployment.finish("its head", stream.head()).await);
        }
        let (generations, request_ids) = (vec!["1-0".into()], vec!["0".into()]);
        let (appends, idle) = Default::default();
        let mut attack =
            Attack { dice, gateway, positions, generations, request_ids, sequence: 0, appends, idle };
        while attack.dice.has_more() {
            assert!(
                world.env().timeout(ANSWER_WITHIN, attack.step(draw)).await.is_some(),
                "there was no answer"
            );
        }
        attack.idle.clear();
        world.sleep(ANSWER_WITHIN).await;
        attack.check_ledger().await;
        attack.check_room().await;
        deployment.finish("using the streams", use_every_stream(&client)).await;
    });
}

impl Attack<'_> {
    fn draw(&mut self, stream: &str) -> (String, String) {
        match self.dice.below(8) {
            0..3 => self.append(stream),
            3..5 => (self.read(stream), String::new()),
            _ => self.administer(stream),
        }
    }

    async fn step(&mut self, draw: Draw) {
        let is_whole = !self.dice.one_in(4);
        let stream = if is_whole { self.dice.pick(&[LEDGER, LEDGER, SCRATCH]) } else { SCRATCH };
        let (target, body) = draw(self, stream);
        println!("{target:.300} {body:.300}");
        if !is_whole {
            return self.send_broken(request(&target, body.as_bytes())).await;
        }
        let mut connection = self.gateway.send(&request(&target, body.as_bytes())).await;
        let status = connection.status().await.expect("every request is answered");
        let answer = connection.line().await.unwrap_or_default();
        println!("{status} {:.300}", answer.to_string());
        require_as_documented(status, &answer);
        if stream == LEDGER && body.contains('#') {
            self.appends.push(if status == 504 {
                None
            } else {
                Some(answer["stored"].as_u64().unwrap_or(0))
            });
        }
        self.learn_from(&answer);
        if target.contains("/follow") && self.dice.one_in(2) {
            self.learn_from(&connection.line().await.unwrap_or_default());
        }
        self.idle.extend(self.dice.one_in(4).then_some(connection));
    }

    async fn send_broken(&mut self, mut bytes: Vec<u8>) {
        let (at, first_header) = (self.dice.below(bytes.len()), bytes.iter().position(|&it| it == b'\n'));
        match (self.dice.below(5), first_header) {
            (0, Some(end)) => {
                drop(bytes.splice(end..end, format!("\n{}\r", self.dice.pick(&HEADERS)).bytes()))
            }
            (1, _) => bytes.truncate(at),
            (2, _) => drop(bytes.splice(at..at, self.dice.bytes(8).iter().copied())),
            (3, _) => bytes = bytes.repeat(3),
            _ => self.dice.spoil(&mut bytes),
        }
        let connection = self.gateway.send(&bytes).await;
        self.gateway.deployment.world().sleep(self.dice.pick(&[Duration::ZERO, SECOND / 200, SECOND])).await;
        match self.dice.below(3) {
            // A follower goes on for as long as it is read.
            0 if !bytes.windows(7).any(|it| it == b"/follow") => connection.close().await,
            1 => self.idle.push(connection),
            _ => {}
        }
    }

    fn learn_from(&mut self, answer: &Value) {
        let text = |name: &str| answer[name].as_str().map(String::from);
        let token = text("position").or(text("cut")).map(|it| it.parse::<Token>().expect("it was given out"));
        self.positions.extend(token.into_iter().flat_map(|token| token.0.positions));
        self.generations.extend(text("generation"));
        self.request_ids.extend(text("request_id"));
    }

    /// Each event's data is the number of its request, and its own.
    fn append(&mut self, stream: &str) -> (String, String) {
        let mut query = vec![(self.dice.pick(&["key", "key", "key_base64"]), "a2V5".to_owned())];
        if self.dice.one_in(2) {
            self.sequence += self.dice.pick(&[10, 10, 0]);
            let generation = self.dice.pick(&self.generations[self.generations.len().saturating_sub(2)..]);
            query.extend([
                ("writer", "w".into()),
                ("generation", generation),
                ("sequence", self.sequence.to_string()),
            ]);
        }
        let (query, number) = (self.query(query), if stream == LEDGER { self.appends.len() } else { 0 });
        if self.dice.one_in(2) {
            let padding =
                self.dice.pick(&["x", "\u{1}", "\u{1f30a}"]).repeat(self.dice.pick(&[0, 0, 30_000, 300_000]));
            return (format!("POST /v1/streams/{stream}/events{query}"), format!("{number}#0#{padding}"));
        }
        let mut lines = Vec::new();
        for line in 0..1 + self.dice.below(5) {
            let field = self.dice.pick(&["key", "time_us", "stored", "time_us", "sequence", "key_base64"]);
            let value = self.value(if field.starts_with("key") { r#""a2V5""# } else { "7" });
            lines.push(format!(r#"{{"data": "{number}#{line}#", "{field}": {value}}}"#));
        }
        (
            format!("POST /v1/streams/{stream}/batch{query}"),
            lines.join(self.dice.pick(&["\n", "\n", "\r\n", "\n\n"])),
        )
    }

    fn read(&mut self, stream: &str) -> String {
        let mut query = vec![("limit", self.dice.pick(&["1", "1000"]).to_owned())];
        for name in ["from", "until"] {
            if self.dice.one_in(2) {
                query.push((name, self.position()));
            }
        }
        format!("GET /v1/streams/{stream}/{}{}", self.dice.pick(&["events", "follow"]), self.query(query))
    }

    fn position(&mut self) -> String {
        let mut position = self.dice.pick(&self.positions);
        if position.places.len() < 10 && self.dice.one_in(4) {
            let (parts, step) = (self.dice.pick(&[2, 3, 50]), self.dice.pick(&[1, 2]));
            let divide = |place: &Place| {
                let ranges = KeyRange::ALL.divide(parts).step_by(step);
                Vec::from_iter(
                    ranges.filter_map(|it| Some(Place { range: it.intersection(place.range)?, ..*place })),
                )
            };
            position.places = position.places.iter().flat_map(divide).collect();
        }
        Token::from(self.dice.bend(position)).to_string()
    }

    fn administer(&mut self, stream: &str) -> (String, String) {
        let id = ("request_id", self.dice.pick(&self.request_ids[self.request_ids.len() - 1..]));
        let id = if self.dice.one_in(3) { self.query(vec![id]) } else { String::new() };
        let writer = vec![("writer", "w".into()), ("generation", self.dice.pick(&self.generations))];
        let (path, none) = (format!("/v1/streams/{stream}"), String::new());
        match self.dice.below(12) {
            0 | 1 => (format!("POST {path}/writer{}", self.query(writer[..1].to_vec())), none),
            2 => (format!("DELETE {path}/writer{}", self.query(writer)), none),
            3 => (format!("POST {path}/scale{id}"), format!(r#"{{"segments": {}}}"#, self.count())),
            4 => (format!("POST {path}/cut"), none),
            5 => ("POST /v1/request-ids".into(), none),
            6 | 7 => (format!("PUT /v1/streams/{SCRATCH}/settings{id}"), self.settings()),
            8 => (format!("DELETE /v1/streams/{}{id}", self.text(SCRATCH.into())), none),
            9 | 10 => {
                let (name, segments, settings) = (self.value(r#""scratch""#), self.count(), self.settings());
                let body = format!(r#"{{"name": {name}, "segments": {segments}, "settings": {settings}}}"#);
                (format!("POST /v1/streams{id}"), body)
            }
            _ => (
                format!(
                    "{} {}",
                    self.dice.pick(&["GET", "GET", "PATCH"]),
                    self.dice.pick(&[&path, "/v1/streams", "/"])
                ),
                none,
            ),
        }
    }

    fn settings(&mut self) -> String {
        let [age, bytes, rate, react] = ["60", "1000", "100", "15"].map(|usual| self.value(usual));
        let (least, most) = (self.value("1"), self.count());
        let autoscale = format!(
            r#"{{"min_segments": {least}, "max_segments": {most}, "events_per_s": {rate}, "react_s": {react}}}"#
        );
        let autoscale = self.dice.pick(&["null", &autoscale]);
        format!(r#"{{"retain_for_s": {age}, "retain_bytes": {bytes}, "autoscale": {autoscale}}}"#)
    }

    fn count(&mut self) -> String {
        let usual = self.dice.pick(&["1", "3", "8"]);
        self.value(usual)
    }

    /// A value of JSON.
    fn value(&mut self, usual: &str) -> String {
        match self.dice.below(32) {
            27 => format!("\"{}\"", "x".repeat(self.dice.pick(&[300, 1025, 70_000]))),
            28 => "[".repeat(20_000) + &"]".repeat(20_000),
            29 => self.dice.pick(&ODD_VALUES).into(),
            30 | 31 => self.dice.edge().to_string(),
            _ => usual.into(),
        }
    }

    /// A part of an address.
    fn text(&mut self, usual: String) -> String {
        match self.dice.below(32) {
            28 => "x".repeat(self.dice.pick(&[300, 1025, 10_000])),
            29 => self.dice.pick(&ODD_TEXTS).into(),
            30 | 31 => self.dice.edge().to_string(),
            _ => usual,
        }
    }

    fn query(&mut self, mut parameters: Vec<(&str, String)>) -> String {
        match self.dice.below(32) {
            30 => parameters.push(self.dice.pick(&parameters)),
            31 => drop(parameters.remove(self.dice.below(parameters.len()))),
            _ => {}
        }
        let bent = parameters.into_iter().map(|(name, value)| format!("{name}={}", self.text(value)));
        format!("?{}", Vec::from_iter(bent).join("&"))
    }

    async fn check_ledger(&self) {
        let Gateway { deployment, client, .. } = &self.gateway;
        let stored =
            deployment.finish("reading", async { read_all(&client.stream(LEDGER).await?).await }).await;
        let mut stored =
            Vec::from_iter(stored.iter().map(|it| String::from_utf8_lossy(it.payload()).into_owned()));
        stored.sort();
        assert!(stored.is_sorted_by(|one, next| one != next), "an event was stored twice");
        let mut counts = BTreeMap::new();
        stored
            .iter()
            .for_each(|data| *counts.entry(data.split('#').next().unwrap_or_default()).or_insert(0) += 1);
        for (number, said) in self.appends.iter().enumerate() {
            let found = counts.get(&*number.to_string()).copied().unwrap_or(0);
            assert!(
                said.is_none_or(|said| said == found),
                "append {number} stored {found}, and said {said:?}"
            );
        }

        let (mut paged, mut from, mut is_done) = (Vec::new(), "head".to_owned(), false);
        while !is_done {
            let (_, page) =
                self.gateway.call(&format!("GET /v1/streams/{LEDGER}/events?limit=7&from={from}"), b"").await;
            let events = page["events"].as_array().unwrap_or_else(|| panic!("{page}"));
            paged.extend(events.iter().map(|event| event["data"].as_str().expect("it is text").to_owned()));
            (from, is_done) =
                (page["position"].as_str().expect("a page has one").into(), page["done"] == true);
        }
        paged.sort();
        assert!(paged == stored, "the pages have {} events, and the stream {}", paged.len(), stored.len());
    }

    async fn check_room(&self) {
        let Gateway { deployment, client, .. } = &self.gateway;
        deployment.finish("a stream", client.create_stream("quiet", 1, Default::default())).await;
        let mut followers = Vec::new();
        for _ in 0..READERS {
            let mut follower = self.gateway.send(&request("GET /v1/streams/quiet/follow", b"")).await;
            assert_eq!(follower.status().await, Some(200), "a reader's room was not given back");
            followers.push(follower);
        }
    }
}

fn require_as_documented(status: u16, answer: &Value) {
    let kind = match status {
        200 | 201 | 204 => return,
        400 | 403 | 404 | 405 | 409 | 410 | 413 | 507 => "refused",
        // What lies at an offset within an event cannot be told from a damaged event.
        500 if answer["error"].as_str().is_some_and(|error| error.contains("at offset")) => "refused",
        503 => "not_applied",
        504 => "unknown",
        _ => panic!("the status is {status}: {answer}"),
    };
    assert_eq!(answer["kind"], kind);
    assert!(answer.to_string().len() < 16 << 10, "an error is too large to go uncounted");
}
