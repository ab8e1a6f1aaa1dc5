use anabranch_client::ScalePlan;
use anabranch_processes::Role;
use serde_json::json;

use crate::http::browser::Browser;
use crate::http::monitoring::exercise;
use crate::http::openapi::Api;
use crate::http::{site, url, wait_until};

#[test]
fn a_standbys_page_follows_load_scales_and_failures_without_being_reloaded() {
    let mut site = site();
    let leader = site.run(site.client.status()).unwrap().leader;
    let standby = site.nodes(Role::Controller).position(|node| node.name != leader.as_str()).unwrap();
    let browser = Browser::open(&url(&site, Role::Controller, standby));
    browser.sees("#source", &format!("{leader} leads"));
    browser.sees("#verdict", "All is well");
    exercise(&site);
    browser.sees("#troubles", "group g: has unread events, and no workers");
    browser.sees("#hosts-up", "3 of 3 up");
    browser.sees("#groups", "g\ts\t0\t100 kB");
    browser.sees("#transactions", "open\t0 of 1");

    let api = Api::at(&site, 0);
    wait_until("throughput and latency", || {
        api.succeeds("POST /s/batch", "{\"data\": 1}\n".repeat(100));
        let figures = "['throughput', 'acknowledgement'].map(id => document.querySelector(`#${id} strong`))";
        browser.evaluate(&format!("{figures}.every(it => parseFloat(it.innerText) > 0)")) == true
    });

    let stream = site.run(site.client.stream("s")).unwrap();
    for segments in [256, 16] {
        site.run(stream.scale(ScalePlan::To(segments))).unwrap();
        wait_until("the new segments", || browser.count("#river rect.active") == u64::from(segments));
    }
    let counts =
        browser.evaluate("[...document.querySelectorAll('#river .count')].map(it => it.firstChild.data)");
    assert_eq!((counts, browser.count("#river .passage")), (json!(["6", "256", "16"]), 2));

    site.create_stream("other", Default::default()).unwrap();
    browser.sees("#streams", "other\t6");
    browser.evaluate("[...document.links].find(it => it.text === 'other').click()");
    browser.sees("#shown-stream", "other");
    assert_eq!(browser.count("#river rect"), 6);
    assert_eq!(browser.errors(), json!([]));

    site.host(2).kill().unwrap();
    browser.sees("#troubles", "host-2: down");
    browser.sees("#verdict", "Needs attention");
    site.cluster.node(Role::Controller, standby).process.kill().unwrap();
    browser.sees("#troubles", "out of date");
}
