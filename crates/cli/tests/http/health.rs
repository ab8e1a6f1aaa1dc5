//! The page, the commands, the probes and the metrics must all tell of a failure, and name its cause.

use std::process::Command;

use anabranch_drills::Site;
use anabranch_processes::{Plan, Role};
use anabranch_storage::file_store::Conditions;
use serde_json::json;

use crate::BINARY;
use crate::curl::{curl, get};
use crate::http::browser::Browser;
use crate::http::monitoring::{exercise, total};
use crate::http::{site, site_with, url, wait_until};

/// Whether the command succeeded, and all that it printed.
fn run(site: &Site, command: &str) -> (bool, String) {
    let mut program = Command::new(BINARY);
    let output =
        program.args(command.split(' ')).env("ANABRANCH_CONNECT", site.cluster.hosts()).output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

fn page_of_a_whole_cluster(site: &Site) -> Browser {
    site.wait_until_whole().unwrap();
    let browser = Browser::open(&url(site, Role::Controller, 0));
    browser.sees("#verdict", "All is well");
    browser
}

#[track_caller]
fn all_name(site: &Site, browser: &Browser, probed: Role, cause: &str) {
    browser.sees("#troubles", cause);
    browser.sees("#verdict", "Needs attention");
    wait_until("status", || run(site, "status --wait 5s").1.contains(cause));
    wait_until("the probe", || get(&(url(site, probed, 0) + "/readyz")).text.contains(cause));
    wait_until("node wait", || {
        let (is_whole, said) = run(site, "node wait --wait 5s");
        assert!(!is_whole, "{said}");
        said.contains(cause)
    });
}

#[test]
fn frozen_storage_is_named_everywhere_though_the_cluster_is_idle() {
    let mut site = site();
    let browser = page_of_a_whole_cluster(&site);
    site.cluster.node(Role::FileStore, 0).process.freeze().unwrap();
    all_name(&site, &browser, Role::Host, "long-term storage");
    wait_until("the metric", || total(&site, Role::Controller, r#"problems{cause="storage"}"#) == 3.0);
    assert_eq!(get(&(url(&site, Role::Host, 0) + "/readyz")).status, 200);

    site.cluster.node(Role::FileStore, 0).process.resume().unwrap();
    site.wait_until_whole().unwrap();
    browser.sees("#verdict", "All is well");
}

#[test]
fn a_cluster_that_cannot_tier_is_not_whole() {
    let site = site_with(|plan| plan.flag(Role::Host, "--tier-after=100ms"));
    let browser = page_of_a_whole_cluster(&site);
    site.set_storage(Conditions { outage: true, ..Conditions::default() }).unwrap();
    exercise(&site);
    all_name(&site, &browser, Role::Host, "cannot tier");
}

#[test]
fn a_full_etcd_is_named_everywhere_until_its_alarm_is_disarmed() {
    let site = site_with(|plan| Plan { etcd: true, ..plan });
    let browser = page_of_a_whole_cluster(&site);
    let maintain = |call: &str, body: serde_json::Value| {
        let member = &site.cluster.etcd.as_ref().unwrap().addresses()[0];
        curl(&[&format!("http://{member}/v3/maintenance/{call}"), "--data", &body.to_string()], b"").json()
    };
    let member = maintain("status", json!({}))["header"]["member_id"].clone();
    maintain("alarm", json!({ "action": "ACTIVATE", "alarm": "NOSPACE", "memberID": member }));
    all_name(&site, &browser, Role::Controller, "NOSPACE");
    assert_eq!(get(&(url(&site, Role::Controller, 0) + "/readyz")).status, 503);
    wait_until("the metric", || total(&site, Role::Controller, "registry_usable") == 0.0);

    maintain("alarm", json!({ "action": "DEACTIVATE", "alarm": "NOSPACE", "memberID": member }));
    site.wait_until_whole().unwrap();
    browser.sees("#verdict", "All is well");
    wait_until("the metric", || total(&site, Role::Controller, "registry_usable") == 3.0);
}

#[test]
fn a_frozen_registry_is_named_everywhere() {
    let mut site = site();
    let browser = page_of_a_whole_cluster(&site);
    site.cluster.node(Role::Registry, 0).process.freeze().unwrap();
    all_name(&site, &browser, Role::Controller, "the registry");
}

#[test]
fn streams_that_cannot_be_listed_are_not_shown_as_none() {
    let mut site = site();
    site.create_stream("s", Default::default()).unwrap();
    (0..2).for_each(|index| site.cluster.node(Role::LogServer, index).process.freeze().unwrap());
    let browser = Browser::open(&url(&site, Role::Controller, 0));
    browser.sees("#streams", "Cannot be listed at present");
    browser.sees("#verdict", "Needs attention");
    assert_eq!(browser.evaluate("/None|no stream/.test(document.body.innerText)"), false);
}
