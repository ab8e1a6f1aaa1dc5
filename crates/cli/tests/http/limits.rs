//! Clients that send too much, too slowly, or never read.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anabranch_drills::Site;
use anabranch_processes::{Plan, Role};

use crate::BINARY;
use crate::curl::curl;
use crate::http::openapi::Api;
use crate::http::{address, site, site_with, wait_until};

const MIB: usize = 1 << 20;

/// A host that has had enough may close the connection at any point.
fn send(site: &Site, head: &str, body: &[u8]) -> TcpStream {
    let mut socket = TcpStream::connect(address(site, Role::Host, 0)).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    socket.write_all(head.as_bytes()).and_then(|()| socket.write_all(body)).ok();
    socket
}

fn post(header: &str) -> String {
    format!("POST /v1/streams/s/events HTTP/1.1\r\n{header}\r\n\r\n")
}

/// All that is said until the host closes the connection.
fn last_words(mut socket: TcpStream) -> String {
    let mut said = Vec::new();
    let ended = socket.read_to_end(&mut said);
    assert!(!ended.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock), "it stayed open");
    String::from_utf8_lossy(&said).into()
}

#[test]
fn huge_and_stalled_requests_are_shed_within_bounded_memory() {
    let mut site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s"}"#);
    let before_bytes = site.host(0).peak_memory_bytes().unwrap();

    assert!(last_words(send(&site, &post("Content-Length: 1000000000000"), b"")).starts_with("HTTP/1.1 413"));
    assert!(last_words(send(&site, "\0garbage\r\n\r\n", b"")).starts_with("HTTP/1.1 400"));
    let endless = vec![b'x'; 400 * MIB];
    last_words(send(&site, &(post("Transfer-Encoding: chunked") + "ffffffffff\r\n"), &endless));
    last_words(send(&site, "GET /", &endless));

    let almost = |_| send(&site, &post(&format!("Content-Length: {}", 8 * MIB + 1)), &endless[..8 * MIB]);
    let mut stalled: Vec<_> = (0..50).map(almost).collect();
    stalled.extend([send(&site, "", b""), send(&site, "GET /healthz HTT", b"")]);
    stalled.into_iter().for_each(|socket| drop(last_words(socket)));

    let grown_bytes = site.host(0).peak_memory_bytes().unwrap() - before_bytes;
    assert!(grown_bytes < 250 * MIB as u64, "it grew by {grown_bytes} bytes");
    api.succeeds("POST /s/events", &endless[..8 * MIB]);
}

#[test]
fn followers_that_never_read_are_bounded_and_then_dropped() {
    let site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s", "segments": 1}"#);
    let batch = format!("{{\"data\": \"{}\"}}\n", "x".repeat(10_000)).repeat(1000);
    (0..3).for_each(|_| drop(api.succeeds("POST /s/batch", &batch)));

    let follow = |_| {
        let (mut socket, mut status) =
            (send(&site, "GET /v1/streams/s/follow HTTP/1.1\r\n\r\n", b""), [0; 12]);
        socket.read_exact(&mut status).unwrap();
        (socket, status)
    };
    let deaf: Vec<_> =
        (0..).map(follow).take(1000).take_while(|(_, status)| status == b"HTTP/1.1 200").collect();
    assert!((64..1000).contains(&deaf.len()));
    api.succeeds("POST /s/events", "appends go on");
    wait_until("room for a reader", || api.call("GET /s/events?limit=1", "").status == 200);
}

#[test]
fn a_writer_that_the_gateway_has_dropped_for_others_is_still_checked() {
    let site = site_with(|plan| plan.flag(Role::Host, "--gather=0s"));
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s", "segments": 1}"#);
    let opened = curl(&["-X", "POST", &format!("{}/v1/streams/s/writer?writer=[1-1500]", api.url)], b"").text;
    let generations = opened.split(r#""generation":""#).skip(1).filter_map(|rest| rest.split('"').next());
    let url = |(name, generation)| {
        format!("{}/v1/streams/s/events?sequence=1&writer={name}&generation={generation}", api.url)
    };
    let urls: Vec<_> = (1..=1500).zip(generations).map(url).collect();
    let arguments: Vec<_> = ["--parallel"].into_iter().chain(urls.iter().map(String::as_str)).collect();
    for answer in [r#"{"skipped":0,"stored":1}"#, r#"{"skipped":1,"stored":0}"#] {
        assert_eq!(curl(&arguments, b"x").text.matches(answer).count(), 1500);
    }
    assert_eq!(api.succeeds("GET /s/events?limit=5000", "")["events"].as_array().unwrap().len(), 1500);
}

fn api_with(budget: &str) -> (Site, Api) {
    let plan = |plan| Plan { http: Some([].into()), ..plan }.flag(Role::LogServer, budget);
    let site = Site::start(BINARY, plan).unwrap();
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s", "segments": 3}"#);
    (site, api)
}

#[test]
fn the_largest_event_is_stored_by_a_small_log_and_refused_by_one_that_could_never_hold_it() {
    let (largest, (_site, api)) = (vec![b'x'; 8 * MIB], api_with("--budget=64MB"));
    let writer = api.open_writer("w");
    for key in 0..10 {
        // It may have to wait for the log to be truncated, for longer than one request does.
        let request = format!("POST /s/events?key={key}&{writer}&sequence={}", key + 1);
        wait_until("room for an event", || api.call(&request, &largest).status == 200);
    }
    let (_site, api) = api_with("--budget=32MB");
    let refusal = api.call("POST /s/events", &largest);
    assert!(refusal.status == 413 && refusal.text.contains("--budget"), "{refusal:?}");
    api.succeeds("POST /s/events", &largest[..MIB]);
}

#[test]
fn the_repeat_of_a_batch_with_an_event_beyond_the_budget_is_refused() {
    let (_site, api) = api_with("--budget=32MB");
    let batch = format!("POST /s/batch?{}&sequence=1", api.open_writer("w"));
    let first = "{\"data\": 1}\n";
    api.succeeds(&batch, first);
    api.fails(&batch, format!("{first}{{\"data\": \"{}\"}}", "x".repeat(8 * MIB)), 413, "refused");
}
