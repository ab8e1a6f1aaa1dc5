use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use anabranch_client::{MAX_PAYLOAD_BYTES, ReadOptions};
use anabranch_model::KeyHash;
use anabranch_processes::Role;
use anabranch_wire::calls::control::HostStatus;
use serde_json::Value;

use crate::http::openapi::Api;
use crate::http::site;

fn data(page: &Value) -> Vec<String> {
    page["events"].as_array().unwrap().iter().map(|event| event["data"].as_str().unwrap().into()).collect()
}

/// Events that hold their own numbers, over seven keys.
fn batch(numbers: std::ops::Range<u32>) -> String {
    numbers.map(|number| format!("{{\"key\": \"{}\", \"data\": {number}}}\n", number % 7)).collect()
}

#[track_caller]
fn assert_each_once_in_key_order(read: &[String], numbers: std::ops::Range<u32>) {
    let by_key = |numbers: &mut dyn Iterator<Item = u32>| {
        let mut keys: BTreeMap<_, Vec<_>> = BTreeMap::new();
        numbers.for_each(|number| keys.entry(number % 7).or_default().push(number));
        keys
    };
    assert_eq!(by_key(&mut read.iter().map(|text| text.parse().unwrap())), by_key(&mut numbers.into_iter()));
}

#[test]
fn repeats_through_any_host_are_stored_once_across_scales_and_a_crash() {
    let mut site = site();
    let hosts = [0, 1, 2].map(|host| Api::at(&site, host));
    hosts[0].succeeds("POST", r#"{"name": "s"}"#);
    let till = hosts[0].open_writer("till");
    for round in 0..12 {
        match round {
            3 | 9 => drop(hosts[1].succeeds("POST /s/scale", format!("{{\"segments\": {}}}", 11 - round))),
            6 => site.host(0).kill().unwrap(),
            _ => {}
        }
        // Each round repeats half of the one before, and goes to several hosts at once.
        let (first, alive) = (1 + 10 * round, &hosts[usize::from(round >= 6)..]);
        let request = format!("POST /s/batch?{till}&sequence={first}");
        let send = |host: &Api| {
            crate::http::wait_until("a 200", || host.call(&request, batch(first..first + 20)).status == 200)
        };
        std::thread::scope(|scope| alive.iter().for_each(|host| drop(scope.spawn(|| send(host)))));
    }
    // And these go on from where each host's writer stopped, though another has written in between.
    for number in 131..141 {
        let request = format!("POST /s/batch?{till}&sequence={number}");
        hosts[1 + number as usize % 2].succeeds(&request, batch(number..number + 1));
    }
    assert_each_once_in_key_order(&data(&hosts[2].succeeds("GET /s/events", "")), 1..141);
}

#[test]
fn an_append_says_how_many_events_it_stored_and_how_many_it_skipped() {
    let site = site();
    let hosts = [0, 1].map(|host| Api::at(&site, host));
    hosts[0].succeeds("POST", r#"{"name": "s"}"#);
    let till = hosts[0].open_writer("till");
    // The third finds the first host's writer still open, and unaware of what the second has stored.
    for (host, numbers, stored, skipped) in
        [(0, 1..3, 2, 0), (1, 1..6, 3, 2), (0, 3..7, 1, 3), (0, 7..8, 1, 0)]
    {
        let request = format!("POST /s/batch?{till}&sequence={}", numbers.start);
        let answer = hosts[host].succeeds(&request, batch(numbers));
        assert_eq!(answer, serde_json::json!({ "stored": stored, "skipped": skipped }), "{request}");
    }
    assert_each_once_in_key_order(&data(&hosts[0].succeeds("GET /s/events", "")), 1..8);
}

#[test]
fn a_repeat_is_not_counted_as_stored_because_its_own_answer_was_lost() {
    let mut site = site();
    let stream = site.create_stream("s", Default::default()).unwrap();
    let container = site.run(stream.map()).unwrap().segment_for(KeyHash::of(b"key")).container;
    let owns = |host: &HostStatus| host.containers.iter().any(|it| it.container == container);
    let owner = site.run(site.client.status()).unwrap().hosts.iter().position(owns).unwrap();
    let [first, second] = [1, 2].map(|step| Api::at(&site, (owner + step) % 3));
    let till = first.open_writer("till");
    let request = |number: u32| format!("POST /s/events?key=key&{till}&sequence={number}");
    first.succeeds(&request(1), "1");
    second.succeeds(&request(2), "2");

    // The first host's writer has not heard of the second event, and loses the answer to its own copy of it.
    site.host(owner).freeze().unwrap();
    crate::http::wait_until("a 200", || {
        let reply = first.call(&request(2), "2");
        assert!(reply.status != 200 || reply.json()["skipped"] == 1, "{reply:?}");
        reply.status == 200
    });
}

#[test]
fn a_number_that_is_saved_is_skipped_whatever_its_key_and_its_host() {
    let site = site();
    let hosts = [0, 1, 2].map(|host| Api::at(&site, host));
    hosts[0].succeeds("POST", r#"{"name": "s", "segments": 16}"#);
    let (till, mut keys) = (hosts[0].open_writer("till"), 0..);
    let mut stored = |host: usize, number: usize| {
        let key = keys.next().unwrap();
        hosts[host % 3].succeeds(&format!("POST /s/events?key={key}&{till}&sequence={number}"), "")["stored"]
            == 1
    };
    assert_eq!([5, 5, 5, 4, 1].map(|number| stored(0, number)), [true, false, false, true, true]);
    assert_eq!([5, 4, 1].map(|number| stored(1, number)), [false; 3]);
    // Each host has the writer open from before the number was used.
    for number in 6..20 {
        assert_eq!([number + 1, number + 2].map(|host| stored(host, number)), [true, false]);
    }
}

#[test]
fn pages_from_any_host_join_up_exactly_across_a_scale() {
    let site = site();
    let hosts = [0, 1, 2].map(|host| Api::at(&site, host));
    hosts[0].succeeds("POST", r#"{"name": "s"}"#);
    hosts[0].succeeds("POST /s/batch", batch(0..100));
    hosts[0].succeeds("POST /s/scale", r#"{"segments": 256}"#);
    hosts[0].succeeds("POST /s/batch", batch(100..200));
    let (mut read, mut from) = (Vec::new(), "head".to_owned());
    for host in hosts.iter().cycle() {
        let page = host.succeeds(&format!("GET /s/events?limit=23&from={from}"), "");
        assert!(data(&page).len() <= 23);
        read.extend(data(&page));
        from = page["position"].as_str().unwrap().into();
        if page["done"] == true {
            break;
        }
    }
    assert_each_once_in_key_order(&read, 0..200);
}

#[test]
fn a_follower_gets_new_events_and_goes_on_elsewhere_when_its_host_dies() {
    let mut site = site();
    let (dying, other) = (Api::at(&site, 0), Api::at(&site, 1));
    other.succeeds("POST", r#"{"name": "s"}"#);
    other.succeeds("POST /s/batch", batch(0..10));
    let url = format!("{}/v1/streams/s/follow?from=tail&limit=5", dying.url);
    let mut curl =
        Command::new("curl").args(["-sN", "-m", "120", &url]).stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(curl.stdout.take().unwrap()).lines();
    let mut pages = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    assert!(data(&pages.next().unwrap()).is_empty());

    other.succeeds("POST /s/batch", batch(10..50));
    let page = pages.find(|page| !data(page).is_empty()).unwrap();
    site.host(0).kill().unwrap();
    curl.wait().unwrap();
    site.wait_until_replaced(0).unwrap();
    let rest = other.succeeds(&format!("GET /s/events?from={}", page["position"].as_str().unwrap()), "");
    assert_each_once_in_key_order(&[data(&page), data(&rest)].concat(), 10..50);
}

#[test]
fn the_largest_payload_of_any_bytes_arrives_unchanged() {
    let site = site();
    let (api, stream) = (Api::at(&site, 0), site.create_stream("s", Default::default()).unwrap());
    let payload: Vec<_> = (0..MAX_PAYLOAD_BYTES).map(|at| (at % 256) as u8).collect();
    api.succeeds("POST /s/events?key_base64=%2FwA%3D", &payload);
    let page = api.succeeds("GET /s/events", "");
    api.succeeds("POST /s/batch", page["events"][0].to_string());

    let mut reader = site.run(stream.reader(ReadOptions::default())).unwrap();
    for _ in ["raw", "through JSON"] {
        let event = site.run(reader.next_event()).unwrap().unwrap();
        assert!(event.key() == b"\xff\0" && event.payload() == payload);
    }
}

#[test]
fn a_bad_request_is_refused_and_stores_nothing() {
    let site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s"}"#);
    let (large, many) = ("x".repeat(MAX_PAYLOAD_BYTES + 1), batch(0..10_001));
    for (request, body, status) in [
        ("POST", r#"{"name": "s"}"#, 409),
        ("POST", r#"{"name": "t", "segments": 0}"#, 400),
        ("POST", r#"{"name": "t", "settings": {"retain_for_s": -1}}"#, 400),
        ("POST /t/events", "x", 404),
        ("POST /%ff/events", "x", 400),
        ("POST /s/events?writer=w&generation=1-0", "x", 400),
        ("POST /s/events?writer=w&sequence=1", "x", 400),
        ("POST /s/events?writer=w&generation=1&sequence=1", "x", 400),
        ("POST /s/writer?writer=", "", 400),
        ("POST /s/events?sequence=1", "x", 400),
        ("POST /s/events?writer=w&generation=1-0&sequence=0", "x", 400),
        ("POST /s/events?writter=w", "x", 400),
        ("POST /s/events", &large, 413),
        ("POST /s/batch", "", 400),
        ("POST /s/batch", "{\"data\": 1}\nnot JSON", 400),
        (
            "POST /s/batch?writer=w&generation=1-0&sequence=5",
            "{\"data\": 1}\n{\"data\": 2, \"sequence\": 5}",
            400,
        ),
        ("POST /s/batch", &many, 400),
        ("GET /s/events?from=nowhere", "", 400),
        ("GET /s/nothing", "", 404),
        ("PUT /s/events", "", 405),
    ] {
        api.fails(request, body, status, "refused");
    }
    assert!(data(&api.succeeds("GET /s/events", "")).is_empty());
}

#[test]
fn an_append_finds_the_new_stream_that_has_taken_a_name() {
    let site = site();
    let (writing, administering) = (Api::at(&site, 0), Api::at(&site, 1));
    for (sequence, life) in [(1, "first"), (2, "second")] {
        administering.succeeds("POST", r#"{"name": "s"}"#);
        let writer = administering.open_writer("w");
        writing.succeeds(&format!("POST /s/events?{writer}&sequence={sequence}"), life);
        assert_eq!(data(&administering.succeeds("GET /s/events", "")), [life]);
        administering.succeeds("DELETE /s", "");
    }
    // Without a generation, only the old stream's refusal tells the host that the name has passed on.
    administering.succeeds("POST", r#"{"name": "s"}"#);
    writing.succeeds("POST /s/events", "third");
    assert_eq!(data(&administering.succeeds("GET /s/events", "")), ["third"]);
}

/// An append that arrives once its owner knows of the loss is turned away. An earlier one is in the log, and in doubt.
#[test]
fn without_a_quorum_an_append_is_not_acknowledged_and_its_repeat_is_stored_once() {
    let mut site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s"}"#);
    let writer = api.open_writer("w");
    let other = api.open_writer("other");
    api.succeeds(&format!("POST /s/events?{writer}&sequence=1"), "1");
    (0..2).for_each(|index| site.cluster.node(Role::LogServer, index).process.freeze().unwrap());
    let reply = std::thread::scope(|scope| {
        scope.spawn(|| api.fails("GET /s/events", "", 503, "not_applied"));
        api.call(&format!("POST /s/events?{writer}&sequence=2"), "2")
    });
    (0..2).for_each(|index| site.cluster.node(Role::LogServer, index).process.resume().unwrap());
    // It has the same key, so it comes after all that the log has kept.
    crate::http::wait_until("a 200", || {
        api.call(&format!("POST /s/events?{other}&sequence=1"), "0").status == 200
    });
    let stored = || data(&api.succeeds("GET /s/events", ""));
    match (reply.status, reply.json()["kind"].as_str()) {
        (504, Some("unknown")) => {}
        (503, Some("not_applied")) => assert_eq!(stored(), ["1", "0"], "{reply:?}"),
        _ => panic!("{reply:?}"),
    }
    crate::http::wait_until("a 200", || {
        api.call(&format!("POST /s/events?{writer}&sequence=2"), "2").status == 200
    });
    let stored = stored();
    assert!(stored == ["1", "2", "0"] || stored == ["1", "0", "2"], "{stored:?}");
}

#[test]
fn an_append_in_doubt_is_answered_as_unknown_and_its_prompt_repeat_is_stored_once() {
    append_without_a_quorum_and_repeat(1, 504, "unknown");
}

/// With several segments, the host asks which numbers are used before it sends anything.
#[test]
fn an_append_that_was_never_sent_is_answered_as_not_applied_and_its_prompt_repeat_is_stored_once() {
    append_without_a_quorum_and_repeat(4, 503, "not_applied");
}

fn append_without_a_quorum_and_repeat(segments: u32, status: u16, kind: &str) {
    let mut site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", format!(r#"{{"name": "s", "segments": {segments}}}"#));
    let writer = api.open_writer("w");
    api.succeeds(&format!("POST /s/events?{writer}&sequence=1"), "1");
    (0..2).for_each(|index| site.cluster.node(Role::LogServer, index).process.freeze().unwrap());
    api.fails(&format!("POST /s/events?{writer}&sequence=2"), "2", status, kind);
    (0..2).for_each(|index| site.cluster.node(Role::LogServer, index).process.resume().unwrap());
    crate::http::wait_until("a 200", || {
        api.call(&format!("POST /s/events?{writer}&sequence=2"), "2").status == 200
    });
    assert_eq!(data(&api.succeeds("GET /s/events", "")), ["1", "2"]);
}

/// No two of them fit into the host's buffer, so in turn they would take 15 s each.
#[test]
fn without_a_quorum_large_appends_do_not_wait_in_turn() {
    let mut site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s"}"#);
    api.succeeds("POST /s/events", "1");
    (0..2).for_each(|index| site.cluster.node(Role::LogServer, index).process.freeze().unwrap());
    let (sender, statuses) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let append = || api.call("POST /s/events", "x".repeat(5 << 20)).status;
        sender.send(std::thread::scope(|scope| {
            [(); 6].map(|()| scope.spawn(append)).map(|it| it.join().unwrap())
        }))
    });
    let statuses = statuses.recv_timeout(std::time::Duration::from_secs(40)).expect("they waited in turn");
    assert!(statuses.iter().all(|status| matches!(status, 503 | 504)), "{statuses:?}");
}

#[test]
fn appends_go_on_without_a_controller_even_after_a_read_has_failed() {
    let mut site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s"}"#);
    let writer = api.open_writer("w");
    api.succeeds(&format!("POST /s/events?{writer}&sequence=1"), "1");
    let controllers = site.cluster.nodes.iter_mut().filter(|node| node.role == Role::Controller);
    controllers.for_each(|node| node.process.kill().unwrap());
    api.fails("GET /s/events", "", 503, "not_applied");
    api.succeeds(&format!("POST /s/events?{writer}&sequence=2"), "2");
}

#[test]
fn a_named_append_needs_no_controller_at_another_host_or_as_a_repeat() {
    let mut site = site();
    let (api, other) = (Api::at(&site, 0), Api::at(&site, 1));
    api.succeeds("POST", r#"{"name": "s"}"#);
    let writer = api.open_writer("w");
    api.succeeds(&format!("POST /s/events?{writer}&sequence=1"), "1");
    other.succeeds("POST /s/events", "anonymous");
    let controllers = site.cluster.nodes.iter_mut().filter(|node| node.role == Role::Controller);
    controllers.for_each(|node| node.process.kill().unwrap());
    assert_eq!(other.succeeds(&format!("POST /s/events?{writer}&sequence=2"), "2")["stored"], 1);
    assert_eq!(api.succeeds(&format!("POST /s/events?{writer}&sequence=1"), "1")["skipped"], 1);
}

#[test]
#[should_panic(expected = "it needed a controller")] // Known bug 1303
fn an_append_needs_no_controller_at_a_host_that_has_not_seen_its_stream() {
    let mut site = site();
    let (api, other) = (Api::at(&site, 0), Api::at(&site, 1));
    api.succeeds("POST", r#"{"name": "s"}"#);
    api.succeeds("POST /s/events", "1");
    let controllers = site.cluster.nodes.iter_mut().filter(|node| node.role == Role::Controller);
    controllers.for_each(|node| node.process.kill().unwrap());
    assert_eq!(other.call("POST /s/events", "2").status, 200, "it needed a controller");
}

/// The repeats here are what a host that was paused with the first copies in hand would do on waking.
#[test]
fn requests_that_come_after_their_writer_was_forgotten_change_nothing() {
    let site = site();
    let (api, paused) = (Api::at(&site, 0), Api::at(&site, 1));
    api.succeeds("POST", r#"{"name": "s", "segments": 1}"#);
    let monday = api.open_writer("import");
    let (append, forget) =
        (format!("POST /s/events?{monday}&sequence=2"), format!("DELETE /s/writer?{monday}"));
    paused.succeeds(&format!("POST /s/events?{monday}&sequence=1"), "monday-1");
    api.succeeds(&append, "monday-2");
    api.succeeds(&forget, "");
    paused.fails(&append, "monday-2", 410, "refused");

    let replay = format!("POST /s/events?{}&sequence=1", api.open_writer("import"));
    api.succeeds(&replay, "tuesday-1");
    paused.fails(&append, "monday-2", 410, "refused");
    paused.succeeds(&forget, "");
    paused.succeeds(&replay, "tuesday-1");
    assert_eq!(data(&api.succeeds("GET /s/events", "")), ["monday-1", "monday-2", "tuesday-1"]);

    api.succeeds("DELETE /s", "");
    api.succeeds("POST", r#"{"name": "s", "segments": 1}"#);
    api.open_writer("import");
    paused.fails(&append, "monday-2", 410, "refused");
}

#[test]
fn a_writers_name_that_is_not_utf8_is_refused_and_not_taken_for_another() {
    let site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s"}"#);
    api.succeeds("POST /s/writer?writer=till-%C3%A9", "");
    api.fails("POST /s/writer?writer=till-%E9", "", 400, "refused");
}
