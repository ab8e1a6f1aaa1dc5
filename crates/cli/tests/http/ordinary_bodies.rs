//! Bodies that come from files, as ordinary programs save them.

use serde_json::json;

use crate::openapi::Api;
use crate::saved_text::forms_of;
use crate::site;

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
