//! A request that a paused host handles late is, to the store, the same request sent late.

use anabranch_processes::Role;
use serde_json::Value;

use crate::http::openapi::Api;
use crate::http::{site, site_with, wait_until};

const CREATE: &str = r#"{"name": "s", "segments": 1}"#;

#[test]
fn a_request_with_an_id_undoes_nothing_however_late_another_host_handles_it() {
    let site = site();
    let [api, paused] = [0, 1].map(|host| Api::at(&site, host));
    let with_id = |request: &str| format!("{request}?request_id={}", api.request_id());
    let requests = [
        ("POST ", CREATE),
        ("PUT /s/settings", r#"{"retain_for_s": 1}"#),
        ("POST /s/scale", r#"{"segments": 3}"#),
        ("DELETE /s", ""),
    ];
    let abandoned = requests.map(|(request, body)| (with_id(request), body));
    let answered = requests.map(|(request, body)| (with_id(request), body));
    for (request, body) in &answered {
        api.succeeds(request, body);
    }
    paused.fails(&abandoned[0].0, CREATE, 409, "refused");
    assert_eq!(paused.succeeds(&answered[0].0, CREATE)["name"], "s");
    api.fails("GET /s", "", 404, "refused");

    api.succeeds("POST", CREATE);
    for (abandoned, answered) in abandoned.iter().zip(&answered).skip(1) {
        paused.fails(&abandoned.0, abandoned.1, 409, "refused");
        paused.succeeds(&answered.0, answered.1);
    }
    let stream = api.succeeds("GET /s", "");
    assert_eq!((&stream["epoch"], &stream["retain_for_s"]), (&0.into(), &Value::Null));
}

#[test]
fn an_id_that_is_used_for_a_second_request_does_not_make_that_a_repeat() {
    let site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", CREATE);
    let request = format!("PUT /s/settings?request_id={}", api.request_id());
    api.succeeds(&request, r#"{"retain_for_s": 1}"#);
    api.fails(&request, "{}", 409, "refused");
    api.fails("PUT /s/settings?request_id=mine", "{}", 400, "refused");
}

#[test]
fn a_host_that_remembers_a_deleted_stream_writes_to_the_one_that_has_its_name() {
    let site = site();
    let [admin, api] = [0, 1].map(|host| Api::at(&site, host));
    for life in 0..10 {
        admin.succeeds("POST", CREATE);
        api.succeeds("POST /s/events", life.to_string());
        assert_eq!(admin.succeeds("GET /s/events", "")["events"][0]["data"], life.to_string());
        admin.succeeds("DELETE /s", "");
    }
    api.fails("POST /s/events", "late", 404, "refused");
}

#[test]
fn a_request_whose_id_has_expired_is_told_that_no_repeat_will_help() {
    let site = site_with(|plan| plan.flag(Role::Controller, "--outcome-memory=1s"));
    let api = Api::at(&site, 0);
    let request = format!("POST ?request_id={}", api.request_id());
    wait_until("the id to expire", || api.call(&request, CREATE).status == 504);
    assert_eq!(api.call(&request, CREATE).json()["final"], true);
}
