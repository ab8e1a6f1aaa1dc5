//! Bodies that come from files, as ordinary programs save them.

use serde_json::json;

use crate::http::openapi::Api;
use crate::http::site;
use crate::saved_text::forms_of;

#[test]
fn json_and_batches_are_read_however_they_were_saved_and_a_lone_event_stays_exact() {
    let site = site();
    let api = Api::at(&site, 0);
    let batches = forms_of("{\"key\": \"é\", \"data\": 10}\n\n{\"key\": \"b\", \"data\": \"\"}\n");
    for (creation, batch) in forms_of("{\"name\": \"s\",\n\"segments\": 1}\n").iter().zip(batches) {
        api.succeeds("POST", creation);
        assert_eq!(api.succeeds("POST /s/batch", batch)["stored"], 2);
        api.fails("POST /s/batch", "\u{feff}\r\n", 400, "refused");
        api.succeeds("POST /s/events", "\u{feff}a\r\n\n");
        let page = api.succeeds("GET /s/events", "");
        let events = page["events"].as_array().unwrap().iter().map(|it| json!([it["key"], it["data"]]));
        assert_eq!(
            Vec::from_iter(events),
            [json!(["é", "10"]), json!(["b", ""]), json!(["", "\u{feff}a\r\n\n"])]
        );
        api.succeeds("DELETE /s", "");
    }
}

#[test]
fn no_setting_is_taken_from_a_value_of_another_type_or_dropped_for_a_typo() {
    let site = site();
    let api = Api::at(&site, 0);
    for setting in [
        json!({"retain_for_s": false}),
        json!({"retain_for_s": "60"}),
        json!({"retain_bytes": false}),
        json!({"retain_bytes": 0.5}),
        json!({"autoscale": {"min_segments": 1, "max_segments": 2, "events_per_s": 9, "react": 60}}),
    ] {
        api.fails("POST", json!({"name": "s", "settings": setting}).to_string(), 400, "refused");
    }
}
