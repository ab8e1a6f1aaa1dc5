//! The command and HTTP write and read a stream, a topic and a compacted topic alike.

use anabranch_model::MAX_PAYLOAD_BYTES;
use anabranch_processes::{Role, wait_for};
use serde_json::json;

use super::kafka::{cluster, kcat};
use crate::curl::{curl, get};
use crate::shell::Shell;

const KINDS: [(&str, &str); 3] =
    [("plain", "--segments 4"), ("topic", "--partitions 4"), ("table", "--partitions 4 --compact")];

fn urls(shell: &mut Shell, name: &str) -> [String; 3] {
    [0, 1, 2]
        .map(|it| format!("http://{}/v1/streams/{name}", shell.node(Role::Host, it).http.clone().unwrap()))
}

fn sorted<'a>(values: impl IntoIterator<Item = &'a str>) -> Vec<u32> {
    let mut numbers = Vec::from_iter(values.into_iter().map(|it| it.parse().unwrap()));
    numbers.sort();
    numbers
}

fn lines(numbers: std::ops::Range<u32>) -> String {
    numbers.map(|it| format!("key-{it},{it}\n")).collect()
}

#[test]
fn pages_from_any_host_and_position_files_give_each_event_once_however_it_was_written() {
    let (mut shell, brokers) = cluster();
    for (name, kind) in KINDS {
        shell.run(&format!("stream create {name} {kind}"));
        let (urls, write) = (urls(&mut shell, name), format!("write {name} --key-separator ,"));
        shell.pipe(lines(0..10), &write);
        shell.pipe(lines(10..20), &format!("{write} --atomic"));
        let batch = String::from_iter(
            (20..30).map(|it| format!("{}\n", json!({ "key": format!("key-{it}"), "data": it.to_string() }))),
        );
        assert_eq!(curl(&[&format!("{}/batch", urls[0])], batch.as_bytes()).status, 200);
        // Unlike the others, librdkafka does not choose Java's partitions.
        match name {
            "plain" => drop(shell.pipe(lines(30..300), &write)),
            _ => drop(kcat(&brokers, &lines(30..300), &format!("-P -t {name} -K , -X linger.ms=1000"))),
        }
        if name == "table" {
            shell.pipe(lines(0..1), &write);
            wait_for("a pass", || Ok((shell.run("read table").lines().count() == 300).then_some(())))
                .unwrap();
        }

        // Each host's last cut is behind what is written between its pages.
        let (mut position, mut values, mut count) = ("head".to_owned(), Vec::new(), 300);
        for url in urls.iter().cycle() {
            if count < 312 {
                assert_eq!(
                    curl(&[&format!("{url}/events?key=key-{count}")], count.to_string().as_bytes()).status,
                    200
                );
                count += 1;
            }
            let page = get(&format!("{url}/events?limit=7&from={position}")).json();
            position = page["position"].as_str().unwrap_or_else(|| panic!("{page}")).into();
            values.extend(
                page["events"].as_array().unwrap().iter().map(|it| it["data"].as_str().unwrap().to_owned()),
            );
            if page["done"] == true || values.len() > 312 {
                break;
            }
        }
        let all = Vec::from_iter(0..count);
        assert_eq!(sorted(values.iter().map(String::as_str)), all, "{name}");
        let parts = [(); 7].map(|()| shell.run(&format!("read {name} -n 45 --position-file {name}.all")));
        assert_eq!(sorted(parts.iter().flat_map(|it| it.lines())), all, "{name}");
        if name != "plain" {
            // A listener may not have heard of the pass yet.
            let consume =
                || sorted(kcat(&brokers, "", &format!("-C -t {name} -e -q")).iter().map(String::as_str));
            wait_for("the same records", || Ok((consume() == all).then_some(()))).unwrap();
        }
        for number in 28..36 {
            assert_eq!(shell.run(&format!("read {name} --key key-{number} --latest")), number.to_string());
            let page = get(&format!("{}/events?key=key-{number}&latest=true", urls[1])).json();
            assert_eq!(page["events"][0]["data"], number.to_string());
        }
        let of_key = |key| format!("read {name} --key {key} --position-file {name}.key");
        assert_eq!([(); 2].map(|()| shell.run(&of_key("key-40"))), ["40", ""]);
        shell.fails("", &of_key("key-41"), "position");
    }
}

#[test]
fn a_batch_with_the_largest_event_is_stored_whole_or_refused_whole() {
    let (mut shell, _) = cluster();
    let lines = ["begin", &"x".repeat(MAX_PAYLOAD_BYTES), "end"].map(|it| json!({ "data": it }).to_string());
    for (name, kind) in KINDS {
        shell.run(&format!("stream create {name} {kind}"));
        let status =
            curl(&[&format!("{}/batch", urls(&mut shell, name)[0])], lines.join("\n").as_bytes()).status;
        let stored = shell.run(&format!("read {name}")).lines().count();
        assert_eq!((status, stored), if name == "plain" { (200, 3) } else { (413, 0) }, "{name}");
    }
}
