//! Pages that a host has begun to make before they were asked for.

use serde_json::json;

use crate::http::openapi::Api;
use crate::http::site;

#[test]
fn drafted_pages_join_up_exactly_whatever_their_limits_and_their_events_sizes() {
    let site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s"}"#);
    let data = |n: usize| format!("{n}{}", "\"x".repeat(if n % 97 == 50 { 40_000 } else { n }));
    let line = |n| format!("{}\n", json!({ "key": "k", "data": data(n) }));
    api.succeeds("POST /s/batch", String::from_iter((0..900).map(line)));
    let (mut from, mut found) = ("head".to_owned(), Vec::new());
    for limit in [150, 150, 3, 3, 40].into_iter().cycle() {
        let page = api.succeeds(&format!("GET /s/events?limit={limit}&from={from}"), "");
        let events = page["events"].as_array().unwrap();
        found.extend(events.iter().map(|event| event["data"].as_str().unwrap().to_owned()));
        if page["done"] == true {
            break;
        }
        assert_eq!(events.len(), limit);
        from = page["position"].as_str().unwrap().to_owned();
    }
    assert!(found.into_iter().eq((0..900).map(data)));
}
