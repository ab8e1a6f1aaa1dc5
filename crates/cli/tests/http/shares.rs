//! Readers that share a stream's keys.

use serde_json::{Value, json};

use crate::http::openapi::Api;
use crate::http::site;

#[test]
fn a_shares_position_is_refused_for_other_keys_and_all_together_give_exactly_the_rest() {
    let site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s"}"#);
    let line = |n: u32| format!("{}\n", json!({ "key": n.to_string(), "data": n }));
    api.succeeds("POST /s/batch", String::from_iter((0..300).map(line)));
    let mut pages =
        Vec::from([0, 1].map(|i| api.succeeds(&format!("GET /s/events?share={i}/2&limit=50"), "")));
    let old = [0, 1].map(|i| pages[i]["position"].as_str().unwrap().to_owned());
    for query in ["from", "until", "share=1/3&from", "share=3/3&from"] {
        api.fails(&format!("GET /s/events?{query}={}", old[1]), "", 400, "refused");
    }
    for i in 0..3 {
        let mut from = Some(old.join(","));
        while let Some(position) = from {
            let page = api.succeeds(&format!("GET /s/events?share={i}/3&from={position}"), "");
            from = page["position"].as_str().filter(|_| page["done"] != true).map(String::from);
            pages.push(page);
        }
    }
    let number = |event: &Value| event["data"].as_str().unwrap().parse::<u32>().unwrap();
    let mut numbers =
        Vec::from_iter(pages.iter().flat_map(|page| page["events"].as_array().unwrap()).map(number));
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(0..300));
}
