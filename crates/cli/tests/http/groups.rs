//! Operating reader groups.

use anabranch_client::{Right, Timestamp, Worker, WorkerOptions};
use anabranch_drills::Site;
use anabranch_processes::Role;
use serde_json::json;

use crate::http::openapi::{Api, GROUPS_TOUR};
use crate::http::security::{secure_site, showing, token};
use crate::http::site;
use crate::shell::Shell;

const RESET: &str = "POST /v1/groups/g/reset";
const SKIP: &str = "POST /v1/groups/g/skip";
const YEAR_2100: Timestamp = Timestamp(4_102_444_800_000_000);

/// The one worker of the group `g`, which has committed one event, and state under two keys.
pub fn stage(site: &Site) -> Worker {
    let run = async {
        let stream = site.client.create_stream("in", 2, Default::default()).await?;
        stream.writer().write("card", "1").await?.await?;
        let mut worker = stream.worker("g", WorkerOptions::default()).await?;
        for event in worker.next_batch().await? {
            worker.state().put(event.key(), "350")?;
            worker.state().set_timer(event.key(), YEAR_2100)?;
            worker.state().put([255], vec![255; 3 << 20])?;
        }
        worker.commit().await?;
        anyhow::Ok(worker)
    };
    site.run(run).unwrap()
}

/// As [`stage`], with what puts its worker's name and its event's id into a body of the tour.
pub fn stage_for_tour(site: &Site) -> (Worker, impl Fn(&str) -> String + use<>) {
    let worker = stage(site);
    let find = async {
        let mut reader = site.client.stream("in").await?.reader(Default::default()).await?;
        anyhow::Ok((
            site.client.group("g").await?.members.remove(0).name,
            reader.next_event().await?.unwrap().id(),
        ))
    };
    let (member, event) = site.run(find).unwrap();
    (worker, move |body| body.replace("MEMBER", member.as_str()).replace("EVENT", &event.to_string()))
}

