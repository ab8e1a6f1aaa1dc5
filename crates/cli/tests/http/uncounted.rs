//! A writer loses an answer after so many other openings of its name that its container cannot say what it stored.
//!
//! The answer is lost only if the event is sent before its frozen host is replaced. Otherwise the counts must be exact,
//! and another name is tried.

use std::io::Write;
use std::process::{Command, Stdio};

use anabranch_client::{InputDigest, Sequence, Stream};
use anabranch_drills::Site;
use anabranch_wire::calls::control::HostStatus;
use anabranch_wire::calls::events::COUNTERS_PER_NAME;
use serde_json::json;

use crate::BINARY;
use crate::http::openapi::Api;
use crate::http::{site, wait_until};

const NAMES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

/// `attempt` is given a name and the host that has the stream, and says whether it met an uncounted event.
fn until_uncounted(attempt: impl Fn(&mut Site, &Stream, &str, usize) -> bool) {
    let mut site = site();
    let stream = site.run(site.client.create_stream("s", 1, Default::default())).unwrap();
    let container = site.run(stream.map()).unwrap().segments[0].container;
    let owns = |host: &HostStatus| host.containers.iter().any(|it| it.container == container);
    let is_met = NAMES.into_iter().any(|name| {
        site.wait_until_even().unwrap();
        let status = site.wait_until("an owner", |status| status.hosts.iter().any(owns)).unwrap();
        let owner = status.hosts.iter().position(owns).unwrap();
        let is_met = attempt(&mut site, &stream, name, owner);
        site.host(owner).resume().unwrap();
        is_met
    });
    assert!(is_met, "no event was left uncounted");
}

/// Stores the numbers from 2 on, each with an opening of its own, until the counter of the first is dropped.
fn crowd_out(site: &Site, stream: &Stream, name: &str) {
    for number in 2..=2 + COUNTERS_PER_NAME {
        site.run(async {
            stream.named_writer(name).await?.write(Sequence(number), "", "other").await?.await
        })
        .unwrap();
    }
}

#[test]
fn a_request_whose_counts_cannot_be_known_is_answered_as_unknown_and_its_repeat_exactly() {
    until_uncounted(|site, stream, name, owner| {
        let api = Api::at(site, (owner + 1) % 3);
        let writer = api.open_writer(name);
        let request = |number: u32| format!("POST /s/events?{writer}&sequence={number}");
        api.succeeds(&request(1), "own");
        crowd_out(site, stream, name);
        site.host(owner).freeze().unwrap();
        let mut is_met = false;
        wait_until("a 200", || {
            let reply = api.call(&request(2), "own");
            is_met |= reply.status == 504 && reply.text.contains("whether this request stored its events");
            assert!(reply.status != 200 || reply.json() == json!({ "stored": 0, "skipped": 1 }), "{reply:?}");
            reply.status == 200
        });
        is_met
    });
}

#[test]
fn a_command_whose_counts_cannot_be_known_says_so_and_exits_with_4() {
    until_uncounted(|site, stream, name, owner| {
        // With this digest in place, the command sends each event at once, and has nothing else for the frozen host.
        let mut digest = InputDigest { saved: Sequence(2), ..InputDigest::default() };
        (1..=2).for_each(|number| digest.add(Sequence(number), b"", b"own"));
        site.run(async { stream.named_writer(name).await?.record_input(digest).await }).unwrap();
        let mut command = Command::new(BINARY);
        command.args(["write", "s", "--writer", name, "--resume", "--connect", &site.cluster.hosts()]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let mut input = child.stdin.take().unwrap();
        writeln!(input, "own").unwrap();
        let is_stored = || site.run(stream.named_writer(name)).unwrap().highest_stored().is_some();
        wait_until("the first event", is_stored);
        crowd_out(site, stream, name);
        site.host(owner).freeze().unwrap();
        writeln!(input, "own").unwrap();
        drop(input);
        let output = child.wait_with_output().unwrap();
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        match output.status.code() {
            Some(0) => assert!(said.contains("wrote 1 event, and skipped 1 "), "{said}"),
            Some(4) => {
                assert!(said.contains("wrote 1 event, and skipped 0 as stored already; 1 more"), "{said}")
            }
            code => panic!("{code:?}: {said}"),
        }
        !output.status.success()
    });
}
