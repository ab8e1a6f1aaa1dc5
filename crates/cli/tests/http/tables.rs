//! Headers, tombstones, and reading by key or time.

use serde_json::{Value, json};

use crate::http::openapi::Api;
use crate::http::site;

fn data(page: &Value) -> String {
    page["events"].as_array().unwrap().iter().map(|event| event["data"].as_str().unwrap()).collect()
}

#[test]
fn a_key_is_read_from_a_time_or_at_its_latest() {
    let site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s"}"#);
    api.succeeds("PUT /s/compaction", "{}");
    assert_eq!(api.succeeds("GET /s", "")["compaction"], json!({ "keep_tombstones_s": 86_400.0 }));
    api.succeeds("DELETE /s/compaction", "");
    let headers = json!([{ "name": "trace", "value": "7" }]);
    let line = |second: u64| {
        format!(
            "{}\n",
            json!({ "key": (second % 2).to_string(), "data": second, "time_us": second * 1_000_000, "headers": headers })
        )
    };
    api.succeeds("POST /s/batch", (0..8).map(line).collect::<String>());
    assert_eq!(data(&api.succeeds("GET /s/events?key=1&from=1970-01-01T00:00:03Z", "")), "357");
    let latest = api.succeeds("GET /s/events?key=0&latest=true", "");
    assert_eq!((&data(&latest)[..], &latest["events"][0]["headers"]), ("6", &headers));

    api.fails("POST /s/events?key=0&tombstone=true", "a payload", 400, "refused");
    api.succeeds("POST /s/events?key=0&tombstone=true", "");
    assert_eq!(api.succeeds("GET /s/events?key=0&latest=true", "")["events"][0]["tombstone"], true);
    api.fails("GET /s/events?latest=true", "", 400, "refused");
}

#[test]
fn a_page_is_done_only_at_a_cut_of_its_own() {
    let site = site();
    let api = Api::at(&site, 0);
    for _ in 0..2 {
        api.succeeds("POST", r#"{"name": "s"}"#);
        for wanted in ["x", "xx", "xxx"] {
            api.succeeds("POST /s/events", "x");
            let page = api.succeeds("GET /s/events", "");
            assert_eq!((&data(&page)[..], &page["done"]), (wanted, &json!(true)));
        }
        api.succeeds("DELETE /s?force=true", "");
    }
}

/// Each of the later requests finds the reader of the first, unless this machine is very slow.
#[test]
fn a_page_gets_what_it_asks_for_whichever_page_came_before_it() {
    let site = site();
    let api = Api::at(&site, 0);
    api.succeeds("POST", r#"{"name": "s", "segments": 1}"#);
    let write = |key: &str| api.succeeds(&format!("POST /s/events?key={key}"), key);
    write("a");
    write("b");
    let until = format!("&until={}", api.succeeds("POST /s/cut", "")["cut"].as_str().unwrap());
    write("c");
    let get = |query: &str| crate::curl::get(&format!("{}/v1/streams/s/events?{query}", api.url)).json();
    for (query, wanted) in [("", "bc"), ("&key=c", "c"), (&until, "b"), ("", "bcd")] {
        if wanted == "bcd" {
            write("d");
        }
        let next = format!("from={}{query}", get("limit=1")["position"].as_str().unwrap());
        assert_eq!([data(&get(&next)), data(&get(&next))], [wanted; 2]);
    }
}