#[test]
fn a_skip_is_listed_until_the_group_has_passed_it_and_its_repeat_succeeds_even_then() {
    let site = site();
    let (api, mut worker) = (Api::at(&site, 0), stage(&site));
    assert!(api.succeeds("GET /v1/groups/g", "")["members"][0]["last_commit"].is_string());
    let write = async {
        let stream = site.client.stream("in").await?;
        stream.writer().write("card", "poison").await?.await?;
        let poison = stream.latest("card").await?.unwrap().id().to_string();
        stream.writer().write("card", "2").await?.await?;
        anyhow::Ok(poison)
    };
    let poison = site.run(write).unwrap();
    let (once, body) =
        (format!("{SKIP}?request_id={}", api.request_id()), json!({ "event": poison }).to_string());
    assert_eq!(api.succeeds(&once, &body)["may_be_stored"], false);
    assert_eq!(api.succeeds("GET /v1/groups/g", "")["skipped"], json!([poison]));
    let work = async {
        // The first step may come before the worker has heard that it was evicted.
        loop {
            let payloads =
                Vec::from_iter(worker.next_batch().await?.into_iter().map(|it| it.payload().to_vec()));
            if worker.commit().await.is_ok() {
                return anyhow::Ok(payloads);
            }
        }
    };
    assert_eq!(site.run(work).unwrap(), [b"2"]);
    assert_eq!(api.succeeds("GET /v1/groups/g", "")["skipped"], json!([]));
    api.succeeds(&once, &body);
    api.fails(&format!("{SKIP}?request_id={}", api.request_id()), &body, 400, "refused");
    api.fails(SKIP, &body, 400, "refused");
    api.fails(SKIP, r#"{"event": "7"}"#, 400, "refused");
    api.fails("POST /v1/groups/g/evict", r#"{"member": "nobody"}"#, 404, "refused");
}

#[test]
fn the_api_and_the_command_say_that_a_sink_may_have_stored_a_skipped_event() {
    let site = site();
    let run = async {
        let stream = site.client.create_stream("in", 1, Default::default()).await?;
        stream.writer().write("card", "1").await?.await?;
        stream.sink("g", Default::default()).await?.leave().await?;
        anyhow::Ok(stream.latest("card").await?.unwrap().id().to_string())
    };
    let event = site.run(run).unwrap();
    let answer = Api::at(&site, 0).succeeds(SKIP, json!({ "event": event }).to_string());
    assert_eq!(answer, json!({ "group": "g", "skipped": event, "may_be_stored": true }));
    let (shell, skip) = (Shell::at(site.cluster.hosts()), format!("group skip g --event {event}"));
    assert_eq!(shell.json(&skip), [answer]);
    assert!(shell.run(&skip).contains("unless a sink has stored it"));
}

#[test]
fn a_keys_committed_state_is_looked_up() {
    let site = site();
    let (api, mut worker) = (Api::at(&site, 0), stage(&site));
    site.run(async { worker.state().put("card", "uncommitted") }).unwrap();
    let state = |query: &str| api.succeeds(&format!("GET /v1/groups/g/state?{query}"), "");
    let timers = ["2100-01-01T00:00:00.000000Z"];
    assert_eq!(state("key=card"), json!({ "value": "350", "expires_at": null, "timers": timers }));
    assert!(state("key_base64=%2Fw%3D%3D")["value_base64"] == "/".repeat(4 << 20));
    assert_eq!(state("key=other"), json!({ "value": null, "expires_at": null, "timers": [] }));
    api.fails("GET /v1/groups/g/state", "", 400, "refused");
    api.fails("GET /v1/groups/other/state?key=card", "", 404, "refused");
}

#[test]
fn a_reset_needs_a_stopped_group_and_a_word_on_its_state_and_takes_effect_once() {
    let site = site();
    let (api, worker) = (Api::at(&site, 0), stage(&site));
    let found = || {
        let [group, state] =
            ["", "/state?key=card"].map(|it| api.succeeds(&format!("GET /v1/groups/g{it}"), ""));
        (group["position"].clone(), state["value"].clone())
    };
    let (committed, keep) = (found().0, r#"{"to": "1h ago", "state": "keep"}"#);
    api.fails(RESET, keep, 400, "refused");
    api.fails("DELETE /v1/groups/g", "", 400, "refused");
    site.run(worker.leave()).unwrap();
    for mistaken in [
        r#"{"to": "head"}"#,
        r#"{"to": "soon", "state": "clear"}"#,
        r#"{"to": "head", "state": "clear", "dryrun": true}"#,
    ] {
        api.fails(RESET, mistaken, 400, "refused");
    }
    let planned = api.succeeds(RESET, r#"{"to": "head", "state": "clear", "dry_run": true}"#);
    assert!(planned["before"]["changelog"].is_string() && planned["after"]["changelog"].is_null());
    assert_eq!(found(), (committed.clone(), json!("350")));

    let once = format!("{RESET}?request_id={}", api.request_id());
    api.succeeds(&once, keep);
    assert_eq!(found(), (planned["after"]["position"].clone(), json!("350")));
    assert_ne!(found().0, committed);
    api.succeeds(RESET, json!({ "to": committed, "state": "clear" }).to_string());
    Api::at(&site, 1).succeeds(&once, keep);
    assert_eq!(found(), (committed, json!(null)));
}

#[test]
fn a_group_is_closed_to_strangers_and_to_mere_readers_of_its_source() {
    let site = secure_site();
    let (_worker, fill_in) = stage_for_tour(&site);
    let [reader, admin] = [Right::Read, Right::Admin]
        .map(|right| showing(&site, Role::Host, Some(&token(&site, "someone", right, "in").reveal())));
    for (request, body) in GROUPS_TOUR {
        let body = &*fill_in(body);
        showing(&site, Role::Host, None).fails(request, body, 401, "refused");
        match request {
            "GET /v1/groups" => assert_eq!(reader.succeeds(request, body)["groups"], json!([])),
            _ => reader.fails(request, body, 404, "refused"),
        }
        admin.succeeds(request, body);
    }
}

#[test]
fn the_commands_reset_is_not_called_refused_though_it_cannot_print() {
    let site = site();
    site.run(stage(&site).leave()).unwrap();
    for (flag, code) in [("--dry-run", 1), ("--json", 4)] {
        let mut reset = std::process::Command::new(crate::BINARY);
        reset.args([
            "group",
            "reset",
            "g",
            "--to=head",
            "--clear-state",
            flag,
            "--connect",
            &site.cluster.hosts(),
        ]);
        let full = std::fs::File::options().write(true).open("/dev/full").unwrap();
        assert_eq!(reset.stdout(full).output().unwrap().status.code(), Some(code));
    }
}
