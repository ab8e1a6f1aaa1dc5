//! A number is used only once an event is stored under it, whichever interfaces have written under the name.

use anabranch_model::Sequence;
use serde_json::json;

use crate::http::openapi::Api;
use crate::http::site;

fn batch(numbers: &[u64]) -> String {
    let line = |n| format!("{}\n", json!({ "key": format!("k{n}"), "data": format!("e{n}"), "sequence": n }));
    numbers.iter().map(line).collect()
}

#[test]
fn a_number_that_any_interface_passed_over_is_stored_once_over_http() {
    let site = site();
    let hosts = [0, 1, 2].map(|host| Api::at(&site, host));
    for segments in [1, 4] {
        hosts[0].succeeds("POST", json!({ "name": "s", "segments": segments }).to_string());
        let by_library = async {
            let mut writer = site.client.stream("s").await?.named_writer("till").await?;
            writer.write(Sequence(1), "k1", "e1").await?;
            writer.write(Sequence(3), "k3", "e3").await?;
            writer.flush().await
        };
        site.run(by_library).unwrap();
        let till = hosts[0].open_writer("till");
        // The third request finds a writer that is still open, and has not heard of number 6.
        let requests: [(usize, &[u64], usize); 5] =
            [(0, &[1, 2, 3], 1), (1, &[6], 1), (0, &[4], 1), (1, &[4, 5], 1), (2, &[1, 2, 3, 4, 5, 6], 0)];
        for (host, numbers, stored) in requests {
            let answer = hosts[host].succeeds(&format!("POST /s/batch?{till}"), batch(numbers));
            assert_eq!(answer, json!({ "stored": stored, "skipped": numbers.len() - stored }), "{numbers:?}");
        }
        let page = hosts[2].succeeds("GET /s/events", "");
        let mut read =
            Vec::from_iter(page["events"].as_array().unwrap().iter().map(|it| it["data"].as_str().unwrap()));
        read.sort_unstable();
        assert_eq!(read, ["e1", "e2", "e3", "e4", "e5", "e6"]);
        hosts[0].succeeds("DELETE /s", "");
    }
}
