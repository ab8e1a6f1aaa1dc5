//! A host whose S3 damages, archives, hides or refuses things, as its readers and its operators see it.

#[path = "../../../storage/src/s3/fake.rs"]
#[expect(dead_code, reason = "the storage's own tests use the rest")]
mod fake;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use anabranch_drills::Site;
use anabranch_processes::{Plan, Role};
use tempfile::TempDir;

use crate::BINARY;
use crate::curl::Reply;
use crate::http::openapi::Api;
use crate::http::{site_with, wait_until};
use fake::{FakeS3, error};

struct Rig {
    site: Site,
    api: Api,
    s3: FakeS3,
    _folder: TempDir,
}

impl Rig {
    fn start() -> Self {
        // S3 is named by the environment, which a script gives to the nodes alone.
        let (s3, folder) = (FakeS3::start(), TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap());
        let keys =
            "AWS_ALLOW_HTTP=true AWS_ACCESS_KEY_ID=dummy AWS_SECRET_ACCESS_KEY=dummy NO_PROXY=127.0.0.1";
        let script = format!("#!/bin/sh\nAWS_ENDPOINT_URL={} {keys} exec '{BINARY}' \"$@\"\n", s3.url);
        let [draft, binary] = ["draft", "anabranch"].map(|name| folder.path().join(name));
        fs::write(&draft, script).unwrap();
        // A file that this process has written may be held open by another test's child, and then cannot be run.
        assert!(Command::new("cp").args([&draft, &binary]).status().unwrap().success());
        fs::set_permissions(&binary, fs::Permissions::from_mode(0o700)).unwrap();
        let long_term = Some("s3://bucket/p".into());
        let site =
            site_with(|plan| Plan { binary, long_term, ..plan }.flag(Role::Host, "--tier-after=100ms"));
        Self { api: Api::at(&site, 0), site, s3, _folder: folder }
    }

    /// Returns once the events are in S3.
    fn write(&self, stream: &str) {
        self.api.succeeds("POST", format!(r#"{{"name": "{stream}", "segments": 3}}"#));
        let lines = (0..100).map(|number| format!("{{\"key\": \"{number}\", \"data\": {number}}}\n"));
        self.api.succeeds(&format!("POST /{stream}/batch"), String::from_iter(lines));
        let map = self.site.run(async { self.site.client.stream(stream).await?.map().await }).unwrap();
        for segment in &map.segments {
            let folder = format!("/container-{}/stream-{}/", segment.container, map.stream);
            wait_until(&folder, || self.s3.keys().iter().any(|key| key.contains(&folder)));
        }
        wait_until("no backlog", || {
            let hosts = self.site.run(self.site.client.status()).unwrap().hosts;
            let mut containers = hosts.iter().flat_map(|host| &host.containers);
            // A report from before the write shows no backlog either.
            let reported = containers.clone().flat_map(|it| &it.segments);
            let written = reported.filter(|it| map.segments.iter().any(|segment| segment.id == it.segment));
            written.map(|it| it.events).sum::<u64>() == 100 && containers.all(|it| it.backlog_bytes == 0)
        });
    }

    fn empty_the_caches(&mut self) {
        self.site.restart(&[Role::Host]).unwrap();
    }

    fn read(&self, stream: &str) -> Reply {
        let read = || {
            Ok(Some(self.api.call(&format!("GET /{stream}/events"), ""))
                .filter(|it| ![0, 503].contains(&it.status)))
        };
        anabranch_processes::wait_for("an answer", read).unwrap()
    }

    fn command(&self, words: &[&str]) -> String {
        let output = Command::new(BINARY)
            .args(words)
            .args(["--connect", &self.site.cluster.hosts()])
            .output()
            .unwrap();
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    }

    #[track_caller]
    fn assert_whole(&self, stream: &str) {
        let text = self.command(&["read", stream]);
        let mut read = Vec::from_iter(text.lines().filter_map(|line| line.parse::<u32>().ok()));
        read.sort_unstable();
        assert_eq!(read, Vec::from_iter(0..100), "{text}");
    }

    fn await_report(&self, heading: &str, reason: &str) {
        let has_it = |line: &str| line.split_once(heading).is_some_and(|(_, rest)| rest.contains(reason));
        wait_until(heading, || self.command(&["status"]).lines().any(has_it));
        assert!(
            self.site.nodes(Role::Host).any(|host| fs::read_to_string(&host.log).unwrap().contains(reason))
        );
    }
}

#[test]
fn a_bit_that_flips_on_its_way_to_s3_loses_no_event() {
    let (mut rig, mut damaged) = (Rig::start(), std::collections::BTreeSet::new());
    rig.s3.hook(move |request| {
        if request.verb == "PUT" && request.key.contains("/stream-") && damaged.insert(request.key.clone()) {
            let middle = request.body.len() / 2;
            request.body[middle] ^= 1;
        }
        None
    });
    rig.write("s");
    rig.empty_the_caches();
    rig.assert_whole("s");
}

#[test]
fn archived_objects_fail_only_their_readers_even_after_a_restart() {
    let mut rig = Rig::start();
    rig.write("old");
    let mut archived = rig.s3.keys();
    rig.s3.hook(move |request| {
        archived.retain(|key| request.verb != "PUT" || *key != request.key);
        (request.verb == "GET" && archived.contains(&request.key)).then(|| error(403, "InvalidObjectState"))
    });
    rig.write("new");
    rig.empty_the_caches();
    let refusal = rig.read("old");
    assert!(refusal.status == 500 && refusal.text.contains("is archived"), "{refusal:?}");
    rig.await_report("CANNOT READ", "403 InvalidObjectState");
    rig.write("newer");
    rig.assert_whole("new");
    rig.s3.hook(|_| None);
    rig.assert_whole("old");
}

#[test]
fn a_missing_object_is_named_and_is_not_taken_for_a_missing_segment() {
    let mut rig = Rig::start();
    rig.write("s");
    rig.s3.hook(|request| {
        request.key = request.key.replace("/stream-", "/hidden-");
        None
    });
    rig.empty_the_caches();
    let refusal = rig.read("s");
    assert_eq!(refusal.status, 500, "{refusal:?}");
    for said in [refusal.text, rig.command(&["read", "s"])] {
        assert!(said.contains("the long-term object cluster-") && said.contains("is missing"), "{said}");
    }
    rig.s3.hook(|_| None);
    rig.assert_whole("s");
}

#[test]
fn the_reason_for_a_refused_put_reaches_the_log_and_the_status() {
    let rig = Rig::start();
    rig.write("s");
    for (status, code) in [(403, "AccessDenied"), (503, "SlowDown")] {
        rig.s3.hook(move |it| (it.verb == "PUT" && it.key.contains("/stream-")).then(|| error(status, code)));
        rig.api.succeeds("POST /s/events", "more");
        rig.await_report("CANNOT TIER", &format!("S3 answered {status} {code}"));
    }
}
