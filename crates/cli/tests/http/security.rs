//! On a secure cluster, a request has its token's rights and no others.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use anabranch_drills::Site;
use anabranch_model::{Grant, Principal, Right, Secret};
use anabranch_processes::{Plan, Role};

use crate::curl::{curl, get};
use crate::http::browser::Browser;
use crate::http::openapi::{Api, TOUR};
use crate::http::{address, in_repository, site_with, url, wait_until};

pub fn secure_site() -> Site {
    site_with(|plan| Plan { secure: true, ..plan })
}

pub fn token(site: &Site, client: &str, right: Right, prefix: &str) -> Secret {
    let principal =
        Principal { client: client.parse().unwrap(), grants: vec![Grant { right, prefix: prefix.into() }] };
    site.run(site.client.create_token(principal)).unwrap()
}

pub fn showing(site: &Site, role: Role, token: Option<&str>) -> Api {
    let ca = site.cluster.certs.as_ref().unwrap().join("ca.pem");
    let mut flags = vec!["--cacert".into(), ca.display().to_string()];
    flags.extend(token.into_iter().flat_map(|token| ["--oauth2-bearer".into(), token.into()]));
    Api { url: format!("https://{}", address(site, role, 0)), flags }
}

pub fn status(api: &Api, path: &str) -> u16 {
    let url = format!("{}{path}", api.url);
    curl(&api.flags.iter().chain([&url]).map(String::as_str).collect::<Vec<_>>(), b"").status
}

#[test]
fn every_call_is_refused_with_a_missing_wrong_revoked_or_too_weak_token() {
    let site = secure_site();
    let with = |token: &Secret| showing(&site, Role::Host, Some(&token.reveal()));
    let calls = || TOUR.into_iter().chain([("GET /s/follow?until=x", "")]);
    site.create_stream("s", Default::default()).unwrap();
    let revoked = token(&site, "gone", Right::Admin, "");
    with(&revoked).succeeds("POST /s/events", "before");
    site.run(site.client.revoke_token(revoked.hash().id())).unwrap();
    wait_until("the revocation", || with(&revoked).call("GET", "").status == 401);

    let strangers = [None, Some("nonsense")].map(|token| showing(&site, Role::Host, token));
    for api in strangers.into_iter().chain([with(&Secret::draw()), with(&revoked)]) {
        calls().for_each(|(request, body)| api.fails(request, body, 401, "refused"));
    }
    let outsider = with(&token(&site, "outsider", Right::Admin, "other"));
    calls()
        .filter(|(request, _)| *request != "GET")
        .for_each(|(it, body)| outsider.fails(it, body, 403, "refused"));
    assert_eq!(outsider.succeeds("GET", "")["streams"], serde_json::json!([]));

    let [reader, writer] = [Right::Read, Right::Write].map(|right| with(&token(&site, "weak", right, "s")));
    reader.fails("POST /s/writer?writer=w", "", 403, "refused");
    for request in ["POST /s/events", &format!("POST /s/events?{}&sequence=1", writer.open_writer("w"))] {
        reader.fails(request, "x", 403, "refused");
        writer.succeeds(request, "x");
    }
    writer.fails("GET /s/events", "", 403, "refused");
    writer.fails("DELETE /s", "", 403, "refused");
    assert_eq!(reader.succeeds("GET /s/events", "")["events"].as_array().unwrap().len(), 3);
    assert_eq!(get(&format!("{}/v1/streams", url(&site, Role::Host, 0))).status, 0, "plain HTTP");
}

#[test]
fn a_right_to_one_stream_opens_no_other_over_http() {
    let site = secure_site();
    let api = showing(&site, Role::Host, Some(&token(&site, "ann", Right::Admin, "s$").reveal()));
    for name in ["s", "s2"] {
        site.create_stream(name, Default::default()).unwrap();
    }
    for request in ["POST /NAME/events", "GET /NAME/events", "DELETE /NAME"] {
        let body = if request.starts_with("POST") { "x" } else { "" };
        api.fails(&request.replace("NAME", "s2"), body, 403, "refused");
        api.succeeds(&request.replace("NAME", "s"), body);
    }
}

#[test]
fn metrics_and_the_status_page_are_for_monitors_and_administrators() {
    let site = secure_site();
    site.create_stream("payments", Default::default()).unwrap();
    let rights = [(Right::Read, ""), (Right::Admin, "pay"), (Right::Monitor, ""), (Right::Admin, "")];
    let [reader, keeper, monitor, admin] =
        rights.map(|(right, prefix)| token(&site, "someone", right, prefix).reveal());
    for (role, path) in [
        (Role::Host, "/metrics"),
        (Role::LogServer, "/metrics"),
        (Role::Controller, "/metrics"),
        (Role::Controller, "/overview"),
        (Role::Controller, "/epochs/payments"),
    ] {
        let apis = [None, Some(&*reader), Some(&keeper), Some(&monitor), Some(&admin)]
            .map(|token| showing(&site, role, token));
        assert_eq!(
            apis.each_ref().map(|api| status(api, path)),
            [401, 403, 403, 200, 200],
            "{role:?} {path}"
        );
        assert_eq!(status(&apis[0], "/healthz"), 200);
    }

    let browser = Browser::open(&showing(&site, Role::Controller, None).url);
    browser.sees("#sign-in:not([hidden])", "token");
    browser.evaluate(&format!(
        "(form => (form.token.value = '{monitor}', form.requestSubmit()))(document.forms[0])"
    ));
    browser.sees("#streams", "payments");
}

#[test]
fn a_follower_is_cut_off_when_its_token_is_revoked() {
    let site = secure_site();
    site.create_stream("s", Default::default()).unwrap();
    let token = token(&site, "reader", Right::Read, "s");
    let api = showing(&site, Role::Host, Some(&token.reveal()));
    let mut command = Command::new("curl");
    command.args(["-sN", "-m", "120"]).args(&api.flags).arg(format!("{}/v1/streams/s/follow", api.url));
    let mut curl = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(curl.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains("position"));
    site.run(site.client.revoke_token(token.hash().id())).unwrap();
    assert!(lines.last().unwrap().contains(r#""kind":"refused""#));
    assert!(curl.wait().unwrap().success());
}

#[test]
fn the_documents_example_with_a_token_works() {
    let (site, token_file) = (secure_site(), tempfile::NamedTempFile::new().unwrap());
    fs::write(&token_file, token(&site, "someone", Right::Read, "").reveal()).unwrap();
    let document = fs::read_to_string(in_repository("docs/guides/http.md")).unwrap();
    let example = document.lines().find(|line| line.starts_with("curl --cacert")).unwrap();
    let mut shell = Command::new("sh");
    shell.args(["-c", &example.replace("localhost:7480", &address(&site, Role::Host, 0))]);
    shell.env("ANABRANCH_CA", site.cluster.certs.as_ref().unwrap().join("ca.pem"));
    assert_eq!(
        shell.env("ANABRANCH_TOKEN_FILE", token_file.path()).output().unwrap().stdout,
        br#"{"streams":[]}"#
    );
}
